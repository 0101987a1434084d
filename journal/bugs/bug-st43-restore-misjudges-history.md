# ST43: a restore misjudges what came after the backup

State: fixed

Found by a model, with tests/storage/test_store_model.py and by reading. All are faults of the write stamps.

| Fault | Cause | Now | Seed or test |
|---|---|---|---|
| `--overwrite` replaced a row or a sum that a retry had added | A retry has the stamp of its first attempt | Only the backup's own writes count as earlier | 29, 437, 1270, 2091 |
| `--overwrite` redid a change with later posts | `updated_at` went back with the clock | It always increases | 330 |
| An older backup undid a deletion whose record was corrupt | Its substitute had no `reversal_stamp` | It has the store's stamp | 1192 |
| An undo did nothing after a restore over a rolled-back store | The backup had finalized that change | The restore finalizes it too | 1501 |
| The second of two backups did not redo what the first had undone | A copied undo had the restore's time | It keeps the backup's stamp | `test_rolled_back_store_adopts_the_undo_and_the_redo_of_two_backups` |
