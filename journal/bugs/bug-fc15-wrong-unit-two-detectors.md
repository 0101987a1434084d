# FC15: A site of 2 detectors serves vehicles per hour

State: fixed

Found by the independent tester `values`, a model. It served 351 for 97.

**Cause.** A shift needed 3 detectors.

**Fix.** Two detectors that both rise by a unit suffice, and the proof by multiples adds up to 16 rows, which also
covers a single detector.

**Test.** tests/history/test_shift_evidence.py: `test_vehicles_per_hour_are_masked_at_the_smallest_sites`.
