# ST50: a retried part outlasts a deletion between its attempts

State: fixed

Found by a model, with the seeds 13186 and 13392 of tests/storage/test_store_model.py.

- **Symptom:** a retry adds a part that its first attempt lacked. Its interval was deleted in between, but a further part is summed with it.
- **Cause:** a deletion adds barriers only to chunks that already have parts.
- **Fix:** it always adds them. After finalization they may take as much space as its tombstones.
- **Test:** `test_deletion_covers_a_part_that_the_retry_of_an_earlier_post_adds` in tests/storage/test_state_machine.py.
