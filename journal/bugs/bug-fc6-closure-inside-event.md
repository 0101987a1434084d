# FC6: A closure inside an event outlasts its end

State: fixed

Found by the independent tester `values`, a model. All 57 forecasts after the declared end were 0.

**Cause.** Both kinds have one cause, so the event made the closure's zeros visible.

**Fix.** The rows of a declared closure are always hidden.

**Test.** tests/history/test_disruptions.py: `test_closure_inside_an_event_ends_as_declared`.
