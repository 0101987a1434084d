# LG1: with a long step period, a change of detectors hid closures and stopped a failover

State: fixed

Found by the independent tester `scale`, a model: at a period of 60 s, a closure was ignored for 56 s, and a failover took 28 s.

**Cause.** The replaced engine served from its old history until the next step, while annotations reached only the new one. A new trainer
resumed the saved step only if the weights needed no conversion.

**Fix.** A new engine serves the saved step at once, with the saved weights converted to its settings. Its history first takes the annotations
that were added while it loaded.

**Test.** `test_saved_step_is_served_at_once_with_changed_detectors`.
