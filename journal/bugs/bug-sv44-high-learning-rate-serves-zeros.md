# SV44: at the highest accepted learning rate, busy roads were forecast as 0

State: fixed

A lead of the independent tester `settings`, a model, whose script repeated it twice: with `learning_rate = 0.1`, 48 of 889 and 25 of 892 forecasts
had a zero without a flag. At 0.03 and at 0.01, one run each had none in about 890.

**Cause.** The accepted range reached 333 times the default.

**Fix.** It ends at 0.03. Weights that were trained at 0.1 gave no zero after a restart with the default.

**Cost and limit.** A site with a higher rate does not start until it is lowered. The extremes of the other optimizer settings were not tested.

**Test.** `test_learning_rate_at_which_training_diverges_is_rejected`.
