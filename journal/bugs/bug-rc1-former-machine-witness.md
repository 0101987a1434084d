# RC1: a former machine's witness verifies an old disk

State: fixed

Found by the independent tester `replica-changes`, a model. A voter was copied to another machine, and later started on
the former one, which had not rebooted. With the other holder down, it elected a trainer without 6 confirmed readings.
This was a regression of RP5's fix.

Cause: A witness proves only that no later write happened on its own machine.

Fix: Each voter stores the log position at which it last became verified, and the leader commits it in the group. A
candidate does not count a vote as verified if its own log has a later admission of that voter. A maximum age of the
witness would only bound the fault, and would make every long stop a reboot.

That left a gap: the third voter could keep the trainer's lease alive without writing that entry. Now the leader counts a
voter's writes only once it is verified, and once enough others have heard of its admission that every majority has one
of them. They keep it in their witnesses, so a full disk does not matter, and return it with their votes. Waiting for
their disks instead would have stopped a site in which one voter reboots beside a full disk (RC3).

Cost: if one of three voters fails within a round trip of another's return from a reboot or with a new disk, nothing is
committed until it returns or `replica recover` runs. Before, the site continued.

Test: `tests/replication/test_simulator.py::test_voter_on_its_former_machine_is_not_verified`,
`test_moved_voter_commits_nothing_that_its_former_disk_could_outvote`, and
`tests/storage/test_replica_log.py::test_witness_keeps_the_admissions_that_the_log_lacks`.
