"""One connection between replicas: mutual TLS 1.3, and sized frames."""

import asyncio
import socket
import ssl
import struct
from asyncio import FIRST_COMPLETED
from collections import deque
from collections.abc import Callable, Iterable
from functools import cache
from itertools import chain
from typing import Literal, TypeVar, cast

from msgspec import MsgspecError, Struct, msgpack
from msgspec.structs import replace

from splitcast.errors import InputError
from splitcast.http.send_window import count_unacknowledged_bytes
from splitcast.replica.keys import Chain, decode_chain
from splitcast.replica.paced_writer import BACKGROUND_DELAY_S, Delivery, PacedWriter
from splitcast.replication.configuration import Position
from splitcast.replication.messages import Append, Entry, LeaseGrant, Message, Step
from splitcast.settings.replica_settings import ReplicaSettings
from splitcast.storage.common.changed_parts import ChangedPartsCoder
from splitcast.storage.common.deltas import PartsCoder
from splitcast.transport.resolver import Resolver

WIRE_VERSION = 5
MIN_REQUEST_VERSION = 4  # from which the requests for the status and for tokens are unchanged
CONNECT_TIMEOUT_S = 2.0
DELIVERY_TIMEOUT_S = 3.0  # a new connection recovers from an outage sooner than TCP's backoff
KEEPALIVE_PERIOD_S = 1  # only the dialing end reconnects, and it may have nothing to write
MAX_BUFFERED_BYTES = 4 << 20
LENGTH_SIZE = 4
RESOLVER_POLL_PERIOD_S = 0.05
NUMERIC_FLAGS = socket.NI_NUMERICHOST | socket.NI_NUMERICSERV
LINK_ERRORS = (OSError, MsgspecError)

Purpose = Literal["control", "bulk", "forecast", "snapshot", "request"]
Record = TypeVar("Record")

_DELIVERY = struct.Struct("=68xI48xQ20xI")  # tcpi_rtt, tcpi_bytes_acked, tcpi_min_rtt
_MESSAGE_DECODER: msgpack.Decoder[Message] = msgpack.Decoder(Message)
# The event loop's resolver has a shared thread pool, which one name that times out would fill.
_get_resolver = cache(Resolver)


class MissingStepError(ConnectionError):
    """It ends the connection, and the next one carries the whole step."""


class Greeting(Struct, frozen=True):
    purpose: Purpose
    sender: ReplicaSettings
    recipient: str
    version: int = WIRE_VERSION


class ReplicaLink(asyncio.Protocol):
    """Owns one connection's buffered frames, and the checkpoints that its differences refer to.

    It is no asyncio stream, whose reader would get each message one loop iteration later.
    """

    def __init__(self, on_connected: Callable[["ReplicaLink"], object] = lambda _: None) -> None:
        self.peer_chain: Chain = []
        self.get_step: Callable[[Position], Step | None] = lambda _: None  # from the own log
        self.step_epoch = 0  # of the last message with a step that was written
        self._on_connected = on_connected
        self._buffer = bytearray()
        self._frames: deque[bytes] = deque()
        self._receive_message: Callable[[Message], None] | None = None
        self._state_changed = asyncio.Event()
        self._error: Exception | None = None
        self._parts = PartsCoder()  # of the checkpoints on this connection
        self._step_forecasts, self._leased_forecasts = ChangedPartsCoder(), ChangedPartsCoder()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        if tls := transport.get_extra_info("ssl_object"):
            self.peer_chain = decode_chain(tls.getpeercert(binary_form=True))
        self._socket = transport.get_extra_info("socket")
        self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        for option in (socket.TCP_KEEPIDLE, socket.TCP_KEEPINTVL):
            self._socket.setsockopt(socket.IPPROTO_TCP, option, KEEPALIVE_PERIOD_S)
        self.set_delivery_timeout(DELIVERY_TIMEOUT_S)
        self._writer = PacedWriter(
            self._transport,
            self.read_delivery,
            self._count_unacknowledged_bytes,
            self._state_changed.set,
        )
        self._on_connected(self)

    def set_delivery_timeout(self, timeout_s: float) -> None:
        """It also limits how long the peer may leave its receive window closed."""
        self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, int(1000 * timeout_s))

    def lower_priority(self) -> None:
        """Use only the part of the uplink that clients and entries leave."""
        self._writer.max_delay_s = BACKGROUND_DELAY_S

    def connection_lost(self, error: Exception | None) -> None:
        self._error = ConnectionResetError(str(error or "the connection was closed"))
        self._state_changed.set()

    def pause_writing(self) -> None:
        self._writer.is_paused = True

    def resume_writing(self) -> None:
        self._writer.is_paused = False
        self._state_changed.set()

    def data_received(self, data: bytes) -> None:
        buffer = self._buffer
        buffer += data
        while len(buffer) >= (end := LENGTH_SIZE + int.from_bytes(buffer[:LENGTH_SIZE])):
            with memoryview(buffer)[LENGTH_SIZE:end] as frame:
                if not frame and self._receive_message:  # from `write_probe`
                    self._send_tcp_acknowledgment()
                elif self._receive_message:
                    try:
                        message = self._decode_message(frame)
                    except MissingStepError:
                        self.abort()
                        return
                    self._receive_message(message)
                else:
                    self._frames.append(bytes(frame))
                    self._state_changed.set()
            del buffer[:end]
        if buffer:  # the rest of that frame may await the sender's window
            self._send_tcp_acknowledgment()
        if sum(map(len, self._frames)) > MAX_BUFFERED_BYTES:
            self._transport.pause_reading()

    async def read_frame(self) -> bytes:
        if not (self._frames or self._transport.is_closing()):
            self._transport.resume_reading()
        await self._wait_until(lambda: self._frames)
        return self._frames.popleft()

    async def read_record(self, record_type: type[Record]) -> Record:
        return msgpack.decode(await self.read_frame(), type=record_type)

    async def deliver_messages(self, receive_message: Callable[[Message], None]) -> None:
        """Pass on every message until the connection ends, and then raise OSError."""
        try:
            while self._frames:
                if frame := self._frames.popleft():
                    receive_message(self._decode_message(frame))
            self._receive_message = receive_message
            if not self._transport.is_closing():
                self._transport.resume_reading()
            await self._wait_until(lambda: False)
        finally:
            self.abort()

    def write_frame(self, *payloads: bytes) -> int:
        if self._transport.is_closing():
            raise ConnectionResetError("the connection was closed")
        data = b"".join(
            part for each in payloads for part in (len(each).to_bytes(LENGTH_SIZE), each)
        )
        self._writer.write_data(data)
        return len(data)

    def write_probe(self) -> int:
        """Send an empty frame. It has arrived once `read_delivery` exceeds the result."""
        if self._transport.is_closing():
            return 0
        acknowledged_bytes = self.read_delivery().byte_count
        queued_bytes = self._count_unacknowledged_bytes() + self._writer.queued_byte_count
        self.write_frame(b"")
        return acknowledged_bytes + queued_bytes

    def read_delivery(self) -> Delivery:
        if self._transport.is_closing():
            return Delivery(0, 0.0, 0.0)
        info = self._socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _DELIVERY.size)
        round_trip_us, byte_count, min_us = _DELIVERY.unpack(info)
        return Delivery(byte_count, min_us / 1e6, (round_trip_us - min_us) / 1e6)

    async def wait_until_writable(self) -> None:
        writer = self._writer
        await self._wait_until(lambda: not (writer.is_paused or writer.queued_byte_count))

    def write_messages(self, messages: Iterable[Message]) -> int:
        """Return the bytes written. The protocol repeats a message that a full buffer drops."""
        if self._transport.is_closing():
            return 0
        byte_count = self._transport.get_write_buffer_size() + self._writer.queued_byte_count
        if byte_count > MAX_BUFFERED_BYTES:
            return 0
        return self.write_frame(*map(self._encode_message, messages))

    def close(self) -> None:
        self._writer.flush_queue()
        self._transport.close()

    def abort(self) -> None:
        self._transport.abort()

    def _count_unacknowledged_bytes(self) -> int:
        return count_unacknowledged_bytes(self._socket.fileno())

    def _send_tcp_acknowledgment(self) -> None:
        if not self._transport.is_closing():
            self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_QUICKACK, 1)

    async def _wait_until(self, predicate: Callable[[], object]) -> None:
        while not predicate():
            if self._error:
                raise self._error
            self._state_changed.clear()
            await self._state_changed.wait()

    def _encode_message(self, message: Message) -> bytes:
        if isinstance(message, Append) and message.entries:
            self._reset_coders(message)
            if any(entry.step for entry in message.entries):
                self.step_epoch = message.epoch
            message = replace(message, entries=list(map(self._omit_parts, message.entries)))
        elif isinstance(message, LeaseGrant) and isinstance(message.forecast, tuple):
            changes = self._leased_forecasts.encode_parts(message.forecast)
            message = replace(message, forecast=changes)
        return msgpack.encode(message)

    def _decode_message(self, frame: bytes | memoryview) -> Message:
        message = _MESSAGE_DECODER.decode(frame)
        if isinstance(message, Append):
            self._reset_coders(message)
            message.entries[:] = map(self._restore_parts, message.entries)
        elif isinstance(message, LeaseGrant) and isinstance(message.forecast, tuple):
            return replace(message, forecast=self._leased_forecasts.decode_parts(message.forecast))
        return message

    def _reset_coders(self, message: Append) -> None:
        if message.base_step is None:
            return
        if (step := self.get_step(message.base_step)) is None:
            raise MissingStepError(f"the log lacks the step at {message.base_step}")
        self._parts = PartsCoder(step.checkpoint)
        self._step_forecasts = ChangedPartsCoder(
            step.forecast if isinstance(step.forecast, tuple) else ()
        )

    def _omit_parts(self, entry: Entry) -> Entry:
        if entry.step is None:
            return entry
        parts, forecast = self._parts.encode_parts(entry.step.checkpoint), entry.step.forecast
        if isinstance(forecast, tuple):
            forecast = self._step_forecasts.encode_parts(forecast)
        return replace(entry, step=replace(entry.step, forecast=forecast, checkpoint=parts))

    def _restore_parts(self, entry: Entry) -> Entry:
        if entry.step is None:
            return entry
        parts, forecast = self._parts.decode_parts(entry.step.checkpoint), entry.step.forecast
        if isinstance(forecast, tuple):
            forecast = self._step_forecasts.decode_parts(forecast)
        return replace(entry, step=replace(entry.step, forecast=forecast, checkpoint=parts))


def open_replication_listener(host: str, port: int) -> socket.socket:
    family = socket.AF_INET6 if ":" in host else socket.AF_INET
    try:
        return socket.create_server((host, port), family=family)
    except OSError as error:
        raise InputError(f"cannot listen on replication port {port}: {error}") from error


async def open_link(
    context: ssl.SSLContext,
    hosts: list[str],
    port: int,
    greeting: Greeting,
    find_refusal: Callable[[Chain, str], str | None],
    server_name: str | None = None,
) -> ReplicaLink:
    """Dial all addresses of `hosts` at once, since any of them may drop packets."""
    loop = asyncio.get_running_loop()
    attempts: dict[str, asyncio.Task[tuple[asyncio.Transport, ReplicaLink]]] = {}
    try:
        async with asyncio.timeout(CONNECT_TIMEOUT_S):
            while True:
                resolved = [_get_resolver(host, port).list_addresses() for host in hosts]
                for _, address in chain(*resolved):
                    if (host := socket.getnameinfo(address, NUMERIC_FLAGS)[0]) not in attempts:
                        connection = loop.create_connection(
                            ReplicaLink, host, port, ssl=context, server_hostname=server_name
                        )
                        attempts[host] = loop.create_task(connection)
                if pending := [each for each in attempts.values() if not each.done()]:
                    timeout_s = None if all(resolved) else RESOLVER_POLL_PERIOD_S
                    await asyncio.wait(pending, timeout=timeout_s, return_when=FIRST_COMPLETED)
                elif all(resolved):
                    next(iter(attempts.values())).result()  # all have failed
                else:
                    await asyncio.sleep(RESOLVER_POLL_PERIOD_S)
                for host, attempt in attempts.items():
                    if attempt.done() and not attempt.exception():
                        link = attempt.result()[1]
                        if cause := find_refusal(link.peer_chain, greeting.recipient):
                            raise ssl.SSLCertVerificationError(ssl.SSL_ERROR_SSL, cause)
                        del attempts[host]
                        link.write_frame(msgpack.encode(greeting))
                        return link
    finally:
        for attempt in attempts.values():
            if not (attempt.cancel() or attempt.exception()):
                attempt.result()[1].abort()
