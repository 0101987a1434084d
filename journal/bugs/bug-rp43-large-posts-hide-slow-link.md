# RP43: large posts hide a trainer's slow link

State: fixed

Found by a developer, a model, with a script of the independent tester `replica-followup`. At 500 kbit/s, the trainer
did not hand over in 3 of 6 runs, and saved 16 to 24 of 100 steps.

Cause: PR3's rule ignored every step behind a command of over 64 KB.

Fix: Such a step counts, with 1 s more for each 125 KB. It then handed over in 6 of 6 runs.

Test: `tests/replication/test_health.py::test_step_behind_a_large_command_gets_time_for_its_size`.
