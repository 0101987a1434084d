# Only the operator ends a loss report

**Problem.** In 0.6.0 `readings_lost` ended once every detector had readings in the named period. The site cannot know what a lost post
held, so that was a guess. It had grown a second marker for imports, a test in every post for readings over 15 minutes late, and a search of the
stamps for the true start of the gap. It still ended a report while a slightly late reading was missing (SK11). And a rollback of the whole
directory of a site without a neighbor was not reported at all (ST22).

## Ending a report

`site dismiss-loss` ends it, and nothing else does. For replicas it commits an empty `RecordLoss`, an entry that the log already had.
All three mechanisms above are deleted. The period is now one of acknowledgment: it starts at the older of the last saved step and the newest
reading, which precede every lost write, and the remedy asks for each post and import since then.

An import before the first start used to raise the marker to keep the evidence, which lost the start of the gap. Now the command saves the
report itself before it writes. A follower used to read the report only at its start, so it would have kept a dismissed one; every worker
now reads the file in each pass.

## Starts that cannot exclude a rollback

| Option | Result |
|---|---|
| Report the downtime of every start | Each upgrade and crash would raise an alert that must be dismissed, so operators would dismiss all of them. |
| A "stopped cleanly" flag on disk | The old copy can have it too. |
| Record the boot id on disk | A copy from the same boot has the same id. |
| A copy of the marker in `/dev/shm`, as replicas have | Chosen. It outlasts any rollback of files, so within a boot it proves or excludes a loss. It adds one `pwrite` to memory per post. |
| A neighbor's record of the last saved step | Chosen for reboots. It is wrong only if the neighbors were unreachable during the whole lost run, which is a documented limit. |

The remaining starts raise `readings_unverified`, a warning, unless the stop was shorter than one interval. That report is saved before the
marker is written, since a second start would otherwise find a marker and call the stop verified. It is withdrawn only by evidence: a neighbor
whose newest record is of the step at which the span starts. Without that, the first site of a region to return from a power cut would always report.

The name of the copy is a hash of the directory's path and the site's key. With the path alone, a new site in the place of a deleted one would
report a loss. A restore used to delete the marker; it now writes the restored version to both files, because a restore that fills gaps can
leave a complete store with a lower version.

**Wrong guess.** The rule that a site without checkpoints has kept its readings was first applied to any state without a checkpoint.
That includes a restored backup of a new site, and `test_repeated_restore_keeps_the_loss_that_a_neighbor_shows` failed.

## Commands beside a site of an earlier release

A site used to hold a lock that meant "I read format 3". A site of 0.6.0 holds it too, so it says nothing about the next format. Now a site
converts its store at its start, and a command refuses a store of an older format while a site runs. An empty store has no format, so a
first import beside a site of an earlier release can make that site refuse posts until its restart. No acknowledged reading is lost by that.
