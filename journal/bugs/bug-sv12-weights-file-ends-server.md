# SV12: an empty or damaged weights file ended a running site

State: fixed

Found by the independent tester `core`, a model: the server exited with status 1.

**Cause.** The loader caught only some exception types, and any other ended the reload task and so the process.

**Fix.** Every failure to read the weights is an input error, and so is a non-finite weight. No exception of a load ends the server.

**Test.** `test_empty_weights_file_does_not_end_the_site`.
