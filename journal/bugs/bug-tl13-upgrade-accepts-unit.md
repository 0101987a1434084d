# TL13: An upgrade accepts a masked wrong unit

State: fixed

Found by the independent tester `tools`, a model. It served 1,886 for 32.

**Cause.** A screening file of another version was discarded.

**Fix.** Versions 4 and 5 are migrated, and the window is screened again from their carryover.

**Test.** tests/site/test_screening_file.py: `test_former_version_is_migrated`.
