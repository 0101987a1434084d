# Layout of the reading store

A site writes 50 values a minute and reads 28 days (2 million values) at every start, within 60 MB
of memory. LMDB rewrites a whole value on every change, so the record size trades the cost of the
write against that of the read.

Measured by changing `CHUNK_INTERVALS`: 50 detectors, flow only, one run each on a shared 32-core
AMD EPYC (Zen 5) VM. Figures with all three quantities are in brackets.

| Intervals per record | Write 28 days, s | Read 28 days, s | File, MB | KB written per one-minute POST |
|---|---|---|---|---|
| 1 | 0.51 (0.62) | 0.99 (1.12) | 34.6 (56.9) | 30 (30) |
| 8 | 0.09 (0.14) | 0.063 (0.107) | 21.1 (41.8) | 20 (24) |
| **32** | 0.04 (0.08) | 0.014 (0.032) | 10.5 (26.0) | 22 (29) |
| 120 | 0.04 (0.05) | 0.010 (0.011) | 9.7 (24.9) | 31 (56) |
| 1,440 | 0.03 (0.06) | 0.005 (0.010) | 8.5 (24.6) | 161 (453) |

The smallest record does not give the smallest write: the tree pages that each commit copies
dominate, and more keys make the tree deeper. 32 is near the best of every column. A durable
one-minute write took 0.8 ms, and `get_version` 4 to 6 microseconds.

**Mapped pages.** After the 28-day read, the whole file was resident: 10.5 (26.0) MB. Calling
`set_mapsize` with the unchanged size replaces the map, which brought that to 0 at no measurable
cost. It needs no `ctypes`, unlike `madvise`, but no transaction may be open, so none stays open
across a `yield`.

**Changes.** A key per chunk, ordered by the version of its last write, lets a running site find what
an import changed without reading any other chunk. The old key is deleted on rewrite, so this log
does not grow. An import commits a day at a time, so a live write waits for one such commit.

**Retention.** The imported flag is per chunk. Separate imported and live layers were rejected on
paper: expiry of the live layer would undo a posted correction of an imported value. A flag per cell
would be exact, but all that it gains is deleting live readings within 32 intervals of an import.

**Restore** keeps existing configuration, because the backup's may hold a revoked token or approve a
neighbor that has been blocked since. It merges the existing readings, because a restore for a
corrupt checkpoint must not drop readings that were acknowledged after the backup.
