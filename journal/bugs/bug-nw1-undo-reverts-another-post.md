# NW1: an undo reverts an unrelated correction

State: fixed

- **Symptom:** after posts of a0=77 and a1=11, the undo of the first also reverted a1. After 111, 22 and 111, no undo brought 22 back.
- **Cause:** overwriting posts that were close in time shared one change, and so one layer.
- **Fix:** each overwriting post is its own change. See [the design](../undo-by-request.md).
- **Tests:** `test_undo_of_a_post_keeps_the_next_correction` and `test_each_replaced_value_returns_in_turn` in tests/storage/test_state_machine.py.
