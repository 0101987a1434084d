# RC1: a former machine's witness verifies an old disk

State: partly fixed

Found by the independent tester `replica-changes`, a model. A voter was copied to another machine, and later started on
the former one, which had not rebooted. With the other holder down, it elected a trainer without 6 confirmed readings.
This was a regression of RP5's fix.

Cause: A witness proves only that no later write happened on its own machine.

Fix: Each voter stores the log position at which it last became verified, and the leader commits it in the group. A
candidate does not count a vote as verified if its own log has a later admission of that voter. A maximum age of the
witness would only bound the fault, and would make every long stop a reboot.

What remains: the third voter may have kept the trainer's lease alive during the move without ever writing that entry.
The holder then keeps the lost changes and reports `replica_diverged`. Delete the directory on the former machine.

Test: `tests/replication/test_simulator.py::test_voter_on_its_former_machine_is_not_verified`.
