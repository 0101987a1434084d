# NW15: the demo's region map draws a declared closure as "well below typical"

State: fixed

**Found by** a model, which declared a closure on a demo site's dashboard and then looked at the region map.

**Cause.** The pages tell a closed road from a quiet one by its interval, whose upper bound is 0 only in a declared closure.
The demo asked its sites for no interval.

**Fix.** It asks for `include=typical,interval`. The flag `closed` would not do, since it describes the present and the map shows the
forecast in 15 minutes.

**Test.** `tests/end_to_end/test_demo.py::test_map_shows_a_declared_closure_as_closed`.
