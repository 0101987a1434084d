# The state of a pulled source

## The problem

Independent testers found 24 bugs in pulled sources. Most had one of four causes: an input counted as finished before its rows were stored, its order came from the receiver's clock,
a backlog was all or nothing, and slow work ran in the receiving loop. The first three need state that survives a failover, and the process had none.

## Where the state lives

It is a record of the reading store, written in the transaction of the readings, for the reasons in [pulled-sources.md](pulled-sources.md). The store knows its session, its highest source time,
its progress and its expired span, since a restore must merge those. Site tables, held documents, receipts and queued messages are named documents that only the process decodes.
Documents are saved with a poll's first operation, and deletions and progress with its last. A crash between them then repeats work at the same source time, which has no effect.

## Options

These were compared by their failure cases, unless they have figures.

| Problem | Option | Result |
|---|---|---|
| A former trainer writes | Check the lease before the write | A pause after the check defeats it. |
| | Put the epoch into the source time | It orders nothing at a site without replicas, and a recovery may reuse an epoch. |
| | A session token in the state machine (chosen) | A former trainer may begin a session too. Its inputs are then newer than that write, and the true trainer starts again. |
| A message must wait | Do not acknowledge it | Mosquitto sends 20 at a time, so the table behind them never arrives. MQTT also requires acknowledgments in order. |
| | Keep it in memory | A restart loses it. |
| | Save every message first | A national feed would send megabytes per minute through the replicas' log. |
| | Save only what waits (chosen) | For DATEX II, that is the site's own unmatched records. |
| Future rows of a URL | Hold them all | A day's table with zeros for later hours would store those zeros. So only a reply whose `Date` is after its rows is held. |
| A long gap | Store the pages that fit, and move `{{since}}` | It loses readings if the feed is ordered by detector. |
| | Windows by `{{now}}`, newest first (chosen) | The forecasts need the newest most, and a window that fails goes last. |
| Many small messages | A write per 20 messages | 7,899 of 20,000 readings at 667 messages per second |
| | Queue them, and parse each alone | Parsing takes 1.1 ms per message, so 72% of a core before any write. It was not built. |
| | Queue them, and parse them together (chosen) | 20,000 of 20,000 |
| The order of files | Always the newest first | One wrong reading of 64,282 under faults: an older file's revision followed a correction. |
| | In order, unless the backlog exceeds 10 s (chosen) | See below. |

## Inputs that are ambiguous alone

An error text and an end text, padding and a measured zero, or an old and a new retained message can have the same bytes. Each decision therefore uses evidence from outside the input.

| Problem | Option | Result |
|---|---|---|
| A waiting file is replaced | Hold its rows when it vanishes | They would have to be in memory, which a restart loses. |
| | Hold them when it is read (chosen) | A dropped copy is reported only once the file is gone too. |
| | Hold all future rows | A day's table with yesterday's values would be held in 1,440 versions, each retried every minute. So only those of the next 15 minutes are held. |
| Padding after a restart | The modification time | An uploader whose clock is behind would lose measured zeros. |
| | Save the time of each first read | It misses a file that was written while the site was stopped. |
| | The later of the change and modification times (chosen) | It needs no state. |
| An end text of CSV pages | A list of phrases | It depends on the language, and "No data" can be an error. |
| | Request the next, the previous and the same page (chosen) | An error of all pages from one on still passes, unless the feed's usual end is known. |
| | Learn any page after a shorter one as the usual end | An error there closed all windows of a gap. Such a text now needs the three requests too, and replaces no recent one. |
| An empty body for a gap | A few attempts | An outage of a minute outlasts them. |
| | Attempts for 10 minutes in which live readings arrive (chosen) | A feed that answers empty windows that way reports `source_behind` for that long. |
| An omitted lane | Require it for ever | A removed lane would end its detector's readings. |
| | Require it for an hour of readings (chosen) | Posts and imports share a record for each mapping or lane column. In the worker's memory, it would differ between replicas. |
| Zeros just ahead | Store them only if the source has sent traffic that early | It loses the zeros of a feed whose clock gets ahead at night. |
| | Omit them if an earlier input has padded the same times (chosen) | One saved number. A feed that never pads is not affected. |
| A stale padded reply | The time at which its content was first seen | An empty road does not change the content, so its zeros would be lost at the table's end. |
| | `Last-Modified`, relative to `Date` (chosen) | Each server of static files sends it. |
| A retained message | The last digest of each topic | A later message that is not retained replaces that digest, and the retained one then looks new. |
| | The digests of the last 100,000 messages (chosen) | A message is new only if its readings are later than all that were forgotten. |

## Checks on real processes

All ran on four cores of a busy machine, once each.

- A site of 20,000 detectors started after a day's outage of a paged feed with `{{since}}` and `{{now}}`. It had live readings after 11 s, and the 28.8 million of the gap after 137 s. The source's process peaked at 131 MB.
  The export of one detector was compared, and was exact.
- `sources/load_and_check.py` ran a URL, a directory and a broker at three replicas, with kills and pauses. After the change to the order of files, three runs with 40 faults had exactly the 216,550 expected readings.
- `experiments/finds/pulls/all_faults.py` runs the three kinds at three replicas through retention, kills, pauses, partitions, clock steps, changed DATEX II tables, outages of the feed, backups and restores, with revisions and corrections. Four runs of three seeds had exactly the 10,020 to 13,500 expected readings at each replica, and no failed forecast request.
- A site of 0.7.0 with all three kinds of source, a retained message and three corrections was upgraded. It stored what had queued, and replaced nothing.

## Cost

These are CPU milliseconds of the source's process for one JSON document with a new minute of each detector, at a running site. Each range covers three runs of ten documents, with both versions side by side on two cores of a busy machine.
They leave out the worker, whose writes the bugs' notes describe.

| Source | 50 detectors, 0.7.0 | With all fixes | 20,000 detectors, 0.7.0 | With all fixes |
|---|---|---|---|---|
| URL | 11.1 to 13.4 | 12.1 to 14.9 | 444 to 465 | 424 to 523 |
| Directory | 4.8 to 4.9 | 5.2 to 5.3 | 445 to 537 | 439 to 558 |
| MQTT | 4.8 to 5.4 | 5.3 to 6.5 | 445 to 570 | 423 to 569 |

So a pull costs about 0.5 to 1 ms more, and a large one shows no difference. A first measurement divided by a fixed time, and made 0.7.0 look three times cheaper at 20,000 detectors, since it had stored fewer documents.

## Limits

- During a long backlog, a revision that was published before an operator's correction may be stored after it, although later readings are already visible.
- A deleted source's documents stay in the store, like its name's memory. A source of the same name continues from them.
- A gap without `{{now}}` must fit `--max-megabytes` page by page. One whose readings have lanes is buffered in `TMPDIR`, and stored at its end.
