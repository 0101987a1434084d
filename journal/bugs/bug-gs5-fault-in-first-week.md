# GS5: A fault in a detector's first week becomes its envelope

State: open

**Cause.** The envelope applies after 7 days, since fewer may lack the busy weekdays. Until then it learns every unmasked level.

**Test.** Expected to fail: tests/history/test_inference_limits.py: `test_single_detector_that_doubles_in_its_first_week_is_flagged`.
