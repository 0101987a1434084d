# QB9: An index among XML siblings restarts at each block

State: fixed

Found by the independent tester `connectors`, a model. 18 values got wrong times, and 1,422 were rejected.

**Cause.** Streaming removes the records of earlier blocks.

**Fix.** A mapping whose expressions select a record's siblings gets all records of a parent in one block.

**Cost.** One parent may have 1,000,000 elements.

**Test.** tests/ingest/test_mappings.py: `test_index_among_siblings_continues_across_blocks`.
