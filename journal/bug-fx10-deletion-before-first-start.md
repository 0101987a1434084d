# FX10: A deletion right after the upgrade accepts a masked unit

State: fixed

Found by the independent tester `forecast-changes`, a model. It served 1,157 for 96.

**Cause.** The former checksum includes the store's rewrite version, which the deletion changed.

**Fix.** A former file is migrated if it decodes and has the number of detectors. Its checksum is not verified at that
one start.

**Test.** tests/site/test_screening_file.py: `test_former_version_is_migrated`, which has another checksum than the file
had.
