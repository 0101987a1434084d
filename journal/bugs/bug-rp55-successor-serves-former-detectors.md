# RP55: a successor serves the detectors of an earlier manifest

State: partly fixed

Found by the [national fault check](../national-faults.md), in run 7.

Cause: After `site update`, each worker serves its former history until it has loaded the new one. The trainer can finish that before the others.

Fix: Such a replica has the fault `loading_detectors`. It hands over to a voter that has loaded, and waits 12 s for one.

What remains: after those 12 s it trains with the former detectors. Waiting without limit would stop the training and freeze every forecast of the site for the sake of one
detector. A successor could instead adopt the new list at once and serve `null` only for the changed blocks, which was not built.

Test: the expected failure `tests/replica/test_replica.py::test_successor_does_not_serve_the_detectors_of_an_earlier_manifest`.
