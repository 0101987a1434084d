# TL6: An invalid edit reopens closures at a restart

State: fixed

Found by the independent tester `tools`, a model. A closed road was forecast as 32.

**Cause.** Only the worker's memory had the last valid annotations.

**Fix.** state/annotations.toml keeps a copy, which a new history loads first.

**Test.** tests/site/test_screening_file.py: `test_new_history_gets_the_annotations_from_before_an_invalid_edit`.
