# QC4: Replicas keep one of two annotations with the same id

State: open

Found by the independent tester `tools`, a model. A closed road was forecast as open after `replica add`.

**Cause.** The log keys annotations by id, and nothing refuses a repeated id.

**Test.** tests/cli/test_command_sequences.py: `test_replicas_keep_both_or_neither_of_two_annotations_with_one_id`. The scripts are in [experiments/finds/tools](../experiments/finds/tools/FINDS.md).
