# VA15: Adjacent loops that fail together are served as a closed road for as long as they are dead

State: open

Found with the new case `faulty`. The forecast is 0 with the flag `closed`, and its interval reaches the typical value. On PEMS08, such groups raise the error at the working
detectors by 2.9% over that with silent loops. Without them it is 0.5%.

**Cause.** Three adjacent detectors that stop together prove a closure, and that proof never expires. The model also trains on those zeros while they last.

**Fix.** None yet. A closure between two junctions sends the same readings, so ending the proof after a day would forecast traffic on really closed roads.
The next trial is to keep serving it, but to hide its readings from the model after 6 hours if the detectors on both sides count as usual.

**Test.** Expected to fail: tests/history/test_inference_limits.py: `test_adjacent_detectors_that_have_been_dead_for_days_are_not_closed`.
