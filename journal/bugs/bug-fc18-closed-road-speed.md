# FC18: A closed road has speed 0 at a speed site

State: fixed

Found by the independent tester `values`, a model. It also had a congestion probability.

**Cause.** Only a speed beside another target was withheld.

**Fix.** Detected and declared closures share one open share, which withholds either speed.

**Test.** tests/history/test_disruptions.py: `test_detected_closure_at_a_speed_site_has_no_speed`.
