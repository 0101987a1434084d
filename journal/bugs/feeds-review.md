# Review of pulled sources and publishing

The review began with only the manual: a mock GeoJSON feed with a key, a new site, a route, Prometheus and Alertmanager. The webhook arrived, but two of three detectors had no speed.

## Steady speeds were not served

A detector's speed was served if it had earlier days, or `has_reading[0]`. That flag means *varying* recent readings, because a constant detector hides nobody in an embedding. So a new detector whose 5-minute
means were equal had no speed, congestion or travel time. Release 0.6.0 has the same test. The earlier guess, that speeds begin with the next origin, was wrong: the test data `70 + age % 5` has constant means.
A reading in one of the newest two bins now counts too.

## Lanes in separate documents

With a message or a file per lane, each lane was stored as the whole reading, and the last one stayed. A table with `--lane-column` on several pages did the same at each page break. With `lane_count = 2` and three
lanes, of which one was invalid, the other two were stored.

| Option | Verdict |
|---|---|
| Sum across messages in memory | Rejected. A lane is acknowledged before its sum is durable. Withholding the acknowledgment stalls at the broker's limit of 20 messages in flight. |
| Store each lane durably | Right, but it needs a new kind of layer. Not built. |
| Require `lane_count` of every directory and topic | Rejected at first, since tables had no such option. |
| Reject an input in which no detector has two lanes, and require the lanes of a source's last hour | Built, and [replaced](bug-fd1-partial-lane-sum.md) by a required `lane_count`. |

## The record of pulled values

A poll has all detectors but only the newest times, and a batch of messages has arbitrary detectors. A division by detector would thus rewrite every part, so the record is divided by time. These are its
encoded sizes for 32 polls of 20,000 detectors with three quantities:

| Record | Largest write | Mean write | Stored per chunk |
|---|---|---|---|
| One per chunk | 7.9 MB | 4.2 MB | 7.9 MB |
| A new segment after 512 KiB of values | 0.93 MB | 0.68 MB | 10.0 MB, since each repeats the ids |

## Other findings

- Arrays of values with only a start time, as in MnDOT's Mayfly, had no mapping, because JMESPath has no arithmetic. `period_index` reads them. Invented payloads in nine other shapes, among them Madrid's, WebTRIS, Berlin's and NGSI, gave their rows or an error that names the cause.
- A JMESPath projection such as `counts[*]` omits each null, so `period_index = "_index"` stored the later values at earlier times. That combination is now refused.
- A site of 20,000 detectors could cache eight DATEX II variants of an estimated 66 MB each. It now caches two.
- Three replicas pulled a URL, a directory and a topic. A correction, a deletion and an undo of each survived two kills and a pause of the trainer, and a restore into a new directory. The secret was in no file, log, status or backup.
- Grafana could not be installed. Prometheus accepts the dashboard's six queries.

## Not fixed: 70 MB with 20,000 own detectors

A poll takes 8.1 s of CPU time, and 5.1 s by a mapping with 2,000. The profile is flat. Of the first, a third converts each own record from lxml to the standard library's tree, half reads its 12 values in Python, and the rest is
lxml's parse. Reaching 5 s needs a reader that parses once and extracts whole columns per block.
