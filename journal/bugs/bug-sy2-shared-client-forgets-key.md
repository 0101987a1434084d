# SY2: a repeated call of the Python client overwrites a correction

State: fixed

Found by the independent tester `serving-second`, a model. A remainder of CN1.

**Cause.** As in 0.5.0, each call has a new key. So repeating a failed call replaces what another client has posted since.

**Failed attempts.** Keeping the last failed post's key per client lost it among threads. Keeping it per thread discarded a confirmed post (SZ1).
A repetition and a deliberate return to the same values are the same call, so both are undone.

**Fix.** The client could not express a repetition. `post_readings` now takes an `idempotency_key`.

**The rest has no fix.** A call with 111 fails but is stored, another client posts 22, and the first calls again with 111 and no key. If it is
repeating, 22 must stay. If it has seen 22 and rejects it, its confirmed 111 must be stored (P9). The client gets the same calls in both cases.

**Tests.** `test_calls_with_one_idempotency_key_are_attempts_of_one_post`. `test_a_post_of_another_thread_does_not_discard_the_key_of_a_failed_one` is expected to fail.

**In 0.7.0.** The client reuses a failed call's key, and raises `SupersededError` in place of guessing: `test_key_of_a_failed_call_is_reused_until_the_site_has_answered`.
That test replaces the expected failure. See [the design](../undo-by-request.md).
