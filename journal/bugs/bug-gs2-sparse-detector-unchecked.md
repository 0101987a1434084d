# GS2: A detector that reports in under half of the intervals never leaves its envelope

State: fixed

**Cause.** An hour needed half of its readings. A tripled detector that reported every 15 minutes at a 5-minute site was never flagged.

**Fix.** An hour needs 2 readings, and the margin for counting noise uses their number. On days 29 to 42 of the clean flows, the share of `undecided`
hours stayed at 0.000% in LUZERN and AMSTERDAM, and at 0.624% in PEMS04.

**Test.** tests/history/test_envelope.py: `test_detector_with_sparse_readings_is_flagged`, which failed in all 4 cases.
