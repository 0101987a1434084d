# Several server processes, and a full site

## Problem
One process answers about 79,000 HTTPS requests a second, and cannot hold 20,000 connections under a hard limit of 20,000 descriptors. At its cap of 4,000 it evicted
the least recently used connection, whose client reconnected at once. So 4,500 clients turned every request into a handshake.

## Decisions
| Question | Chosen | Not chosen, and why |
|---|---|---|
| How do processes share the port? | One listening socket. A process with more connections than the least loaded one waits up to 50 ms for that to accept. | `SO_REUSEPORT` hashes a share of the new clients to a paused process, resets the queue of a killed one, and cannot favor a new one. Accepting in the main server and passing sockets stops all new clients while that is paused. |
| Where is the highest served step? | In the record itself: its writer keeps the previous forecast instead of writing an earlier step. | A shared maximum that servers update needs an atomic operation, which Python lacks. And a new server would know the step, but not have that step's forecast. |
| How does a rate limit span processes? | A column per process, summed by each. | A file lock is held by a paused process. Dividing the rate gives a client with one connection a fraction of it. |
| How do tokens change everywhere at once? | The hold that already protects a paused server: `SIGIO` from the kernel, or from the main server before it acknowledges a committed change. | A generation number in shared memory adds a read to every request, and misses a file that changes while the main server is paused. |
| Who runs posts and queries? | The main server's queues, so that their order, timeouts and replica checks stay in one place. The remaining timeout and the client's socket go with the request. | A channel from each server to the worker would need that order across processes. Reporting a closed client by a message fails if the extra server is paused. |
| How are counters summed? | The main server asks for them each second, and for each scrape. | Counters in shared memory survive a kill exactly, but add a cold call to every request. |
| How does load reach a new process? | A busy process answers some clients with `Connection: close`. | Python cannot move a TLS session. Without it, 256 clients that connected before the growth would all stay with the first process. |

None of the rejected options was built.

## Found while building
- **The rate limit is not exact under a pause.** The property test pauses a process between any two accesses to the table. A request that was counted, then absorbed
  by another process's cap on the burst, and then refused and uncounted, gives the token one extra request. The claim had been none. The test now demands the exact
  limit without pauses, and one request more for each paused process.
- **A large body is a path into its server's descriptors.** Had the main server passed that path on, a timeout there would have let the extra server close the
  descriptor and reuse its number for another post, before the worker opened it. The main server now opens the file when the request arrives.
- **Across replicas, a revocation holds from the end of its command,** and not from the first refusal. A test that demanded the latter failed once; it now demands that only
  of the processes of one replica.

## A full site
A connection is admitted at its first valid token, and keeps its place while it works. An eighth of the places is for the others, in the order of arrival. That replaced
a grace period and a sort of all connections.

Resetting every connection of a full site would lock out its feed, and a server cannot know a feed before the handshake. So each process takes 50 a second from each host,
and answers one request on each. That bounds the handshakes at about a fifth of a core. A feed on the same host as thousands of refused clients still has to retry.

An idle connection is replaced after 20 s. Clients that poll less often can still replace each other, but at 650 handshakes a second at most.

With a limit of 4,000 descriptors, 4,500 clients at one request a second used 0.3 cores, and none of 90,112 requests failed. The generator sends a request on any open
connection, so it hides the refusals. **Clients beyond the cap that never send a request still replace each other,** as fast as they reconnect, with whatever time the
requests leave for handshakes. A generator that opened 16,000 such connections to one process never finished connecting. Such handshakes are now limited to 200 a second in each process.

## Checks
- `tests/end_to_end/test_several_servers.py` caught each of three planted defects: a server that ignores its lease's expiry, an extra server that keeps its tokens, and a
  forwarded post whose timeout starts anew.
- The fault harness found no violated promise with `--servers 3` (extra servers killed and paused, workers killed, the main server paused, an old disk), nor with
  `--replicas --servers 2` (the first two; the trainer paused, killed and isolated; a follower isolated). Those were single short runs of 4 and 2 sites.
- Under contention for the cores, a saturated process gets less than 85% of one, so the site added only two processes of a possible three. Counting the time in the run
  queue would add more processes exactly when the machine is overloaded, so it does not count.
