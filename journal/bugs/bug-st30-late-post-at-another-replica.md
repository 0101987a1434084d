# ST30: a failed post can overwrite a correction at another replica

State: open, no fix is possible

Found by the independent tester `known`, a model.

- **Symptom:** From reading: a post without a key, or whose key is among the forgotten ones, is stored after a correction that went to
  another replica.
- **Cause:** Nothing orders the requests of two servers.
- **Fix:** None is possible without a key. A request that waited in a network or in a paused server's socket is identical to one that was
  sent after the correction, which must replace it. Any finite memory of keys has the same limit beyond its end. Ordering by the servers' clocks at
  arrival would cover a request that waits inside a server, but any skew would then discard a correction that follows a confirmed post.
- **Test:** `test_delayed_post_without_a_key_keeps_a_correction_at_another_replica` in tests/api/test_readings_endpoint.py, which is
  expected to fail.

**In 0.7.0.** The delayed post is a change of its own: `test_correction_that_a_delayed_post_at_another_replica_replaced_can_be_brought_back`.
That test replaces the expected failure. See [the design](../undo-by-request.md).

**Checked again.** The argument holds. If its client still waits, the post is concurrent with the correction, and either order is right. If the client has left, the site drops the post once it sees the closed connection.
What remains is a post that overtakes the end of its own connection. The site then reports `readings_overwritten`.
The expected failure is back, in tests/worker/endpoints/test_readings_endpoint.py.
