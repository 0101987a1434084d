# PS17: Parts replace a later whole value, and one part revises nothing

State: fixed

Found by the independent tester `sources`, a model. A batch gave 94 for 11. A revised part left a deleted reading missing.

**Cause.** A batch was grouped by period. The unchanged part was dropped as a repetition, although its stored copy no longer counted.

**Fix.** Only messages of one period share a write. A revised part brings along those other parts of its interval that a correction or deletion has invalidated.

**Cost.** A revision of parts reads its chunk's layers once more.

**Test.** tests/sources/test_repeated_values.py: `test_one_revised_part_revises_a_corrected_or_deleted_reading`.
