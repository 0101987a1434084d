"""Carries TCP segments with loss, delay and partitions, and runs the kernels' timers."""

import heapq
import itertools
import math
import random
from collections.abc import Callable

from splitcast.simulation.host import Host
from splitcast.simulation.schedule import Fault, FaultKind, Schedule


class SimulatedNetwork:
    def __init__(self, schedule: Schedule, hosts: dict[str, Host]) -> None:
        self.time = 0.0  # true time
        self.hosts = hosts
        self._latency_s = schedule.latency_s
        self._generator = random.Random(f"{schedule.seed}:network")
        self._sequence_numbers = itertools.count()
        self._events: list[tuple[float, int, Callable[[], None]]] = []

    def schedule_call(self, delay_s: float, function: Callable[[], None]) -> None:
        heapq.heappush(self._events, (self.time + delay_s, next(self._sequence_numbers), function))

    def get_next_time(self) -> float:
        return self._events[0][0] if self._events else math.inf

    def run_next_event(self) -> None:
        self.time, _, function = heapq.heappop(self._events)
        function()

    def send_packet(self, sender_id: str, recipient_id: str, deliver: Callable[[], None]) -> None:
        sender, recipient = self.hosts[sender_id], self.hosts[recipient_id]
        delay_s = self._generator.uniform(0.5, 1.0) * self._latency_s
        for fault in self.list_faults(sender_id, recipient_id):
            match fault.kind:
                case FaultKind.PARTITION if (fault in sender.faults) != (fault in recipient.faults):
                    return
                case FaultKind.ONE_WAY_PARTITION if fault not in recipient.faults:
                    return
                case FaultKind.LOSS if self._generator.random() < fault.magnitude:
                    return
                case FaultKind.DELAY:
                    delay_s += fault.magnitude
                case FaultKind.REORDERING:
                    delay_s += self._generator.uniform(0, fault.magnitude)
                case FaultKind.DELAY_SPIKE:
                    delay_s += fault.end - self.time
        self.schedule_call(delay_s, deliver)

    def list_faults(self, sender_id: str, recipient_id: str) -> list[Fault]:
        faults = self.hosts[sender_id].list_active_faults(self.time)
        others = self.hosts[recipient_id].list_active_faults(self.time)
        return faults + [fault for fault in others if fault not in faults]
