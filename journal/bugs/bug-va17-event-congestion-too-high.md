# VA17: The congestion probability of a brief jam in a declared event is too high

State: partly fixed

The documents admitted it (KD33, KJ30). Of the jams with a probability over 90%, only 27 to 63% still stood an hour later.

**Cause.** The probability followed the served speed, which in an event stays at the level of the newest readings.

**Fix.** It follows that speed by the share of the last hour that was congested, and is otherwise the model's. A shift of the whole site is followed as before.
These are the Brier scores at 15 and 60 minutes, with an event declared over 3 days of real readings ([script](../experiments/wrong_forecasts/event_congestion.py)):

| Probability | PEMS04, speed site | PEMS04, flow site | METR-LA | AMSTERDAM |
|---|---|---|---|---|
| Before | 0.083; 0.138 | 0.196; 0.466 | 0.119; 0.186 | 0.243; 0.346 |
| Now | 0.067; 0.112 | 0.182; 0.411 | 0.098; 0.141 | 0.191; 0.196 |
| The mean of the model's and the followed one | 0.060; 0.083 | 0.133; 0.209 | 0.093; 0.125 | 0.172; 0.159 |
| The model's alone | 0.052; 0.062 | 0.113; 0.112 | 0.090; 0.128 | 0.163; 0.091 |

**Open.** A jam that has stood for an hour is still forecast to last. The last two rows are better here, but these are ordinary jams. For one that the event causes, and that lasts as long as it,
the model gives only 0.2 at 60 minutes. No public data set has declared events from which the share of those could be measured. The detectors have the flag `planned`.

**Cost.** One more read of an hour of speeds for each forecast during an event.

**Test.** tests/history/test_speeds.py: `test_brief_jam_in_a_declared_event_may_clear_within_an_hour`. Expected to fail: tests/history/test_inference_limits.py: `test_jam_of_an_hour_in_a_declared_event_may_clear`.
