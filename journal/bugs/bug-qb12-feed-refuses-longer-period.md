# QB12: `splitcast feed` refuses a mapping's longer period

State: fixed

Found by the independent tester `connectors`, a model. `site import` divided the same file.

**Cause.** Only `--source-interval` counted as a stated period.

**Fix.** A mapping counts too.

**Cost.** None of its own. [source-state.md](../source-state.md#cost) has that of all fixes together.

**Test.** tests/ingest/test_mappings.py: `test_longer_period_of_a_mapping_is_divided_in_any_file`.
