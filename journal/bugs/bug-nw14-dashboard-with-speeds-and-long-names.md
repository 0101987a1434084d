# NW14: the dashboard is hard to read at a site with speeds and long road names

State: fixed

**Found by** a model. It was reproduced on a running site with 24 detectors, speeds, capacities and names of up to 90 characters.

| Symptom | Cause | Fix |
|---|---|---|
| At 1,024 and 1,280 px the name column is 73 px wide, and the table overflows by 204 and 76 px. | Seven columns of numbers cannot wrap, and the name can break anywhere. | In a table narrower than 680 px, the name has a line of its own. It gets 452 px at 1,024, 580 at 1,280, 385 at 1,920 and 314 at 360. |
| A jam risk of 48% ranks first, and the map draws it as normal. | The ranking used 20%, and the map's classes began at 50%. | The class `at_risk` begins at 20%. Both limits apply to the rounded percentage that the table shows. |
| Tooltips omit the risk and the speed. | They were written before those forecasts. | Those of the map and of the chart's current forecast have them. |
| A site without coordinates has no map and no hint. | The section was hidden. | A line says how to add coordinates, also if only some detectors lack them. |
| A group of flagged detectors shows the time of the earliest. | It took the minimum. | It shows the first and the latest start if they differ. |

**Options for the layout.** Giving the table 7/12 of the page at every width left the names 222 px at 1,280, in up to five lines. At 1,024 it
also squeezed the chart's panel until the map moved under a click. That split now applies only from 1,340 px. Hiding columns was rejected for
desktops, since it hides facts. The price of the chosen layout is that a short name also takes its own line.

**Also found** while using that site, one without readings, and three replicas of which two were paused:

| Symptom | Fix |
|---|---|
| Every 503 read "restarting or overloaded", also at a replica without a majority. | The page shows the site's own message. |
| An `undecided` detector looked normal on the map once its typical value had adapted, and a level of days ago was a "sudden change". | Its marker is hollow, and the flag reads "Unusual readings, cause unknown". |
| **End now** and **Cancel** on an `unknown_period` annotation did not say that forecasts would then use the readings. | It has one button, **Use these readings**. |
| A detector without readings was said to have both an estimate and no forecast. | `no_readings` hides `stale` and `warming_up`. |
| Commands in a remedy ran into the sentence: "run splitcast site dismiss-loss in either case". | They are set as code, from text nodes. |
| A phone cut the warnings off at 40% of its height. | It shows all of them. |
| The form said that a confirmed level is "normal from now on", but a tripled flow was still 206% above typical 3 minutes later. | The form says that the flag ends, and that typical values adapt gradually. |

**Tests.** `tests/server/test_dashboard_readability.py`, and `test_open_span_of_an_unknown_period_is_shown_and_can_be_restored` in
`tests/server/test_dashboard_annotations.py`. The last row is wording, and has no test.
