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

Every pass found new bugs, and many were regressions of the fixes before it. These areas have not converged:

- **A replica's files.** [Revisions](file-revisions.md) have replaced the guesses of their age. Their tests found RH1 to RH8 and RJ1 to RJ5.
- **Titles above a table, and the repeated hour.** Most attempts to accept more inputs stored wrong values, and were reverted. Of 494 hard
  inputs, 422 are right and 17 wrong (2ea76d5: 417 and 19; 0.5.0: 322 and 140). Six valid checks are still expected failures.
- **Screening, above all at occupancy sites.** Its fixes trade against each other: see CF17, FV7, FV9 and FU1 to FU4.
- **Parts across retries and restores, and `readings_lost`.** The store's model test still copies the rules for repetitions.

The tests of OP6, OP11, OP12, ST47 to ST49, SF8, SG1 to SG5, SH1 and SH3 to SH7 were only later run on the parent of each fix. All fail there
(ST49's hangs). Those of OP12 and SG4 needed a stub for a function that their module imports.

Two leads showed no bug. With 25% packet loss at the trainer, it handed over after 5.5 to 22 s in three runs. In one, a follower answered
503 for 4 s before that, as it must without a lease. A `site join` without a majority failed, and changed nothing.

Gaps in the checks:

- LD3 and SW5 have no test. The fixes of SW5 to SW7, RJ1, RJ5, RJ6, SL4, SL5 and FU2 to FU4 were read, but not attacked.
- `test_only_voter_exits_if_a_store_is_missing` hung once, and now waits for a flush first. That cause was found by reading, not reproduced.
- Not seen to fail without their fix: the tests of PA3, FC35, RJ6, CF2, CF4, CF5, IT1, IT13, IT14 and of repeated proposals, and the final form of those of
  RF4, RG1, RP44, OP10 and RE2.
- CM10's tests check locks, not readings. Those of `test_returning_replica.py` could pass by timing, and
  `test_refused_first_addition_changes_nothing` accepts a traceback. `compare_further_posts` never checks its last post.
- `known_parser_bugs.py` contradicts R28 to R30, and has no replacement. The replacement of ks25 excuses a gap while training is shed.
  SV23's test counts CPU time, not waits.
- The screening benchmarks predate the fixes of FV9, FV12 and FU2 to FU4. `variants` and the shared samples predate the last reverts in `ingest/`.

Leads, mostly from reading, that nobody has run:

- SW6 may remain if the client timed out on a preceding GET, and SW7 after `force-recovery`.
- With steps over 2 minutes, the alert on training misses stopped updates while steps continue (CF5).
- A real queue that is over 2 hours old may be masked at midnight. FV4 may return if both flows before a closure are missing.
- A writer that keeps an old `site.toml` open may delay its revocation by 60 s.
- An election may drop `readings_lost`. A returning replica may refuse annotations of new detectors. A slow non-voter may delay a voter.
- Hourly 80% intervals covered about 70% in one run. A first `replica add --base-port 65533` ended in a traceback.
