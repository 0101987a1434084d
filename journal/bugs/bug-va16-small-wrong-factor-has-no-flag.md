# VA16: A wrong level inside a detector's envelope has no flag

State: open

The documents admitted it (KD21 to KD24, KD29 and KJ22). It covers a small factor, a slow drift, and a fault from a detector's first days.

**Cause.** A detector is compared only with its own earlier readings. One that misses a seventh of its vehicles sends the counts of a road with a seventh less traffic,
and one that was wrong from its first days has no right level to be compared with. Real levels move as much: the present limits already flag 2.6% and 7.2% of the clean days of PEMS04 and PEMS08.

**Fix.** None. [Screening](../../docs/screening.md#measurements) has the shares of flagged days for each factor.

**Test.** Expected to fail: tests/history/test_inference_limits.py: `test_detector_that_misses_a_seventh_of_its_vehicles_is_flagged`.
