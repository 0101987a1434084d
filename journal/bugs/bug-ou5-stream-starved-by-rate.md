# OU5: A named token's later streams get no event

State: fixed

Found by the independent tester `outputs`, a model. Six streams at `--rate 1` got 61, 12, 0, 0, 0 and 0 events.

Cause: Each event counts as a request, and each pass began with the oldest stream.

Fix: A stream moves to the end after its event; the same case gives 12 or 13 each. If an event is 30 s overdue, the
stream ends with the rate limit's `error`.

Test: `tests/api/test_publishing.py::test_streams_of_a_token_share_its_rate_round_robin`,
`test_stream_ends_if_the_rate_limit_withholds_an_event`.
