# GV1: adding or removing a replica ends the trainer's lease

State: fixed

Found by an independent tester, a model, with `python -m verification.commands`. It was never released.

Steps: Change a replicated site's tokens or annotations a few hundred times, and then run `replica add` or `replica remove` on a busy machine.

Got: Each such command caused an election, and one failed with "no majority". Under continuous commands the site was never healthy for
60 s, and all three replicas reported `slow_link`. No data was lost.

Cause: Each check of a replica's key called `Log.find_configuration`, which replayed every change since the log's base. A changed
registry checks every link, so the event loop of each server did that several times in a row. It was over half of each server's samples
in a profile of two additions and two removals.

Wrong guess: The first failure came at a load average of 100, and looked like RP25. But the elections began only late in the run, and
each was within about a second of a change of members. The second failure came on a machine with idle cores.

Fix: From the commit index on, `find_configuration` starts at the committed configuration, which the log keeps anyway. With the failed
run's directories on two shared cores, 6 of 6 changes of members ended the lease before, and 0 of 6 after.

Left as it is: `Log.build_base` still replays the entries that it drops, once per snapshot or compaction.

Test: `tests/replication/test_log.py::test_newest_configuration_needs_only_the_uncommitted_changes`.
