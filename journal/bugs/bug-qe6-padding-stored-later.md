# QE6: Zeros that fill the rest of a day's file are stored later

State: fixed

Found by the independent tester `pulls`, a model, in the first fix of PS5. A dead uploader gave an empty road.

**Cause.** Every future row waited for the clock.

**Fix.** A document whose future rows are all zero does not wait, if it has past readings too or they span over 15 minutes.

**Cost.** With a clock that is behind, such a message is dropped. A restart reads the file again, and stores the zeros that are then past, as 0.7.0 did (PS28).

**Test.** tests/sources/test_directory_and_mqtt_sources.py: `test_zeros_that_fill_the_rest_of_a_file_are_not_stored_later`.
