# ST26: `--qualify-ids` cuts a site off from its history

State: fixed

- **Found by** the independent tester `operations`, a model.
- **Symptom.** After the printed remedy for an id clash, every forecast was null, a closure no longer applied, and the
  links were dropped (`qualify_ids_orphans_history.py`; the tester `values` found it too).
- **Cause.** Only the card was renamed. The store, the annotations, the archive and the links kept `ID`.
- **Fix.** `ID` is an alias of `SITE/ID` wherever stored data is read: the history, `export`, `delete`, annotations and
  the archive. `region add` renames the links. Rewriting the store would not have survived the restore of an older
  backup. A write renames the old ids in its chunks (SC3).
- **Test.** `tests/cli/test_detector_ids.py::test_qualifying_the_ids_keeps_readings_annotations_archive_and_links`
