"""The promises of a replicated site, checked from the simulator's global view."""

from collections.abc import Iterable

from splitcast.replication.messages import Entry
from splitcast.replication.node import Node
from splitcast.simulation.replicas.replica import Replica


class ReplicationViolationError(Exception):
    pass


class Checker:
    def __init__(self) -> None:
        self.highest_step = 0
        self.acknowledged: set[bytes] = set()
        self.max_serving_gap_s = 0.0
        self._served_until: float | None = None
        self._lease_ends: list[float] = []
        self._applied: dict[int, tuple[int, bytes]] = {}
        self._leaders: dict[int, Node] = {}

    def check_replicas(self, replicas: Iterable[Replica], time: float) -> None:
        """Call it after every event. A paused replica counts: it could resume and answer now."""
        steps, leaders, lease_ends = [], [], []
        for replica in replicas:
            if (node := replica.node) is None:
                continue
            now = replica.read_clock(time)
            if node.leader and now < node.leader.lease_expiry:
                leaders.append(replica.name)
                self._check_leader(node, node.leader.epoch)
            if (lease := node.get_read_lease()) and now < lease.expiry:
                step, forecast, input_expiry = lease.publication
                steps.append(step)
                if replica.is_damaged and node.follower and not node.follower.has_caught_up:
                    raise ReplicationViolationError(f"{replica.name} serves before its admission")
                if now < input_expiry and (
                    replica.convert_to_real_time(input_expiry) > float(forecast) + 1e-9
                ):
                    raise ReplicationViolationError(f"P4: {replica.name} extends an input's life")
                if time >= replica.pause_end:
                    lease_ends.append(replica.convert_to_real_time(lease.expiry))
        if len(leaders) > 1:
            raise ReplicationViolationError(f"P2, P7: {leaders} are all trainers")
        self.highest_step = max([self.highest_step, *steps])
        if steps and min(steps) < self.highest_step:
            raise ReplicationViolationError(f"P5: step {min(steps)} follows {self.highest_step}")
        self._measure_gap(lease_ends, time)

    def check_applied(self, name: str, index: int, entry: Entry) -> None:
        if self._applied.setdefault(index, (entry.epoch, entry.command)) != (
            entry.epoch,
            entry.command,
        ):
            raise ReplicationViolationError(f"P1, P9: {name} applies another entry {index}")
        if entry.command:
            self.acknowledged.add(entry.command)

    def check_new_step(self, name: str, step: int) -> None:
        if step <= self.highest_step:
            raise ReplicationViolationError(f"P1: {name} runs the served step {step} again")

    def _check_leader(self, node: Node, epoch: int) -> None:
        if epoch not in self._leaders:
            index = max(self._applied, default=0)
            if index > node.log.base.index and node.log.get_position(index) != (
                self._applied[index][0],
                index,
            ):
                raise ReplicationViolationError(f"P1, P9: leader {node.name} lacks entry {index}")
        if self._leaders.setdefault(epoch, node) is not node:
            raise ReplicationViolationError(f"epoch {epoch} has two leaders")

    def _measure_gap(self, lease_ends: list[float], time: float) -> None:
        if self._lease_ends:
            self._served_until = min(max(self._lease_ends), time)
        if self._served_until is not None:
            self.max_serving_gap_s = max(self.max_serving_gap_s, time - self._served_until)
        self._lease_ends = lease_ends
