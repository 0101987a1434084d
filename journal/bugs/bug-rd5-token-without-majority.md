# RD5: `site token` fails with a full disk and no majority

State: fixed

Found by the independent tester `replica-followup`, a model. It failed after 10 s. This was a regression of RC5's fix.

Cause: It required the committed files.

Fix: Without a majority it reads the local ones, as at a stopped replica.

Test: `tests/end_to_end/test_outdated_replicas.py::test_commands_with_full_volumes`.
