"""The connections that carry the protocol's messages.

Each pair has a `control` connection and a `bulk` one, so that no entry delays a lease. A replica
opens them for its requests, and gets the answers on the same connections.
"""

import asyncio
import logging
import socket
import ssl
from collections import deque
from collections.abc import Awaitable, Callable
from contextlib import closing, suppress
from functools import partial
from pathlib import Path

from splitcast.region.replica_settings import ReplicaSettings
from splitcast.replication.messages import Acknowledgment, Append, Member, Message, Proposal, Vote
from splitcast.site.replica.link import (
    CONNECT_TIMEOUT_S,
    LINK_ERRORS,
    WIRE_VERSION,
    Greeting,
    Link,
    Purpose,
    create_tls_context,
    open_link,
)

RECONNECT_DELAY_S = 0.1
MAX_QUEUED_MESSAGES = 4

logger = logging.getLogger(__name__)


class ReplicaLinks:
    """Carries the protocol's messages. All methods must be called on the event loop."""

    def __init__(
        self,
        directory: Path,
        settings: ReplicaSettings,
        receive_message: Callable[[str, Message], None],
    ) -> None:
        self.services: dict[Purpose, Callable[[Link], Awaitable[None]]] = {}
        self.bytes_sent = 0
        self._settings = settings
        self._receive_message = receive_message
        self._client_context = create_tls_context(directory, ssl.PROTOCOL_TLS_CLIENT)
        self._server_context = create_tls_context(directory, ssl.PROTOCOL_TLS_SERVER)
        self._senders: dict[str, ReplicaSettings] = {}
        self._inbound: dict[tuple[str, Purpose], Link] = {}
        self._outbound: dict[tuple[str, str, int, Purpose], Link | deque[Message]] = {}
        self._tasks: set[asyncio.Task[None]] = set()

    async def listen(self, listener: socket.socket) -> None:
        await asyncio.get_running_loop().create_server(
            lambda: Link(lambda link: self.start_task(self._accept_link(link))),
            sock=listener,
            ssl=self._server_context,
            ssl_handshake_timeout=CONNECT_TIMEOUT_S,
        )

    def start_task(self, coroutine: Awaitable[None]) -> None:
        task = asyncio.ensure_future(coroutine)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)

    def send_message(self, recipient: str, member: Member | None, message: Message) -> None:
        is_bulk = isinstance(message, Proposal) or (isinstance(message, Append) and message.entries)
        purpose: Purpose = "bulk" if is_bulk else "control"
        if isinstance(message, Acknowledgment | Vote | Proposal):
            if link := self._inbound.get((recipient, purpose)):
                self.bytes_sent += link.write_message(message)
        elif member:
            if isinstance(message, Append):  # proposals need this connection too
                self._get_outbound(recipient, member, "bulk")
            if isinstance(outbound := self._get_outbound(recipient, member, purpose), Link):
                self.bytes_sent += outbound.write_message(message)
            else:
                outbound.append(message)

    async def open_snapshot_link(self, leader: str) -> Link:
        sender, greeting = self._senders[leader], Greeting("snapshot", self._settings, leader)
        return await open_link(self._client_context, sender.host, sender.port, greeting)

    def _get_outbound(self, name: str, member: Member, purpose: Purpose) -> Link | deque[Message]:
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
            link = self._outbound[key] = await open_link(self._client_context, host, port, greeting)
            self.bytes_sent += sum(map(link.write_message, queue))
            queue.clear()
            await link.deliver_messages(partial(self._receive_message, name))
        except LINK_ERRORS:
            self._outbound[key] = deque(maxlen=0)
            await asyncio.sleep(RECONNECT_DELAY_S)
        finally:
            del self._outbound[key]

    async def _accept_link(self, link: Link) -> None:
        with suppress(*LINK_ERRORS), closing(link):
            greeting = await link.read_record(Greeting)
            if (greeting.version, greeting.recipient) != (WIRE_VERSION, self._settings.name):
                logger.warning("replica connection refused", extra={"cause": repr(greeting)})
            elif service := self.services.get(greeting.purpose):
                await service(link)
            else:
                name = greeting.sender.name
                if previous := self._inbound.get((name, greeting.purpose)):
                    previous.abort()
                self._senders[name], self._inbound[name, greeting.purpose] = greeting.sender, link
                await link.deliver_messages(partial(self._receive_message, name))
