# PA4: a replica that has missed `--qualify-ids` confirms a hidden correction

State: fixed

Found by the independent tester `pairs`, a model. A post got 200, but the earlier value stayed. A deletion changed nothing.

Cause: Those of PA1 and PA2: the change used the former ids, without aliases.

Fix: Those of PA1 and PA2.

Test: Both tests of `tests/end_to_end/test_returning_replica.py`, which use other changes of the configuration.
