# AL7: a replica with a full or stalled disk labels forecasts with an outdated unit

State: fixed

Found by the independent tester `alerts`, a model. After a `site join` that set `speed_unit = "mph"`, that replica served the same values as km/h, at the old coordinates.

Cause: The values come with the lease, but the labels from the replica's own manifest, which it could not write.

Fix: A follower whose files cannot be updated, or have stalled for 2.5 s, serves no forecast while the trainer reports another manifest. It answers 503, also at `/readyz`.

RK2 completed this.

Cost: Any change of the manifest during such a fault, even for another site, takes that replica out of service until its disk works.

Test: `tests/end_to_end/test_outdated_replicas.py::test_replica_that_cannot_write_a_new_manifest_serves_no_forecast`, which failed without the fix.
