# TL9e: `region health` tells every 0.4.0 site to join

State: fixed

Found by the independent tester `tools`, a model. It showed during a rolling upgrade with an unchanged manifest.

Cause: The digest covers two fields that 0.4.0 lacks.

Fix: The digest without them matches too, if the speed unit is the default. The test pins the digests that both releases
compute, so a further field fails it.

Test: `tests/cluster/test_health.py`.
