# QF3: Old readings that are posted again still expire

State: fixed

Found by the independent tester `stores`, a model. It came with the fix of DR6 (`stores/reposted_readings_expire.py`).

**Cause.** That fix exempted no value that a post only repeated, although the export may already omit it.

**Fix.** Every row over 7 days old is exempt, as before.

**Cost.** None.

**Test.** tests/storage/readings/test_retention.py: `test_only_the_exempt_reading_of_a_chunk_stays`.
