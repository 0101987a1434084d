# AL5: a stream sent a forecast to a token that was revoked during a pause

State: fixed

Found by the independent tester `alerts`, a model, in 5 of 5 trials. A remainder of [SV32](bug-sv32-revoked-token-after-pause.md), which 0.5.0 has too.

**Cause.** After a change in the site's directory, only requests waited for the reload of the tokens.

**Fix.** Streams wait too. Like a request, each slice of events waits for one reload only, so a file that changes constantly cannot starve them.

**Test.** `test_stream_waits_for_the_reload_of_changed_tokens`, which failed before the fix. The tester's script now gets `error` in 5 of 5 trials.
