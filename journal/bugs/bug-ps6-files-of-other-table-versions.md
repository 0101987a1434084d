# PS6: DATEX II files that do not fit the newest table are never stored

State: fixed

Found by the independent tester `sources`, a model. 5 of 5 files of a former version were lost, and so was a file that came 4 s before its table.

**Cause.** The table had one version per id, and a file with rejected records counted as finished.

**Fix.** The table keeps each version. A file that waits is read again when the table changes.

**Cost.** The memory of the former versions.

**Test.** tests/sources/test_waiting_inputs.py: `test_files_of_each_record_version_are_stored`.
