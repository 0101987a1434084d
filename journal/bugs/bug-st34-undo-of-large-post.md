# ST34: an undo reverses only a part of a large post

State: fixed

Found by the independent tester `storage`, a model.

- **Symptom:** 11,520 wrong values stayed.
- **Cause:** Each operation selected its own change, or none.
- **Fix:** A post of several operations has one change from the first. It is listed once an operation overwrites, and else finalized after a
  day.
- **Test:** `test_split_post_is_one_change_if_it_overwrites_and_else_none` in tests/api/test_readings_endpoint.py.
