# QE3: `{{since}}` that is added to a source starts at the present

State: fixed

Found by the independent tester `pulls`, a model, in the first fix of PS7. The outage was never requested.

**Cause.** A source without `{{since}}` saves no progress.

**Fix.** Its position is then the newest remembered value.

**Cost.** None of its own. [source-state.md](../source-state.md#cost) has that of all fixes together.

**Test.** tests/sources/test_catch_up.py: `test_since_that_is_added_later_follows_the_newest_reading`.
