# PV3: a clock that was over a day behind gave a past time a second pool

State: fixed

Found by [the review of the pools](pools-review.md#a-clock-that-was-behind-released-the-withheld-past).

**Cause.** After a loss, the [ledger](../pool-ledger.md) withholds all times up to a limit. It suspended that limit while the live origin was over a day earlier, because a clock that had been ahead would
otherwise silence the site. The ledger cannot tell that from a clock that is behind now, so it guessed.

**Fix.** The limit is never lowered, and the suspension is deleted. Instead, a clock that is ahead no longer raises the limit, which it did in two ways:

| Way | Now |
|---|---|
| At the start after a loss, the limit was the latest of the wall clock, the checkpoint's time and the neighbors' records. | A time that is over a week ahead of the region clock and of every neighbor's wall clock is replaced by the latest of those. |
| Old records expired by the live origin, and the limit followed. One step with a clock a year ahead erased the whole ledger. | A day expires once `history_days` + 1 later days have pools. With a right clock and no gap, that is the same day as before. |

| Rejected option | Reason |
|---|---|
| Suspend the limit only while the neighbors' clocks agree | Sites on one machine share a wrong clock, and the neighbor is the party from which the readings are hidden. |
| Take stored readings after the clock as proof that it is behind | A lost disk has none. |
| A tolerance of a day instead of a week | The region clock does not count the time for which all sites were suspended. Too low a limit leaks, and too high a one only costs accuracy. |

The price is [PV4](bug-pv4-fast-clock-withholds-embeddings.md).

**Tests.** `test_clock_that_goes_back_gives_no_withheld_time_a_live_pool` and `test_clock_that_jumps_a_year_ahead_erases_no_record` failed before.
Three tests of the suspension are replaced by those, by `test_time_that_is_a_year_ahead_at_a_loss_withholds_only_the_past` and by `test_withheld_times_stay_so_after_a_restart_and_after_an_earlier_limit`.
