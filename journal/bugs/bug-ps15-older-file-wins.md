# PS15: An older file replaces a newer one's value

State: fixed

Found by the independent tester `sources`, a model. Files of 10, 11 and 10 gave 11, and a restart then replaced a correction.

**Cause.** A repeated value kept its first source time.

**Fix.** A file's repetitions advance the source time. An older value of another period is not stored either.

**Cost.** A file that only repeats values rewrites their record, once. A file that grows all day rewrites that day's record at each upload (QE14).

**Test.** tests/sources/test_directory_and_mqtt_sources.py: `test_older_file_replaces_no_value_that_a_newer_one_has_repeated`.
