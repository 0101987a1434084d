# Review of the daily levels and the fine-tuned weights

An independent tester, a model, reviewed both.

## A road's own weekly pattern was flagged every week

In a synthetic site of 16 healthy detectors, five had weekends unlike the others': 0.15 to 0.5 times as busy, or a Saturday of 2 to 2.5 Sundays. After a start on
a Monday or Tuesday, all five were `undecided` on 1 to 4 days of every later week. Before the daily levels, none was flagged after its first weekend. The recorded sets hardly have such roads.

| Cause | Fix |
|---|---|
| A first weekend is judged against workdays, so it is doubted. The hourly envelope skipped it, froze on 7 workdays, and flagged every later weekend, which it therefore never learned. | The hourly envelope again skips only flagged days. The daily levels keep a fault's flag without it. |
| The weekend's range was one day, so either Saturday or Sunday stayed outside for good. | That range is complete after 3 days. |
| A Friday outside the workdays' range was continued through every weekend, which so never got a range. | One outside day is continued only in the first week. |

Two simpler fixes failed. Never continuing one outside day lost the flag of a fault from the first Friday or Saturday. No weekend range at all before 3 days lowered LUZERN's
flagged share of early faults from 61% to 19%, since its first days are holidays and only the weekend's range could end a doubt.

Of the cells of `lasting_levels.py`, PEMS04's clean days fell from 2.9% to 2.6%. A doubling from the fifth day went from 75, 93 and 61% to 73, 96 and 55% on PEMS08, AMSTERDAM and LUZERN.
The others moved by under a point. Test: `test_road_with_its_own_weekly_pattern_is_not_flagged_after_two_weeks`.

A site whose first 2 workdays are unlisted holidays still flags its commuter roads until they are confirmed. That sends the same as a fault from the third day.

## A new site's speed forecast left a test's tolerance

After 2 readings of 65, a test of the unit required all horizons within 3%. At 60 minutes, the weights of 0.6.0 give 63.5 at the test's 08:00 and 62.7 at 06:00. The fine-tuned ones give 62.6 and 61.2.
On 211 origins of the middle span, the MAE of a site with one reading differs from 0.6.0's by +0.4% (METR-LA), 0.0% (AMSTERDAM) and +1.8% (PEMS08) at that horizon. With an hour of readings it is -0.8%, -1.5% and +0.3%.
The old bound would have kept about a third of the fine-tuning. The test now requires the model's own values, and keeps 3% for the two shorter horizons. Another bounds all horizons after an hour of readings.

With one reading, all three sets of weights are up to 27% worse than repeating that reading. This lasts under an hour, and was left.

## What held

- Screening files that 0.6.0 wrote in 13 situations, and all 12 of tests/compatibility, decode. Their flags equal those of a site that always ran this release, also after restarts. The exception is a factor of 0.7
  from before the window, since the daily levels are not migrated.
- On real processes, flags and a confirmed level outlasted an upgrade from 0.6.0, a kill, and the restore of either release's backup. `site confirm-level` ended the flags of daily levels.
- Clean data is `undecided` on 0.05% of the days for METR-LA's and AMSTERDAM's speeds, and on 0.3 to 0.7% for 90 days of LUZERN's flows, with 28% on the Monday of its carnival.
- LUZERN's figures of `benchmarks.dirty_feed` in the docs were outdated. Before the daily levels and the new weights, the dirty feed already cost 1.3% and screening clean data 1.1%. The cause of the latter is not known.
- The corpus holds only the model card's sources. `joint` and `local` are the same mixture of the same checkpoints, and their encoders are unchanged.
