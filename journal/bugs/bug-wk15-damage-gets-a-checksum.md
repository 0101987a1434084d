# WK15: Damage to a mapped history file gets a valid checksum

State: partly fixed

Found by the independent tester `blocks`, a model. After a restart, 9 detectors were over 20% off without a flag.

**Cause.** A save computed its checksums from the mapping, which showed the damaged pages.

**Fix.** A save, and the derivation of another block, first verify the mapped file. A damaged block is built again. Until its next save, at most 2 hours later, a block can still read the damaged pages.

**Still open.** Nothing verifies a mapped file between two saves, so forecasts can use its damaged pages for up to 2 hours. A more frequent verification would only shorten that time, and reads all files each time. The test's second case is expected to fail.

**Cost.** Each save reads its file once more.

**Test.** tests/worker/test_history_queue.py: `test_damage_to_a_mapped_file_gets_no_checksum`. The script is `blocks/damage_during_run_is_kept.py`.
