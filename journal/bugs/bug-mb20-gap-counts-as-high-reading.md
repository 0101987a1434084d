# MB20: A closure's flag depends on how the readings were divided into writes

State: fixed

Found by tests/worker/test_history_queue.py: `test_concurrent_changes_give_the_history_of_a_fresh_copy[0]` failed in 1 of 32 runs at a649edff. A detector was `closed` in the running history, and `undecided` in a fresh copy.

**Cause.** Three high readings within an hour show that a stop is no closure. Within one write, each row of a gap after an excessive reading counted as one, since the excess continues through a gap. The stored causes of earlier writes omit such rows.

**Fix.** Only readings above 0 count.

**Cost.** None measured.

**Test.** tests/history/test_split_screening.py.
