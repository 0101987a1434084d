# QN3: After a short pause, a post that was abandoned with a `close_notify` overwrites its correction

State: fixed

Found by the independent tester `flood`, a model, with `flood/paused_post_overwrites_correction.py`. A site with one server was paused for 0.6 s. A feed timed out, closed its HTTPS connection with a `close_notify`, and sent a correction.
7 of 20 confirmed corrections were lost, and 6 of 20 at a649edff.

**Cause.** The server tells a timeout from a half-close by the time between the last input and the FIN, and orders posts by their last input. A `close_notify` is input, and the FIN follows it at once.
So the post was kept, and had the same arrival time as the correction, within a tick of the kernel's clock. A pause of under 1 s is not detected as a stall.

**Fix.** A post on a closed HTTPS connection gets 503 if the server takes it up over 5.5 ms after its last input. One that is taken up sooner precedes every post that follows the close.

**Cost.** An HTTPS client that half-closes after a post gets 503 from a busy server, and must repeat the post. The API's guide already tells clients to keep the connection open.

**Test.** tests/http/test_listener.py: `test_post_with_a_close_notify_is_stored_only_if_it_is_read_at_once`. The script now loses 0 of 20.
