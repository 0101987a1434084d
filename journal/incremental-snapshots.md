# A snapshot sends only what the receiver lacks

## Problem

A snapshot was a full copy of the reading store, written to the sender's disk and then sent. It was discarded if the trainer changed, or if either log had
moved past its base. A corrupt replica with a store of 26 MB, 8 Mbit/s and 45 posts a second was not repaired in 130 s, and a hub's first start ran out of space seven times.

## Options

| Option | Result |
|---|---|
| Keep both logs for the whole transfer | The logs are in memory. A hub logs about 1 MB a minute, so 32 MB bound the transfer to half an hour. Kept, but not enough. |
| Keep the sender's copy, and resume by offset | It does not outlast an election, and needs the sender's disk. Not built. |
| **Compare digests of key ranges, and send the records of those that differ** | Chosen. Any sender can continue, and an attempt that came too late leaves a short one. |

A range has at most 64 keys or about 256 KB. Its digest covers the keys and the stored checksums, so the sender reads one page of each value that it need not send.

## Decisions

- The sender reads one transaction for the whole transfer, so the result is consistent without a second phase. Its file grows by the pages that are written meanwhile.
- Both ends run in child processes. The server must not wait for a disk, and a transaction of minutes in the worker would block the replacement of its memory map.
- The receiver begins with its own records, one by one and with their checksums verified. A copy of the file would keep a damaged tree.
- The sender verifies its whole store only for a new copy. Otherwise a damaged key at the sender would fail at the receiver for ever.

## Measurements

One run each, with three replicas and a neighbor on four busy cores, and 2 posts a second at each healthy replica. The time counts from the erased replica's start to the installation.

| Site | Uplinks | The store alone needs | Measured |
|---|---|---|---|
| 20,000 detectors, 242 MB | 100 Mbit/s | 19 s | 40 s, with no failed request |
| The same, with the trainer killed halfway and restarted | 100 Mbit/s | 20 s | 52 s |
| 5,000 detectors, 68 MB, with the trainer killed halfway and restarted | 50 Mbit/s | 11 s | 33 and 36 s |

The rest was not broken down. It includes the start of the processes, the model in each attempt's header, and the verification at both ends.
