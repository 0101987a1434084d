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

**No fix was built.** These were examined on paper.

| Option | Why not yet |
|---|---|
| Block a pool's times whenever an hour expires in which too few members had readings | Up to 42 later days read that hour, so each gap of a detector would withhold most of its pool's past. |
| Send only the times whose earlier days are all still in the window | That leaves 14 of 56 days, and none of a window under 42. |
| Give the sent profile only the readings of hours in which all members of the pool had one | It ends the leak, but the profiles are computed per detector before the pooling, and the encoder was pretrained on those. It needs a backtest and `splitcast leakage`. |

**Test.** The expected failure `test_expiry_of_the_readings_of_too_few_members_gives_no_time_a_second_value[1]` in tests/engine/test_sent_values.py. Its other case is the control.
