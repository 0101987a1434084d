import random

import pytest

from splitcast.protocol.budget import TokenBucket


@pytest.mark.parametrize("budget", [5000, 50_000])
def test_greedy_sender_stays_within_both_windows_across_restarts(budget):
    generator = random.Random(budget)
    bucket, time, sent = TokenBucket(budget, 0.0), 0.0, []
    for _ in range(500):
        time += generator.choice((0.0, 0.01, 0.1, 0.5, 0.5, 0.5, 20.0))
        if generator.random() < 0.05:
            bucket = TokenBucket(budget, time)
        sent.append((time, bucket.get_tokens(time)))
        bucket.charge_bytes(sent[-1][1])
    for start, _ in sent:
        assert sum(size for time, size in sent if start <= time <= start + 1) <= 2 * budget
        assert sum(size for time, size in sent if start <= time <= start + 10) <= 10 * budget


def test_bucket_starts_empty_repays_debt_and_caps_at_the_burst():
    bucket = TokenBucket(50_000, 5.0)
    assert bucket.get_tokens(5.0) == 0
    bucket.charge_bytes(2 * bucket.refill_rate)
    assert bucket.get_tokens(6.0) == bucket.get_tokens(5.5) == -bucket.refill_rate
    assert bucket.get_tokens(1000.0) == bucket.burst <= 25_000


def test_refill_time_is_when_the_tokens_are_available():
    bucket = TokenBucket(5000, 5.0)
    bucket.charge_bytes(bucket.refill_rate)
    assert bucket.get_refill_time(5.0) == 6.0
    assert bucket.get_refill_time(5.0, bucket.refill_rate / 2) == 6.5
    assert bucket.get_refill_time(7.0) == 7.0
