# FY9: A shift of confirmed detectors removes the flags of the others

State: fixed

Found by the independent tester `serving-followup`, a model. 13 detectors lost `undecided`.

**Cause.** After the fix of FX2, the flags came from the newest shift only.

**Fix.** They come from all followed shifts.

**Test.** tests/history/test_shift_evidence.py: `test_shift_of_confirmed_detectors_leaves_the_others_flagged`.
