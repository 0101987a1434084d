# RP21: a token far below its rate gets 429

State: fixed

Found by the independent tester `clients`, a model. 11 of 10,800 requests at 40% of the rate.

Cause: A request that was held for a switch was counted up to three times.

Fix: A request that will be routed again is not counted: 0 of 10,800.

Test: `tests/api/test_publishing.py::test_held_request_counts_once_and_a_status_is_held_too`.
