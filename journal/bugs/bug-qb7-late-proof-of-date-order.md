# QB7: A mapping rejects dates before the first that proves their order

State: fixed

Found by the independent tester `connectors`, a model. 11 of 30 dates were rejected.

**Cause.** It made only one pass.

**Fix.** It reads the input again after a late proof, as tables do.

**Cost.** A second pass in that case.

**Test.** tests/ingest/test_mappings.py: `test_later_date_proves_the_order_of_earlier_ones`.
