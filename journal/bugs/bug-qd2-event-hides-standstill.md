# QD2: In a declared event, a standstill has a free-flow speed for its first minutes

State: fixed

Found by the independent tester `outputs`, a model. `outputs/route_misses_closure.py QD2` shows 99 km/h and 252 s for 7 km after 6 minutes of standstill.

**Cause.** In an event, the screener expects a tenth of the usual traffic, so zeros need ten times as long to count as a stop, even at full occupancy. Until then the speed is the model's.

**Fix.** An event does not lower what is due at a loop whose occupancy shows that vehicles stand on it.

**Test.** tests/server/test_route_closures.py: `test_standstill_in_an_event_has_no_free_flow_time`, and tests/history/test_faults.py: `test_standstill_in_an_event_is_closed_as_quickly_as_without_it`.
