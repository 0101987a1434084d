# transport/ against its manuals

Read: tcp(7), socket(7), accept(2), connect(2), epoll(7) and epoll_wait(2) of man-pages 6.03;
`linux/tcp.h`; the `ssl` and `socket` pages of Python 3.11; and OpenSSL 3.0's pages on `SSL_read`,
tickets, modes and verification flags.

| Manual | The code | Now |
|---|---|---|
| Without `TCP_USER_TIMEOUT`, unacknowledged data is retried for up to 20 minutes. | Only the trainer thread enforced the silence timeout, so a paused or stalled site kept retransmitting. | Set to the silence timeout. It does not cover connecting, which keeps its own deadline. |
| A buffer size must be set before `listen`. | Set after `accept`. | The listener has the options too. |
| `accept` can fail with EMFILE, and epoll is level-triggered. | Spun until the next step. | Waits 50 ms. |
| A failed `sendall` does not tell how much it sent. | Charged none of it. | Charges all of it. |
| `TCP_INFO` is not portable; older kernels return a shorter record. | `struct.error` at the first connection. | An error at the start names the kernel version. |
| gVisor's source leaves the counters of `TCP_INFO` at zero. | Refunded all header bytes there. | Two segments per write are charged. Not run on gVisor. |
| `load_cert_chain` prompts for the password of an encrypted key. | A reload could block training on the terminal. | It fails. |
| OpenSSL checks validity dates, of pinned certificates too. | A wall clock reset to 1970 cut every edge, as `certificate_rejected`. | Dates are not checked. |
| OpenSSL 3.5 and later send an ML-KEM key share. | Prepaid 2,000 bytes, and never charged a stranger's excess. Measured, client and server: 1,326 and 892 with 3.0; 2,324 and 1,995 with 3.6. | 2,600. |

No mismatch:

- The six `TCP_INFO` offsets equal `offsetof`. The 32-bit segment count lasts for decades.
- One `SSL_read` returns at most a record of 16 KB, so the loop leaves no plaintext behind. Output
  that a read causes leaves with the next frame.
- A TLS 1.3 client completes before the server has checked its certificate. An edge counts as
  connected only after the peer's `Hello`.
- epoll's timeout does not count suspend, but is at most one step.

A wrong guess: socket(7) says that a socket closed by exit always lingers, which would let a killed
site retransmit unmetered. With a linger time of 0, SIGKILL does send a reset. Data that arrived
before the reset stays readable, and is now read before a connection is dropped or replaced.

## Against the design

Dead edges must not starve live ones, but their unacknowledged frames used up the site's window
(one burst) until the silence timeout. At the default budget the window holds over 30 frames; at
5 KB/s it holds 3 full ones. If less than half of it is free, edges without an acknowledgment for 2 s
are now reset, oldest first. `experiments/dead_edges.py` has a hub at 5 KB/s with 11 of 12 edges
dead. The longest gap on the live edge, in alternating runs: 8.0, 9.4 and 9.9 s before; 4.0, 2.5 and
2.5 s after. Not counting dead edges was rejected on paper: TCP delivers their frames after a heal.

The other deviations are deliberate and in [peer-protocol.md](peer-protocol.md). One frame in flight
means that an edge whose round trip and delayed acknowledgment exceed a step skips frames.

## Delay spikes at a small budget

The harness's `delay-spikes` scenario holds all packets for 2.5 or 4 s. A hub of degree 25 at 5 KB/s
then sent up to 13,458 bytes in 1 s, against a limit of 10,000. The kernel answers each delayed copy
with 66 or 78 bytes, 4,700 to 5,800 in all. The rest was the site's own frames and handshakes. The
budget had allowed for one retransmission of the data in flight, but TCP makes three in the first second.

| Variant | Peak bytes in 1 s, three runs of 30 sites |
|---|---|
| Before | 8,968, 10,036, 9,568 |
| Stalled edges are reset only if another edge delivered a frame 2 s after their last send | 8,680, 9,796, 9,190 |
| Also at most 0.36 instead of 0.46 of the budget in flight | 9,575, 8,348, 8,134 |

The first two rows ran side by side, the third afterward. The first change was expected to settle it,
and did not: in three more pairs on overloaded CPUs, it exceeded the limit three times, and the old code
twice. It lengthens the gap in `dead_edges.py` to 4.6, 3.1 and 3.0 s. The last row was not run under that
overload. Its margin is thin, and the kernel's share grows with the delay, so the docs state the limit.
Closing connections sooner would mean fewer copies, but 25 handshakes take 30 s of that budget.

[delay-spikes.md](delay-spikes.md) continues this, and corrects the stall rule.
