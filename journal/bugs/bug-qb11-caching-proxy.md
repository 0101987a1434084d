# QB11: A caching proxy hides a feed's updates

State: fixed

Found by the independent tester `connectors`, a model. 0 of 10 updates were stored behind Squid.

**Cause.** Requests had no `Cache-Control`.

**Fix.** They have `Cache-Control: max-age=0`.

**Cost.** None of its own. [source-state.md](../source-state.md#cost) has that of all fixes together.

**Test.** tests/sources/test_pages.py: `test_reply_without_framing_leaves_no_validator_and_no_cache_may_answer`.
