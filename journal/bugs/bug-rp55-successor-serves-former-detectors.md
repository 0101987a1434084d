# RP55: a successor serves the detectors of an earlier manifest

State: fixed

Found by the [national fault check](../national-faults.md), in run 7.

Cause: After `site update`, each worker serves its former history until it has loaded the new one. The trainer can finish that before the others.

Fix: Such a replica has the fault `loading_detectors`. It hands over to a voter that has loaded, and waits 12 s for one.

At first it trained with the former detectors after those 12 s. Now it starts no engine until it has loaded the change. The inherited forecast is served meanwhile, with its true step and origin, and the replica
already pulls the sources, so that a feed without history loses nothing. Adopting the new list at once, with `null` for the changed blocks, would take forecasts from up to a few hundred detectors for the sake of one.

A successor whose server is still reading the changed files does not know that it is behind. So it also waits, for up to 12 s, if the inherited forecast has a list of detectors that its worker has not had.

On three real replicas of 1,100 detectors (`experiments/large_failover.py`), the followers' loading was delayed by 25 s, and the trainer was killed once it served a new detector:

| | Responses with the former detectors | 503 |
|---|---|---|
| Before | 340 of 1,281 | 0 |
| After, first run | 0 of 1,406 | **170** |
| After, second run | 0 of 1,262 | 0 |

The second run's successor inherited a forecast. The first one's presumably did not, as after a step that is older than a renewal ([RP19](bug-rp19-origin-after-election.md)), but that run did not log it.
Such a site answers 503 until it has loaded, where it answered wrongly before.

Tests: `test_successor_does_not_serve_the_detectors_of_an_earlier_manifest` in tests/replica/test_replica.py. Two cases of `test_loading_successor_keeps_the_inherited_forecast_for_a_while` required the wrong start, and now forbid it.
