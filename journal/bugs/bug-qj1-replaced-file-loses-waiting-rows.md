# QJ1: A replaced file loses its waiting rows

State: fixed

Found by the independent tester `tables`, a model. Uploads under one name were lost while their DATEX II table was late, without `source_dropped`.

**Cause.** A directory keeps only the name of a waiting file.

**Fix.** `WaitingFiles` also keeps the unmatched records of a file in `HeldDocuments`, and the whole file if it has rows of the next 15 minutes. If a file vanishes with rows that are not held, the source reports `source_dropped`. [source-state.md](../source-state.md) has the other options.

**Cost.** A waiting file is written to the store once, and its rows are parsed twice.

**Test.** tests/sources/test_open_waiting_bugs.py: `test_waiting_records_of_a_replaced_file_are_stored`, and the tests after it.
