# SV6: a large post during a disk stall stopped all forecasts

State: fixed

Found by the independent tester `clients`, a model: every request timed out until the disk returned.

**Cause.** The event loop wrote a body over 1 MiB to a temporary file.

**Fix.** Such a body is in an anonymous memory file; the limit of 32 MiB already counted it. Three other disk accesses left the
loop too: the `stat` calls of a reload, loading the HTTPS key, and reading source lines for a logged traceback. Starting a worker and
opening a new replica's log still use the disk on the loop.

**Cost.** Up to 32 MiB of memory that the kernel could write out before.

**Test.** `test_large_body_needs_no_temporary_directory`.
