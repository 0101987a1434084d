# DR10: A restore after the feed has resumed drops deletions and keys

State: fixed

The documents and the journal had admitted it. An older backup then brought deleted readings back, and a repeated post replaced a correction.

**Cause.** Filling gaps copied only values.

**Fix.** The restore also writes the backup's tombstones, the ids of its undone changes, and its request ids. A tombstone gets the stamp 0 where the
store has any content, so it hides nothing. Restored request ids share the numbers of the store's own, so they displace none and no order of the two
histories is guessed. If the older backup was restored first, the newer one lists what it has undone among those fills.

**Cost.** Two operations. The backup's undo history is still not copied, and an undo of the restore leaves the request ids.

**Test.** tests/storage/backup/test_restore_model.py: `test_lost_disk_and_restores_in_any_order_revert_nothing_unreported`.
tests/storage/readings/test_retention.py: `test_restored_request_ids_displace_none_and_expire_in_order`.
