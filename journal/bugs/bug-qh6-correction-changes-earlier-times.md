# QH6: A correction changes the times before it, which are still sent

State: fixed

Found by the independent tester `consent`, a model, in the fix of MB4 (`consent/correction_changes_earlier_times.py`).

**Cause.** A detector's inputs are relative to its mean and 85th percentile over the whole window, so doubling three days moved every earlier time too.

**Fix.** The saved table also has these levels, as of the last seal. A change of the readings that moves one by over 2% blocks all sent times of the detector.

**Cost.** Such a correction withholds the pool's whole past. Blocking it for every change would let one late reading do that. It still can if the levels
happen to drift by 2% in that hour, which they did in 8.0% of the hours of 48 detectors of PEMS04, and in 2.5% at AMSTERDAM.

**Test.** tests/engine/test_sent_values.py: `test_correction_that_moves_the_levels_withholds_the_earlier_times_too`.

**Limit.** A smaller move, and the levels' drift with new readings, still change earlier times slightly. The threshold is a choice, and no attack has measured it.
