# VA2: A declared event unmasks dead loops

State: fixed

Found by the independent tester `operator`, a model, with `operator/event_unmasks_dead_detectors.py`. A loop that had been dead for 12 days was served as a flow of 0, or as a certain jam.

**Cause.** Within an event, every dead reading became a planned one. An excess was released in the same way.

**Fix.** An event explains only a stop that begins in it, or up to 20 minutes before. Those zeros are followed and `undecided`, and their interval reaches the typical value. An excess of an earlier day stays masked.

**Cost.** A single detector whose road closes over 20 minutes before the declared start stays `stuck`.

**Test.** tests/history/test_faults.py: `test_event_leaves_a_dead_detector_masked`, `test_event_leaves_a_lasting_excess_masked` and `test_zeros_that_begin_in_an_event_are_followed_and_undecided`.

**Failed attempts.** The flag first depended on the exact reading. That told a count of 0 from one of 1 to a read token, which tests/history/test_served_precision.py caught. It now depends on the rounded forecast.
