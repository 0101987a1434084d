"""The promises of a replicated site, checked from the simulator's global view."""

from collections.abc import Iterable

from splitcast.replication.configuration import Configuration
from splitcast.replication.messages import Entry, Group
from splitcast.replication.node import Node
from splitcast.simulation.replicas.replica import SimulatedReplica


class ReplicationViolationError(Exception):
    pass


class Checker:
    """Owns the record of what was confirmed, applied and served, and compares replicas with it."""

    def __init__(self, requires_right_clock: bool) -> None:
        self.highest_step = 0
        self.acknowledged: set[bytes] = set()
        self.expected_keys: dict[str, bool] = {}  # whether each must be present
        self.expected_members: dict[str, bool] = {}
        self.removal_names: set[str] = set()  # whose removal was requested
        self.change_count = 0
        self.max_serving_gap_s = self.max_training_gap_s = 0.0
        self._requires_right_clock = requires_right_clock
        self._increment_count = 0
        self._checked: dict[str, tuple[Configuration, int]] = {}  # by replica, with change_count
        self._served_until: float | None = None
        self._step_time: float | None = None
        self._lease_ends: list[float] = []
        self._applied: dict[int, tuple[int, bytes]] = {}
        self._indexes: dict[tuple[int, bytes], int] = {}  # the inverse of `_applied`
        self._leaders: dict[int, Node] = {}

    def expect_key(self, key: str, is_present: bool) -> None:
        self.expected_keys[key] = is_present
        self.change_count += 1

    def count_increment(self) -> None:
        self._increment_count += 1
        self.change_count += 1

    def expect_member(self, name: str, is_member: bool) -> None:
        if not (is_member and name in self.removal_names):
            self.expected_members[name] = is_member

    def check_replicas(self, replicas: Iterable[SimulatedReplica], time: float) -> None:
        """Call it after every event. A paused replica counts: it could resume and answer now."""
        steps, trainers, lease_ends = [], [], []
        for replica in replicas:
            if (core := replica.core) is None or (ready := replica.ready) is None:
                continue
            node, now = core.node, replica.read_clock(time)
            if ready.trainer_lease and now < ready.trainer_lease.expiry:
                trainers.append(replica.name)
                self._check_leader(node, ready.trainer_lease.epoch)
            access_expiry = ready.access_lease.expiry
            if now < access_expiry:
                self._check_configuration(replica.name, ready.access_lease.configuration)
            if (lease := ready.read_lease) and now < lease.expiry:
                step, forecast, input_expiry = lease.publication
                steps.append(step)
                if replica.is_damaged and node.follower and not node.follower.has_caught_up:
                    raise ReplicationViolationError(f"{replica.name} serves before its admission")
                assert isinstance(forecast, bytes)
                true_expiry, has_wrong_clock = map(float, forecast.split())
                if now < input_expiry and (
                    replica.convert_to_real_time(input_expiry) > true_expiry + 1e-9
                ):
                    raise ReplicationViolationError(f"P4: {replica.name} extends an input's life")
                if has_wrong_clock and self._requires_right_clock:
                    raise ReplicationViolationError(f"{replica.name} serves a wrong origin")
                if time >= replica.pause_end and now < access_expiry:
                    lease_ends.append(
                        replica.convert_to_real_time(min(lease.expiry, access_expiry))
                    )
        if len(trainers) > 1:
            raise ReplicationViolationError(f"P2, P7: {trainers} are all trainers")
        if self._step_time is not None:
            self.max_training_gap_s = max(self.max_training_gap_s, time - self._step_time)
        if steps and max(steps) > self.highest_step:
            self.highest_step, self._step_time = max(steps), time
        if steps and min(steps) < self.highest_step:
            raise ReplicationViolationError(f"P5: step {min(steps)} follows {self.highest_step}")
        self._measure_gap(lease_ends, time)

    def check_applied(self, name: str, first_index: int, entries: list[Entry]) -> None:
        for index, entry in enumerate(entries, first_index):
            content = entry.epoch, entry.command
            if self._applied.setdefault(index, content) != content:
                raise ReplicationViolationError(f"P1, P9: {name} applies another entry {index}")
            if entry.command and self._indexes.setdefault(content, index) != index:
                raise ReplicationViolationError(f"a leader appends {entry.command.decode()} twice")

    def check_new_step(self, name: str, step: int) -> None:
        if step <= self.highest_step:
            raise ReplicationViolationError(f"P1: {name} runs the served step {step} again")

    def check_readings(self, replica: SimulatedReplica, commands: set[bytes]) -> None:
        if missing := commands.difference(replica.disk.stores.commands):
            raise ReplicationViolationError(f"P9: {replica.name} lacks {min(missing).decode()}")

    def check_order(self, commands: tuple[bytes, ...]) -> None:
        """The commands of one process take effect in their order, even those that have failed."""
        last_numbers: dict[bytes, int] = {}
        for command in commands:
            sender, _, number = command.partition(b"-")
            if int(number) < last_numbers.get(sender, 0):
                raise ReplicationViolationError(f"{command.decode()} follows a later command")
            last_numbers[sender] = int(number)

    def check_group(self, group: Group) -> None:
        for name, is_member in self.expected_members.items():
            if (name in group.members) != is_member:
                raise ReplicationViolationError(f"the change of member {name} is lost")

    def _check_configuration(self, name: str, configuration: Configuration) -> None:
        checked, change_count = self._checked.get(name, (None, 0))
        if checked is configuration and change_count == self.change_count:
            return
        self._checked[name], values = (configuration, self.change_count), configuration.get_values()
        lost = {key for key, expected in self.expected_keys.items() if (key in values) != expected}
        if int(values["counter"]) < self._increment_count:
            lost.add("counter")
        if lost:
            raise ReplicationViolationError(f"{name} answers without the change of {min(lost)}")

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
