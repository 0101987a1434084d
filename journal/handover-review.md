# Review before the handover

The product was used from the command line and over HTTP on PEMS04, PEMS08 and METR-LA, and
`transport/` and `site/` were read against the known behavior of TCP, OpenSSL and Python threads.
[lmdb-review.md](lmdb-review.md) covers LMDB. Times are from two cores of a busy 32-core AMD EPYC
(Zen 5) VM.

## Defects

| Defect | Evidence | Fix | Rejected |
|---|---|---|---|
| Wrong unit | METR-LA's 65 mph was served as `"unit": "km/h"`. | The region has a `unit`, and stated units are converted to it. A region created from readings has the unit `unspecified` unless `--unit` is given, and then refuses input that states one. | Guessing from the values: 65 is plausible in both units. Changing only the label: a later `speed_mph` column would still be converted to km/h and mixed with mph history. |
| Acknowledged readings lost | After `rm -r state/` under a running site, a POST answered 200 and steps counted as saved. LMDB commits to an unlinked file without an error. | After each commit the path must still name the same inode. Otherwise the write fails; for checkpoints the site exits and recovers as one that lost its state. | Suspending training as on a full disk: no retry can succeed. |
| A site cannot bind its port | A listener gets `EADDRINUSE` on the source port of a peer connection, for as long as that connection lasts. This needs a `--base-port` in the ephemeral range. | `SO_REUSEADDR` on outbound sockets: 30 of 30 binds succeed, against 0 of 30. | Refusing such ports: scripts get free ports from that range. |
| A revoked certificate reconnects | If `identity.pem` was unreadable during a reload, the old pins stayed in use. | Pins are replaced before the TLS contexts are rebuilt. | |
| One CSV row costs others | An unclosed quote absorbed the following rows. One `01/02/2026` among ISO dates refused the whole request. | The quote is escaped. The input is refused only if most distinct timestamps need a date order. | Forbidding line breaks in cells: comment columns have them. |
| Corrupt store without a remedy | The site exited in a loop, while `site doctor` only asked whether it was running. | Both name the store and the remedy. | |
| Regions without usable history | `region create` accepted PEMS08 readings for PEMS04's topology, and readings from 2018 without `--replay`, silently. By reading: `--sites` with `--target speed` generates no speeds. | The first two are reported, the third is refused. | |
| Wrong connection error | By reading: `SO_ERROR` does not hold an immediate `connect` failure. | The exception of `connect` is reported. It has no test. | |
| Slow reconnection by host name | By reading: a random address was dialed, and `localhost` may also resolve to `::1`, where no site listens. | Addresses are tried in turn. | |

The first test of `SO_REUSEADDR` was itself wrong, and failed in 3 of 30 trials. `connect` may
choose a source port that another program's socket also uses, and that socket blocks the bind.
The test now binds its port first. Other programs can still take a site's port in the ephemeral
range; the default ports are below it.

## Read and left unchanged

| Subject | Result |
|---|---|
| `TCP_INFO` | The six offsets match `struct tcp_info`. `tcpi_bytes_retrans` needs Linux 4.19. A new test measures 788 wire bytes for a 700-byte frame. |
| TLS buffering | Without read-ahead, OpenSSL takes one record at a time from the memory BIO, and the read size is a whole record, so no plaintext stays behind. |
| Non-blocking `sendall` | A full socket buffer raises and resets the connection, so a partial record is never continued. |
| Threads | The serving thread reads immutable snapshots, and copies dictionaries in single calls that hold the GIL. A free-threaded interpreter was not tested. |
| Structure | The import layers hold. The feeder, `site doctor` and a benchmark each had an HTTP client; they now share `cluster/api_client.py`. `verification/` keeps its own, to stay independent. |

## Installation and tests

| Fresh clone or environment, two cores | Result |
|---|---|
| `make install`, Python 3.11 | 52 and 65 s |
| `make demo` after installing | Table after 11 s, errors after 26 s |
| `make test` as root, Python 3.11 | 768 passed in 126 and 133 s |
| `make test` without root, compiler or browser, Python 3.13 | 736 passed and 28 skipped in 108 s, before the last 4 tests were added |
| `make test` as root, Python 3.14, four cores | 769 passed in 83 s |
| `.ci/run` with the Debian packages present | 200 s. Its `apt-get` branch was not run. |
| Wheel on Python 3.11; git URL on Python 3.14 | PEMS08 under two supervisors is joint, applies gradients and serves the dashboard |

`pytest --numprocesses auto` ignores the CPU affinity and started 8 workers on two cores (174 s, on
an earlier commit). The Makefile now starts two workers per usable core.

## Left

- Six evenly spaced CSV rows of one detector, such as a correction for every second minute, are
  rejected as `wrong_interval` unless `source_interval` is set. Accepting them would store a
  5-minute file as 1-minute counts. JSON is not affected.
- Two unclosed quotes in one CSV form one cell, and the rows between them are rejected as one.
