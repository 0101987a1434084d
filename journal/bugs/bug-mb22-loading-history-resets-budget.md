# MB22: A history that is still loading resets the training budget

State: fixed

Found as a lead by the independent tester `edges`, a model, who read the code. A test of the engine or the model then showed it; no script of real processes did.

**Cause.** The budget follows the observed days. While the blocks were loading, it fell to theirs, and the loaded days then counted as an import. The model would train on its whole window again at the full rate.

**Fix.** The budget counts the days only while all blocks are loaded.

**Cost.** A new large site begins to learn only when its last block is loaded.

**Test.** tests/model/test_update_budget.py: `test_restart_with_an_unloaded_history_keeps_the_budget`.
