"""Connections among a site's replicas: TLS 1.3 with one shared certificate, and sized frames.

Each pair has a `control` connection and a `bulk` one, so that no entry delays a lease. A replica
opens them for its requests, and gets the answers on the same connections.
"""

import asyncio
import logging
import socket
import ssl
from collections import deque
from collections.abc import Awaitable, Callable
from contextlib import suppress
from itertools import compress
from pathlib import Path
from typing import Literal, TypeVar

from msgspec import MsgspecError, Struct, msgpack
from msgspec.structs import replace

from splitcast.errors import InputError
from splitcast.region.replica_settings import REPLICATION_IDENTITY_FILE, ReplicaSettings
from splitcast.replication.messages import (
    Acknowledgment,
    Append,
    Entry,
    Member,
    Message,
    Proposal,
    Vote,
)
from splitcast.transport.identity import VERIFY_NO_CHECK_TIME

WIRE_VERSION = 1
CONNECT_TIMEOUT_S = 2.0
RECONNECT_DELAY_S = 0.1
DELIVERY_TIMEOUT_S = 3.0  # a new connection recovers from an outage sooner than TCP's backoff
MAX_QUEUED_MESSAGES = 4
MAX_BUFFERED_BYTES = 4 << 20
READ_BUFFER_BYTES = 1 << 20
LENGTH_SIZE = 4
LINK_ERRORS = (OSError, EOFError, MsgspecError)

Purpose = Literal["control", "bulk", "snapshot", "request"]
Record = TypeVar("Record")

logger = logging.getLogger(__name__)
_MESSAGE_DECODER: msgpack.Decoder[Message] = msgpack.Decoder(Message)


class Greeting(Struct, frozen=True):
    purpose: Purpose
    sender: ReplicaSettings
    recipient: str
    version: int = WIRE_VERSION


class Link:
    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self.writer = writer
        self._reader = reader
        # The last checkpoint on this connection. The next is a mask, and the parts that changed.
        self._checkpoint: tuple[bytes, ...] = ()
        timeout_ms = int(1000 * DELIVERY_TIMEOUT_S)
        raw_socket = writer.get_extra_info("socket")
        raw_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, timeout_ms)
        raw_socket.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)

    def write_frame(self, payload: bytes) -> int:
        if self.writer.is_closing():
            raise ConnectionResetError("the connection is closed")
        self.writer.write(len(payload).to_bytes(LENGTH_SIZE) + payload)
        return LENGTH_SIZE + len(payload)

    async def read_frame(self) -> bytes:
        size = int.from_bytes(await self._reader.readexactly(LENGTH_SIZE))
        return await self._reader.readexactly(size)

    async def read_record(self, record_type: type[Record]) -> Record:
        return msgpack.decode(await self.read_frame(), type=record_type)

    def write_message(self, message: Message) -> int:
        """Return the bytes written. The protocol repeats a message that a full buffer drops."""
        if self.writer.is_closing():
            return 0
        if self.writer.transport.get_write_buffer_size() > MAX_BUFFERED_BYTES:
            return 0
        if isinstance(message, Append) and message.entries:
            message = replace(message, entries=list(map(self._omit_parts, message.entries)))
        return self.write_frame(msgpack.encode(message))

    async def read_message(self) -> Message:
        message = _MESSAGE_DECODER.decode(await self.read_frame())
        if isinstance(message, Append):
            message.entries[:] = map(self._restore_parts, message.entries)
        return message

    def close(self) -> None:
        self.writer.transport.abort()

    def _omit_parts(self, entry: Entry) -> Entry:
        if entry.step is None:
            return entry
        previous, self._checkpoint = dict(enumerate(self._checkpoint)), entry.step.checkpoint
        is_new = [part != previous.get(index) for index, part in enumerate(self._checkpoint)]
        parts = bytes(is_new), *compress(self._checkpoint, is_new)
        return replace(entry, step=replace(entry.step, checkpoint=parts))

    def _restore_parts(self, entry: Entry) -> Entry:
        if entry.step is None:
            return entry
        parts = iter(entry.step.checkpoint)
        self._checkpoint = tuple(
            next(parts) if is_new else self._checkpoint[index]
            for index, is_new in enumerate(next(parts))
        )
        return replace(entry, step=replace(entry.step, checkpoint=self._checkpoint))


def open_replication_listener(host: str, port: int) -> socket.socket:
    family = socket.AF_INET6 if ":" in host else socket.AF_INET
    try:
        return socket.create_server((host, port), family=family)
    except OSError as error:
        raise InputError(f"cannot listen on replication port {port}: {error}") from error


def create_tls_context(directory: Path, protocol: int) -> ssl.SSLContext:
    path = directory / REPLICATION_IDENTITY_FILE
    context = ssl.SSLContext(protocol)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.check_hostname = False
    context.verify_mode = ssl.CERT_REQUIRED
    context.verify_flags |= VERIFY_NO_CHECK_TIME
    try:
        context.load_cert_chain(path, password="")
        context.load_verify_locations(path)
    except OSError as error:
        raise InputError(f"cannot load {path}: {error}") from error
    return context


async def open_link(context: ssl.SSLContext, host: str, port: int, greeting: Greeting) -> Link:
    async with asyncio.timeout(CONNECT_TIMEOUT_S):
        link = Link(
            *await asyncio.open_connection(host, port, ssl=context, limit=READ_BUFFER_BYTES)
        )
    link.write_frame(msgpack.encode(greeting))
    return link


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
        self.errors: dict[str, str] = {}  # why the last connection to a replica failed
        self._settings = settings
        self._receive_message = receive_message
        self._client_context = create_tls_context(directory, ssl.PROTOCOL_TLS_CLIENT)
        self._server_context = create_tls_context(directory, ssl.PROTOCOL_TLS_SERVER)
        self._senders: dict[str, ReplicaSettings] = {}
        self._inbound: dict[tuple[str, Purpose], Link] = {}
        self._outbound: dict[tuple[str, str, int, Purpose], Link | deque[Message]] = {}
        self._tasks: set[asyncio.Task[None]] = set()

    async def listen(self, listener: socket.socket) -> None:
        await asyncio.start_server(
            self._accept_link,
            sock=listener,
            ssl=self._server_context,
            ssl_handshake_timeout=CONNECT_TIMEOUT_S,
            limit=READ_BUFFER_BYTES,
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
            self.errors.pop(name, None)
            self.bytes_sent += sum(map(link.write_message, queue))
            queue.clear()
            await self._read_messages(name, link)
        except LINK_ERRORS as error:
            self.errors[name] = str(error) or type(error).__name__
            self._outbound[key] = deque(maxlen=0)
            await asyncio.sleep(RECONNECT_DELAY_S)
        finally:
            del self._outbound[key]

    async def _accept_link(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        with suppress(*LINK_ERRORS, asyncio.CancelledError):
            link = Link(reader, writer)
            greeting = await link.read_record(Greeting)
            if (greeting.version, greeting.recipient) != (WIRE_VERSION, self._settings.name):
                logger.warning("replica connection refused", extra={"cause": repr(greeting)})
            elif service := self.services.get(greeting.purpose):
                await service(link)
            else:
                name = greeting.sender.name
                if previous := self._inbound.get((name, greeting.purpose)):
                    previous.close()
                self._senders[name], self._inbound[name, greeting.purpose] = greeting.sender, link
                await self._read_messages(name, link)
        writer.close()

    async def _read_messages(self, sender: str, link: Link) -> None:
        try:
            while True:
                self._receive_message(sender, await link.read_message())
        finally:
            link.close()
