# KD42: A replica deletes a linked settings file, and later edits go unreported

State: fixed

The changelog of 0.7.0 had admitted it for the upgrade. The first `replica add` did the same. A token that was removed from the link's target stayed valid.

**Cause.** Moving the documents into the replica's cache deleted links like other files.

**Fix.** A link stays, so the replica reports `replica_file_ignored` until it is deleted.

**Cost.** None. A link that 0.7.0 has deleted has left no trace.

**Test.** tests/cli/test_replicas.py: `test_linked_settings_are_reported_once_their_edits_have_no_effect`.
