# Review of deferred reloads, a replica's connections and the demo

Commits: 3e6447b8, 894530a6, fd895807, 26bd93b1, 1ee8dc8e, 08cd8236, f2fd78b5, 53422ef7, d1e4a32c and 8597afd3. None of them changed an existing test.
Everything ran on two busy cores, so no time below is a benchmark.

## Fixed

| Bug | Fix | Test |
|---|---|---|
| A paused parser had no timeout. No later manifest, card or large document applied, and a starting site would never listen. | The server kills it after 10 s. | `test_no_load_parses_the_file_of_a_killed_or_paused_child` |
| After a killed parser, the next load parsed the file under the reload lock. A revocation waits for that lock, and requests are held for only 1 s, so a longer parse would let a revoked token in. | A thread parses it outside the lock. A load repeats only a read that has failed, to report its error. | The same |
| A replica's main server stayed at 256 connections while its extra servers were full and refused clients. That halved the capacity of `--servers 2`. | The soft limit applies only while another process has room. | `test_soft_limit_ends_when_the_other_servers_are_full` |
| Two overlapping calls of `pause_garbage_collection` could leave the collector disabled: the second saw it disabled, the first enabled it, and the second then disabled it. | Only the call that saw it enabled disables it. | `test_overlapping_pauses_leave_garbage_collection_enabled` |

## Reloads on real processes

A site of 1,200 detectors (a manifest of 226 KB) ran over HTTPS with two servers, alone and with three replicas. Each process had a polling client and a stream
with a named token. `site update` added a detector, and `site revoke-token` followed at once. The parser ran normally, was paused, was killed, or was overtaken by two more
updates; in a fifth case an extra server was paused throughout. With the fixes, in all ten runs:

- No request that was sent after the command had ended was accepted, and no step went backward.
- Every stream ended, at most 0.06 s after the command, or when its process was resumed.
- Every process then accepted a reading of the new detector, and no parser was left.

A first run with replicas hung for good. It stopped each new child as soon as it appeared, which can be before the `exec` that `posix_spawn` waits for.
That cause is inferred: the hang did not recur once the script waited for the `exec`.

## The demo

The hub was paused for 15 s and then killed during its outage. It came back each time, got the outage's readings, and scored them. The map and the hub's dashboard
showed no error in Chromium. The route rose from 7.0 to 10.0-11.4 minutes in both jams. Two Ctrl-Cs with a paused site left no process and no file.
`--sites` 1, 2 and 25 showed all five features, although the hub of 25 sites used no neighbor on these cores. With `--sites 100` the hub was still starting after 130 s,
the directory had 2.7 GB, and Ctrl-C took 15 s and left nothing.

## The rest

- `propose-links` before and after, on 300 random OpenStreetMap grids with 13,109 links: every detector had the same position. Ten networks differed in one or two links. The nine
  that were inspected were perfect grids, where a path past a detector is as long as one around it, so rounding decides in either version.
- A redirect from HTTP to HTTPS gets its own client, which verifies the certificate. A test now covers that.

Not tried: a full disk, a restore or the upgrade during a reload, and a replica with over 256 real clients.
