# OV3: A 429 costs more than a forecast

State: fixed

Found by the independent tester `overload`, a model. One partner's rate limit raised another token's p99 to 280 ms.

**Cause.** A limited request passed the parser, and got a task, a timer and a pause of reading.

**Fix.** A cached head refuses a request for a forecast itself. One queue with one timer delays all refusals by 0.25 s, which still slows a client that has few connections. Reading is paused only if more input arrives meanwhile.

**Cost.** None. Other paths than /v1/forecast still pass the parser, as their answers do.

**Test.** tests/server/test_many_clients.py: `test_repeated_refusal_is_delayed_and_needs_no_parser`. overload/rate_limit_overloads_site.py fails before and passes after.
