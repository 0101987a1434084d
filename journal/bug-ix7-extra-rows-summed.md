# IX7: Extra rows are added to a correct reading

State: partly fixed

**Found by** the independent tester `ingest-changes`, a model. Among 40 quarter hours, extra rows at 05:05 and 05:10
tripled a reading. Extra rows in the middle of two consecutive intervals doubled both. Release 0.5.0 rejected them.

**Cause.** Since the fix of IN6, three short gaps in series proved a change of period.

**Fix.** Where a detector's rows are mostly whole intervals, the proof needs four misaligned rows in one evenly spaced run.
Of 500 random inputs of 60 intervals, 5% of which have an extra row in the middle, none is misread (17 before). If 30%
of the rows are also missing, 1 is (23 before, none in 0.5.0).

**Cost.** A short change of period with missing rows is detected less often (IY6).

**Remainder.** Four evenly spaced extra rows are still summed, unlike in 0.5.0. Their timestamps equal those of a change
of period. Undoing IN6 would store the first part of each interval after such a change as the whole, which is worse.

**Tests.** `test_extra_rows_change_no_whole_interval` and the expected failure
`test_run_of_extra_rows_changes_no_whole_interval` in `tests/ingest/test_periods.py`.
