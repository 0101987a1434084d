# ST54: an undo leaves a repeated value that equals the sum of invalid parts

State: open, attempt failed

Found by a model, with the dense seed 30341 of tests/storage/test_store_model.py.

- **Symptom:** the repeated value stayed, as any does in 0.5.0.
- **Cause:** `_compute_variants` merges parts before it adds later whole values, and so misses that a value was replaced.
- **Open:** keeping those parts fixed it, but a repetition over 40 changes of 50 detectors then took 2.8 s instead of 0.5 s. That was undone.
- **Test:** `test_undo_removes_a_repeated_value_that_equals_the_sum_of_invalid_parts` in tests/storage/test_parts.py, which is expected to fail.
