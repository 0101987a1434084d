# Clients that saturate a replica's uplink

## Problem
Each client's connection has its own congestion window, so thousands of them fill any queue. The heartbeats waited in it for longer than a lease ([RP51](bugs/bug-rp51-large-post-on-slow-uplinks.md)).
A read lease with a large site's forecast, 350 KB at 5,000 detectors, also shared the heartbeats' connection, which had one flow's share of the link.

## Design
- **One window for all clients.** The main server writes an empty frame to the other voters every 20 ms while responses flow. When a voter's kernel has acknowledged it, the responses before it have left the queue.
  The window is 0.2 s of the highest proven rate, and shrinks when a probe is 0.25 s late. At the limit, forecast requests wait in the request queue; events and handshakes may exceed it by a quarter.
- **Few downloads.** While the probes show a queue of 50 ms, a process sends 3 responses of over 64 KB at a time, and answers further ones with 503. That count doubles every second without a queue.
- **A lease's forecast has its own connection.**
- A replica without another voter, or that has heard none for 1 s, limits nothing.

The kernel's acknowledgment, unlike a reply, does not depend on the other replica's loop. Priorities such as `SO_PRIORITY` were not tried: they do not reach a queue outside of the machine.

## Results
`python -m benchmarks.busy_site.stall --pause 0 --trainer-only --clients 3000 --servers 0` with the options below, on a busy Zen 5 VM. The uplink is a token bucket in each replica's namespace, with Reno. "Before" is a649edff.

| | Before | After |
|---|---|---|
| `--uplink 20 --rate 8000 --duration 25`, a queue of 1 s: new epochs | 1, 1 | 0, 0 |
| Failed posts of 48 | 20, 3 | 0, 0 |
| Answers per second | 3,200, 2,810 | 3,400, 3,410 |
| `--uplink 100 --uplink-queue 500 --detectors 5000 --rate 5000 --whole-site 0.03 --duration 60`: new epochs | 1 | 0 |
| Median and p99, ms | 114; 578 | 23; 150 |
| Whole-site requests answered, of about 9,000 | 0 | about 1,200 |
| `--uplink 20 --uplink-queue 20 --rate 8000`: new epochs; answers per second | 0; 1,940 | 0; 2,075 |
| No limit on the link, 5,000 detectors, 1% whole site: p99, ms | 3.6 | 3.4 |

The 100 Mbit/s run had a fixed count of 4 downloads for 3 s, and it and the run with the short queue preceded the window's opening in parts.

## What failed
- **Estimating the rate from one probe's delay.** A probe after a drained burst returns at once, so the window swung between 0.1 and 1.9 MB, and the lease ended in both runs.
  The bytes since the previous acknowledged probe, over the time since that was sent, can never exceed the link's rate.
- **Opening the whole window at once** used 56 to 90% of the link in the test's model, since the burst had one probe. It now opens by quarters.
- **The window alone, with large responses.** They wait in their sockets, so probes overtake them. The estimate was twice the link's rate, every download timed out, and the lease ended.

## Limits
A queue of under 50 ms drops packets and is not detected; leases held there, but goodput was 60% of that with a long queue. Other traffic that delays the probes by 0.25 s throttles the clients too.
A site without replicas has no probes, so its clients can still delay its embeddings.
