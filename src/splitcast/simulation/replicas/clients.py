"""Clients that send concurrent commands to all replicas, and record which have succeeded."""

import itertools
import random
from collections.abc import Callable
from functools import partial

from splitcast.replication.configuration import (
    BLOCK_PREFIX,
    GRANT_PREFIX,
    ConfigurationChange,
    Edits,
    Values,
)
from splitcast.replication.core import ReplicaCore
from splitcast.replication.messages import Member, MemberChange
from splitcast.replication.requests import Request, RequestOutcome
from splitcast.simulation.replicas.checks import Checker

COMMAND_TIMEOUT_S = 10.0
ELECTION_TIMEOUT_S = 2.0
KEY_PREFIXES = (GRANT_PREFIX, BLOCK_PREFIX, "annotation/")

Callback = Callable[[], object]


class Clients:
    """Each token, block and annotation has a new key, which is added once and removed once."""

    def __init__(self, checker: Checker, generator: random.Random) -> None:
        self._checker = checker
        self._random = generator
        self._numbers = itertools.count()
        self._callbacks: dict[str, tuple[Callback, Callback]] = {}  # after a success, a conflict

    def send_command(self, core: ReplicaCore, now: float) -> None:
        checker, choice = self._checker, self._random.random()
        keys = [key for key, is_present in checker.expected_keys.items() if is_present]
        if choice < 0.35:
            command = b"%d-%d" % (core.node.incarnation, next(self._numbers))
            callbacks = partial(checker.acknowledged.add, command), lambda: None
            self._send_request(core, command.decode(), command, callbacks, now)
        elif choice < 0.5:
            self._change_configuration(core, _increment_counter, checker.count_increment, now)
        elif choice < 0.8 or not keys:
            key = f"{self._random.choice(KEY_PREFIXES)}{next(self._numbers)}"
            on_success = partial(checker.expect_key, key, True)
            self._change_configuration(core, lambda _: {key: b""}, on_success, now)
        else:
            key = self._random.choice(keys)

            def remove_key(values: Values) -> Edits:
                if key not in values:
                    return {}
                checker.expected_keys.pop(key, None)  # if it fails, it may still take effect
                return {key: None}

            self._change_configuration(
                core, remove_key, partial(checker.expect_key, key, False), now
            )

    def change_member(self, core: ReplicaCore, name: str, is_added: bool, now: float) -> None:
        change = MemberChange(name, Member(host="", port=0) if is_added else None)
        self._checker.expected_members.pop(name, None)
        callbacks = partial(self._checker.expect_member, name, is_added), lambda: None
        if not is_added:
            self._checker.removal_names.add(name)
        self._send_request(core, f"member-{next(self._numbers)}", change, callbacks, now)

    def receive_outcome(self, outcome: RequestOutcome) -> None:
        if callbacks := self._callbacks.pop(outcome.request_id, None):
            on_success, on_conflict = callbacks
            if outcome.status == "done":
                on_success()
            elif outcome.status == "conflict":
                on_conflict()

    def _change_configuration(
        self, core: ReplicaCore, plan: Callable[[Values], Edits], on_success: Callback, now: float
    ) -> None:
        configuration = core.node.access.configuration
        if configuration.items and (edits := plan(configuration.get_values())):
            change = ConfigurationChange(
                f"change-{next(self._numbers)}", configuration.version, edits
            )
            on_conflict = partial(self._change_configuration, core, plan, on_success, now)
            self._send_request(core, change.change_id, change, (on_success, on_conflict), now)

    def _send_request(
        self,
        core: ReplicaCore,
        request_id: str,
        request: Request,
        callbacks: tuple[Callback, Callback],
        now: float,
    ) -> None:
        self._callbacks[request_id] = callbacks
        core.requests.add_request(request_id, request, now + COMMAND_TIMEOUT_S, ELECTION_TIMEOUT_S)


def _increment_counter(values: Values) -> Edits:
    """Only a change that is planned on current state loses no concurrent increment."""
    return {"counter": b"%d" % (int(values["counter"]) + 1)}
