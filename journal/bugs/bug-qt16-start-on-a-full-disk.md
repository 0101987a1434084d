# QT16: A source that starts on a full disk does not poll

State: fixed

Found by the independent tester `gaps`, a model, in the fix of KJ11.

**Cause.** It waited for the write that begins its session.

**Fix.** For a URL without history, that write waits in memory before those of the polls.

**Cost.** The source then reads its state before its session begins.

**Test.** tests/sources/test_unstored_inputs.py: `test_url_without_history_is_polled_while_writes_fail`.
