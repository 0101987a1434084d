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
| `scale`, `connectors`, `lifecycle` | 2cf0886, which has all of the above | LG, CN, OP |
| Five, `*-second` | The fixes since 2cf0886 | SF, RE, SY, IW, FZ |
| Three, `*-third` | The fixes of those finds | SG, RF, IV |
| Four, `last-*`, and `closing-store` | The fixes of those | SH, SJ, RG, SZ, IU, FW |

Every pass found new bugs, and many were regressions of the fixes before it. These areas have not converged:

- **Old copies of a replica's files.** [Revisions](file-revisions.md) have replaced the guesses, but their first test found RH1 to RH8.
- **Titles above a table.** Exact forms reduced the inputs with a wrong value in a corpus of 420 from 29 to 1 (0.5.0: 106). But about a dozen
  that were read are now refused, twelve valid checks became expected failures, and unknown spellings are still missed (IN23).
- **Screening.** Its fixes trade against each other.

No tester has read the last reverts in `ingest/titles.py`. The fixes of FW1, FW2, SZ1, SZ2, SZ4 and SV40 were read by someone else,
but not attacked.

The tests of OP6, OP11, OP12, ST47 to ST49, SF8, SG1 to SG5, SH1 and SH3 to SH7 were only later run on the parent of each fix. All fail there
(ST49's hangs). Those of OP12 and SG4 needed a stub for a function that their module imports.

Two leads showed no bug. With 25% packet loss at the trainer, it handed over after 5.5 to 22 s in three runs. In one, a follower answered
503 for 4 s before that, as it must without a lease. A `site join` without a majority failed, and changed nothing.

Leads that nobody has traced:

- Newest-first hourly rows may get the wrong pass of the repeated hour.
- Never tried: solving for a site's history with a copy of the network.
