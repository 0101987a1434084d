# QC5: A backup with qualified ids replaces the corrections of an older directory

State: open

Found by the independent tester `tools`, a model. The restore reported no difference.

**Cause.** `find_stored_aliases` returns nothing for a site without aliases, so the qualified columns count as gaps.

**Test.** tests/cli/test_command_sequences.py: `test_backup_with_qualified_ids_replaces_no_correction_of_an_older_directory`. The scripts are in [experiments/finds/tools](../experiments/finds/tools/FINDS.md).
