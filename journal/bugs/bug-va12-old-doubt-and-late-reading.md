# VA12: A repaired detector keeps an old doubt, and a late reading unmasks old faults

State: fixed

Found by the independent tester `operator`, a model, with `operator/repaired_detector_keeps_old_doubt.py`. Correct readings were masked for 3 days. In `operator/late_reading_changes_old_verdicts.py`, 181 wrong readings became actuals.

**Cause.** A verdict was carried over unjudged bins without a limit. The test for replaced readings left doubted ones out of an hour's mean, and compared that with a summary that has them.

**Fix.** A day without a judged bin ends a doubt. The test selects the same readings as the summary.

**Cost.** None known.

**Test.** tests/history/test_reliability.py: `test_detector_that_returns_after_weeks_has_no_earlier_doubt` and `test_late_reading_keeps_the_verdicts_if_the_window_begins_in_a_doubt`.
