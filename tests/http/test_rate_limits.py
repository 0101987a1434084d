import random

import pytest

from splitcast.http import rate_limits
from splitcast.http.rate_limits import BURST_S, BucketAllocator, RateBucket
from splitcast.http.server_table import ServerTable
from splitcast.settings.api_access import NamedToken

RATE = 5
TOKEN = NamedToken(sha256="0" * 64, requests_per_s=RATE)


class InterruptedRow:
    """Calls `interrupt` before each access, as if the process had been paused there."""

    def __init__(self, row, interrupt):
        self._row, self._interrupt = row, interrupt

    def __iter__(self):
        for index in range(4):
            yield self[index]

    def __getitem__(self, index):
        self._interrupt()
        return self._row[index]

    def __setitem__(self, index, value):
        self._interrupt()
        self._row[index] = value


@pytest.fixture
def clock(monkeypatch):
    now = [1000.0]
    monkeypatch.setattr(rate_limits, "monotonic", lambda: now[0])
    return now


@pytest.mark.parametrize("seed", range(5))
@pytest.mark.parametrize("max_paused_count", [0, 2])
def test_servers_together_admit_the_rate(seed, max_paused_count, clock):
    """Also while they are replaced. Each paused one may add one request."""
    generator, table = random.Random(seed), ServerTable()
    rows, paused, admissions = BucketAllocator(table).assign_rows([TOKEN]), set(), []

    def start_server(index):
        bucket = RateBucket(ServerTable(table.descriptor, index), rows, TOKEN)
        bucket._taken_counts = InterruptedRow(bucket._taken_counts, pause_server)
        bucket._lapsed_counts = InterruptedRow(bucket._lapsed_counts, pause_server)
        return bucket

    def pause_server():
        if len(paused) <= max_paused_count and generator.random() < 0.002:
            for _ in range(generator.randrange(40)):
                send_request()

    def send_request():
        index = generator.choice(sorted({0, 1, 2, 3} - paused))
        clock[0] += 10 if generator.random() < 0.003 else generator.expovariate(4 * RATE)
        if generator.random() < 0.02:
            servers[index] = start_server(index)
        paused.add(index)
        start_time = clock[0]
        if servers[index].take_request():
            admissions.append((start_time, clock[0]))
        paused.remove(index)

    servers = [start_server(index) for index in range(4)]
    for _ in range(400):
        send_request()
    for start_time, _ in admissions:
        end_times = sorted(end for start, end in admissions if start >= start_time)
        for count, end_time in enumerate(end_times, 1):
            assert count <= RATE * (end_time - start_time + BURST_S) + max_paused_count + 1e-3
    assert len(admissions) > 400 / 4


def test_token_keeps_its_balance_across_reloads_and_a_new_rate_starts_anew(clock):
    allocator = BucketAllocator(table := ServerTable())
    other = NamedToken(sha256="1" * 64, requests_per_s=RATE)
    slower = NamedToken(sha256=TOKEN.sha256, requests_per_s=1)

    def count_admissions(token, tokens):
        bucket = RateBucket(table, allocator.assign_rows(tokens), token)
        return sum(bucket.take_request() for _ in range(50))

    assert count_admissions(TOKEN, [TOKEN]) == RATE * BURST_S
    assert count_admissions(TOKEN, [other, TOKEN]) == 0
    assert count_admissions(other, [other, TOKEN]) == RATE * BURST_S
    assert count_admissions(slower, [slower]) == BURST_S
