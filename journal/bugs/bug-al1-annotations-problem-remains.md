# AL1: `annotations_rejected` outlasts the deletion of the file

State: fixed

Found by the independent tester `alerts`, a model. The problem named a file that did not exist, until a restart.

**Cause.** The missing file equaled the last applied version, so nothing was loaded.

**Fix.** A failed load clears that version.

**Test.** tests/site/test_screening_file.py: `test_deleting_an_invalid_annotations_file_ends_its_problem`, which failed without the fix.
