# HS6: A hub closes fast streams, and truncates scrapes

State: fixed

Found by the independent tester `serving`, a model. 25 of 60 streams were closed, and one of three scrapes was cut.

**Cause.** Each event and scrape was a copy of its own, and all copies counted toward 32 MiB.

**Fix.** Events, gauges and the list of routes use the chunked path of large forecasts, whose readers share the pieces. A body that was discarded before its first chunk now ends the connection; before, the next response would have been read as that body.

**Cost.** None measured.

**Test.** tests/server/test_many_clients.py: `test_large_bodies_of_many_clients_count_with_one_chunk_each` and `test_rows_that_are_discarded_before_the_first_chunk_end_the_connection`. Both scripts fail before and pass after.
