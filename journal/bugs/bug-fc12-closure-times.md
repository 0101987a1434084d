# FC12: the map and a reader's page show closures at the wrong times

State: fixed

- **Found by** the independent tester `dashboard`, a model.
- **Symptom.** "Closed" stood beside 1,243 veh/h, and "well below typical" beside 0.
- **Cause.** Without annotations, the page took the flag `closed`, which describes the origin, for every horizon.
- **Fix.** One rule for all views, from the forecast alone: under the flag `planned`, a horizon is closed if its value
  is 0, or null for a speed.
- **Test.** `tests/api/test_dashboard_annotations.py::test_every_view_shows_a_closure_at_the_horizons_of_the_api`
