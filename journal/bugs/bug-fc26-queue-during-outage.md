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

We then measured what any rule could gain ([script](../experiments/wrong_forecasts/boundary_queues.py)). Boosted trees refined the pretrained model's probability at each boundary detector,
90 minutes into an outage. They were fitted on the other half of the same 14 days, which favors them. Each cell has the Brier score, and the share of the queues that crossed during the outage which got over 0.5.

| Evidence | METR-LA | PEMS04 | PEMS08 | AMSTERDAM |
|---|---|---|---|---|
| Served | 0.0409; 57% | 0.0170; 45% | 0.0161; 49% | 0.0368; 57% |
| The adjacent slot again | 0.0393; 68% | 0.0161; 59% | 0.0161; 49% | 0.0369; 65% |
| ... and the speed of its slowest member | 0.0391; 68% | 0.0161; 59% | 0.0161; 50% | 0.0374; 65% |
| ... or that of the adjacent detector itself | 0.0391; 69% | 0.0161; 60% | 0.0161; 50% | 0.0358; 70% |

So about half of the real queues are forecast. Even the exact speeds would add at most 3% to the slot, so another encoder would gain no more, and none was trained. A refit gains up to 5%, which is the online member's task; the test and these runs have no training.
The test's case is a new, deep queue at one detector, with free flow beyond it. That reached the detector before it within 15 minutes in 7% (PEMS04), 4% (PEMS08), 25% (METR-LA) and 73% (AMSTERDAM) of the real cases
([script](../experiments/wrong_forecasts/queue_spread.py)). On three of the four networks, the probability that the test needs would thus be wrong.

**Open.** The detectors have the flag `stale`. In an outage, that slot is the site's only evidence, and the same value of it precedes free flow more often than a
queue. Sending the boundary detector's own speed would tell more, but would disclose its readings.

**Test.** Expected to fail: tests/history/test_inference_limits.py:
`test_site_in_an_outage_follows_a_queue_across_its_boundary`.
