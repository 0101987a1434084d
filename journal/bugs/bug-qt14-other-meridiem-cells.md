# QT14: Other spellings of AM and PM are still ignored

State: fixed

Found by the independent tester `gaps`, a model, in the fix of QP5.

**Cause.** The column was found only by cells of a few spellings.

**Fix.** Its label selects it too. There, A and P and non-breaking spaces are read, and any other cell rejects a time of up to 12 hours.

**Cost.** Such a column needs a value in each row.

**Test.** tests/ingest/test_meridiem.py.
