# A frozen envelope, so that no rule can suppress a flag

## Problem

Eight bugs served a wrong level without a flag: FC27, LR5, LR6, LB1, FS7, FV9, FY6 and FU4. In each, a rule had to decide
between a fault and traffic that send the same readings, and its reference then adapted to the decision. Every attempt to
decide better masked real traffic elsewhere (see their notes). So the envelope decides nothing: it only flags.

## Choices

An offline script compared clock hours with the extremes of each data set's first days, and scored the days after the 21st.
Each cell has the share of clean hours that are flagged, and that of single hours of tripled flows that are outside.

| Upper limit for flow: 1.5 times | PEMS04 | PEMS08 | AMSTERDAM | LUZERN |
|---|---|---|---|---|
| The highest hour of 7 days | 0.36%, 56% | 0.47%, 62% | 0.00%, 63% | 0.03%, 48% |
| The adjacent hours of 7 days | 1.03%, 76% | 3.71%, 81% | 0.10%, 83% | 0.58%, 68% |
| The same, at least half the highest hour | 0.68%, 71% | 3.47%, 76% | 0.01%, 81% | 0.16%, 64% |
| The same, of 21 days | 0.03%, 68% | 1.22%, 74% | 0.00%, 78% | 0.09%, 61% |

With the flag held for a day, all reach 96% to 99.9% of the tripled hours. One limit for all hours misses a fault that begins in
the evening until the next morning, which is the test of FC27. Waiting for 21 days leaves a site without an envelope for too long. So it
applies after 7 days, and unflagged days widen it until 21. A speed limit of 1.2 flagged at most 0.01% of clean hours. For
occupancy, factors of 2, 3 and 4 over the highest hour flagged up to 5.6%, 1.4% and 0.4%; 4 with a third of it flagged 1.1%.

**The lower side.** Jams, storms and holidays lower single hours, so an hour cannot be the test. A whole day under the level that every
one of the first 7 days reached, divided by the factor, flagged at most 0.27% of clean hours, and 78% to 95% of those at a third of the flow.
It stops learning after 7 days, because the first day of a fault would lower it before it is flagged.

**Which readings count.** Raw means would flag every detector with an error code, and a whole site for the day after an hour in
a wrong unit that was masked correctly. Followed readings alone would leave LR6 unflagged while its jam looks like the right unit. So
masked levels count after 3 hours. The cost is a day of `undecided` after a long wrong unit is really corrected, unless its readings are too.

**The interval.** It is the hull of the model's interval, the envelope's range at that hour, and the newest level. The typical values
cannot stand for the former level, because they adapt. At an hourly site each of those is one reading, so both are rounded first.

**State.** The envelope is part of each checkpoint. So it is the same for any order of arrival, and follows the carryover through restarts,
snapshots and restores. The file's version is 7; earlier ones get an envelope from their oldest summaries, after any confirmation.

**Special cases that stay.** The rule for a site's tenfold occupancies overlaps with the envelope, but works from the third day instead of the
eighth. The rules that end a wrong unit of speeds decide what is masked, which the envelope does not. So none was deleted.

## Results

`benchmarks.dirty_feed --seed 53 --days 4`, its `disruptions --seed 53` and its `envelope` ran on the contiguous topologies. Each cell has 0.6.0, then this change.

| | PEMS04 | AMSTERDAM | LUZERN |
|---|---|---|---|
| MAE of clean flows, screened | 17.1723, 17.1723 | 2.9080, 2.9080 | 8.5838, 8.5835 |
| Interval score of normal days, flow | 70.2, 71.4 | 15.5, 15.5 | 40.5, 40.7 |
| Width of the interval of clean flows | 53.32, 54.66 | 21.52, 21.52 | 23.26, 23.26 |
| Clean hours that are `undecided` | 0.00%, 0.61% | 0.00%, 0.09% | 0.06%, 0.19% |
| Hours of tripled flows that are flagged | 1.0%, 99.3% | 0.2%, 99.8% | 0.1%, 99.0% |
| Failed checks | 0, 0 | 1, 0 | 4, 4 |

So no error rose, but PEMS04's flagged clean detectors cost 1.7% of its interval score. Rounding first changed the interval scores of
disruptions by -3% to +11%, and raised their coverage. The lower side is the weak one: it needs 24 hours of readings, which take several days in AMSTERDAM.

At 20,000 detectors with speeds, on a busy machine, a row took 13 to 15 ms of CPU instead of 8.5 to 9, and loading 8 days 13.5 s instead of 11, in 3 alternating runs.
The snapshot grows by 320 bytes per detector and day of the window.

## Rounding followed readings first (FC32)

The level was rounded after averaging, which left steps of about one reading near 0. Now each reading is rounded, on the grid of a
new detector's readings. That first widened an occupancy's interval, because whole readings were rounded twice (bugs/bug-gs6-double-rounding.md).

## Old actuals (LA2) and coarse typical values (FX7)

Showing old readings as stored would have deleted `stored_actuals.py`, but would show error codes that 0.6.0 omits. So they are still
filtered, and all are marked. A typical occupancy is null if its rounding could move it by over 5%; that depends only on the rounded value.

## Congestion beside a followed speed (NW8)

The probability came from the model, while the speed came from the readings. It is now a logistic function of the served speed over
the limit. Its slopes are set by hand to match the drift of the interval, and are not fitted.

A check declared an event over 3 days of real speeds at 3 sites, and compared the followed probabilities with the congestion that came. Each cell has the
share that was congested at the three horizons.

| Served probability | PEMS04, speed site | PEMS04, flow site | AMSTERDAM, flow site |
|---|---|---|---|
| Under 10% | 3%, 2%, 1% | | 21%, 23%, 10% |
| 50% to 70% | 58%, 51%, 43% | 17%, 12%, 10% | 37%, 42%, 24% |
| Over 90% | 88%, 79%, 63% | 85%, 72%, 53% | 54%, 40%, 27% |

So it is too high where the followed speed is too low: ordinary jams clear, and the followed speed assumes that they last. Exponents of 6, 5 and 5 lowered the
Brier score at the flow sites by 2% to 10%, but served 18% for a true 5% at the speed site, so they were not taken.

## Tests

| Bugs | Test in tests/history |
|---|---|
| The rule, FC27 | test_envelope.py |
| LR5, FS6 | `test_wrong_level_stays_flagged_after_the_reference_days`, `test_wrong_scale_under_4_stays_flagged_after_a_brief_drop`, `test_masked_readings_after_a_long_fault_are_flagged` |
| LR6, LB1 | `test_wrong_unit_stays_flagged_in_a_jam_at_the_typical_speeds_of_the_right_unit` |
| FS7 | `test_wrong_unit_of_speeds_that_begins_in_a_jam_is_flagged_once_the_jam_clears`. The detectors in the jam are unflagged until then. |
| FV9 | `test_tenfold_occupancies_stay_undecided_after_they_are_learned` |
| FY6, FX6 | `test_adjacent_stuck_speeds_that_pass_as_a_queue_are_undecided`, `test_steady_speed_at_one_detector_is_followed_only_in_a_queue` |
| FU3, FU4, FS3 | `test_failed_loop_that_passes_as_a_queue_is_always_flagged` |
| FC4 | `test_drop_beside_a_silent_majority_is_undecided` |
| FT1, FT2 | `test_return_from_a_drop_to_near_the_typical_level_is_flagged`, `test_end_of_a_steady_jam_on_the_first_day_is_flagged_as_a_wrong_unit` |
| FY7, FZ8 | `test_weekly_rise_at_a_small_site_is_implausible`, `test_estimates_on_the_first_day_let_multiples_prove_a_wrong_unit_for_a_week` |
| FC32, FX7, NW8 | `test_followed_event_identifies_no_small_reading`, `test_typical_occupancy_is_precise_or_null`, `test_congestion_follows_the_speed_of_a_declared_event` |
| LA2 | tests/api: `test_series_omits_or_marks_a_past_wrong_unit` |

FU6 was listed as flagged, but the interval after each spike has no flag, so it stays a known issue.

## Daily levels

GS4 and GS5 had one cause: every reference that is tight enough to show a factor of 0.5 to 1.5 adapts, and the frozen one is wide, since it mixes workdays, weekends and holidays.

| Option | Why not |
|---|---|
| Keep doubted days out of the network's profile | The profile expires after 21 days, the network must be trained with that feedback, and a false doubt would mask again and again. |
| Compare with the envelope's hourly extremes, relative to the site; no new state | It has no day types, so a healthy detector among changed ones is flagged on weekends, and a fault from the first Saturday is learned. |
| **A frozen range of daily levels per day type, which a day must leave both by itself and relative to the site** | Chosen. It costs 52 bytes per detector and checkpoint, and one small computation a day. |

What failed on the way:
- PEMS04 begins on a holiday. The first days' levels rested on its shape, and flagged two detectors for good. The first day of a type is now not learned.
- A fault that a weekend's wider margin accepted was learned, and its flag lapsed every week. A day is now learned only within half the margin.
- With 3 days of a type before a range applies, a doubling on PEMS08's fifth day, its third workday, was flagged on 19% of the later days. With 2 it is 70%.
- The rule for distant flows, which flags the second of two swapped detectors, first compared only with the peers. A detector without peers was then doubted on its first weekend.
- With a range of one day, PEMS04's holiday again flagged a commuter road for good: its second day had a level of 57 for a mean of 109. A day now has no level if the median of its hourly ratios
  disagrees with the ratio of its totals.

`experiments/shipped_reliability/lasting_levels.py` multiplies every tenth detector of two sites. Each cell has the share of later days that are flagged, before and after this change.

| | PEMS04 | PEMS08 | AMSTERDAM | LUZERN |
|---|---|---|---|---|
| Clean | 1.6%, 2.9% | 3.5%, 7.2% | 0.05%, 0.0% | 0.1%, 0.1% |
| Times 2 from the 5th day | 22%, 100% | 8%, 75% | 38%, 93% | 0%, 61% |
| Times 0.5 from the 5th day | 0%, 93% | 1%, 40% | 2%, 96% | 2%, 71% |
| Times 0.5 from the 25th day | 45%, 91% | 56%, 79% | 11%, 100% | 29%, 98% |
| Times 0.7 from the 25th day | 10%, 50% | 9%, 23% | 0%, 90% | 1%, 38% |
| Times 1.4 from the 25th day | 12%, 99% | 14%, 73% | 4%, 94% | 0%, 88% |

The plots of the "clean" PeMS detectors that are flagged longest show lasting steps of 20 to 100%. A weekend's range is wider than a workday's, so a factor of 0.7 is often flagged for only a part of each week.
METR-LA's speeds times 0.8 from the 25th day went from 76% to 90%. Times 0.7 from its third workday they went from 0% to 1.5%, since that is inside the margin of a range of one day.

On the last span of clean data, the daily levels and the reliability network together change no forecast value and no probability of congestion, at 150 origins of each of the four scored networks.
They widen the mean interval by 16% on PEMS08, 6% on PEMS04, 3% on METR-LA and 0.3% on AMSTERDAM, and raise its coverage by at most 0.7 points.

The rule for distant flows gains little on recorded data (`swaps.py`). Of the hours in which a swap halves a flow or more, it flags 92% instead of 91% on PEMS04, and 58% instead of 38% on LUZERN.
