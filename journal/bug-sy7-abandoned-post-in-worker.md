# SY7: a post in a stalled worker is stored although its client has left

State: open, not reached

Found by the independent tester `serving-second`, a model. A remainder of CN4, which 0.5.0 has too.

**Trigger.** A client with a timeout below the documented 5 s gives up on a post without a key of its own, and corrects it at another replica.

**Cause.** The server looks at the connection only before it passes the request to the worker. A second look before the commit would narrow the
window, but a pause can begin after any look (ST30). A repetition with the same key prevents the overwrite.

**Test.** `test_post_that_its_client_abandoned_in_a_stalled_worker_is_not_stored` is expected to fail.
