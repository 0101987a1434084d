# WK15: Damage to a mapped history file gets a valid checksum

State: partly fixed

Found by the independent tester `blocks`, a model. After a restart, 9 detectors were over 20% off without a flag.

**Cause.** A save computed its checksums from the mapping, which showed the damaged pages.

**Fix.** A save, and the derivation of another block, first verify the mapped file. A damaged block is built again.

A cached page can change in only two ways: by a write, or by being evicted and read from the disk again. So the queue also verifies a file whose modification time has changed, and all files after a major page fault of the worker.
It looks at each of its passes, which are at most 10 s apart, and spends at most 1% of its time on that.

**Still open.** Forecasts can use the damage until that verification and the new build. If another process, or a read ahead of it, loads an evicted page, the worker has no major fault, and only the next save notices it. The test's last case is expected to fail.
Only a private copy would end both. It would make the whole history resident, 0.3 to 0.65 MB per detector, which the mapping exists to avoid.

**Cost.** Each save reads its file once more. Without damage or a major fault, a pass makes two system calls per block, at most every 5 s.

**Test.** tests/worker/test_history_queue.py: `test_damage_to_a_mapped_file_gets_no_checksum`. The script is `blocks/damage_during_run_is_kept.py`.

**Independent check** by the tester `held`, a model. The old test was not wrong, and the new one is as strict: its case `write` is the former expected failure, and `none` keeps the part that is open.
It sets the pauses to 0 and simulates the major fault, so it checks neither the delay nor the kernel's behavior.
