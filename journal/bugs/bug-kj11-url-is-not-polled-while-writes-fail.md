# KJ11: A URL without history is not polled while writes fail

State: fixed

The journal admitted it. A full disk lost the feed's readings of that time.

**Cause.** The process repeated one write until it succeeded.

**Fix.** It keeps polling such a URL, and stores the polls in order once it can.

**Cost.** Up to 64 MB of memory. Those readings are not durable, so they end with the process. Without a trainer, or while a write hangs instead of failing, nothing is polled, as while the site is down.

**Test.** tests/sources/test_unstored_inputs.py: `test_url_without_history_is_polled_while_writes_fail`.
