# FV9: A quiet night ends a masked unit of occupancies

State: flagged by rule; journal/envelope.md has the rule and the tests that replace the expected failures

Found by the independent tester `forecast-review`, a model. It served 67% for 7.5%, without a flag.

**Cause.** In the fix of CF10, a row with mostly zeros had exactly the typical level.

**Fix.** Such a row has no level if its mean is above the typical one. If the last hour is followed at over 4 times the typical values at
most detectors, all are `undecided` and their intervals reach 0.

**Open.** A factor of 10 is close to the step of 8 that a shift needs. If it begins in a quiet hour, noise can hide the step or
end the shift, as it still does in the tester's script. Masked shares of the next morning, over 20 feeds with 5 to 70 vehicles an hour at night:

| Factor, start | Before the fix of CF10 | Now |
|---|---|---|
| 10, at 01:00 | 56% | 46% |
| 10, the day before | 76% | 100% |
| 13, at 01:00 | 83% | 97% |
| 0.01, at 01:00 | 81% | 100% |

The fix of CF10 stays, because its bug masked clean readings every night, without any fault. This one needs a fault of one size, and is flagged
within an hour, until the level is learned.

**Test.** tests/history/test_empty_intervals.py: `test_quiet_night_ends_no_wrong_unit_of_occupancies`, and
`test_tenfold_occupancies_that_are_followed_are_undecided_and_covered`, which failed without the flag.
Expected to fail: `test_tenfold_occupancies_from_a_quiet_night_on_are_masked`.
