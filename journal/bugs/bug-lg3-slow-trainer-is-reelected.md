# LG3: a trainer with a slow uplink loses its lease and is elected again

State: fixed

Found by the independent tester `scale`, a model. At 1 Mbit/s it won up to 22 elections in 35 s, and the healthy replicas
answered 503.

Cause: Its entries delayed its heartbeats, so the lease ended before PR3's rule had enough samples. It then campaigned
before the others' promises ended.

Fix: After two lost leases in 30 s, it does not campaign until 0.8 s after another voter has, or for 5 s. If another
wins meanwhile, it reports `replica_slow_link`.

Cost: such an election takes 0.8 s longer if only the former trainer can win it.

Test: `tests/replication/test_simulator.py::test_trainer_whose_entries_delay_its_heartbeats_is_replaced`.
