# TL18: /v1/actuals gives one reading of a late feed as the current 5-minute mean

State: fixed

A lead of the independent tester `outputs`, a model, which the test below reproduces.

Cause: The means ended at multiples of 5 minutes before the origin, and the newest with any reading won.

Fix: Each mean ends at the detector's newest usable reading, and `ages_s` has the age of that end.

Test: `tests/api/test_archive_endpoints.py::test_actuals_of_a_late_feed_cover_five_minutes`.
