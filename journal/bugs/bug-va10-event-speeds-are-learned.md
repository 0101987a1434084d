# VA10: The screening of speeds ignores declared events

State: fixed

Found by the independent tester `operator`, a model, with `operator/declared_event_speeds_are_learned.py`. Declared road works were flagged, and their speeds became the free-flow speed.

**Cause.** Only the target's readings got the cause `planned`.

**Fix.** The speeds in a declared event or closure get it too.

**Cost.** None known.

**Test.** tests/history/test_faults.py: `test_speeds_of_an_event_are_neither_flagged_nor_learned`.
