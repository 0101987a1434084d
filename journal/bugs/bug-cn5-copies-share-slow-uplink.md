# CN5: over a slow uplink, the Python client's copies made a post time out

State: fixed

Found by the independent tester `connectors`, a model: 5 of 10 posts of 6,000 rows failed at 1 Mbit/s.

**Cause.** The client assumed 1 MB/s, and began two more uploads while the first was progressing.

**Fix.** It sends no copy in the first half of the timeout while the kernel reports progress. The script's 5 posts then took 5.3 to 6.1 s.

**Test.** `test_a_progressing_upload_is_copied_only_after_half_of_the_timeout`.
