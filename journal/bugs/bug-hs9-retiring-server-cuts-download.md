# HS9: A retiring server cuts a running download

State: fixed

Found by the independent tester `serving`, a model. It ended after 5.7 of 9.2 MB.

**Cause.** A response with `Connection: close` counted as idle from its head on.

**Fix.** A connection that has a stream, chunks or unsent bytes is never idle.

**Cost.** None.

**Test.** tests/server/test_many_clients.py: `test_stream_and_running_download_are_never_idle`. serving/retiring_server_cuts_download.py fails before and passes after.
