"""The transport's rules in simulated time. The simulator checks P7 at every packet."""

import ast
from collections import Counter
from itertools import pairwise
from pathlib import Path

import pytest

from splitcast import transport
from splitcast.engine.report import build_status
from splitcast.protocol.batch_schedule import SET_LENGTH
from splitcast.protocol.messages import SLOT_COUNT, EdgeRates
from splitcast.simulation.schedule import Fault, FaultKind, Schedule
from splitcast.simulation.simulator import Simulator
from splitcast.simulation.violations import ViolationError
from splitcast.transport.states import State

HUB = "s000"


def create_star(degree, *faults, **fields):
    return Simulator(Schedule(0, degree + 1, faults, is_star=True, digest_model=True, **fields))


def get_machine(simulator, site_id=HUB):
    return simulator.sites[site_id].transport.machine


def list_open_times(simulator):
    return [edge.open_time for edge in get_machine(simulator).edges.values()]


@pytest.mark.parametrize("latency_s", [0.001, 0.05])
@pytest.mark.parametrize(
    ("degree", "step_period_s", "budget"),
    [(36, 0.5, 50_000), (24, 2.0, 50_000), (6, 2.0, 5000), (12, 2.0, 5000), (6, 0.5, 50_000)],
)
def test_every_step_trains_every_edge_if_that_fits_the_budget(
    degree, step_period_s, budget, latency_s
):
    simulator = create_star(
        degree, step_period_s=step_period_s, budget_bytes_per_s=budget, latency_s=latency_s
    )
    hub, step_count = simulator.sites[HUB], 50
    simulator.run_until(20)
    gradient_count = hub.counts["gradients"]
    simulator.run_until(20 + step_count * step_period_s)
    assert hub.engine.exchange.rates == EdgeRates(1, 1)
    assert hub.counts["gradients"] - gradient_count >= 0.98 * step_count * degree
    assert build_status(hub.engine, hub._read_clocks()).problem_details == []


def measure_star(simulator, start_s):
    """Return, per edge and direction, the share of fresh inputs and the batches of a whole set."""
    simulator.run_until(start_s)
    hub = simulator.sites[HUB]
    first_step = (hub.engine.checkpoint.step // SET_LENGTH + 1) * SET_LENGTH
    uses, sample_count = Counter(), 0
    while hub.engine.checkpoint.step < first_step + SET_LENGTH + 4:
        simulator.run_until(simulator.time + 0.23)
        sample_count += 1
        for site_id, site in simulator.sites.items():
            uses.update((site_id, key) for key in site.request_forecast().neighbor_steps)
    edges = [(key, other) for key, site in simulator.sites.items() for other in site.neighbor_ids]
    batch_counts = [
        sum(
            sender == other and first_step <= step < first_step + SET_LENGTH
            for sender, step in simulator.sites[key].steps.applied_gradients
        )
        for key, other in edges
    ]
    return [uses[edge] / sample_count for edge in edges], batch_counts


@pytest.fixture
def steady_embeddings(monkeypatch):
    """They change about once a minute, as the production model's do."""
    monkeypatch.setattr("splitcast.simulation.digest_model.SERVING_INTERVAL", 120)


def test_hub_at_the_limit_of_full_rates_applies_a_gradient_per_edge_and_step(steady_embeddings):
    _, gradient_counts = measure_star(create_star(42), 20)
    assert sum(gradient_counts) >= 0.98 * SET_LENGTH * len(gradient_counts)


def test_hub_at_its_limit_keeps_near_and_far_edges_fresh_and_trains_each_batch_once(
    steady_embeddings,
):
    """15 neighbors share a tenth of the default budget, like 150 share all of it."""
    far_leaves = Fault(FaultKind.DELAY, tuple(range(1, 8)), 0, 200, 0.15)
    simulator = create_star(15, far_leaves, budget_bytes_per_s=5000)
    fresh_shares, batch_counts = measure_star(simulator, 50)
    hub = simulator.sites[HUB]
    assert hub.engine.exchange.rates == EdgeRates(2, 8)
    assert min(fresh_shares) > 0.95
    assert 7 <= min(batch_counts) <= max(batch_counts) <= 8
    assert not build_status(hub.engine, hub._read_clocks()).problems


def create_slow_hub(commit_s, delay_s):
    """It is at its limit of neighbors, and its frames leave `commit_s` after each step begins."""
    faults = (
        Fault(FaultKind.SLOW_DISK, (0,), 0, 200, commit_s),
        Fault(FaultKind.DELAY, tuple(range(1, 16)), 0, 200, delay_s),
    )
    return create_star(15, *faults, budget_bytes_per_s=5000, latency_s=0.002)


@pytest.mark.parametrize(
    ("commit_s", "delay_s"),
    [
        (0.2, 0.05),
        (0.2, 0.15),
        pytest.param(
            0.45,
            0.05,
            marks=pytest.mark.xfail(
                strict=True,
                raises=AssertionError,
                reason="KJ71: the window opens only once between two commits",
            ),
        ),
    ],
)
def test_hub_with_a_slow_commit_trains_each_batch(steady_embeddings, commit_s, delay_s):
    _, batch_counts = measure_star(create_slow_hub(commit_s, delay_s), 50)
    assert min(batch_counts) >= 7


def test_hub_with_a_slow_commit_connects_all_distant_neighbors(steady_embeddings):
    simulator = create_slow_hub(0.2, 0.15)
    simulator.run_until(60)
    assert all(edge.connection for edge in get_machine(simulator).edges.values())


def test_hub_beyond_its_limit_serves_all_edges_alike_and_warns(steady_embeddings):
    simulator = create_star(30, budget_bytes_per_s=5000)
    fresh_shares, batch_counts = measure_star(simulator, 50)
    assert min(fresh_shares) > 0.5
    # The rate of one batch in 24 steps gives an edge 2 or 3 of a set.
    assert set(batch_counts) <= {2, 3} and sum(batch_counts) > 0.9 * len(batch_counts) * 64 / 24
    hub = simulator.sites[HUB]
    [problem] = build_status(hub.engine, hub._read_clocks()).problem_details
    assert (problem.code, problem.severity) == ("peer_budget_too_small", "warning")


@pytest.mark.parametrize("budget", [5000, 50_000])
def test_changed_layout_interrupts_no_edge(steady_embeddings, budget):
    changes = [Fault(FaultKind.LAYOUT_CHANGE, (x,), 20 + 3 * x, 60) for x in range(3)]
    simulator = create_star(12, *changes, budget_bytes_per_s=budget)
    simulator.run_until(19)
    open_times = list_open_times(simulator)
    simulator.run_until(31)
    neighbors = simulator.sites[HUB].engine.neighbors.values()
    assert [item.mismatched_slot_count for item in neighbors] == [0] * 2 + [SLOT_COUNT // 2] * 10
    assert list_open_times(simulator) == open_times
    assert max(site.degraded_time for site in simulator.sites.values()) < 19


def test_reconfiguration_in_every_step_lets_slow_handshakes_finish():
    faults = (
        Fault(FaultKind.DELAY, (0,), 0, 20, 0.3),
        Fault(FaultKind.RECONFIGURATION, (0,), 0, 20, 1),
    )
    simulator = create_star(3, *faults)
    simulator.run_until(10)
    assert all(edge.connection for edge in get_machine(simulator).edges.values())


def test_dead_edges_free_the_window_before_they_time_out():
    partition = Fault(FaultKind.PARTITION, tuple(range(2, 13)), 20, 60)
    simulator = create_star(12, partition, budget_bytes_per_s=5000)
    simulator.run_until(20)
    neighbor, steps = simulator.sites["s001"].engine.neighbors[HUB], set()
    for index in range(160):
        simulator.run_until(20 + index / 4)
        steps.add(neighbor.live_message.step)
    steps = sorted(steps)
    assert max(later - earlier for earlier, later in pairwise(steps)) <= 5


@pytest.mark.parametrize("degree", [12, 24, 30])
def test_hub_keeps_its_budget_when_only_its_own_packets_are_lost(monkeypatch, degree):
    monkeypatch.setattr("splitcast.simulation.link.SEGMENT_OVERHEAD", 86)  # IPv6
    outages = [
        Fault(FaultKind.ONE_WAY_PARTITION, (0,), 30 + 14.1 * x, 32 + 15.1 * x) for x in range(3)
    ]
    simulator = create_star(degree, *outages, budget_bytes_per_s=5000, latency_s=0.001)
    simulator.run_until(68)
    assert get_machine(simulator).bytes_sent > 0.8 * (68 - 9) * 5000  # outside the outages


@pytest.mark.parametrize("duration_s", [2.5, 4.0, 12.0])
def test_hub_with_a_small_budget_keeps_its_connections_through_a_delay_spike(duration_s):
    spike = Fault(FaultKind.DELAY_SPIKE, (0,), 30, 30 + duration_s)
    simulator = create_star(25, spike, budget_bytes_per_s=5000, latency_s=0.05)
    simulator.run_until(29.9)
    open_times, edges = list_open_times(simulator), get_machine(simulator).edges.values()
    simulator.run_until(spike.end - 0.01)
    assert any(edge.connection.state is State.FILTERED for edge in edges)
    simulator.run_until(spike.end + 30)
    assert list_open_times(simulator) == open_times
    assert all(edge.connection.state is State.OPEN for edge in edges)


def test_reconnections_are_spread_after_an_outage():
    simulator = create_star(25, Fault(FaultKind.PARTITION, (0,), 5, 20))
    simulator.run_until(26)
    open_times = sorted(list_open_times(simulator))
    assert all(edge.connection for edge in get_machine(simulator).edges.values())
    assert open_times[-3] - open_times[2] > 1.0


@pytest.mark.parametrize("index", [0, 3])
@pytest.mark.parametrize("downtime_s", [1, 20])
def test_restarted_site_reaches_its_neighbors_at_once_whatever_its_id(index, downtime_s):
    crash = Fault(FaultKind.CRASH, (index,), 5, 5 + downtime_s)
    simulator = create_star(3, crash)
    simulator.run_until(crash.end + 0.6)
    assert simulator.sites[f"s00{index}"].request_forecast() is not None


@pytest.mark.parametrize("latency_s", [0.001, 0.06, 0.1, 0.3])
def test_simultaneous_dials_leave_one_connection(latency_s):
    simulator = create_star(12, latency_s=latency_s)
    simulator.run_until(4)
    open_times = list_open_times(simulator)
    simulator.run_until(15)
    assert list_open_times(simulator) == open_times
    for neighbor_id, edge in get_machine(simulator).edges.items():
        other = get_machine(simulator, neighbor_id)
        assert edge.connection.link.peer is other.edges[HUB].connection.link
        assert not other.attempts


@pytest.mark.parametrize("name", ["machine", "edge", "flow_control", "link", "states"])
def test_state_machine_imports_no_io(name):
    tree = ast.parse((Path(transport.__file__).parent / f"{name}.py").read_text())
    modules = {node.module for node in ast.walk(tree) if isinstance(node, ast.ImportFrom)}
    modules |= {node.names[0].name for node in ast.walk(tree) if isinstance(node, ast.Import)}
    names = {module.rpartition(".")[2] for module in modules}
    assert names.isdisjoint({"socket", "selectors", "time", "logging", "system_clock", "threading"})


@pytest.mark.parametrize("degree", [3, 12])
def test_hub_keeps_its_budget_when_an_outage_begins_in_a_post_quantum_handshake(
    monkeypatch, degree
):
    monkeypatch.setattr("splitcast.simulation.link.TLS_FLIGHT_SIZES", (1452, 1798, 460))
    outage = Fault(FaultKind.PARTITION, (0,), 2.34, 5.34)
    simulator = create_star(degree, outage, budget_bytes_per_s=5000, latency_s=0.002)
    simulator.run_until(60)
    assert all(edge.connection for edge in get_machine(simulator).edges.values())


@pytest.mark.xfail(strict=True, raises=ViolationError, reason="SV14: resets of closed connections")
def test_hub_keeps_its_budget_when_packets_are_held_for_longer_than_its_connections():
    spike = Fault(FaultKind.DELAY_SPIKE, (0,), 30, 70)
    create_star(25, spike, budget_bytes_per_s=5000).run_until(spike.end + 2)
