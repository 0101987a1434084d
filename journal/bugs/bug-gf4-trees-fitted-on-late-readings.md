# GF4: The tree controls are fitted on readings that have not arrived

State: fixed

**Found by** a model that reviewed the change.

In `evaluate --case faulty`, tripling the readings that had not arrived at the first origin changed that forecast of `trees` and `shared_trees` by 3 vehicles,
and that of no other variant. Their features followed the delay, but their fit ended at the origin. It now ends earlier by the longest delay.
Only the first 10 minutes after each fit could gain from it.

Test: `test_trees_are_not_fitted_on_late_readings`.
