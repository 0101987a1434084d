# TC1: the dashboard shows a quiet, open road as closed

State: fixed

Found by the independent tester `tool-changes`, a model.

- **Symptom:** a forecast of 0 with a declared event, or a later closure, was shown as "Closed". A regression of FC12, in no release.
- **Cause:** the flag `planned` with the value 0 counted as a closure.
- **Fix:** the upper bound must be 0 too, unless the road is closed now.
- **Test:** `test_quiet_road_is_not_shown_as_closed_before_its_closure` in tests/api/test_dashboard_annotations.py.
