# SD7: a new site inherits the coordinates of another's former ids

State: fixed

Found by the independent tester `store-followup`, a model.

- **Symptom:** `suggest-links` proposed a link of 0 m. A regression, in no release.
- **Cause:** TC4's fix kept coordinates under ids that their owner had qualified.
- **Fix:** They are renamed with the links.
- **Test:** `test_new_owner_of_a_former_id_does_not_inherit_its_coordinates` in tests/cli/test_enrollment.py.
