# IX7: Extra rows are added to a correct reading

State: closed in 0.7.0: a post's period is stated, and a file has one (journal/stated-periods.md). The tests are in `tests/ingest/test_periods.py` and `tests/site/test_period_guard.py`.

**Found by** the independent tester `ingest-changes`, a model. Among 40 quarter hours, extra rows at 05:05 and 05:10
tripled a reading. Extra rows in the middle of two consecutive intervals doubled both. Release 0.5.0 rejected them.

**Cause.** Since the fix of IN6, three short gaps in series proved a change of period.

**Failed attempts.** Rules on the timestamps alone trade this bug for IY6, since evenly spaced extra rows have the
timestamps of a change of period. Requiring four misaligned rows in a run caused IY6, and joining runs caused IZ4.

**Fix.** Beside whole intervals, the flows decide (`ingest/misaligned_clusters.py`): parts have a fraction of their
neighbors' flow, and whole intervals are level. If a likelihood ratio does not tell, the intervals of three to seven
misaligned rows are rejected. The flows never cause a sum that the timestamps do not show.

A run must also be too long for the detector's scattered extra rows to form by chance. Before, such a run made a file of 2
million valid rows and 5% extra rows lose over 100,000 of the valid ones as `incomplete`.

**Measured** on random inputs of 60 intervals with Poisson flows of 0.4 to 45 vehicles per minute, as inputs with a wrong
value, of 200 each. One to six intervals have the extra rows or parts.

| Input | Missing rows | 0.5.0 | Timestamps alone | Now |
|---|---|---|---|---|
| Extra rows in the middle | 0% | 0 | 167 | 15 |
| Extra rows at the end | 0% | 0 | 166 | 18 |
| Parts in the middle | 0% | 199 | 32 | 11 |
| Parts at the end | 15% | 194 | 49 | 15 |
| Parts at the end | 40% | 172 | 85 | 41 |

**Cost.** With an extra row in 5% of the intervals, 15 of 12,000 valid rows are rejected. A short change of period with
level flows, or with rates or speeds only, is rejected. Such an input's samples are read twice more.

Eight or more such intervals at an end of a series were at first always summed. Now they are rejected if the flows are
level both in six and in two intervals on each side of the change. Of 620 random inputs with extra rows at an end, daily
profiles and in part 15% of the rows missing, 242 have a wrong value (343 before, 283 in 0.5.0). Of 693 with parts there, no
more are rejected. From 96 intervals on they are always summed (IT12).

A run of under 96 intervals is also rejected if level flows are e times as likely as parts. Of 600 random inputs with 8 to 39 intervals of extra rows, 144 have
a wrong value (291 before, 198 in 0.5.0). Of 600 with parts, none has (409 in 0.5.0), but 18 are now rejected. Rejecting at even odds left 58 wrong, but rejected 71.

**Remainder.** Eight or more evenly spaced extra rows are still summed if the flows are too low or variable to tell. Such
an input equals a change of period at night, where most changes are made, and rejecting it would lose whole files (IW4).

**Tests.** `tests/ingest/test_periods.py` (`test_*extra_rows*`, `test_flows_decide_*`; `test_long_run_of_extra_rows_is_rejected_if_the_flows_favor_it` failed without its fix), with the expected failure
`test_long_run_of_extra_rows_with_low_flows_is_not_summed`.
