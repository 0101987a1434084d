# GS5: A fault in a detector's first week becomes its envelope

State: fixed

**Cause.** The envelope applies after 7 days, since fewer may lack the busy weekdays. Until then it learns every unmasked level.

**Fix.** The [daily levels](../envelope.md#daily-levels) apply after 2 days of a type, and the envelope learns no day that is outside them or ends in a doubt.
An earlier fault has nothing to be compared with, and neither has one whose earlier readings are deleted. docs/screening.md lists both as limits.

**Tests.** tests/history/test_inference_limits.py: `test_single_detector_that_doubles_in_its_first_week_is_flagged`, and tests/history/test_daily_levels.py.
