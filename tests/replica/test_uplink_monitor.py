"""The monitor against a model of an uplink with an unlimited queue."""

from bisect import bisect
from math import inf

import pytest

from splitcast.http.server_table import ServerTable
from splitcast.replica import uplink_monitor
from splitcast.replica.link import Delivery

TICK_S = uplink_monitor.PROBE_PERIOD_S


class Uplink:
    """It is also the link to the other voter."""

    def __init__(self, rate, round_trip_s):
        self.rate, self.round_trip_s, self.is_connected = rate, round_trip_s, True
        self.table, self.now, self.queue_end = ServerTable(), 0.0, 0.0
        self.acknowledgment_times = []
        self.monitor = uplink_monitor.UplinkMonitor(self.table, lambda: [self] * self.is_connected)

    def write_probe(self):
        self.acknowledgment_times.append(max(self.queue_end, self.now) + self.round_trip_s)
        return len(self.acknowledgment_times) - 1

    def read_delivery(self):
        probe_count = bisect(self.acknowledgment_times, self.now)
        return Delivery(probe_count, self.round_trip_s, max(self.queue_end - self.now, 0))

    def send_responses(self, offered_rate, duration_s):
        """Return the rate that was sent, and the longest delay in the queue."""
        table, max_delay_s = self.table, 0.0
        initial_bytes = table.sent_bytes[0]
        for _ in range(round(duration_s / TICK_S)):
            self.monitor.update_limit(self.now)
            size = min(offered_rate * TICK_S, max(table.send_limit[0] - table.sent_bytes[0], 0))
            table.sent_bytes[0] += size
            self.queue_end = max(self.queue_end, self.now) + size / self.rate
            max_delay_s = max(max_delay_s, self.queue_end - self.now)
            self.now += TICK_S
        return (table.sent_bytes[0] - initial_bytes) / duration_s, max_delay_s


@pytest.fixture(autouse=True)
def model_clock(monkeypatch):
    monkeypatch.setattr(uplink_monitor, "monotonic", lambda: -TICK_S)


@pytest.mark.parametrize("round_trip_s", [0.001, 0.04, 0.12])
@pytest.mark.parametrize("rate", [750e3, 12e6, 1e9])
def test_flood_uses_the_uplink_and_keeps_its_queue_short(rate, round_trip_s):
    uplink = Uplink(rate, round_trip_s)
    _, first_delay_s = uplink.send_responses(10 * rate, 10)
    sent_rate, delay_s = uplink.send_responses(10 * rate, 10)
    assert sent_rate > 0.9 * rate and max(first_delay_s, delay_s) < 0.35


@pytest.mark.parametrize("round_trip_s", [0.001, 0.12])
def test_load_below_the_uplinks_rate_is_not_limited(round_trip_s):
    uplink = Uplink(100e6, round_trip_s)
    uplink.send_responses(50e6, 8)
    assert uplink.send_responses(50e6, 5)[0] == pytest.approx(50e6)
    assert uplink.table.send_limit[3] == -inf


def test_window_follows_an_uplink_that_becomes_slower():
    uplink = Uplink(20e6, 0.001)
    uplink.send_responses(100e6, 5)
    uplink.rate = 5e6
    uplink.send_responses(100e6, 2)
    sent_rate, delay_s = uplink.send_responses(100e6, 10)
    assert sent_rate > 4.5e6 and delay_s < 0.35
    assert uplink.table.send_limit[3] > uplink.now - 1


@pytest.mark.parametrize("is_connected", [False, True])
def test_replica_that_is_cut_off_limits_nothing(is_connected):
    uplink = Uplink(20e6, 0.001)
    uplink.send_responses(10e6, 2)
    uplink.round_trip_s, uplink.is_connected = inf, is_connected
    uplink.send_responses(10e6, 1.2)
    assert uplink.send_responses(10e6, 1)[0] == pytest.approx(10e6)


def test_only_voter_has_no_limit_between_its_responses():
    uplink = Uplink(20e6, 0.001)
    uplink.is_connected = False
    uplink.send_responses(10e6, 0.1)
    uplink.send_responses(0, 2)
    assert uplink.table.send_limit[0] == inf
    uplink.is_connected = True  # another voter has been added
    uplink.send_responses(10e6, 0.1)
    assert uplink.table.send_limit[0] < inf
