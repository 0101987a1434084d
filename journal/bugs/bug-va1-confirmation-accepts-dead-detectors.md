# VA1: `site confirm-level` also confirms dead loops

State: fixed

Found by the independent tester `operator`, a model, with `operator/confirm_level_accepts_dead_detectors.py`. After a shift, two dead loops lost their flag, and 15 was forecast for a true 1,193.

**Cause.** The default selection had every detector of a block that is in a shift.

**Fix.** It omits the detectors that are faulty or count nothing. One that was stuck or dead in the first day of the shift, and has been repaired since, is confirmed from its repair. See [faulty detectors](../faulty-detectors.md).

**Cost.** A dead loop keeps its former level, so after a doubling it is forecast at half of its traffic, with the flag `stuck`. An annotation that 0.7.0 has stored still names the dead loops.

**Test.** tests/history/test_faults.py: `test_confirmation_of_a_shift_leaves_a_failed_detector_masked` and `test_confirmation_of_a_shift_starts_at_the_repair_of_a_failed_detector`.
