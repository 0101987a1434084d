"""Keeps the responses to clients from filling the queue of a replica's uplink.

After some bytes of responses, it sends a probe to the other voters. Once the kernel of one of them
has acknowledged it, those bytes have left the uplink, and as many more may be sent. The window is
what the uplink has been seen to carry in WINDOW_S.
journal/saturated-uplinks.md has the measurements.
"""

import asyncio
from collections import deque
from collections.abc import Callable
from functools import cache
from math import inf
from operator import methodcaller
from time import monotonic
from typing import NamedTuple

from splitcast.http.send_window import set_send_limit
from splitcast.http.server_table import ServerTable
from splitcast.replica.link import ReplicaLink

PROBE_PERIOD_S, IDLE_PERIOD_S = 0.02, 0.1
INITIAL_WINDOW_BYTES, MIN_WINDOW_BYTES = 128 << 10, 32 << 10
IDLE_FRACTION = 1 / 32  # of the window; fewer new bytes need no probe
# After the window was full, it opens in parts. Sent at once, it would drain before its only probe
# is acknowledged.
BURST_FRACTION, FULL_WINDOW_MEMORY_S = 1 / 4, 1.0
MAX_PROBE_COUNT = 256  # that are remembered
WINDOW_S = 0.2  # of the uplink's rate; the delay is about half of that, as acknowledgments lag
# Beyond the path's shortest round trip; a lease tolerates about 0.5 s. Clients do not give way to
# other traffic that causes a shorter delay.
MAX_DELAY_S = 0.25
MIN_SATURATED_DELAY_S = 0.05  # in a queue on the way to every other voter
MAX_SILENCE_S = 1.0  # of all voters; the replica is then cut off, and its clients need their 503


class Probe(NamedTuple):
    send_time: float
    sent_bytes: float  # of all responses before it
    in_flight_bytes: float
    start_time: float  # after which all of those were sent
    offsets: dict[ReplicaLink, int]  # from `ReplicaLink.write_probe`


class UplinkMonitor:
    def __init__(self, table: ServerTable, list_links: Callable[[], list[ReplicaLink]]) -> None:
        """`list_links` returns the open links to other voters, and connects to the rest."""
        self._table, self._list_links = table, list_links
        self.window_bytes: float = INITIAL_WINDOW_BYTES
        self._probes: deque[Probe] = deque(maxlen=MAX_PROBE_COUNT)  # unacknowledged
        self._delivered_bytes = sum(table.sent_bytes)
        self._delivered_time = monotonic()  # at which the last of those had been sent
        self._saturation_time = self._full_time = -inf
        self._progress_time = 0.0  # since when the oldest probe is the oldest
        self._has_links = True  # when a probe was last due; a site's only voter has none
        self._min_round_trip_s = 0.0  # of the link that has acknowledged last

    async def run_probes(self) -> None:
        while True:
            self.update_limit(now := monotonic())
            is_idle = not self._probes and now - self._full_time > FULL_WINDOW_MEMORY_S
            await asyncio.sleep(IDLE_PERIOD_S if is_idle else PROBE_PERIOD_S)

    def update_limit(self, now: float) -> None:
        self._observe_acknowledgments(now)
        sent_bytes, is_cut_off = sum(self._table.sent_bytes), False
        in_flight_bytes = sent_bytes - self._delivered_bytes
        if in_flight_bytes >= self.window_bytes:
            self._full_time = now
        if not self._probes:
            self._progress_time = now
        offsets = {}
        # A probe without new bytes still reveals the loss of an earlier one to TCP.
        if in_flight_bytes > (0 if self._probes else IDLE_FRACTION * self.window_bytes):
            offsets = {link: link.write_probe() for link in self._list_links()}
            self._has_links = bool(offsets)
            is_cut_off = now - self._progress_time > MAX_SILENCE_S
        if offsets:
            probe = Probe(now, sent_bytes, in_flight_bytes, self._delivered_time, offsets)
            self._probes.append(probe)
        else:
            self._probes.clear()
            self._delivered_bytes, self._delivered_time = sent_bytes, now
        byte_limit = self._delivered_bytes + self.window_bytes
        if now - self._full_time < FULL_WINDOW_MEMORY_S:
            byte_limit = min(byte_limit, sent_bytes + BURST_FRACTION * self.window_bytes)
        byte_limit = inf if is_cut_off or not self._has_links else byte_limit
        set_send_limit(self._table, byte_limit, self.window_bytes, self._saturation_time)

    def _observe_acknowledgments(self, now: float) -> None:
        """Only a probe that is still in flight shrinks the window, so no pause here does."""
        probes, read_delivery = self._probes, cache(methodcaller("read_delivery"))
        for index, probe in reversed(list(enumerate(probes))):
            deliveries = [(read_delivery(link), offset) for link, offset in probe.offsets.items()]
            if times_s := [x.min_round_trip_s for x, offset in deliveries if x.byte_count > offset]:
                self._min_round_trip_s, self._progress_time = min(times_s), now
                if min(x.queueing_delay_s for x, _ in deliveries) > MIN_SATURATED_DELAY_S:
                    self._saturation_time = now
                self._delivered_bytes, self._delivered_time = probe.sent_bytes, probe.send_time
                min_rate = probe.in_flight_bytes / (now - probe.start_time)
                window_bytes = min_rate * (2 * self._min_round_trip_s + WINDOW_S)
                self.window_bytes = max(self.window_bytes, window_bytes)
                for _ in range(index + 1):
                    probes.popleft()
                break
        delay_s = now - probes[0].send_time - self._min_round_trip_s if probes else 0
        if delay_s > MAX_DELAY_S:
            window_bytes = probes[0].in_flight_bytes * WINDOW_S / 2 / delay_s
            self.window_bytes = min(self.window_bytes, max(window_bytes, MIN_WINDOW_BYTES))
