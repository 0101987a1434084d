# SV7: one failed read left a rotated token valid

State: fixed

Found by the independent tester `review`, a model: the old token got 200 after 35 s. The tester `membership` found the same for a declared closure.

**Cause.** The files' version was recorded before they were read.

**Fix.** The server repeats a failed load every second, and applies only a result that differs. The worker repeats its part every 10 s.
The annotations' version is recorded only after a success.

**Test.** `tests/site/test_configuration_loader.py`.
