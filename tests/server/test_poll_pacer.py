import time

import pytest

from splitcast.http.poll_control import MAX_PERIOD_S, PollState
from splitcast.server import poll_pacer
from splitcast.server.poll_pacer import MAX_REQUEST_DELAY_S, SHORT_PAUSE_S, PollPacer
from tests.http.test_request_queue import call_on_loop
from tests.support.api import encode_request
from tests.support.cluster import wait_until


class FixedTable:
    def __init__(self):
        self.period_s, self.error = 0.0, None

    def write_sample(self, sample):
        if self.error:
            raise self.error

    def update_state(self, now):
        return PollState(now, self.period_s)


@pytest.fixture
def table(monkeypatch):
    table = FixedTable()
    monkeypatch.setattr(PollPacer, "_get_table", lambda _: table)
    return table


@pytest.fixture
def pauses_s(monkeypatch):
    """Record the pacer's pauses."""
    pauses_s = []

    class Clock:
        monotonic, thread_time = time.monotonic, time.thread_time

        @staticmethod
        def sleep(duration_s):
            pauses_s.append(duration_s)
            time.sleep(0.001)

    monkeypatch.setattr(poll_pacer, "time", Clock)
    return pauses_s


def start_pacer(api, **options):
    pacers = []
    call_on_loop(api, lambda: pacers.append(PollPacer(api.server, **options)))
    api.server.router.stalls.on_tick = pacers[0].update_period
    return pacers[0]


def send_requests_until(api, predicate):
    client = api.connect()

    def send_requests():
        assert {client.send_request(encode_request()).status for _ in range(200)} == {200}
        return predicate()

    wait_until(send_requests)


def has_stopped_pausing(pauses_s):
    pauses_s.clear()
    time.sleep(0.05)
    return not pauses_s


@pytest.mark.parametrize("end", ["period", "requests", "table"])
def test_server_pauses_only_while_it_is_busy_and_the_machine_has_a_period(
    api, table, pauses_s, end
):
    pacer, table.period_s = start_pacer(api), 0.1
    send_requests_until(api, lambda: pauses_s)
    assert min(pauses_s) >= 0.1
    if end == "requests":
        table.period_s = 0.001  # at which the shortened pauses of this test are no load
        wait_until(lambda: not pacer._is_pacing)
    else:
        table.period_s, table.error = (0, None) if end == "period" else (0.1, OSError())
        send_requests_until(api, lambda: not pacer._is_pacing)
    assert has_stopped_pausing(pauses_s)


def test_long_iteration_lengthens_the_pause_up_to_its_limit(api, table, pauses_s):
    def compute_for(cpu_s):
        deadline = time.thread_time() + cpu_s
        while time.thread_time() < deadline:
            pass

    _, table.period_s = start_pacer(api), 0.02
    for cpu_s, min_pause_s in [(0.012, 0.06), (0.06, MAX_PERIOD_S)]:
        pauses_s.clear()
        wait_until(
            lambda cpu_s=cpu_s, min_pause_s=min_pause_s: (
                call_on_loop(api, compute_for, cpu_s) or max(pauses_s, default=0) >= min_pause_s
            )
        )
    assert max(pauses_s) == MAX_PERIOD_S


@pytest.mark.parametrize("is_reconnecting", [False, True])
def test_server_does_not_pause_while_clients_near_their_timeout(
    api, table, pauses_s, monkeypatch, is_reconnecting
):
    pacer, queue, table.period_s = start_pacer(api), api.server.limiter.requests, 0.1
    send_requests_until(api, lambda: pauses_s)
    monkeypatch.setattr(type(queue), "get_delay_s", lambda _: 2 * MAX_REQUEST_DELAY_S)
    policy = type(api.server.limiter.handshakes)
    monkeypatch.setattr(policy, "is_recovering", lambda _: is_reconnecting)
    call_on_loop(api, setattr, queue, "waiting_count", int(not is_reconnecting))
    assert has_stopped_pausing(pauses_s)
    assert pacer._is_pacing


@pytest.mark.parametrize("cause", ["leases", "handshakes"])
def test_pause_is_short_while_leases_or_handshakes_depend_on_it(
    api, table, pauses_s, monkeypatch, cause
):
    monkeypatch.setattr(poll_pacer, "MIN_REPLICATING_SHARE", 0)
    monkeypatch.setattr(api.server, "count_pending_clients", lambda: cause == "handshakes")
    _, table.period_s = start_pacer(api, is_replicating=lambda: cause == "leases"), MAX_PERIOD_S
    send_requests_until(api, lambda: pauses_s)
    assert set(pauses_s) == {SHORT_PAUSE_S}
