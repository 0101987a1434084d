# Zones and units in titles

This design was replaced: see [notes-set-no-value.md](notes-set-no-value.md). Its code is in release 0.6.0.

**Problem.** The parser decided from the words near a zone or unit whether it described the rows, an export or a
figure. Where a word list lacked an entry, the default was to apply or to discard it silently. Four sets of patches
(IN1 and IN8, IX1 and IX2, IY1 and IY2, IZ1 to IZ3) each stored other titles wrongly.

**Options.**

| Option | Result |
|---|---|
| More exceptions | Did not converge: each tester found new spellings. |
| Refuse every title with a zone or unit | Not built: it refuses `Time zone: UTC` and `Exported 10:00 UTC`, which are common. |
| Exact forms, and a refusal for the rest | Chosen. |

**Design.** `ingest/titles.py` and `ingest/title_zones.py` match whole cells or sentences. A statement applies. The unit
of a named figure and the zone of an export's time are removed. Every other occurrence is a mention. The parser compares
each mention with what it does to the rows: the UTC offset on each date, and the converted values. If one differs, it
refuses the input and names the option. So a word that a form lacks causes an error, and no wrong value.

**Limit.** The spellings of zones and units themselves are still a list (IN23). The first lists missed spellings (IW1,
IW2), and took names such as `ADT` for zones (IW5).

**Measured** on 662 model-labelled titles and footers. Their author also wrote the forms, so new titles will do worse.

| Version | Right | Refused | Wrong value |
|---|---|---|---|
| 0.5.0 | 422 | 8 | 232 |
| The first exact forms | 341 | 194 | 127 |
| With captions, which were undone (IT1) | 530 | 132 | 0 |
| With names and headings | 501 | 161 | 0 |

A later corpus has 2,466 inputs: model-labelled notes, each as a title, a footer and a row between the readings. The rules of CZ1 to CZ3, IT8 and IT10 were adjusted on it.

| Version | Right, or refused as it must be | Refused | Wrong value |
|---|---|---|---|
| 0.5.0 | 1,967 | 1 | 498 |
| Before those fixes | 1,745 | 359 | 362 |
| With them | 1,863 | 581 | 22 |

**Cost.** Free text needs an option (IY8), since only a word list tells `Ramp flows in veh/h` from `Multiply by 4 for flows
in veh/h`. A mention such as `GMT` in London passes in winter and needs the option in summer.

**Tests.** `tests/ingest/test_titles.py`.
