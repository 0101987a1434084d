# A note never sets a value

**Problem.** Release 0.6.0 read zones, units, quantities and dates from titles and footers, with five modules of patterns
([title-statements.md](title-statements.md)). Each fix of a wrong value refused some ordinary title, and each fix of that refusal brought a
wrong value back. Nine wrong answers (IN22, IN23, IN25, IT8, CZ1, CZ3, IR6, IR7, LA4) and six refusals were open. `Keskinopeus` (Finnish for mean speed)
and the name of a site are the same to any word list. Unread columns such as `yksikko=ajon/h` were ignored too (NW3).

**Design.** No note is interpreted. `ingest/notes.py` collects notes and lists what the table leaves unstated, `hints.py` says whether a text resembles a zone or a
unit, `constant_columns.py` finds the unread columns, and `doubts.py` words the refusal. The refusal comes after the conversion, so it shows real readings, and a
table with another fault reports that first. docs/readings.md has the rule.

## Options

| Question | Options | Choice |
|---|---|---|
| What is a note below the header? | 0.6.0: a time cell that does not begin with a digit. That missed `Site,4711,veh/h` and `15-minute flows, in veh/h`. | A row whose time the real parser cannot read, unless it has a known detector and a number. A pattern for common timestamps only skips that parse. |
| Do notes reach the cell parsers? | They did: a total's occupancy of 1.2 made the unit ambiguous (NW12), and `12%` or `12,5` in a footer proved a unit or a decimal mark. | They are rejected before. That ends the whole family, where a fix in the count of occupancies would have ended one case. |
| A row of totals under a wide table | As a note, it would refuse ordinary files, and a corrupt time would refuse a whole post. | One label beside numbers counts only if it has a hint. |
| Which hint matters in a long table? | Any hint while anything is unstated: `Times in UTC` would still be refused with `--time-zone UTC`. | A zone hint while the zone is unstated, and a unit hint while any unit is. This parses no scope. |
| Does `--flow-unit` state the quantity? | It did in 0.6.0. A saved source with a flow and a speed unit would then store a wide table of speeds as flows. | Only `--quantity` or a label does. |
| Which constant columns refuse a file? | All: that refuses `# Lane Points` in a PeMS export, and any file with a station's name, a direction or a lane. | All but those whose name has only descriptive words. An unknown name refuses, so a gap in the list costs an option and no value. |
| Constant columns in a request | A post of one row has only constant columns, and a post of several has them by chance. A feed would lose posts at random, which no sample predicts. | Only if the value has a hint, or the name means zone, unit or duration. |
| The format version of sources | `ignore_notes` is optional and omitted by default. A new version would make a replica of 0.6.0 refuse every edited file. | It stays 1. |

## What failed

The property test in `tests/ingest/test_notes.py` and a longer run of its generator found these in the first version:

- A note directly under the header was merged into it as a row of labels, and so set a unit or vanished. Now each cell of such a row with a hint must be a bare
  unit or zone in a fitting column, and merged cells need data below them.
- A note with `10:00` in the date column made a daily table look like a wide one. Now most rows must have a time.
- `Exported,2024-06-16 10:00,UTC` has a readable time if the time is the second column. The text in the value cells of such rows is now searched too.
- A bare `0.1` counted as a scale, and refused `Trucks=0.1`.
- Describing the error of every note took 8.3 s of CPU for a request of 300,000 corrupt rows. Only the quoted ones are described now, which takes 2.5 to 2.9 s (0.6.0: 1.7 to 2.2 s).

They also showed that a daily table's row of units was ignored, as in 0.6.0: 360 veh/h was stored as 360 vehicles. That is fixed.

## Measured

A long and a wide table of 24 readings were each written again in the ways that people and spreadsheets save files, imported and exported.

| Table | Forms | Same readings in 0.6.0 | Now | Difference |
|---|---|---|---|---|
| Long | 69 | 45 | 45 | None. Titles, comment lines, a total and a column `Remarks` are read. |
| Wide | 51 | 39 | 35 | A title, comment lines, a second header row and a Markdown fence are refused under the rule. |

Most other forms change the content on purpose. Three give other readings in both versions, since cells are left out: full-width digits in a speed, and ambiguous
thousands marks (two forms). Of 48 further tables in publishers' shapes, only two have another result: the one with its unit in the title is refused, and the one with a total's occupancy is read.

Of 4,000 random tables with a model-labelled note, each read with and without `ignore_notes`, six were exceptions. In four, a stray detector id made the note a header or a
rejected reading, so that its zone or unit refused nothing, or nothing was stored. One failed with another cause. One was a bare `Zulu` under the time label, which is a label. The author of the notes also wrote the hints, so new text will do worse.

CPU time on a busy machine, in three alternating runs:

| Input | 0.6.0 | Now |
|---|---|---|
| 1 million rows sorted by detector, so that a block repeats few times | 0.72 to 0.85 s | 0.86 to 0.95 s |
| 1 million rows sorted by time, with a title, a total and a constant column | 0.61 to 0.71 s | 0.60 to 0.65 s |
| A JSON post of 100 rows | 1.5 to 1.6 ms | 1.6 to 1.9 ms |

## Limits

- A long table is read with the defaults if its note states a zone or unit only in words that `hints.py` lacks.
- Other worksheets, and the keys beside `readings` in JSON, are no notes.
- Once zone and units are stated, a constant `kesto=60` is ignored, and the spacing of the rows decides the period.

## What was left of the guesses

After this rule and the others of 0.7.0, `ingest/` still had 7,282 lines, so we searched it and `history/` for leftovers. The guess that many branches had become
unreachable was wrong.

**Corpus.** 19,135 parser inputs: 9,132 recorded from the ingest tests of 0.6.0 and of today, 1,206 readings of sample files under several settings, 800 generated
tables and 7,997 random mutations of small ones. It reaches nearly every branch of `tables/` and of the rules in `samples/`. The missed ones are size limits, error
messages, the spooling of large inputs, and the Windows names of zones, which now have a test. The tests of `history/` miss 80 of 3,325 statements of it and of the period guard,
mostly in functions that other packages call.

**The deleted title tests.** Their 1,821 inputs give 1,708 refusals today, and 113 results that equal those of 0.6.0. None stores another value.

| Candidate | Decision | Result |
|---|---|---|
| Patterns for sentences on daylight saving | Removed | They also read `local standard time` as the region's zone, which is an hour off in summer. Of 336,840 generated zone texts, 8,099 changed, all to a refusal. |
| `a (High Speed)` as a road type | Removed | The column may hold speeds. These are the only 3 inputs of the corpus whose result changed. |
| Two conversions of annotations, and two of blocks to samples | Merged | 19 lines fewer |
| One function that joins time cells, for notes and for readings | Tried and dropped | 18 lines more |
| Windows names of zones, lists in a unit cell, ids from a pair of columns | Kept | They give right values, so a refusal would cost feeds their readings for about 20 lines each. |

Without comments, docstrings and blank lines, `ingest/` went from 5,860 to 5,824 lines, and `history/` from 3,775 to 3,747. A much smaller parser would have to give up
documented forms of input.
