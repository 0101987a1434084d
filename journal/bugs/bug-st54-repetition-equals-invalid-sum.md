# ST54: an undo leaves a repeated value that equals the sum of invalid parts

State: fixed

Found by a model, with the dense seed 30341 of tests/storage/test_store_model.py.

- **Symptom:** the repeated value stayed, as any does in 0.5.0.
- **Cause:** `_compute_variants` merges parts before it adds later whole values, and so misses that a value was replaced.
- **Fix:** each merge keeps the replaced parts that the whole values of the later changes are compared with.
- **Cost:** a repetition over 40 changes of 50 detectors, which alternate between parts and whole values, takes 0.54 s of CPU time instead of
  0.27 s (one run each). With only parts or only whole values it is unchanged. An earlier attempt took 2.8 s instead of 0.5 s, and was undone.
- **Tests:** `test_undo_removes_a_repeated_value_that_equals_the_sum_of_invalid_parts` in tests/storage/test_parts.py, and the seeds 21627 and
  30341 of the model. All failed without the fix.
