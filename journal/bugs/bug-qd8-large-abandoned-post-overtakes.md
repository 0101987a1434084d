# QD8: After a pause of under 0.2 s, a large abandoned post overwrites a correction

State: fixed

Found by the independent tester `outputs`, a model. `outputs/large_abandoned_post.py` lost 8 of 20 confirmed corrections. It needs two server processes, and a client that gives up within the pause.

**Cause.** A post is dated by the kernel's last data. The end of a post that exceeds the receive buffer arrives only after the pause, together with the client's FIN. The stall detector misses pauses under 0.2 s.

**Fix.** Where another server could have confirmed a correction, a change with over 32 KiB of body is dropped if its client has already closed. Nothing tells when its first byte arrived: the event loop has read it before the product runs.

**Cost.** At a site with replicas or several server processes, a client that half-closes right after such a body gets 503.

**Test.** tests/http/test_large_abandoned_post.py.
