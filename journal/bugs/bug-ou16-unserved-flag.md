# OU16: `/v1/detectors` lists a flag that no detector has

State: fixed

Found by the independent tester `outputs`, a model. Detectors that were `undecided` were also listed as `disrupted`.

**Cause.** The history does not know whether the neighbors share a shift, and returned both flags.

**Fix.** It takes that from the newest served forecast.

**Test.** tests/history/test_disruptions.py: `test_flag_starts_are_those_of_the_served_flags`.
