# WK13: Undoing a large deletion unmasks a lasting fault

State: fixed

Found by the independent tester `recovery`, a model. A detector that sends vehicles per hour was then forecast at 1,588 instead of being masked.

**Cause.** The emptied block got the oldest restored day, which rewound its snapshot. The next pass read only the new window, so the day on which the fault began was never screened.

**Fix.** A block that is behind the window gets all changed chunks from its newest reading on. A first version did that only after a rewrite of the store, which the undo of a deletion is not. That alone failed with a live feed during the undo, which moves the block past days that are not restored yet. So a block that has lost days is also built again once it has caught up, and the screening file is not saved meanwhile.

A worker that restarted during such an undo forgot that build. The block's former newest time is therefore kept in `state/history/NAME.former` until the block has caught up. Its own file cannot hold it, since an empty block has none. The file is not synced, so a power loss just after the deletion can lose it.

**Cost.** An import of many months into a running, empty site screens days that then expire, up to 32 million values. A start tries to open one more file per block.

**Test.** tests/worker/test_history_queue.py: `test_undo_that_is_followed_in_parts_keeps_a_lasting_fault_masked`. The script is `recovery/undone_deletion_unmasks_fault.py`.
