# FX2: Confirmed detectors cannot shift again

State: fixed

Found by the independent tester `forecast-changes`, a model. After 15 of 16 were confirmed, their later wrong unit was
served.

**Cause.** The fix of FC7 left them without a level while the old shift lasted.

**Fix.** They have a level state of their own inside that shift. Only the newer of the two shifts is followed.

**Test.** tests/history/test_shift_evidence.py: `test_confirmed_detectors_can_shift_again`.
