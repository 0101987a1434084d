# ST10: stale parts revert or ignore a correction

State: fixed

Found by the independent tester `feeds`, a model.

- **Symptom:** Parts with only a speed reverted a corrected flow. A part that corrected an imported interval was summed with an outdated
  one, or with none.
- **Cause:** Whole values and imports never changed the stored parts.
- **Fix:** Each quantity takes the newer of its whole value and its sum. A whole value that contradicts a sum invalidates its parts. An
  import stores the parts that it sums, which costs their size.
- **Test:** `test_parts_do_not_revert_a_correction_of_their_sum` in tests/storage/test_state_machine.py, and
  `test_posted_part_corrects_an_interval_that_was_imported_in_parts` in tests/cli/test_changes.py.

The independent tester `store-changes`, a model, showed that one old part still reverted a correction by parts of another period. The set
whose oldest part is newer now counts: `test_old_part_does_not_revert_a_correction_by_parts_of_another_period`.
