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

## Second trial

This trial followed the README and the docs with every command, the API, the dashboard and the
three published sample formats. Its times are from two shared cores of a 32-core Zen 4 VM.

| Defect | Evidence | Fix |
|---|---|---|
| One misaligned row changed other readings | It made its detector's period look finer than the interval, so the correct rows were summed with it or rejected as `incomplete`. | A single misaligned row does not count toward the period (51ef139). |
| `feed --readings` ignored the file's interval | Counts of another period were posted as counts of the region's interval. | Refused (e3b6936). |
| SIGTERM left half a region | `region create` cleaned up only after SIGINT, and a killed parent's workers waited forever. | Both signals clean up; workers exit with their parent (5439322). |
| A CSV posted with `curl -d` was lost with status 200 | curl removes the line breaks. `timestamp,detector_id,flow,speed2024-…` is a valid header, and the reply had 0 accepted and 0 rejected. | A single line that contains a time is refused, with the remedy. A header alone is still accepted. |
| `site export` used the locale's encoding | It crashed on `Zürich` in an ASCII locale. | Always UTF-8. |
| `site export` was as slow as an import | `csv.writer` took 70% of the time. 2.0 million rows: 7.1, 6.6, 6.4 s. | Distinct cells are formatted once and joined: 1.8, 1.6, 1.8 s, alternated, with identical output. |
| Parallel POSTs timed out on a busy site | Each queued POST had its own deferral, and their sum exceeded the 5 s timeout. With one client saturating forecasts, 23 of 32 got 503; 0 of 32 in 0.1.0. | Queued requests share one deferral (2774107): 32 of 32 get 200, within 2.3 s. |
| Declared minimum versions did not work | With the lowest allowed dependencies (`uv pip install --resolution lowest-direct`), 7 tests failed. msgspec 0.19 gave the reading store a wrong latest timestamp, and defusedxml 0.7.0 raised another `ParseError` class. | Both minimums are raised, and the suite passes with the lowest versions. |
| Obscure errors | Equal peer and API ports passed `site init`. `cluster up` on a site directory and `region init` in a new directory named unrelated paths. An empty detector id was "unknown". | Each is refused with its cause, or works. |

Six sample files (long, wide, JSON and topology) were rewritten in 365 ways, as spreadsheets and
editors save them. No value was misread. Apart from the export's encoding, each failure was a
rejection that names its cause. Detector ids in another Unicode normal form, and `1,200` without
another decimal mark in the file, are rejected on purpose.

| Command, one run, before the fixes | Small input | Large input |
|---|---|---|
| `--help`, `site token`, `audit`, `doctor`, `backup`, `restore` | 0.5 to 0.9 s | |
| `site import` | 2 rows: 0.5 s | 2.0 million rows: 6.8 s |
| `region create` | 3 sites: 2.1 s | PEMS04 as `.npz`: 2.6 s; as 5.1 million CSV rows: 18 s |
| `region create --no-history`; `region connect`; `site join` | | 400 sites: 8.1; 2.5; 1.9 s |
| `simulate` with its defaults | | 37 s |

The documented Prometheus configuration scraped a live site. All ten alert rules evaluated without
an error, none fired on the healthy site, and those for a stopped neighbor and a stopped site fired
(with `for` set to 0 s). [systemd-unit.md](systemd-unit.md) covers the service.

### The launcher

| Subject | Result |
|---|---|
| Random state | Python reseeds `random` after a fork. Incarnations come from `secrets`, and NumPy generators are seeded explicitly. Sites share the hash seed and the address layout. |
| Descriptors and signals | The launcher is a new program, so it has none of the supervisor's locks or handlers. A site keeps only its log and `/dev/null`. |
| Orphans | A supervisor looked for running sites once. Sites that a killed predecessor's launcher forked later stayed unsupervised, and their duplicates failed on the lock forever. It now looks again after a site exits with status 1. Looking before every restart was rejected: a scan of 950 processes takes 70 ms of CPU. |
| Deleted `logs/` | No site could restart. The directory is created at each start. |
| The demo | One launcher instead of 12, with history generated in parallel. Alternated on 2 cores: all joint after 15.1, 10.2, 9.4 s instead of 13.3, 13.7, 12.7 s; 591 to 618 MB PSS instead of 666 to 692. The two changes were not timed separately. 16 stop signals at different moments of its start left no process or file. |

### Fault checks

| Change | Second review |
|---|---|
| 8b8ba62 skips concurrent status polls | Weaker than before: counts of 10, 9 (concurrent) and 9 (later) passed. 864e00b compares each poll with the highest earlier count, and is as strict. |
| 0058e44 polls between a backup and its restore | As strict: it adds a poll. |
| The full-disk fault on separate hosts | As harsh as the local one, but it only printed the replies, so it passed if no write was refused. 9ab184f applies the local check. |
| The load generator's processes share one clock offset | As strict, by reading: it removes an error between their times and changes no check. |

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
| `.ci/run` with the Debian packages present | 200 s |
| `.ci/run` in a minimal Debian 12 chroot without Python or make, at 8b8ba62 | It installs the packages; 899 tests pass and none is skipped; 413 s in all |
| Wheel on Python 3.11; git URL on Python 3.14 | PEMS08 under two supervisors is joint, applies gradients and serves the dashboard |

`pytest --numprocesses auto` ignores the CPU affinity and started 8 workers on two cores (174 s, on
an earlier commit). The Makefile now starts two workers per usable core.

### Release 0.2.0

The source is that of 80a41bb. The two cores were shared with accuracy runs.

| Fresh clone or environment, without outside data | Result |
|---|---|
| `make install`, Python 3.11, two cores | 70 s |
| `make demo` after installing, two cores | Table after 7.6, 7.8, 8.0 s; all joint after 9.7, 9.9, 10.2 s; errors after 19.2, 18.3, 20.0 s |
| `make test`, two cores | 983 passed and none skipped, three times: 235, 229 and 197 s. The last two runs, on 9f3a65a and f889767, had the same source, and the last ran on other cores. |
| Wheel on Python 3.11; git URL on Python 3.14, with the checkout deleted | PEMS08 is joint and applies gradients; a killed site is joint again within 6 s. The dashboard, `site doctor`, `demo` and `evaluate` with the baselines run. |
| Rolling upgrade of a PEMS08 region that 0.1.0 created and trained | The new supervisor adopts the old sites. With 1, 2, 3 and 4 of 4 sites upgraded, all are joint and apply gradients. Counters continue, the export is identical, and a 0.1.0 backup restores. 0.1.0 refuses the new checkpoints by their version. |

The suite also ran five times on two cores beside four busy loops (253 to 305 s). The eviction test
in `tests/api/test_limits.py` failed in both runs on 84cf646, because it did not wait for the
handshake queue. With that wait (871ed20), three runs passed.

`make test` on Python 3.14 and four cores failed once, in the operator test: 982 of 983 passed. The
traceback was not kept; the logs place the failure right after the kill. A site notices a closed
connection at its next step, and a quick `site doctor` can ask before that: it called a killed
neighbor fresh in 1 of 14 trials. The test now waits for the `partial` forecast, and then makes the
same assertions. The next run passed all 983.

The import layers hold, and `protocol`, `model` and `engine` import no I/O module. A search for unused
code in `src/` found only callbacks and serialized fields. Runs of six or more repeated lines are
signatures, imports, command boilerplate and the two HTML heads.

### Release 0.3.0

The source is that of d0d4eed. Other jobs used the machine's remaining cores.

| Fresh clone or environment | Result |
|---|---|
| `make install`, Python 3.11.7, two cores, no outside data | 67 s |
| `make demo` there | Table after 9.3, 9.7, 10.1 s; all joint after 11.9, 11.8, 12.3 s; errors after 19.9, 19.7, 22.8 s. An earlier commit (777f5db) showed the table after 6.9 to 7.2 s; the runs were not alternated, so the cause is unknown. |
| `make test` there | 1,044 passed and none skipped in 177 s |
| Wheel on Python 3.11.7; git URL on Python 3.14, with the checkout deleted | A PEMS08 region is joint, `feed` advances its origin, and `evaluate` prints the same errors in both. |
| Upgrade in place from 0.2.0, one of 4 sites at a time, under the old supervisor | After each, all are joint and apply gradients from every neighbor. Model ids and counters continue, and no served step went backward in 2,114 forecasts. All 3,024,960 earlier readings and the 2,131 confirmed meanwhile are exported. A 0.2.0 backup restores, and 0.2.0 runs on the new state. |
| Upgrade under systemd, on Debian 12's Python 3.11.2 | **No site started.** That Python cannot select X25519 for the peer handshake, and every other check had used 3.11.7 or 3.14. With a probe for the group, the sites are joint and 1,015 tests pass; 30 are skipped. |
| rtoml 0.12 and 0.13 | They crash on a deeply nested value, so the minimum is 0.14. |

## Design review of the remaining packages

It covered `storage/`, `model/`, `evaluation/`, `ingest/`, `region/`, `cli/` and `simulation/` by
reading, and the tests by scripts that list repeated helpers, sleeps and tests without an assertion.

| Finding | Evidence | Result |
|---|---|---|
| A CSV was read for flow, whatever the target | With `--target speed`, `region create` refused a wide CSV as having "flow but no speed", and dropped the valid speed of a row whose flow was -1. `feed` and `evaluate` share that reader. | It takes the target. `.npz` files were not affected. |
| `site join` refused a documented change | The docs allow replacing an `unspecified` unit; the manifest review did not. | It is allowed. |
| Logic twice | Three progress bars, and a second timestamp format in `site audit`. | One of each. |
| Dead code | vulture lists only callbacks, lazily loaded commands and serialized fields. | |

`Samples.reject` keeps its one-word name. A running site imports the XML parser on first use, so
after an upgrade in place the new parser calls the old class until the restart.

## Left

- Six evenly spaced CSV rows of one detector, such as a correction for every second minute, are
  rejected as `wrong_interval` unless `source_interval` is set. Accepting them would store a
  5-minute file as 1-minute counts. JSON is not affected.
- Two unclosed quotes in one CSV form one cell, and the rows between them are rejected as one.
- `site import` holds a whole file in memory, and refuses one that would not fit
  ([import-memory.md](import-memory.md)).
- SIGHUP to the process group of a demo with 16 or more sites, while it creates them, can print
  tracebacks from `multiprocessing`. Nothing is left behind.
