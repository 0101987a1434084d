# HS10: A waiting stream keeps a whole old forecast

State: fixed

Found by the independent tester `serving`, a model. Each needed 749 KiB instead of 64.

**Cause.** A stream and a cached head referred to the content that they had last seen, only to compare it by identity.

**Fix.** Both keep a weak reference.

**Cost.** None measured.

**Test.** tests/server/test_many_clients.py: `test_waiting_stream_and_idle_connection_keep_no_old_forecast`. serving/streams_retain_old_forecasts.py fails before and passes after.
