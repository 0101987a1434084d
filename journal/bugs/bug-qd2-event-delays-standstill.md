# QD2: A declared event delays the closure of a road that stands still

State: fixed

Found by the independent tester `outputs`, a model. Three blocked loops were forecast at 100 km/h for 10 times as long as without the event.

**Cause.** An event lowers the traffic that is due to a tenth, and with it the evidence of each zero.

**Fix.** That does not apply to a loop whose occupancy shows that vehicles stand on it.

**Cost.** None.

**Test.** tests/history/test_faults.py: `test_standstill_in_an_event_is_closed_as_quickly_as_without_it`.
