# FX5: A second `confirm-level` does nothing

State: fixed

Found by the independent tester `forecast-changes`, a model. A `stuck` detector stayed masked.

**Cause.** The fix of TL12 took only `implausible` for masked.

**Fix.** `stuck` and `closed` count too.

**Test.** tests/history/test_annotation_request.py: `test_stuck_detector_is_confirmed_a_second_time`.
