# DR5: Deleting one detector doubles the store, and a revising hub fills it

State: fixed

Found by the independent tester `recovery`, a model. 62.9 MB of records took 127 MB for good after 1 of 500 detectors was deleted
(`recovery/deletion_never_frees_space.py`). A revising hub reached the limit of 56 GiB in 3 weeks, with no remedy.

**Cause.** A chunk with any tombstone kept a second, dense copy of all its values. The map had a fixed size, below even the 138 GB that 400 days of a
hub's readings take, and nothing could end an undo period.

**Fix.** Layers are packed, and refer to the chunk's current values. The readings of a chunk omit empty columns. Retention repacks the layers of older
formats, 100 transactions in each pass. The map is as large as the file system, up to 2 TiB, and `site finalize` frees replaced and deleted values at
once. See [retention-by-reading.md](../retention-by-reading.md).

**Cost.** Reading store format 5. A large layer is no longer a spare copy of a corrupt chunk; corrections by posts still are.

**Test.** tests/storage/readings/test_retention.py: `test_deletion_takes_little_space_and_then_frees_its_own`,
`test_retention_frees_the_space_that_format_4_has_wasted`, `test_store_can_fill_the_disk_of_a_hub`. tests/cli/test_changes.py:
`test_finalize_ends_the_undo_period_and_changes_no_reading`. Half of the seeds of the store's model test pack every layer.
