# FY5: A damaged screening file of 0.5.0 stops every start

State: fixed

Found by the independent tester `serving-followup`, a model. The worker failed with an IndexError.

**Cause.** The fix of FX10 verified no checksum.

**Fix.** That fix is undone, and the checksum is verified again.

**Test.** tests/site/test_screening_file.py: `test_damaged_file_of_a_former_version_is_ignored`.
