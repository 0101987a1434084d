# MB24: The expiry of one member's readings gives sent times a second value

State: open

A lead of the independent tester `values`, a model, who saw sent values change when a block's window moved. A test of the engine then showed the leak; no script of real processes did.

**Cause.** A time's expectations average its earlier days, so they change when one of those leaves the window. The digests take that for no change, since it usually affects all members alike. If the others had a gap then,
the difference describes one detector's curve on the expired day, relative to its other days. The table has the largest change of a pool's expected channels after 12 hours have expired, for one seed of synthetic flows.

| `history_days` | All 3 members had readings then | One had | None had |
|---|---|---|---|
| 3 | 1.92 | 0.69 | 0.003 |
| 7 | 1.66 | 0.57 | 0.001 |
| 28 | 1.66 | 0.37 | 0.000 |

At 28 days, 11% of the repeated times changed by over 0.03 with one member. What an attack recovers from it was not measured.

**A fix that is built, but not applied.** [experiments/shared_days.patch](../experiments/shared_days.patch) hides, in the sent inputs only, each earlier day's reading that fewer than `group_size` members of its pool have.
An expiry then changes that many members, or none. It covers live and training rows, and pools across blocks. The site's own forecast keeps all readings. It is not in `src/`, because no independent tester has tried it, and because of its cost.

| | Without | With |
|---|---|---|
| Largest change with one member, at 3, 7 and 28 days | 0.69, 0.57, 0.37 | 0.002, 0.000, 0.000 |
| The test below | Fails | Passes, like the other 122 of sent values, pools and disclosure |
| METR-LA `mature`: MAE of `joint` at 15, 30 and 60 minutes | 2.777, 3.180, 3.615 | 2.777, 3.180, 3.612 |
| METR-LA `faulty` | 6.248, 6.473, 6.780 | 6.248, 6.472, 6.782 |
| CPU time per encoded batch, 6 detectors with 5% gaps, three alternate runs, ms | 0.74, 0.62, 0.64 | 1.24, 1.12, 1.61 |

The backtests have one seed, interleaved ownership, the first 30 days, the middle span, `low_count = 0`, 1,500 initial updates and 12 an hour. `splitcast leakage`, a data set with frequent gaps of single detectors, and a hub were not measured.

**Next step.** The patch reads each window and builds its inputs a second time, which a hub's step thread cannot afford. Skip that for chunks without a gap, and build only the changed columns. Pass the simulated outage as an argument, and not in the digest's row.
Use `low_count_group_size` for quiet pools, and keep the rounding of a new detector's first readings. Then measure a hub and AMSTERDAM. Applying it changes the values of sent times once, so that upgrade must withhold them.

| Option, not built | Why not |
|---|---|
| Block a pool's times whenever an hour expires in which too few members had readings | Up to 42 later days read that hour, so each gap of a detector would withhold most of its pool's past. |
| Send only the times whose earlier days are all still in the window | That leaves 14 of 56 days, and none of a window under 42. |

**Test.** The expected failure `test_expiry_of_the_readings_of_too_few_members_gives_no_time_a_second_value[1]` in tests/engine/test_sent_values.py. Its other case is the control.
