# QE14: An older file replaces the value of a rewritten one

State: fixed

Found by the independent tester `pulls`, a model, in an attempt to make PS15 cheaper. 11 was stored for 10.

**Cause.** A new version of a known file did not record the source time of its repetitions.

**Fix.** That attempt is undone.

**Cost.** A day's file of 500 detectors and 1,200 minutes that gains one minute wrote 42 MB at three replicas, against 7 MB in 0.7.0, by that tester's measurement.

**Test.** tests/sources/test_directory_and_mqtt_sources.py: `test_older_file_replaces_no_value_that_a_rewritten_one_has_repeated`.
