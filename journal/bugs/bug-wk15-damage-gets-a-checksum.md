# WK15: Damage to a mapped history file gets a valid checksum

State: partly fixed

Found by the independent tester `blocks`, a model. After a restart, 9 detectors were over 20% off without a flag.

**Cause.** A save computed its checksums from the mapping, which showed the damaged pages.

**Fix.** A save, and the derivation of another block, first verify the mapped file. A damaged block is built again.

A site of up to 4 blocks no longer maps its files. It reads each into anonymous memory and verifies that copy, so later damage reaches no forecast, and the next save writes a new file.

A larger site verifies a file whose modification time has changed within about 10 s, and all files in turn with 1% of its time. A damaged block has the flag `warming_up` until it is built again, and no block is derived from it meanwhile.
The first version verified all files only after a major page fault of the worker. It missed a page that another process, or a read ahead, had loaded.

**Still open.** At a site of over 4 blocks, forecasts can use the damage without a flag until that verification. `test_damage_to_a_mapped_file_is_not_read_before_its_verification` is expected to fail.
A copy would make the whole history resident and unevictable: 13 GB instead of 5.4 at 20,000 detectors. A copy of only the means would miss the readings that screening uses. A checksum per row would have to be verified by every read of a training batch, and was not built.

**Cost.** Each save reads its file once more, and a large site spends up to 1% of a core on verifying. With 28 days of minutes, in one run each:

| Site | Worker's resident memory, MB | Its anonymous part, MB | Restart, s |
|---|---|---|---|
| 50 detectors, flows | 79, now 87 | 53, now 67 | 1.0, now 1.0 |
| 400 detectors, flows and speeds | 180, now 300 | 81, now 277 | 1.0, now 1.3 |

Three more runs of each version at 50 detectors, 100 s after a restart, gave a worker's PSS of 49 MB before and 59 to 61 MB now. So **400 such sites need about 4 GB more,** and 6 GB more of their memory cannot be evicted.
A save, which happens every 2 hours, takes 29 ms of CPU instead of 14, and a load 20 ms instead of 5.

**Test.** tests/worker/test_history_queue.py: `test_damage_to_a_mapped_file_gets_no_checksum`, `test_damaged_block_is_flagged_until_it_is_built_again` and `test_damage_to_the_files_of_a_small_site_changes_no_reading`. The script is `blocks/damage_during_run_is_kept.py`.

**Independent check** of the first version, by the tester `held`, a model. The first test's case `write` was an expected failure before that version, and `none` until the second. The case of a simulated major fault is now part of `none`.
The test sets the pauses to 0, so it does not check the delay.
