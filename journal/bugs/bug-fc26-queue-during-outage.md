# FC26: A site in an outage misses a queue across its boundary

State: open, attempt failed

Found by the independent tester `known`, a model. It followed 0 to 2% of two recorded queues.

**Cause.** A slot is the mean of 3 detectors, and most slow slots are not followed by a queue upstream.

**Fix.** We tried a rule on the speed channel of adjacent downstream slots, in 90-minute outages over 9 days with the
pretrained weights. Where that channel is lowest (under -1.5), the detector was congested 15 minutes later in 22%
(PEMS08), 14% (PEMS04) and 38% (AMSTERDAM) of the cases, against forecast probabilities of 22%, 13% and 30%. The
interval covered 83%, 81% and 84%. Following or widening there would make most forecasts worse, so no rule was added.

We then pretrained with queues that grow into an outage, but kept the encoder. The test's probability rose only from 0.001 to 0.002
([faulty-fleets.md](../faulty-fleets.md#the-three-wrong-forecasts)).

The release 0.7.0 gives 0.002, and 0.019 if 3 of the neighbor's detectors are in the queue. The weights of 0.6.0 give 0.001 and 0.010 in the same code. The test needs 0.5.

**Open.** In an outage, that slot is the site's only evidence, and the same value of it precedes free flow more often than a
queue. Sending the boundary detector's own speed would tell more, but would disclose its readings.

**Test.** Expected to fail: tests/history/test_inference_limits.py:
`test_site_in_an_outage_follows_a_queue_across_its_boundary`.
