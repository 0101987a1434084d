"""Carries encoded frames with loss, delay, reordering, duplication, replay and partitions.

The network is weaker than TCP, so the engine cannot rely on ordering. Like TLS, it never delivers
a frame in a session other than its own.
"""

import heapq
import itertools
import random
from collections.abc import Iterator
from typing import NamedTuple

from splitcast.simulation.host import Host
from splitcast.simulation.schedule import REPEAT_KINDS, Fault, FaultKind, Schedule


class Packet(NamedTuple):
    arrival_time: float
    sequence_number: int
    sender_id: str
    session: object
    data: bytes
    is_copy: bool = False
    has_copy: bool = False


class SimulatedNetwork:
    def __init__(self, schedule: Schedule, hosts: dict[str, Host]) -> None:
        self._latency_s = schedule.latency_s
        self._hosts = hosts
        self._generator = random.Random(f"{schedule.seed}:network")
        # Separate, so that removing the copies from a schedule changes no other random draw.
        self._copy_generator = random.Random(f"{schedule.seed}:copies")
        self._sequence_numbers = itertools.count()
        self._queues: dict[str, list[Packet]] = {site_id: [] for site_id in hosts}

    def is_reachable(self, sender_id: str, recipient_id: str, time: float) -> bool:
        sender, recipient = self._hosts[sender_id], self._hosts[recipient_id]
        for fault in self._list_faults(sender_id, recipient_id, time):
            is_partition = fault.kind in (FaultKind.PARTITION, FaultKind.ONE_WAY_PARTITION)
            if is_partition and fault not in recipient.faults:
                return False
            if fault.kind is FaultKind.PARTITION and fault not in sender.faults:
                return False
        return True

    def send_packet(
        self, sender_id: str, recipient_id: str, session: object, data: bytes, time: float
    ) -> None:
        if not self.is_reachable(sender_id, recipient_id, time):
            return
        delay_s = self._generator.uniform(0.5, 1.0) * self._latency_s
        for fault in self._list_faults(sender_id, recipient_id, time):
            if fault.kind is FaultKind.LOSS and self._generator.random() < fault.magnitude:
                return
            if fault.kind is FaultKind.DELAY:
                delay_s += fault.magnitude
            elif fault.kind is FaultKind.REORDERING:
                delay_s += self._generator.uniform(0, fault.magnitude)
        packet = Packet(time + delay_s, next(self._sequence_numbers), sender_id, session, data)
        heapq.heappush(self._queues[recipient_id], packet)

    def receive_packets(self, recipient_id: str, time: float) -> Iterator[Packet]:
        queue = self._queues[recipient_id]
        while queue and queue[0].arrival_time <= time:
            packet = heapq.heappop(queue)
            for fault in self._list_faults(packet.sender_id, recipient_id, packet.arrival_time):
                if fault.kind in REPEAT_KINDS and not packet.is_copy:
                    delay_s = self._copy_generator.uniform(0, fault.magnitude)
                    copy = packet._replace(
                        arrival_time=packet.arrival_time + delay_s,
                        sequence_number=next(self._sequence_numbers),
                        is_copy=True,
                    )
                    heapq.heappush(queue, copy)
                    packet = packet._replace(has_copy=True)
            yield packet

    def _list_faults(self, sender_id: str, recipient_id: str, time: float) -> list[Fault]:
        faults = self._hosts[sender_id].list_active_faults(time)
        others = self._hosts[recipient_id].list_active_faults(time)
        return faults + [fault for fault in others if fault not in faults]
