# FX10: A deletion right after the upgrade accepts a masked unit

State: partly fixed

Found by the independent tester `forecast-changes`, a model. It served 1,157 for 96.

**Cause.** The former checksum includes the store's rewrite version, which the deletion changed, and which is recorded
nowhere.

**Fix.** A rewrite version of 0 is tried too, which covers a site whose readings were never rewritten before. Accepting
the file without its checksum fixed all cases, but caused FY5.

**Test.** tests/site/test_screening_file.py: `test_former_file_outlasts_a_deletion_after_the_upgrade`, whose second case
is expected to fail.
