# LA1: a replica whose edited file is open refuses readings, and reports a failed disk

State: fixed

Found by the independent tester `last-a`, a model. It needs a change of that file at another replica while the writer has it open. This is a cost of RK1's fix.

Cause: A file that lacks a committed change is a fault of the disk, whatever the reason (RP11), and every request for the worker waits for all files.

Fix: The problem now says that it may be a shared file, and its remedy points to `replica_files_differ`, which names the open file.

What remains: that replica answers posts with 503 and reports a critical problem until the file is closed, or for 60 s after its last write. No data is lost.
Undoing RK1's fix would leave a confirmed closure out of the forecasts. Tracking each file's state separately was not tried.

Test: `tests/end_to_end/test_outdated_replicas.py::test_fault_of_an_open_file_names_its_cause`, which failed without the fix, and the expected failure
`test_replica_with_open_annotations_accepts_readings`.

Since 0.7.0: A replica reads no file that an operator edits, so no write waits for one. The text above describes 0.6.0.
Test: `tests/end_to_end/test_outdated_replicas.py::test_dropped_files_are_reported_and_apply_only_by_command`.
