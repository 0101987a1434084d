# SE1: `region add` moves a new site's coordinates to another's qualified ids

State: open, not reached

Found by the independent tester `store-final`, a model.

- **Symptom:** with the new owner's card first, its coordinates went to the site that had qualified those ids. A regression of SD7's fix,
  whose bug did the like in the other order.
- **Cause:** the rename also takes coordinates that an earlier card of the same command has set.
- **Test:** `test_new_owner_of_a_former_id_keeps_its_coordinates_if_its_card_is_first` in tests/cli/test_enrollment.py, which is expected to fail.
