# FT1: The end of a drop is masked as a rise

State: a documented limit in docs/screening.md; journal/envelope.md names the test of its flag, which replaces the expected failure

Found by the project's benchmark `dirty_feed.disruptions` with seed 53. After a drop on a Friday night, LUZERN was `implausible` for 30 minutes and
in a shift until noon, and the next day's MAE rose by 5.4%. 0.5.0 has it too.

**Cause.** The return was measured from the drop's own level. Traffic at 1.6 times the typical values was then a 3-fold rise.

**Fix.** It is measured from the level before the drop. Drops of 90 minutes that were followed by masked traffic:

| | 0.5.0 | Before | After |
|---|---|---|---|
| LUZERN, 944 drops to 10% | 75 | 71 | 0 |
| LUZERN, 944 drops to 25% | 54 | 46 | 10 |
| AMSTERDAM, 332 drops to 10% | | 23 | 17 |

**Cost.** A wrong scale that begins just as a drop ends is measured like any other. The tester `forecast-check`, a model, found a factor of 3.7 masked for 37% to 58% of
its day instead of 100%. For a factor of 4 it was 99.0% instead of 100%. The fix stays, because its bug needed no fault.

**Open.** A drop that was no shift has no level before it: one from a high level to near the typical one, or one that began in a gap, as AMSTERDAM's do.
Its end has the readings of a wrong scale.

**Test.** tests/history/test_shift_evidence.py: `test_return_to_the_level_before_a_drop_is_no_shift`, which failed without the fix. Its case of 0.3 is
expected to fail.
