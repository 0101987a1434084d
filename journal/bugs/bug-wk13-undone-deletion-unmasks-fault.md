# WK13: Undoing a large deletion unmasks a lasting fault

State: fixed

Found by the independent tester `recovery`, a model. A detector that sends vehicles per hour was then forecast at 1,588 instead of being masked.

**Cause.** The emptied block got the oldest restored day, which rewound its snapshot. The next pass read only the new window, so the day on which the fault began was never screened.

**Fix.** A block that is behind the window gets all changed chunks from its newest reading on. A first version did that only after a rewrite of the store, which the undo of a deletion is not. With a live feed during the undo, the block's newest reading is current, so this rule does not apply; that case was not tested.

**Cost.** An import of many months into a running, empty site screens days that then expire, up to 32 million values.

**Test.** tests/worker/test_history_queue.py: `test_undo_that_is_followed_in_parts_screens_the_day_on_which_a_fault_began`. The script is `recovery/undone_deletion_unmasks_fault.py`.
