# QD5: After a pause, a site sometimes accepts a revoked token

State: fixed

Found by the independent tester `outputs`, a model. `outputs/revoked_token_after_pause.py` showed it after about one of 700 pauses on busy CPUs.

**Cause.** The signal of the changed file went to whichever thread resumed first. The event loop could answer before that thread had run the handler.

**Fix.** The kernel sends the signal to the event loop's thread. An extra server's other threads block it.

**Test.** tests/ipc/test_directory_signal.py.
