# QF2: A newer backup does not list an older one's fill whose undo it has finalized

State: fixed

Found by the independent tester `stores`, a model. `stores/newer_backup_keeps_undone_import.py` showed it.

**Cause.** A finalized undo leaves only its id, and the fill had the id of the restore.

**Fix.** A restore records the ids of its backup's changes. If a later backup has undone one of them, it lists the filled readings that it lacks.

**Cost.** The ids of single overwriting posts are not recorded, since there can be millions. A reading that such a post only added is not listed after
its undo was finalized.

**Test.** tests/storage/backup/test_backup.py: `test_newer_backup_reports_a_fill_whose_undo_it_has_finalized`.
