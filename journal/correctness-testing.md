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
| `pairs`, `settings`, `commands` | 2ea76d5, which has all of the above | PA, CF, CM |
| Five, `*-review` | The fixes since 2ea76d5 | SK, RH, SW, IT, FV |
| Three, `*-last`, and `closing-review` | The fixes of those finds | SL, RJ, FU, CZ |
| `alerts`, `longrun`, `upgrade` | 22b4bd3, which has all of the above | AL, LR, RB |
| Five, `*-check` | The fixes since 22b4bd3 | IR, SM, RK, FS, SQ |
| `last-a`, `last-b`, `closing` | The fixes of those finds | LA, LB, CL |
| Developers, besides new numbers under the first five prefixes | | SR, FT |

Every pass found new bugs, and many were regressions of the fixes before it. The last tester found five. These areas have not converged:

- **A replica's files.** [Revisions](file-revisions.md) have replaced the guesses of their age. A mounted `site.toml` keeps an outdated
  revision, and needed five fixes in a row: RJ2, RK4, LA8, CL1 and CL5.
- **Titles above a table, and the repeated hour.** Most attempts to accept more inputs stored wrong values. The rules were tuned on 2,466
  model-labelled hard inputs, of which 1,863 are right, 581 refused and 22 wrong (0.5.0: 1,967, 1 and 498). Each tester's new inputs found more.
- **Screening.** Its fixes trade against each other: see FU1 to FU4, FS1 to FS7 and LB1 to LB4. Three attempts were undone.
- **Parts across retries and restores, and `readings_lost`.** The store's model test still copies the rules for repetitions. Of 3,400 runs on
  further seeds, three fail: SR2, ST46 and ST53.

The tests of OP6, OP11, OP12, ST47 to ST49, SF8, SG1 to SG5, SH1, SH3 to SH7, PA3, FC35, RJ6, CF2, CF4, CF5, IT1, IT13, IT14, RF4, RG1, RP44,
OP10 and RE2 were only later run without their fix. All fail there (ST49's hangs). Those of OP12 and SG4 needed a stub for a function that their
module imports, and CF4's needed the body of its fix disabled.

Leads that showed no bug:

- With 25% packet loss at the trainer, it handed over after 5.5 to 22 s in three runs. In one, a follower answered 503 for 4 s before that,
  as it must without a lease. A `site join` without a majority failed, and changed nothing.
- An old `site.toml` that is held open delays neither `revoke-token` nor `block`. A slow non-voter held a voter's requests for at most 14 ms.
- Hourly 80% intervals covered about 70% in one run, and 79 to 85% in ten further backtests.

Gaps in the checks:

- The fixes of CL1 to CL5 were proposed by their tester and read by a developer. No further tester attacked them.
- LB2 and LB3 were cured by reverts, and have no tests of their own. AL3's test fails without its fix only for a missing argument.
- RJ4's fix was tested with a mock, LR7's and SW7's only in one process, and SL4's only with seeds.
- `test_only_voter_exits_if_a_store_is_missing` hung once, and now waits for a flush first. That cause was found by reading, not reproduced.
- `tests/ingest/test_documented_results.py` replaces `known_parser_bugs.py`. It is weaker in two of nine cases, which stay open as IN14.
- The screening benchmarks predate the revert for LB4, except for their checks of masking. With seed 37, LUZERN's clean error is 0.12% higher,
  which is only partly traced.
- Not traced: one election of 3 s in a rolling restart (LR8), and one healthy site with 54 of 60 updates in 30 s on a loaded machine.

Leads, mostly from reading, that nobody has run on the real system:

- A client that pipelines requests and half-closes may get a wrong 503 at a replica above a round trip of 0.1 s.
- A `site.toml` that was mounted before it got a revision, and lists a revoked token, has its removals rejected, as in RH4.
- A backup during a retention pass, and the alert rules that wait for 1 or 6 hours.
