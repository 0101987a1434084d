import pytest

from splitcast.server.server_count import MIN_QUIET_S, ServerCountPolicy, count_excess_connections


def observe_loads(policy, loads, start_time=0):
    counts = []
    for second, (connection_count, cpu_shares) in enumerate(loads):
        policy.observe_load(start_time + second, connection_count, cpu_shares)
        counts.append(policy.count)
    return counts


def test_quiet_site_keeps_one_server_also_after_a_peak_or_with_one_busy_client():
    loads = [(600, [0.2]), (600, [1.0]), (600, [0.3]), (2, [1.0]), (2, [1.0])]
    assert observe_loads(ServerCountPolicy(1, 8), loads) == [1] * 5


def test_count_follows_the_cpu_and_the_connections_up_to_the_cores():
    assert observe_loads(ServerCountPolicy(1, 8), 2 * [(256, [1.0])]) == [1, 4]
    assert observe_loads(ServerCountPolicy(1, 8), 2 * [(256, [0.6])]) == [1, 2]
    assert observe_loads(ServerCountPolicy(1, 4), [(2501, [0]), (20_000, [0, 0])]) == [2, 4]


def test_count_falls_only_after_a_quiet_period_and_a_fixed_one_never():
    policy = ServerCountPolicy(1, 8)
    observe_loads(policy, [(10_000, [0])])
    assert observe_loads(policy, 3 * [(10, [0])], MIN_QUIET_S - 1) == [4, 4, 1]
    assert observe_loads(ServerCountPolicy(3, 3), [(0, [0]), (50_000, [1])]) == [3, 3]


def test_only_a_busy_server_with_more_than_its_share_sheds_connections():
    assert count_excess_connections(256, 64, 1.0) == 192
    assert count_excess_connections(256, 64, 0.2) == count_excess_connections(70, 64, 1.0) == 0


@pytest.mark.parametrize(
    ("connection_count", "max_count", "is_fixed", "expected"),
    [(256, 4, False, 1), (257, 1, False, 2), (20_000, 4, False, 5), (20_000, 1, True, 1)],
)
def test_busy_replica_has_one_more_server(connection_count, max_count, is_fixed, expected):
    policy = ServerCountPolicy(1, max_count, is_fixed)
    policy.has_replicas = True
    policy.observe_connections(0, connection_count)
    assert policy.count == expected
