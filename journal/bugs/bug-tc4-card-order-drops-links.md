# TC4: `region add` drops a moved detector's links

State: fixed

Found by the independent tester `tool-changes`, a model.

- **Symptom:** with the former owner's card first, 1 of 3 links remained, and the new owner had no neighbor.
- **Cause:** links were pruned after each card.
- **Fix:** a detector that any card of the command lists is not retired.
- **Test:** `test_sites_that_a_moved_detector_links_become_neighbors[bc]` in tests/cli/test_enrollment.py.
