# PS22: Many old or unreadable files delay live ones

State: fixed

Found by the independent tester `sources`, a model. A live file waited 180 s beside 20,000 checksum files. The testers `uptime` and `review` found up to 54 s beside 130,000 old files, and a looping link that stopped the directory.

**Cause.** Each file listed all failures, each scan read every file's status, and any error ended the scan.

**Fix.** Most scans only list names, files wait in a heap, and each kind of failure is listed once. The live files of the scripts now wait 2 to 6 s, and 19 s right after 20,000 files have arrived. A first attempt always read the newest files first. Under `sources/load_and_check.py`, an older file's revision then replaced a correction that was made after later minutes were visible. So a backlog of under 10 s is read in order.

**Cost.** In a large directory, a file that is changed in place waits for the next full scan.

**Test.** tests/sources/test_directory_and_mqtt_sources.py: `test_live_file_is_read_before_a_backlog_and_beside_a_looping_link`.
