# RP45: an interrupted `replica remove` leaves its address on the card

State: fixed

Found by the independent tester `commands`, a model. It is a part of CM14. The repetition said that there is no such replica.

Cause: The card was changed after the removal, in a second commit.

Fix: The card comes first, and that change can be repeated. Cost: until a failed removal is repeated, the card lacks that member's address.

Test: `tests/cli/test_replicas.py::test_interrupted_removal_can_be_repeated`.
