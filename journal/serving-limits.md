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

## Second reading, with experiments
`api/` was read against httptools 0.9, llhttp 9.5, uvloop 0.24's transports and the context set-up of
CPython's `_ssl.c`. 29 raw request sequences and 7 `openssl s_client` modes then ran against a site.

| Library behavior | Observed | Result |
|---|---|---|
| `parse_url` has 16-bit lengths. httptools 0.6.4, the declared minimum, truncates silently. | A 65,547-byte query was parsed as its first 11 bytes, which select one detector. 0.9 answered 400, "not a URL". | 431 in both |
| llhttp keeps whitespace at the end of a header value | `Expect: 100-continue ` got no reply, and `Content-Encoding: identity ` got 415. | Stripped |
| llhttp treats `Proxy-Connection` as `Connection` | An HTTP/1.0 connection stayed open without saying so. | Only HTTP/1.1 is kept alive |
| One feed can end a request and begin the next | The next request got the previous one's `100 Continue`. HTTP/1.0 clients got one too. | The parser holds the flag per request |
| OpenSSL caches up to 20,480 sessions, and Python cannot resize the cache | TLS 1.2 clients without tickets took a site from 53 to 76 MiB, where it stayed from 25,000 to 30,000 connections. | Documented. A new context would empty the cache, but also invalidate all tickets. |
| `socket.create_server` sets `IPV6_V6ONLY` | By reading: `::` accepts no IPv4. | Documented; changing it would expose running sites on more addresses. |

Suspected and not confirmed: an empty header value does not merge with the next header, a maximum
fragment length of 512 does not cause partial writes, and a refused ALPN offer still gets HTTP/1.1.
Nothing was found in the handshake queue, the listener or the limiter.

Left as they are: the head limit is checked per 4 KiB slice, so a head of 68,000 bytes passed;
`Transfer-Encoding: gzip, chunked` gets 400 for its content instead of 501; and with an `Upgrade`
offer, only the last of several `Connection` headers counts.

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
