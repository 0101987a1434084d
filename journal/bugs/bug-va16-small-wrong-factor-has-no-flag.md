# VA16: A wrong level inside a detector's envelope has no flag

State: partly fixed

The documents admitted it (KD21 to KD24, KD29 and KJ22). It covers a small factor, a slow drift, and a fault from a detector's first days.

**Cause.** A detector is compared only with its own earlier readings, within a margin.

**Fix.** The margin of a flow's daily level is 1.10 instead of 1.15. These are the shares of flagged days before and after ([script](../experiments/shipped_reliability/lasting_levels.py)):

| Flows | PEMS04 | PEMS08 | AMSTERDAM | LUZERN |
|---|---|---|---|---|
| Times 0.7 from the 25th day | 50%; 81% | 24%; 38% | 88%; 92% | 37%; 63% |
| Times 0.5 from the 5th day (before: 0.7.0) | 93%; 92% | 40%; 82% | 96%; 99% | 71%; 91% |
| Clean, until the 25th day | 1.8%; 2.2% | 3.1%; 3.6% | 4.3%; 4.3% | 0.8%; 1.3% |
| Clean, from the 28th day | 3.4%; 3.4% | 9.1%; 10.3% | 0.2%; 0.2% | 1.8%; 2.5% |

**Cost.** Up to 1.2% more of the clean days are `undecided`, and have a wide interval. No forecast value changes.

**Open.** A detector that misses a tenth of its vehicles sends the counts of a road with a tenth less traffic, and one that was wrong from its first days has no right level to be compared with.
With a margin of 1.08, flows times 0.86 were flagged on 10% (PEMS04) and 2.5% (LUZERN) of the days, and the clean ones on 4.2% and 3.3%. So real levels vary as much as such a fault.

**Test.** tests/history/test_inference_limits.py: `test_detector_that_misses_some_vehicles_is_flagged`, whose smaller share is expected to fail.
