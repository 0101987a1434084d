# QJ1: A replaced file loses its waiting rows

State: open

Found by the independent tester `tables`, a model. Uploads under one name were lost while their DATEX II table was late, without `source_dropped`.

**Cause.** A directory keeps only the name of a waiting file.

**Fix.** None yet. journal/experiments/finds/tables/FINDS.md proposes one.

**Test.** tests/sources/test_open_waiting_bugs.py: `test_waiting_records_of_a_replaced_file_are_stored`, an expected failure.
