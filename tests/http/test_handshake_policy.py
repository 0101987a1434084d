from types import SimpleNamespace

import pytest

from splitcast.http import handshake_policy
from splitcast.http.handshake_policy import FIRST_WAVE, NORMAL, STORM, THROTTLED, HandshakePolicy


@pytest.fixture
def requests():
    queue = SimpleNamespace(timeout_count=0, waiting_count=0, delay_s=0.0, is_replica=bool)
    queue.get_delay_s = lambda: queue.delay_s
    return queue


def connect_clients(requests, first_request_delays_s):
    policy = HandshakePolicy(requests)
    for delay_s in first_request_delays_s:
        policy.select_shares(5000, 5000)
        policy.count_handshake()
        policy.count_first_request(delay_s)
    return policy


def test_requests_give_way_to_clients_that_each_need_their_connection(requests):
    policy = connect_clients(requests, 2000 * [0.001])
    requests.waiting_count, requests.delay_s = 1000, 1.0
    assert policy.select_shares(5000, 5000) == STORM
    assert policy.select_shares(10, 5000) == STORM
    requests.delay_s = 1.5
    assert policy.select_shares(5000, 5000) == THROTTLED
    requests.delay_s = 0.0
    policy.end_storm()
    assert policy.select_shares(5000, 5000) == NORMAL


@pytest.mark.parametrize("case", ["pools", "backlog", "replica"])
def test_requests_come_first_for_other_clients(requests, case):
    requests.waiting_count, requests.is_replica = int(case == "backlog"), lambda: case == "replica"
    delays_s = 1000 * [0.001] + 2000 * [0.5 if case == "pools" else 0.001]
    policy = connect_clients(requests, delays_s)
    assert [policy.select_shares(5000, count) for count in (100, 5000)] == [FIRST_WAVE, NORMAL]
    requests.delay_s = 0.2
    assert policy.select_shares(5000, 100) == THROTTLED


def test_each_timeout_of_a_queued_request_throttles_one_iteration(requests):
    policy = HandshakePolicy(requests)
    requests.timeout_count, requests.waiting_count = 3, 50
    assert [policy.select_shares(10, 100) for _ in range(4)] == 3 * [THROTTLED] + [NORMAL]


def test_recovery_lasts_while_many_clients_wait_and_has_a_limit(requests, monkeypatch):
    policy, states = HandshakePolicy(requests), []
    for now, client_count in [(0, 10), (1, 5000), (10, 5000), (30, 5000), (31, 0), (32, 5000)]:
        monkeypatch.setattr(handshake_policy, "monotonic", lambda now=now: now)
        policy.select_shares(client_count, 100) if client_count else policy.end_storm()
        states.append(policy.is_recovering())
    assert states == [False, True, True, False, False, True]


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="OV6: single clients first look like pools"
)
def test_first_hundreds_of_single_clients_get_priority(requests):
    policy = connect_clients(requests, 300 * [0.001])
    requests.waiting_count, requests.delay_s = 300, 0.2
    assert policy.select_shares(2200, 300) == STORM
