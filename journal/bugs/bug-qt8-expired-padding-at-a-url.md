# QT8: The padding of a URL is stored if it is first read after its end

State: fixed

Found by the independent tester `gaps`, a model, in the fix of PS28. 117 zeros were stored.

**Cause.** Only a file was judged as of its time of writing alone.

**Fix.** So is a reply whose `Last-Modified` is over 3 minutes old.

**Cost.** A second parse if it has readings after that time.

**Test.** tests/sources/test_padding.py: `test_table_that_is_first_read_after_its_end_leaves_no_zeros`.
