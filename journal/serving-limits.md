# Bounding what clients cost

## Problem
Malformed requests, slow clients and idle connections must cost bounded memory in total, and must
leave descriptors for peers and stores. A forecast must not age in a queue. The libraries' defaults
provide neither. These findings come from the sources of uvloop 0.24 and httptools 0.9, and from `strace`.

| Library behavior | Consequence in `api/` |
|---|---|
| httptools has no size limit, and concatenates a header's fragments before it calls back | The head limit counts bytes fed since the last body byte, which also covers chunk extensions, trailers and blank lines |
| httptools cannot pause, and uvloop delivers up to 256,000 bytes per read | Input is fed in 4 KiB slices, with at most 32 operations per callback |
| httptools skips the body of a request that offers an `Upgrade` | The head is parsed again without that header; otherwise a POST that offers h2c loses its readings |
| A transport buffers 64 KiB before `pause_writing` | The high-water mark is 0, and requests wait instead of responses |
| Linux autotunes socket buffers to megabytes | They are fixed at 128 KiB |
| `close` with unread input sends a reset, which can destroy a 413 | The server half-closes and discards input |
| uvloop's TLS allocates 256 KiB per connection, allows 256 KiB of input and 512 KiB of output, and calls `connection_made` only after the handshake | TLS runs over `ssl.MemoryBIO` inside the connection |
| libuv accepts one connection per loop iteration | `listener.py` accepts in batches |
| `ThreadPoolExecutor` has an unbounded queue and joins its threads at exit | A daemon thread with a bounded queue |
| Importing prometheus_client costs 48 ms and 4.5 MB | It is imported on the first scrape, off the loop |

## TLS memory
The guess was 256 KiB resident per uvloop TLS connection. It is 43 KB (`compare_designs memory
loop_tls --https`, 1,000 connections), because untouched pages cost nothing; `MemoryBIO` takes 24 KB.
The deciding reason is therefore not the idle cost, but that unfinished handshakes count against the
connection limit and can be evicted. OpenSSL's own buffers for a handshake or a partial record are
bounded by that limit only, not by the 32 MiB limit.

## Accepting under saturation
`strace -c` showed exactly as many `accept4` as `epoll_pwait` calls. `compare_designs accept` times a
request on a new connection 1 s after 2,000 saturating clients began to connect; their load lasts 8 s.

| Accepts per iteration | Wait, s | CPU per connection at 2,000/s, us |
|---|---|---|
| 1 (libuv) | 7.3, 7.3, 7.2: until the load ended | 129, 136, 135 |
| 32 | 6.4, 2.0, 3.6 | 166, 159, 166 |
| 128 (shipped) | 2.0, 2.4, 5.0 | 160, 143, 142 |

Those runs shared their cores with other jobs. On reserved cores, 128 waited 1.84, 1.81 and 1.75 s.
A feed that cannot connect during an overload matters more than 10-20% of a connection's cost.

## No idle timeout
An idle timeout needs timer wake-ups in every site, and it races with clients that poll once a minute.
An idle plain connection costs 1.5 KB, so it stays until the connection limit needs it, and TCP
keepalive removes dead ones. Only unfinished transfers have a timer.

## No load shedding
Most of a request's cost is in the kernel, so a 503 would cost nearly as much as the forecast. It was not built.
