# QB3: A CSV mapping loses all rows after an unclosed quote

State: fixed

Found by the independent tester `connectors`, a model. 4 of 100 rows were accepted, and none was rejected.

**Cause.** The rest of the file became one cell.

**Fix.** From the first line with an odd number of quotes, the mapping uses the common table reader.

**Cost.** That rest is held in memory.

**Test.** tests/ingest/test_mappings.py: `test_quote_in_a_csv_cell_hides_no_later_row`.
