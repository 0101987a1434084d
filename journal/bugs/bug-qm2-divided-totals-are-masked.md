# QM2: The peak hours of a quiet road are masked if its hourly totals are divided

State: fixed

Found by the independent tester `held`, a model, with `held/divided_totals_are_masked.py`. All 8 detectors were `stuck` in an ordinary peak hour. The fix of [QI6](bug-qi6-daily-freeze-is-learned.md) had caused it, and no release has it.

**Cause.** A freeze was compared only with runs of counts of 10 or more. If at most 3 hours of a day reach that, each of them seemed exceptional and left the rate of repeats. The next peak was then improbable.

**Fix.** A freeze must be over twice as long as the detector's fourth longest run of any count above 0, which allows for two equal totals in a row. The detector must also have more than 3 runs on that day.
These are the masked readings in the last 17 of 50 days, at up to 150 detectors:

| Flows | Before QI6's fix | With it | Now |
|---|---|---|---|
| 40 detectors of PEMS08 at a fifth of their traffic, hourly totals divided into minutes | 12 | 1,152 | 12 |
| The same with all of their traffic | 504 | 504 | 504 |
| PEMS04 | 630 | 657 | 655 |
| PEMS08 | 313 | 322 | 313 |
| LUZERN; AMSTERDAM | 511; 663 | The same | The same |
| PEMS08, a fifth of the detectors frozen daily for 45 to 115 minutes: share of the frozen readings | 21.6% | 99.7% | 99.7% |

**Cost.** A daily freeze of under 2 hours is again learned in a feed of divided hourly totals, where two equal totals look the same. The time was not measured apart from the noise of a busy machine.

**Test.** tests/history/test_daily_freeze.py: `test_divided_hourly_totals_of_a_short_peak_are_no_freeze`. Without the fix, 66 to 92% of its peak readings are masked.
