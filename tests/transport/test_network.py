import errno
import math
import socket
from contextlib import ExitStack
from dataclasses import replace
from unittest.mock import Mock

import msgspec
import pytest

from splitcast.errors import InputError
from splitcast.region.certificates import generate_peer_identity
from splitcast.transport.handshake import Stage
from splitcast.transport.identity import PREFERS_X25519, can_select_group
from splitcast.transport.network import STALL_TIMEOUT_S
from splitcast.transport.system_clock import read_instant, read_monotonic
from tests.support.cluster import wait_until
from tests.support.runtime import create_configurations, open_runtime


def poll_handshake_result(networks):
    for network in networks:
        network.poll_connections(read_monotonic())
    state = networks[0].edges["south"].state
    return state != "unreachable" and state


@pytest.fixture(scope="module")
def configurations(tmp_path_factory):
    return create_configurations(tmp_path_factory.mktemp("network"))


@pytest.fixture
def networks(configurations):
    with ExitStack() as stack:
        networks = [open_runtime(stack, configuration).network for configuration in configurations]
        wait_until(
            lambda: poll_handshake_result(networks) and networks[1].edges["north"].connection
        )
        yield networks


def test_certificate_is_revoked_even_if_the_own_identity_cannot_be_reloaded(
    configurations, networks, tmp_path
):
    north, certificates = configurations[0], (generate_peer_identity().certificate_pem,)
    peers = {"south": msgspec.structs.replace(north.peers["south"], certificates=certificates)}
    with pytest.raises(InputError):
        networks[0].reconfigure(replace(north, peers=peers, directory=tmp_path))
    assert wait_until(lambda: poll_handshake_result(networks)) == "certificate_rejected"


def test_kernel_stops_retransmitting_after_the_silence_timeout(networks):
    tcp_socket = networks[1].edges["north"].connection.socket
    assert tcp_socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT) == 5000


def test_last_frame_of_a_reset_connection_is_received(networks):
    north, south = networks
    sent_after = read_monotonic()
    north.send_frames({"south": north._engine.open_edge("south", read_instant())})
    north.close()
    frames = {"north": south._engine.open_edge("north", read_instant())}
    wait_until(lambda: south.send_frames(frames) or not south.edges["north"].connection)
    assert south._engine.neighbors["north"].frame.monotonic >= sent_after - 1e-6


def run_stalled_steps(network, monkeypatch, held_fraction, steps):
    """Return the free fraction of the window at each of `steps`, while a frame is in flight.

    A step is a pair of seconds since the send: the step's time and the last timely frame.
    """
    edge, limit = network.edges["south"], network._engine.bucket.unacknowledged_limit
    connection, fractions = edge.connection, []
    connection.measure_traffic = connection.receive = lambda: 0  # keeps the values set here
    connection.unacknowledged_bytes = held_fraction * limit
    edge.last_send_time = read_monotonic()
    for step_s, arrival_s in steps:
        clock = Mock(return_value=edge.last_send_time + step_s)
        monkeypatch.setattr("splitcast.transport.network.read_monotonic", clock)
        network._timely_send_time = edge.last_send_time + arrival_s
        fractions.append(round(network.receive_frames().byte_limit / limit, 3))
    return fractions


@pytest.mark.parametrize(("held_fraction", "expected_fraction"), [(0.3, 0.7), (0.9, 1.0)])
def test_dead_edge_is_reset_once_it_withholds_the_window(
    networks, monkeypatch, held_fraction, expected_fraction
):
    steps = [(1.0, 0.9), (0.9 + STALL_TIMEOUT_S, 2.5), (1.1 + STALL_TIMEOUT_S, 2.5)]
    fractions = run_stalled_steps(networks[0], monkeypatch, held_fraction, steps)
    assert fractions == pytest.approx([1 - held_fraction, 1 - held_fraction, expected_fraction])
    expected_error = "no acknowledgment for 2 s" if expected_fraction == 1 else None
    assert networks[0].edges["south"].error == expected_error


def test_no_edge_is_reset_during_or_after_a_delay_of_all_edges(networks, monkeypatch):
    during_delay, after_delay = [(0.5, 0.1), (2.0, 0.1), (4.0, 0.1)], [(4.5, 4.4), (5.5, 5.4)]
    fractions = run_stalled_steps(networks[0], monkeypatch, 0.9, during_delay + after_delay)
    assert fractions == [0.1] * 5
    assert networks[0].edges["south"].connection is not None


@pytest.mark.parametrize(("delay_s", "expected_stall"), [(0.0, True), (3.0, False)])
def test_only_a_timely_frame_starts_the_stall_timeout(networks, delay_s, expected_stall):
    north, south = networks
    edge, monotonic = north.edges["south"], read_monotonic()
    for network in networks:
        network.receive_frames()
    north._engine.clock.advance_to(south._engine.clock.get_time(monotonic) + delay_s, monotonic)
    north._timely_send_time = edge.last_send_time = monotonic - 3
    edge.connection.measure_traffic = lambda: 0  # keeps unacknowledged_bytes
    edge.connection.unacknowledged_bytes = 500
    south.send_frames({"north": south._engine.open_edge("north", read_instant())})
    neighbor = north._engine.neighbors["south"]
    wait_until(lambda: north.receive_frames() and neighbor.frame.monotonic >= monotonic)
    assert math.isfinite(edge.stall_time) == expected_stall


@pytest.mark.parametrize(
    ("outage_s", "idle_s", "backlog_limit", "expected_filter"),
    [(6, 6, 0, True), (4, 6, 0, False), (6, 4, 0, False), (6, 6, 1000, False)],
)
def test_silent_edges_beyond_the_backlog_limit_are_filtered_until_the_outage_ends(
    networks, outage_s, idle_s, backlog_limit, expected_filter
):
    north, connection = networks[0], networks[0].edges["south"].connection
    connection.measure_traffic = connection.receive = lambda: 0  # keeps receive_idle_s
    connection.receive_idle_s, north._engine.bucket.backlog_limit = idle_s, backlog_limit
    for age_s, expected in [(outage_s, expected_filter), (0, False)]:
        north._timely_send_time = read_monotonic() - age_s
        north.receive_frames()
        assert connection.is_filtered == expected


def test_refill_since_the_last_step_does_not_cover_a_burst_of_acknowledgments(
    networks, monkeypatch
):
    bucket, monotonic = networks[0]._engine.bucket, read_monotonic() + 2
    monkeypatch.setattr("splitcast.transport.network.read_monotonic", lambda: monotonic)
    networks[0].edges["south"].connection.measure_traffic = lambda: 30_000
    networks[0].receive_frames()
    assert bucket.get_tokens(monotonic) == bucket.burst - 30_000


def test_handshake_is_charged_as_its_bytes_leave(configurations):
    with ExitStack() as stack:
        networks = [open_runtime(stack, configuration).network for configuration in configurations]
        bucket = networks[0]._engine.bucket
        bucket.charge_bytes = Mock(wraps=bucket.charge_bytes)
        wait_until(lambda: poll_handshake_result(networks))
        charges = [call.args[0] for call in bucket.charge_bytes.call_args_list]
        assert min(charges) >= 0  # a refund would enlarge a later window
        assert sum(charges) == networks[0].edges["south"].connection.charged_bytes > 1000
        answer_bytes = networks[0].edges["south"].unmeasured_bytes  # counted at the next read
        assert sum(charges) == networks[0].bytes_sent + answer_bytes


@pytest.mark.parametrize(("sent_bytes", "unacknowledged_bytes"), [(10**7, 0), (0, 2000)])
def test_handshake_waits_for_what_the_kernel_has_sent_or_may_retransmit(
    configurations, networks, sent_bytes, unacknowledged_bytes
):
    south, bucket = networks[1], networks[1]._engine.bucket
    bucket.charge_bytes(bucket.get_tokens(read_monotonic()) - 1000)
    bucket.refill_rate = 1e-3
    connection = south.edges["north"].connection
    connection.measure_traffic = Mock(return_value=sent_bytes)
    connection.unacknowledged_bytes = unacknowledged_bytes
    with socket.create_connection(("127.0.0.1", configurations[1].settings.peer_port)) as client:
        client.sendall(b"\x16")
        wait_until(lambda: south.poll_connections(0) or connection.measure_traffic.called)
        assert [attempt.stage for attempt in south._connector._attempts] == [Stage.QUEUED]


@pytest.mark.parametrize(("held_fraction", "expected_fraction"), [(0.1, 0.9), (5.0, 0.5)])
def test_handshakes_in_flight_take_at_most_half_of_the_window(
    networks, held_fraction, expected_fraction
):
    north, limit = networks[0], networks[0]._engine.bucket.unacknowledged_limit
    wait_until(lambda: north.receive_frames().byte_limit == limit)
    north._connector.charge_attempts = lambda: held_fraction * limit
    assert north.receive_frames().byte_limit == pytest.approx(expected_fraction * limit)


@pytest.mark.parametrize(
    ("error", "recovered_flags", "expected_delay"),
    [
        (TimeoutError(), (True, True), True),
        (TimeoutError(), (False, True), False),
        (TimeoutError(), (True, False), False),
        (ConnectionResetError(), (True, True), False),
    ],
)
def test_reconnection_is_delayed_only_after_an_outage_between_recovered_sites(
    networks, monkeypatch, error, recovered_flags, expected_delay
):
    draw_delay = Mock(return_value=0.5)
    monkeypatch.setattr("splitcast.transport.handshake.random", Mock(uniform=draw_delay))
    for network, is_recovered in zip(networks, recovered_flags, strict=True):
        network._engine.recovery.is_complete = is_recovered
    networks[0]._disconnect(networks[0].edges["south"], error)
    start = networks[0].edges["south"].next_dial_time = read_monotonic()
    wait_until(lambda: poll_handshake_result(networks) == "connected")
    assert draw_delay.called == expected_delay
    assert read_monotonic() - start >= 0.5 * expected_delay


@pytest.mark.parametrize("group", ["X25519", "secp384r1"])
def test_neighbor_that_accepts_only_one_group_is_reached(configurations, group):
    if not can_select_group(group):
        pytest.skip(f"this Python cannot restrict a server to {group}")
    with ExitStack() as stack:
        networks = [open_runtime(stack, configuration).network for configuration in configurations]
        networks[1]._connector.identity.server_context.set_ecdh_curve(group)
        wait_until(lambda: poll_handshake_result(networks) == "connected")
        expected_fallback = PREFERS_X25519 and group != "X25519"
        assert networks[0].edges["south"].uses_fallback_context == expected_fallback


def test_exhausted_descriptors_cause_no_busy_loop(configurations, networks, monkeypatch):
    accept = Mock(side_effect=OSError(errno.EMFILE, "Too many open files"))
    monkeypatch.setattr(socket.socket, "accept", accept)
    with socket.create_connection(("127.0.0.1", configurations[1].settings.peer_port)):
        deadline = read_monotonic() + 0.2
        while read_monotonic() < deadline or not accept.called:
            networks[1].poll_connections(deadline)
    assert accept.call_count <= 6
