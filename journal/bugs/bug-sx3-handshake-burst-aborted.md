# SX3: a burst of over 680 HTTPS connections was reset

State: fixed

Found by the independent tester `serving-changes`, a model: 1,328 of 2,000 connections.

**Cause.** The fix of SV27 counted 48 KiB for every handshake toward the 32 MiB.

**Fix.** Only the buffer of an incomplete ClientHello counts. The connection limit bounds the rest, which docs/api.md states.

**Test.** `test_burst_of_handshakes_is_not_aborted`.
