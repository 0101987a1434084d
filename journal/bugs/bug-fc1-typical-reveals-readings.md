# FC1: A read token recovers readings from `typical`

State: fixed

Found by the independent tester `values`, a model. Inverting the smoothing filter gave 300 of 360 speeds, and 360 of 360
occupancies.

**Cause.** Only flows were rounded. Followed forecasts carried exact typical values too, as differences between their
horizons, and their bounds carried an exact noise estimate.

**Fix.** `round_served_values` rounds the square root of every served typical or followed value, and bounds use rounded
inputs. The scripts now recover 0 and 1 of 360. It costs about 1% of resolution. A forecast still estimates the newest
readings roughly, as any forecast does.

**Test.** tests/history/test_baselines.py: `test_typical_values_of_any_target_cannot_be_inverted`.
tests/history/test_disruptions.py: `test_followed_event_discloses_no_exact_typical_value`.
