# SE1: `region add` moved a new site's coordinates to another's qualified ids

State: fixed

Found by the independent tester `store-final`, a model.

- **Symptom:** with the new owner's card first, its coordinates went to the site that had qualified those ids. A regression of SD7's fix,
  whose bug did the like in the other order. It is in no release.
- **Cause:** each card renamed coordinates, also those that an earlier card of the same command had set.
- **Fix:** the ids of all cards are renamed once, in the manifest as it was read. The cards' coordinates are added after that.
- **Test:** `test_both_owners_of_a_former_id_keep_their_coordinates_in_any_card_order` in tests/cli/test_enrollment.py.
