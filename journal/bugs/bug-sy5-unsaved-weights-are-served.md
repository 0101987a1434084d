# SY5: weights that no step had saved were served under the saved step's number

State: fixed

Found by the independent tester `serving-second`, a model. A regression of LG1's fix, in no release.

**Cause.** A new engine served the saved step at once, even if other pretrained weights had made it discard that step's state.

**Fix.** It then serves only from its first own step, as before.

**Test.** `test_saved_step_is_not_served_with_other_pretrained_weights`.
