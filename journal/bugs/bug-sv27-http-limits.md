# SV27: the limits on heads and unfinished handshakes did not hold

State: fixed

Found by the independent tester `known`, a model: heads of up to 69,632 bytes passed, and handshakes took 117 MiB.

**Cause.** The head was measured after each 4 KiB of input. OpenSSL's buffers were not counted.

**Fix.** The input is split at the limit. A pipelined head can still exceed it by the part that shared 4 KiB with the previous request.
The buffer of an incomplete ClientHello counts toward the 32 MiB, and the oldest such handshakes are aborted. OpenSSL's fixed 48 KiB per
connection do not: counting them [reset ordinary bursts](bug-sx3-handshake-burst-aborted.md).

**Test.** `test_head_limit_is_exact` and `test_memory_limit_counts_the_buffers_of_unfinished_handshakes`.
