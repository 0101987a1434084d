# OU4: A stream does not say `unavailable`

State: fixed

Found by the independent tester `outputs`, a model. With `min_interval_s=300`, no event came in 35 s of 503.

Cause: The minimum interval and the token's rate applied to every event.

Fix: Both apply only to `forecast` events, and an outage does not restart the interval. The exemption from the interval
came with SV34.

Test: `tests/api/test_publishing.py::test_stream_reports_an_outage_within_its_minimum_interval`,
`test_stream_reports_an_outage_beyond_the_rate_limit`.
