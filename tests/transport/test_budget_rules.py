"""Single rules behind P7 and P8, each of which the simulator's slack would hide."""

import ssl
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from splitcast.protocol.budget import TokenBucket
from splitcast.protocol.codec import encode_hello
from splitcast.schema.instant import Instant
from splitcast.simulation.schedule import Fault, FaultKind, Schedule
from splitcast.simulation.simulator import Simulator
from splitcast.transport.edge import Connection
from splitcast.transport.flow_control import update_window
from splitcast.transport.link import LinkStatistics
from splitcast.transport.states import State


def create_link(**fields):
    statistics = LinkStatistics(**fields)
    return Mock(read_statistics=lambda: statistics, continue_handshake=lambda: None)


@pytest.fixture
def site():
    simulator = Simulator(Schedule(0, 2, digest_model=True))
    simulator.run_until(5)
    return simulator.sites["s000"]


def test_refill_since_the_last_step_does_not_cover_a_burst_of_acknowledgments(site):
    machine, now = site.transport.machine, site.transport.read_clocks()
    connection, bucket = machine.edges["s001"].connection, site.engine.exchange.bucket
    connection.link = create_link(wire_bytes=connection.charged_bytes + 30_000)
    later = Instant(now.monotonic + 2, now.wall + 2)
    machine._measure_connections(later)
    assert bucket.get_tokens(later.monotonic) == bucket.burst - 30_000


@pytest.mark.parametrize(
    ("sent_bytes", "unacknowledged_bytes", "expected_state"),
    [(0, 0, State.TLS), (10**7, 0, State.QUEUED), (0, 17_000, State.QUEUED)],
)
def test_handshake_waits_for_what_the_kernel_has_sent_or_may_retransmit(
    site, sent_bytes, unacknowledged_bytes, expected_state
):
    machine, now = site.transport.machine, site.transport.read_clocks()
    connection, link = machine.edges["s001"].connection, create_link()
    connection.link = create_link(
        wire_bytes=connection.charged_bytes + sent_bytes, unacknowledged_bytes=unacknowledged_bytes
    )
    machine.accept_link(link, now)
    machine.handle_ready(link, now)
    machine.handle_timers(now)
    assert machine.attempts[link].state is expected_state


@pytest.mark.parametrize(("held_fraction", "expected_fraction"), [(0.1, 0.9), (5.0, 0.5)])
def test_handshakes_in_flight_take_at_most_half_of_the_window(held_fraction, expected_fraction):
    bucket = TokenBucket(50_000, 0.0)
    statistics = LinkStatistics(unacknowledged_bytes=held_fraction * bucket.unacknowledged_limit)
    attempt = Connection(Mock(), None, State.TLS, 0.0, True, statistics=statistics)
    window = update_window(bucket, [], [attempt], 0.5)
    assert window / bucket.unacknowledged_limit == pytest.approx(expected_fraction, abs=0.005)


@pytest.mark.parametrize(
    ("error", "is_recovered", "is_delayed"),
    [(TimeoutError(), True, True), (TimeoutError(), False, False), (OSError(), True, False)],
)
def test_reconnection_is_delayed_only_after_an_outage_of_a_recovered_site(
    site, error, is_recovered, is_delayed
):
    machine, now, link = site.transport.machine, site.transport.read_clocks(), create_link()
    edge = machine.edges["s001"]
    site.engine.recovery.is_complete = is_recovered
    machine._close_connection(edge.connection, error, now)
    machine._dial_neighbor = lambda neighbor_id: [link]
    machine._dial_edge(edge, now)
    machine.handle_ready(link, now)
    assert (machine.attempts[link].admission_time > now.monotonic) == is_delayed


@pytest.mark.parametrize(
    ("silence_s", "epoch", "is_replaced"), [(0, 0, False), (2, 0, True), (0, 1, True)]
)
def test_second_process_takes_no_edge_from_one_that_is_sending(site, silence_s, epoch, is_replaced):
    machine, now, link = site.transport.machine, site.transport.read_clocks(), create_link()
    now = Instant(now.monotonic + silence_s, now.wall + silence_s)
    hello = replace(
        site.engine.exchange.create_hello("s001", now)[0], incarnation=12345, epoch=epoch
    )
    link.continue_handshake = lambda: "s001"
    link.receive_plaintext.side_effect = [encode_hello(hello), b""]
    machine.accept_link(link, now)
    machine.handle_ready(link, now)
    machine.handle_timers(now)
    assert link.receive_plaintext.called
    assert (machine.edges["s001"].connection.link is link) == is_replaced


def test_blocked_neighbor_leaves_the_forecast_at_once(site):
    assert site.request_forecast().mode == "joint"
    site.transport.machine.set_neighbors((), site.transport.read_clocks())
    assert site.request_forecast().mode == "local_only"
    assert site.engine.neighbors["s001"].training_messages == {}


def test_site_whose_certificate_is_refused_dials_slowly(site):
    machine, now = site.transport.machine, site.transport.read_clocks()
    edge = machine.edges["s001"]
    machine._close_connection(edge.connection, ssl.SSLCertVerificationError(), now)
    assert edge.state == "certificate_rejected" and edge.dial_time >= now.monotonic + 2


@pytest.mark.parametrize("pause_s", [1.1, 2.3, 4.4])
def test_copy_takes_no_edge_from_a_paused_process(pause_s):
    simulator = Simulator(Schedule(0, 2, (Fault(FaultKind.PAUSE, (1,), 5, 15),), digest_model=True))
    simulator.run_until(5 + pause_s)
    site = simulator.sites["s000"]
    test_second_process_takes_no_edge_from_one_that_is_sending(site, 0, 0, is_replaced=False)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="SV28: a silent host looks dead")
def test_copy_takes_no_edge_from_a_site_whose_host_is_silent(site):
    test_second_process_takes_no_edge_from_one_that_is_sending(site, 2, 0, is_replaced=False)
