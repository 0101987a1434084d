# QE8: A range that ends a few seconds early is rejected

State: fixed

Found by the independent tester `pulls`, a model, in the first fix of PS12. 08:00:00/08:00:57 was `wrong_interval`.

**Cause.** Only a shortfall of a second or a minute was allowed.

**Fix.** Up to a tenth of the stated period is.

**Cost.** None of its own. [source-state.md](../source-state.md#cost) has that of all fixes together.

**Test.** tests/ingest/test_mappings.py: `test_range_that_ends_a_little_early_has_the_stated_period`.
