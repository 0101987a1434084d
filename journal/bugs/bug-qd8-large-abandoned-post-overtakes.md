# QD8: After a pause of under 0.2 s, a large abandoned post overwrites a correction

State: open

Found by the independent tester `outputs`, a model. `outputs/large_abandoned_post.py` lost 8 of 20 confirmed corrections. It needs two server processes, and a client that gives up within the pause.

**Cause.** A post is dated by the kernel's last data. The end of a post that exceeds the receive buffer arrives only after the pause, together with the client's FIN. The stall detector misses pauses under 0.2 s.

**Fix.** None yet.

**Test.** tests/http/test_large_abandoned_post.py is expected to fail.
