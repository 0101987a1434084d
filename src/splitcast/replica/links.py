"""The connections that carry the protocol's messages.

Each pair has a `control` connection and a `bulk` one, so that no entry delays a lease. A read lease
with a forecast takes a third, so that it delays no heartbeat. A replica opens them for its
requests, and gets the answers on the same connections.
"""

import asyncio
import logging
import socket
import ssl
from collections import deque
from collections.abc import Awaitable, Callable, Iterator
from contextlib import closing, suppress
from functools import partial
from pathlib import Path

from msgspec.structs import replace

from splitcast.region.documents import CACHE_DIRECTORY
from splitcast.replica import keys
from splitcast.replica.link import (
    CONNECT_TIMEOUT_S,
    LINK_ERRORS,
    MIN_REQUEST_VERSION,
    WIRE_VERSION,
    Greeting,
    Purpose,
    ReplicaLink,
    open_link,
)
from splitcast.replication.configuration import Configuration, Position
from splitcast.replication.log import Log
from splitcast.replication.messages import (
    Acknowledgment,
    Append,
    LeaseGrant,
    Member,
    Message,
    Outbox,
    Proposal,
    Removal,
    Vote,
    VoteRequest,
    is_bulk_message,
)
from splitcast.settings.replica_settings import ReplicaSettings
from splitcast.system.clocks import read_monotonic

RECONNECT_DELAY_S = 0.1
MAX_QUEUED_MESSAGES = 4

logger = logging.getLogger(__name__)


class ReplicaLinks:
    """Carries the protocol's messages. All methods must be called on the event loop."""

    receive_message: Callable[[str, Message], None]  # gets the sender's name

    def __init__(self, directory: Path, settings: ReplicaSettings, log: Log) -> None:
        self.own_key = keys.read_own_chain(directory)[-1]
        self.services: dict[Purpose, Callable[[ReplicaLink], Awaitable[None]]] = {}
        self.bytes_sent = 0
        self.version_error: str | None = None  # of the last connection that was refused for it
        self.refusing_names: set[str] = set()  # whose machines run, but do not listen
        self.key_refusal: tuple[float, str] | None = None  # the time and cause of the last one
        self._settings, self._log = settings, log
        self._registry = keys.read_registry(directory / CACHE_DIRECTORY)
        self._members: dict[str, Member] = {}  # including former ones
        self._client_context = keys.create_tls_context(directory, ssl.PROTOCOL_TLS_CLIENT)
        self._server_context = keys.create_tls_context(directory, ssl.PROTOCOL_TLS_SERVER)
        self._senders: dict[str, ReplicaSettings] = {}
        self._inbound: dict[tuple[str, Purpose], ReplicaLink] = {}
        self._outbound: dict[tuple[str, str, int, Purpose], ReplicaLink | deque[Message]] = {}
        self._base_steps: dict[str, Position | None] = {}  # the last one for each recipient
        self._tasks: set[asyncio.Task[None]] = set()

    async def listen(self, listener: socket.socket) -> None:
        await asyncio.get_running_loop().create_server(
            lambda: ReplicaLink(lambda link: self.start_task(self._accept_link(link))),
            sock=listener,
            ssl=self._server_context,
            ssl_handshake_timeout=CONNECT_TIMEOUT_S,
        )

    def start_task(self, coroutine: Awaitable[None]) -> None:
        task = asyncio.ensure_future(coroutine)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)

    def send_messages(self, messages: Outbox, members: dict[str, Member]) -> None:
        """Write once to each connection, so that its recipient wakes once."""
        self._members |= members
        batches: dict[ReplicaLink, list[Message]] = {}
        for recipient, message in messages:
            route = self._find_route(recipient, message)
            if isinstance(route, ReplicaLink):
                if isinstance(message, Append) and route.step_epoch != message.epoch:
                    message = self._add_base_step(recipient, message)
                batches.setdefault(route, []).append(message)
            elif route is not None:
                route.append(message)
        self.bytes_sent += sum(link.write_messages(batch) for link, batch in batches.items())

    def list_voter_links(self) -> list[ReplicaLink]:
        """Return an open control connection to each other voter, and dial those that have none."""
        group = self._log.group
        routes = (
            self._inbound.get((name, "control"))
            or self._get_outbound(name, group.members[name], "control")
            for name in group.list_voters()
            if name != self._settings.name
        )
        return [route for route in routes if isinstance(route, ReplicaLink)]

    def update_registry(self, configuration: Configuration) -> None:
        """Learn the keys and removals in `configuration`, and end refused connections."""
        registry = self._registry.merge_registry(keys.decode_registry(configuration))
        if registry != self._registry:
            self._registry = registry
            links = [(key[0], link) for key, link in self._outbound.items()]
            links += [(key[0], link) for key, link in self._inbound.items()]
            for name, link in links:
                if isinstance(link, ReplicaLink) and self._find_refusal(link.peer_chain, name):
                    link.abort()

    def find_service_refusal(self, link: ReplicaLink) -> str | None:
        """Return why the other end may not send commands or get a snapshot."""
        if link.peer_chain[-1:] == [self.own_key]:  # a command in this directory, even if removed
            return None
        name = link.peer_chain[-1].name if link.peer_chain else ""
        return self._build_registry().find_refusal(link.peer_chain, name)

    async def open_snapshot_link(self, leader: str) -> ReplicaLink:
        sender, greeting = self._senders[leader], Greeting("snapshot", self._settings, leader)
        return await self._open_link(sender.host, sender.port, greeting)

    async def send_notice(self, name: str, port: int, notice: str) -> None:
        """The handshake carries `notice`, and then fails."""
        greeting, host = Greeting("request", self._settings, name), self._members[name].host
        with suppress(*LINK_ERRORS):
            (await self._open_link(host, port, greeting, notice)).abort()

    async def _open_link(
        self, host: str, port: int, greeting: Greeting, server_name: str | None = None
    ) -> ReplicaLink:
        context = self._client_context
        return await open_link(context, [host], port, greeting, self._find_refusal, server_name)

    def _find_refusal(self, chain: keys.Chain, name: str) -> str | None:
        """A removed replica may connect, since the node only tells it of its removal."""
        if name in self._log.committed_group.removed_names:
            return None
        registry = self._build_registry()
        if (cause := registry.find_refusal(chain, name)) and name not in registry.removed_names:
            self.key_refusal = read_monotonic(), cause
        return cause

    def _build_registry(self) -> keys.Registry:
        """The log has a member's key before the removal of the replica that has endorsed it."""
        logged = keys.decode_registry(self._log.find_configuration(self._log.last_index))
        removals = keys.Registry({}, self._log.committed_group.removed_names)
        return self._registry.merge_registry(logged).merge_registry(removals)

    def _add_base_step(self, recipient: str, message: Append) -> Append:
        """Let a new trainer's or connection's first step refer to one that `recipient` has.

        Each base is tried once, since a recipient that has dropped it ends the connection.
        """
        if not any(entry.step for entry in message.entries):
            return message
        position = self._log.find_step_position(message.first_index)
        previous, self._base_steps[recipient] = self._base_steps.get(recipient), position
        return message if position == previous else replace(message, base_step=position)

    def _find_route(self, recipient: str, message: Message) -> ReplicaLink | deque[Message] | None:
        purpose: Purpose = "bulk" if is_bulk_message(message) else "control"
        if isinstance(message, LeaseGrant) and message.forecast is not None:
            purpose = "forecast"
        inbound = self._inbound.get((recipient, purpose))
        if isinstance(message, Acknowledgment | Vote | Proposal):
            return inbound
        if (isinstance(message, Removal) and inbound) or recipient not in self._members:
            return inbound
        if isinstance(message, Append):  # for proposals, and for the first read lease
            self._get_outbound(recipient, self._members[recipient], "bulk")
            self._get_outbound(recipient, self._members[recipient], "forecast")
        return self._get_outbound(recipient, self._members[recipient], purpose)

    def _get_outbound(
        self, name: str, member: Member, purpose: Purpose
    ) -> ReplicaLink | deque[Message]:
        key = name, member.host, member.port, purpose
        if key not in self._outbound:
            queue = self._outbound[key] = deque(maxlen=MAX_QUEUED_MESSAGES)
            self.start_task(self._run_outbound(key, queue))
        return self._outbound[key]

    async def _run_outbound(
        self, key: tuple[str, str, int, Purpose], queue: deque[Message]
    ) -> None:
        name, host, port, purpose = key
        try:
            greeting = Greeting(purpose, self._settings, name)
            link = await open_link(self._client_context, [host], port, greeting, lambda *_: None)
            self.refusing_names.discard(name)
            if cause := self._find_refusal(link.peer_chain, name):
                with closing(link):
                    link.write_messages(self._build_prevotes(queue))
                raise ConnectionAbortedError(cause)
            self._outbound[key], link.get_step = link, self._log.get_step
            self.bytes_sent += link.write_messages(queue)
            queue.clear()
            await link.deliver_messages(partial(self.receive_message, name))
        except LINK_ERRORS as error:
            if isinstance(error, ConnectionRefusedError):
                self.refusing_names.add(name)
            elif getattr(error, "verify_code", None):  # TLS has refused the certificate's issuer
                self.version_error = (
                    f"replica {name} has another replication.pem, as after `replica recover`, or "
                    "runs release 0.6.0 or earlier: upgrade all of them"
                )
            self._outbound[key] = deque(maxlen=0)
            await asyncio.sleep(RECONNECT_DELAY_S)
        finally:
            del self._outbound[key]

    def _build_prevotes(self, queue: deque[Message]) -> Iterator[VoteRequest]:
        """Yield what a recipient with a refused key gets instead of `queue`: no entry of the log.

        It may be a sole voter's image from before it had a key, which elects itself unless it
        receives a message from a later voter.
        """
        for message in queue:
            if isinstance(message, Append | VoteRequest):
                yield VoteRequest(message.epoch, True, 0.0, self._log.get_last_position())

    async def _accept_link(self, link: ReplicaLink) -> None:
        with suppress(*LINK_ERRORS), closing(link):
            greeting = await link.read_record(Greeting)
            min_version = MIN_REQUEST_VERSION if greeting.purpose == "request" else WIRE_VERSION
            if not min_version <= greeting.version <= WIRE_VERSION:
                self.version_error = (
                    f"replica {greeting.sender.name} has used wire version {greeting.version}, and "
                    f"this one has {WIRE_VERSION}: upgrade all of them"
                )
            elif greeting.recipient != self._settings.name:
                logger.warning("replica connection refused", extra={"cause": repr(greeting)})
            elif service := self.services.get(greeting.purpose):
                # The service of requests sends the cause of a refusal in its reply.
                if greeting.purpose == "request" or not self.find_service_refusal(link):
                    await service(link)
            elif not self._find_refusal(link.peer_chain, greeting.sender.name):
                name = greeting.sender.name
                self.refusing_names.discard(name)
                if previous := self._inbound.get((name, greeting.purpose)):
                    previous.abort()
                self._senders[name], self._inbound[name, greeting.purpose] = greeting.sender, link
                link.get_step = self._log.get_step
                try:
                    await link.deliver_messages(partial(self.receive_message, name))
                finally:
                    if self._inbound.get((name, greeting.purpose)) is link:
                        del self._inbound[name, greeting.purpose]
