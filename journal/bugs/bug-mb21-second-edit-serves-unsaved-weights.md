# MB21: A second edit of the model serves weights that no step has saved

State: fixed

Found as a lead by the independent tester `edges`, a model, who read the code. A test of the engine or the model then showed it; no script of real processes did.

**Cause.** An edit of `weights` discards the trained state, so the new model waits for its first saved step (P5). A second edit before that step, as while commits fail, loaded the unsaved state successfully, and was served at once under the old step.

**Fix.** The mark passes to each further model, until a step is confirmed.

**Cost.** None.

**Test.** tests/engine/test_restored_weights.py: `test_replaced_weights_are_not_served_before_a_step_has_saved_them`.
