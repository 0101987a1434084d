# FX10: A deletion right after the upgrade accepts a masked unit

State: fixed

Found by the independent tester `forecast-changes`, a model. It served 1,157 for 96.

**Cause.** The former checksum includes the store's rewrite version, which the deletion changed.

**Fix.** The store's migration records that version, so the checksum is also tried with it. Accepting the file without
its checksum had caused FY5.

**Test.** tests/site/test_screening_file.py: `test_former_file_outlasts_a_deletion_after_the_upgrade`.
