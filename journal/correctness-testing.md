# How 0.6.0 was tested

All testers are models. Each bug has its own `bug-*.md`, whose prefix tells where it came from.

| Testers | Read | Prefixes |
|---|---|---|
| Thirteen, before any fix | 0.5.0 | ST, RP, SV, IN, FC |
| `promises`, `outputs`, `tools` | 0.5.0 | PR, OU, TL |
| Six, `*-changes` | The fixes | SC, RC, SX, IX, FX, TC |
| Four, `*-followup` | The fixes of those finds | SD, RD, IY, FY |
| Three, `*-final`, and `last-reader` | The fixes of those | SE, IZ |
| The load record and the test suite | | LD, CI |

Every pass found new bugs, and many were regressions of the fixes before it. Two areas did not converge:

- **Titles above a table.** Four sets of patches to `ingest/titles.py` each misread other spellings. The next attempt should
  not be another pattern: apply only a few exact forms, and refuse any other title that names a zone or a unit other than the default.
- **Screening.** Its fixes trade against each other, and those of FY6 and FY7 were undone.

SE1, SE3, SE4, LD1, LD2, TC6, IZ4, IZ6 and IZ7 have had no attempt.

The testers read every change of the source, but few of the new tests. Never tried: commands by a second Unix user, the systemd
unit, link delay, steps under 0.25 s, a trainer that is cut off only from its neighbors, and one archived forecast in 233 that no
client had seen. From reading only: a site directory that hangs delays the start of `cluster up`, and `utc_offset` = `+530` is refused.
`replica recover` at an outdated serving-only replica succeeds without the sole voter's newest readings, and reports them lost (RD3).
