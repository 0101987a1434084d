# LG6: `site update` at a replica with a stalled disk names an outdated card

State: fixed

Found by the independent tester `scale`, a model. `region add` took the old card, and `site join` then failed.

Cause: A command succeeds once it is committed, whether or not its own replica has written the files.

Fix: `site update` and `site rotate-certificate` wait 5 s for the card. Then they say that the change is committed, and
to send another replica's card.

Test: `tests/end_to_end/test_outdated_replicas.py::test_trainer_with_outdated_files_hands_over_and_is_not_relied_on`.
