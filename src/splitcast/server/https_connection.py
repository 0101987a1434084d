"""An HTTP connection with TLS over memory buffers. journal/https-path.md has the measurements.

The event loop's own TLS transport hides a connection until its handshake completes and allows
1 MB of buffers for each, so neither the connection limit nor the memory limit would hold.
"""

import ssl
from collections.abc import Callable
from contextlib import suppress
from os import write
from time import CLOCK_BOOTTIME, clock_gettime

from splitcast.http.handshake_queue import INPUT_AGE_RESOLUTION_S
from splitcast.http.limits import ConnectionLimiter
from splitcast.http.request_queue import MIN_CONNECTION_COUNT
from splitcast.http.tls import ServerContexts
from splitcast.server.connection import HttpConnection
from splitcast.server.router import Router
from splitcast.system.clocks import read_monotonic

# A MemoryBIO never shrinks, so data passes through it in slices of this size.
_SLICE_BYTES = 4096
_MAX_RECORD_BYTES = 16384
# OpenSSL allocates the announced size of an incomplete ClientHello at once.
_MAX_CLIENT_HELLO_BUFFER_BYTES = 176 * 1024
# A post that is read this soon after its connection's last input precedes all later posts.
MAX_CLOSED_INPUT_AGE_S = INPUT_AGE_RESOLUTION_S / 2


class HttpsConnection(HttpConnection):
    """Owns a TLS session.

    Handshake records wait in `_output` until the end of a read, to share a response's packet.
    """

    __slots__ = (
        "_contexts",
        "_first_answer_time",
        "_handshake_bytes",
        "_handshake_time",
        "_has_client_hello",
        "_is_session_closed",
        "_output",
        "_read_plaintext",
        "_records",
        "_session",
        "_write_plaintext",
    )

    def __init__(
        self, router: Router, limiter: ConnectionLimiter, contexts: ServerContexts
    ) -> None:
        super().__init__(router, limiter)
        self._contexts = contexts
        self._handshake_bytes: int | None = 0  # None once the handshake is complete
        self._handshake_time = 0.0  # of its end, until the first request
        self._first_answer_time = 0.0  # after the first request was answered, or queued
        self._has_client_hello = False
        self._is_session_closed = False  # by the client's close_notify or by a protocol error

    def data_received(self, data: bytes) -> None:
        if (size := len(data)) > _SLICE_BYTES:
            for offset in range(0, size, _SLICE_BYTES):
                if not self._transport.is_closing():
                    self.data_received(data[offset : offset + _SLICE_BYTES])
            return
        if self._is_closing or self._is_session_closed:
            return
        plaintext = b""
        try:
            if self._handshake_bytes is None:
                self._records.write(data)
            else:
                self._continue_handshake(data, self._handshake_bytes)
            # A buffer of the input's size is cheap to allocate. Only a record that began in earlier
            # input can fill it, and the rest of that record then waits in the session.
            has_input = True
            while has_input:
                if not (fragment := self._read_plaintext(size)):
                    self._is_session_closed = True
                    break
                plaintext += fragment
                if has_input := len(fragment) == size:
                    size = _MAX_RECORD_BYTES
                else:
                    has_input = self._records.pending > 0
        except ssl.SSLWantReadError:
            pass
        except ssl.SSLError:
            self._is_session_closed = True
            plaintext = b""  # no response can be encrypted after a fatal alert
        if plaintext:
            head, now = self._head, clock_gettime(CLOCK_BOOTTIME)
            if (
                head is not None
                and self._is_idle
                and not (self._is_session_closed or self._requests.is_active)
                and (response := head.answer_request(plaintext, now))
            ):
                self.last_request_time = now
                try:
                    if len(response) > _SLICE_BYTES:
                        response = self._encrypt_slices(response)
                    else:
                        self._write_plaintext(response)
                        response = self._output.read()
                    sent_bytes = write(self._descriptor, response)
                except ssl.SSLError:
                    return self._transport.abort()
                except OSError:
                    sent_bytes = 0  # the transport repeats the call, and handles the error
                self._window.allowance -= sent_bytes
                if (
                    sent_bytes < len(response)
                    or self._counters.open_connections >= MIN_CONNECTION_COUNT
                    or self._window.allowance < 0
                ):
                    self._finish_write(response[sent_bytes:])
                return
            if self._handshake_time:
                self._limiter.handshakes.count_first_request(now - self._handshake_time)
            self._receive_plaintext(plaintext)
            if self._handshake_time:
                self._handshake_time, self._first_answer_time = 0.0, read_monotonic()
        if self._output.pending and not self._transport.is_closing():
            self._write_records(self._output.read())
        if self._is_session_closed or self._is_write_paused:
            self._update_flow_control()

    def connection_lost(self, exc: Exception | None) -> None:
        is_used_once = self.last_request_time <= self._first_answer_time and not self._queued_input
        if self._is_admitted and is_used_once:
            self._limiter.handshakes.count_single_request_connection()
        self._first_answer_time = 0.0  # `abort` calls this method too
        super().connection_lost(exc)

    def _continue_handshake(self, data: bytes, previous_bytes: int) -> None:
        """Raise SSLWantReadError until it is complete. The limits of a transfer apply to it."""
        self._handshake_bytes = previous_bytes + len(data)
        try:
            if previous_bytes:
                self._records.write(data)
                self._session.do_handshake()
            else:
                self._start_session(data)
        except ssl.SSLWantReadError:
            self._has_client_hello |= bool(self._output.pending)
            hello_bytes = 0 if self._has_client_hello else _MAX_CLIENT_HELLO_BUFFER_BYTES
            self._limiter.update_transfer(self, self._handshake_bytes)
            self._limiter.update_handshake(self, hello_bytes)
            raise
        self._handshake_bytes = None
        # The methods of SSLObject only call these, at the cost of a Python frame each.
        session = self._session._sslobj  # type: ignore[attr-defined]
        self._read_plaintext: Callable[[int], bytes] = session.read
        self._write_plaintext: Callable[[bytes], int] = session.write
        self._limiter.finish_transfer(self)
        self._limiter.handshakes.count_handshake()
        self._handshake_time = read_monotonic()

    def _start_session(self, client_hello: bytes) -> None:
        """Nothing has been sent yet, so a failed handshake can restart with the next context."""
        contexts = self._contexts.select_contexts(client_hello)
        for context in contexts:
            self._records, self._output = ssl.MemoryBIO(), ssl.MemoryBIO()
            self._session = context.wrap_bio(self._records, self._output, server_side=True)
            self._records.write(client_hello)
            try:
                return self._session.do_handshake()
            except ssl.SSLError as error:
                is_answered = isinstance(error, ssl.SSLWantReadError) and self._output.pending
                if is_answered or context is contexts[-1]:
                    raise

    def _may_have_hidden_timeout(self) -> bool:
        """The kernel takes a close_notify for input, so a timeout looks like a half-close."""
        return read_monotonic() - self._wait_start_time > MAX_CLOSED_INPUT_AGE_S

    def _encrypt_data(self, data: bytes) -> bytes:
        """Return the pending records and those of `data`. On an error, abort and return none."""
        try:
            if len(data) > _SLICE_BYTES:
                return self._encrypt_slices(data)
            self._write_plaintext(data)
        except ssl.SSLError:
            self._transport.abort()
            return b""
        return self._output.read()

    def _write_last_data(self, data: bytes) -> None:
        records = b""
        with suppress(ssl.SSLError):  # the client's close_notify is not awaited
            records = self._encrypt_slices(data)
            self._session.unwrap()
        super()._write_last_data(records + self._output.read())

    def _encrypt_slices(self, plaintext: bytes) -> bytes:
        """Only a client of large responses gets the larger buffer that full records need."""
        records, size = (
            [],
            _MAX_RECORD_BYTES if len(plaintext) > _MAX_RECORD_BYTES else _SLICE_BYTES,
        )
        for offset in range(0, len(plaintext), size):
            self._session.write(plaintext[offset : offset + size])
            records.append(self._output.read())
        return b"".join(records)

    def _update_flow_control(self) -> None:
        is_blocked = self._is_waiting or self._is_write_paused
        if self._is_session_closed and not (is_blocked or self._is_closing):
            self._discard_input()
            if not self._transport.is_closing():
                self._write_last_data(b"")
        super()._update_flow_control()
