import asyncio
import heapq
import itertools
from collections import deque
from functools import partial
from types import SimpleNamespace

import pytest
import uvloop

from splitcast.replica import paced_writer
from splitcast.replica.link import ReplicaLink
from splitcast.replica.paced_writer import Delivery, PacedWriter
from splitcast.replica.uplink_monitor import WINDOW_S

MAX_QUEUE_DELAY_S = 0.4  # which tests/replication/test_simulator.py shows to cause no election
PACKET_BYTES = 1448


class Uplink:
    """One unlimited queue, and a simulated clock."""

    def __init__(self, monkeypatch, bytes_per_s, round_trip_s):
        self.bytes_per_s, self.round_trip_s = bytes_per_s, round_trip_s
        self.time = self.queue_end = 100.0
        self.max_delay_s = 0.0
        self._timers, self._numbers = [], itertools.count()
        monkeypatch.setattr(paced_writer, "monotonic", lambda: self.time)
        monkeypatch.setattr(paced_writer, "asyncio", SimpleNamespace(get_running_loop=lambda: self))

    def call_later(self, delay_s, callback):
        callbacks = [callback]
        heapq.heappush(self._timers, (self.time + delay_s, next(self._numbers), callbacks))
        return SimpleNamespace(cancel=callbacks.clear)

    def run_timers(self):
        while self._timers:
            self.time, _, callbacks = heapq.heappop(self._timers)
            for callback in list(callbacks):
                callback()


class Connection:
    """Its TCP sends all that it gets at once."""

    is_closing = staticmethod(bool)

    def __init__(self, uplink):
        self.uplink, self.data = uplink, bytearray()
        self._packets, self._delivery = deque(), Delivery(0, uplink.round_trip_s, 0.0)
        self.writer = PacedWriter(self, self.read_delivery, self.count_unacknowledged_bytes, bool)

    def write(self, data):
        uplink = self.uplink
        for offset in range(0, len(data), PACKET_BYTES):
            self.data += (packet := data[offset : offset + PACKET_BYTES])
            uplink.queue_end = max(uplink.queue_end, uplink.time) + len(packet) / uplink.bytes_per_s
            uplink.max_delay_s = max(uplink.max_delay_s, delay_s := uplink.queue_end - uplink.time)
            self._packets.append((uplink.queue_end + uplink.round_trip_s, len(self.data), delay_s))

    def read_delivery(self):
        while self._packets and self._packets[0][0] <= self.uplink.time:
            _, byte_count, delay_s = self._packets.popleft()
            smoothed_s = (7 * self._delivery.queueing_delay_s + delay_s) / 8
            self._delivery = Delivery(byte_count, self.uplink.round_trip_s, smoothed_s)
        return self._delivery

    def count_unacknowledged_bytes(self):
        return len(self.data) - self.read_delivery().byte_count


def send_to_two_followers(uplink, messages, period_s=0.0):
    """Return the time until the last byte has left."""
    connections, start_time = [Connection(uplink), Connection(uplink)], uplink.time
    for index, message in enumerate(messages):
        for connection in connections:
            uplink.call_later(index * period_s, partial(connection.writer.write_data, message))
    uplink.run_timers()
    assert all(connection.data == b"".join(messages) for connection in connections)
    return uplink.queue_end - start_time


@pytest.mark.parametrize("bytes_per_s", [250_000, 750_000, 5e6])
@pytest.mark.parametrize("round_trip_s", [0.001, 0.03, 0.12])
def test_large_post_leaves_the_queue_short_and_the_uplink_busy(
    monkeypatch, bytes_per_s, round_trip_s
):
    uplink = Uplink(monkeypatch, bytes_per_s, round_trip_s)
    duration_s = send_to_two_followers(uplink, [bytes(range(240)) * 15_000, b"step"])
    assert uplink.max_delay_s < MAX_QUEUE_DELAY_S
    assert duration_s < 1.05 * 7_200_000 / bytes_per_s + 5 * round_trip_s


def test_bursts_do_not_raise_the_window(monkeypatch):
    uplink = Uplink(monkeypatch, 750_000, 0.001)
    send_to_two_followers(uplink, [bytes(200_000)] * 20, period_s=1)
    assert uplink.max_delay_s < MAX_QUEUE_DELAY_S


def test_window_of_a_faster_time_expires(monkeypatch):
    uplink = Uplink(monkeypatch, 1e8, 0.001)
    uplink.call_later(9, partial(setattr, uplink, "bytes_per_s", 750_000))
    send_to_two_followers(uplink, [bytes(3_600_000)] * 2, period_s=10)
    assert uplink.max_delay_s < MAX_QUEUE_DELAY_S


def test_link_paces_its_frames_and_sends_the_rest_when_it_is_closed():
    async def send_frames():
        loop, accepted = asyncio.get_running_loop(), asyncio.Queue()
        server = await loop.create_server(lambda: ReplicaLink(accepted.put_nowait), "127.0.0.1", 0)
        _, sender = await loop.create_connection(ReplicaLink, *server.sockets[0].getsockname())
        receiver, frames = await accepted.get(), [bytes([index]) * 3_000_000 for index in range(2)]
        sender.write_frame(frames[0])
        assert sender._writer.queued_byte_count > 2_900_000
        await sender.wait_until_writable()
        assert sender._writer.queued_byte_count == 0
        sender.write_frame(frames[1])
        sender.close()
        assert [await receiver.read_frame() for _ in frames] == frames
        server.close()

    uvloop.run(asyncio.wait_for(send_frames(), 60))


@pytest.mark.parametrize(
    "max_delay_s",
    [
        paced_writer.BACKGROUND_DELAY_S,
        pytest.param(
            paced_writer.MAX_DELAY_S,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="QO1: entries do not give way to clients"
            ),
        ),
    ],
)
def test_transfer_lets_the_window_of_clients_grow(monkeypatch, max_delay_s):
    """That window needs two probes, and so grows only below half of WINDOW_S."""
    connection = Connection(uplink := Uplink(monkeypatch, 625_000, 0.001))
    connection.writer.max_delay_s = max_delay_s
    connection.writer.write_data(bytes(3_000_000))
    uplink.run_timers()
    assert uplink.queue_end - 100 < 1.05 * 3_000_000 / 625_000
    assert uplink.max_delay_s < WINDOW_S / 2
