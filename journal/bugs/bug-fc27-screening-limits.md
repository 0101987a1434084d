# FC27: Screening misses night drops and single faulty detectors

State: flagged by rule; journal/envelope.md has the rule and the tests that replace the expected failures

Found by the project's benchmark `dirty_feed`. It also takes detectors that fail together for a closure.

**Cause.** These faults overlap with real traffic.

**Fix.** A detected closure's interval now reaches the typical value. Hourly totals that are divided evenly are compared
with an hourly typical value, which cut their false shifts from 11% to 0.2% of the rows. Two attempts failed. A noise
threshold of 7 instead of 10 flagged 76% instead of 56% of LUZERN's night drops, but tripled false shifts at small sites
(0.29% to 0.82%). Lower limits for one detector masked up to 91% instead of 12% of a lasting 4-fold fault, still under
the check's 99%, and would mask any real traffic above 1.6 times a detector's peak plus noise.

A third attempt masked a single detector's run of multiples of a unit factor. It masked 76% instead of 39% of a lasting
4-fold fault on LUZERN, and 99% instead of 1% of a 3-fold one on PEMS08, but nothing more on AMSTERDAM. It masked 7 times
as many clean readings of a PEMS08 feed that always has multiples, and loaded that 8 times slower, so it was dropped.

A fourth only flagged hours above twice the detector's usual high. In the four data sets with flows, it found 45% to 67% of a tripled
detector's first day and 3% to 15% of its fourth, and flagged up to 0.07% of the clean hours. It was not built in.

**Open.** Adjacent detectors that fail together send the same zeros as a closed road. A detector whose counts triple
without a common factor sends the same flows as one on a detour.

**Test.** tests/history/test_disruptions.py: `test_interval_of_a_detected_closure_includes_the_usual_flow`.
tests/history/test_shift_evidence.py: `test_hourly_totals_that_are_divided_evenly_are_no_shift`. Expected to fail:
tests/history/test_inference_limits.py: `test_single_detector_that_triples_is_flagged`.
