# QP10, QP15: An error in the feed's usual envelope closes a window

State: fixed

Found by the independent tester `borders`, a model. One reply with `"readings": null` lost 537 of 1,530 readings.

**Cause.** A page without a list of records passed if it had no new key.

**Fix.** It now counts like an empty body, which ends a window only after 10 minutes of live readings. The first fix left out XML (QP15, by the same tester), where any page with other elements and no record now counts so.

**Cost.** A feed that sends null or such XML for an empty window reports `source_behind` for that long.

**Test.** tests/sources/test_catch_up.py: `test_error_in_the_usual_envelope_does_not_close_a_gap`.
