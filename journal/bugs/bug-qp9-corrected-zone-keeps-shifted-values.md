# QP9: A directory source keeps its shifted values after its time zone is corrected

State: fixed

Found by the independent tester `borders`, a model. 300 of 360 readings stayed wrong.

**Cause.** Each reading had the source time of a later file, so the corrected value counted as older.

**Fix.** A change of the options raises the source times of all files above the stored ones. The files are still read newest first, so that no old revision replaces a correction.

**Cost.** The record of those readings is written once more. A revision whose file has been removed gives way to an older file that is still there.

**Test.** tests/sources/test_changed_options.py: `test_corrected_time_position_replaces_the_shifted_values` and the test after it.
