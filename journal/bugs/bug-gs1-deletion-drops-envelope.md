# GS1: Deleting or correcting the oldest readings ends the flag of a fault that continues

State: fixed

**Cause.** The carryover of a detector whose oldest hour had changed was cleared with its envelope, which was then learned from the faulty
readings. An `unknown_period` annotation over that hour, or a snapshot older than the window, did the same.

**Fix.** Clearing a carryover keeps the envelope. The cost is that a site which removes a wrong first history of more than a window is `undecided` until it
confirms the level: it sends the same readings as one that deletes a right history. Keeping the envelope only for a detector that deviates at the window's start was
rejected, because it loses a fault that began in the window.

A test of the remedy found that a confirmation which started before the oldest reading was ignored beside a carryover. It now applies.

**Test.** tests/history/test_envelope.py: `test_flag_outlasts_a_change_of_the_oldest_readings`, which failed in all 8 cases.
`test_wrong_history_is_forgotten_with_its_readings` demanded no flag. It now demands that nothing is masked or shifted, and no flag after a confirmation.
