# ST53: a retried whole value is compared with an older part

State: open, not reached

Found by a model, with the dense seed 30967 of tests/storage/test_store_model.py.

- **Symptom:** a part stayed pending, although it would have corrected that value if the first attempt had stored it.
- **Cause:** between the attempts, it had replaced another pending part, which was discarded.
- **Open:** the store cannot know which rows a retry will add, so it would have to keep every replaced part. That was not tried.
- **Test:** `test_retried_whole_value_is_compared_with_the_parts_of_its_first_attempt` in tests/storage/test_parts.py, which is expected to fail.
