"""One HTTP connection: response order, flow control and closing.

A response is computed only when it can be written at once, that is, when every earlier response
has been passed to the kernel. Until then the *request* waits and reading is paused. A forecast
therefore never ages in a queue behind a slow reader or a slow POST.
"""

import asyncio
from collections.abc import Iterator
from functools import partial
from http import HTTPStatus
from math import inf
from os import write
from time import CLOCK_BOOTTIME, clock_gettime
from typing import cast

from splitcast.errors import AbandonedRequestError
from splitcast.http.endpoint import Retry
from splitcast.http.handshake_queue import (
    INPUT_AGE_RESOLUTION_S,
    has_client_timed_out,
    is_abandoned,
    may_have_left,
    read_input_age_s,
)
from splitcast.http.job_queue import JobResult
from splitcast.http.large_response import LargeResponse
from splitcast.http.limits import SMALL_TRANSFER_BYTES, ConnectionLimiter
from splitcast.http.request_parser import Request, RequestParser, WaitingClient
from splitcast.http.request_queue import MIN_CONNECTION_COUNT
from splitcast.http.responses import (
    RETRY_HEADER,
    HttpError,
    add_headers,
    encode_error_response,
    get_status_code,
    remove_body,
)
from splitcast.http.send_window import count_unacknowledged_bytes
from splitcast.server.forecast_stream import STREAM_HEAD, EventStream
from splitcast.server.head_cache import Head, LimitedHead
from splitcast.server.router import Router
from splitcast.system.clocks import read_monotonic

MAX_BUFFERED_BODY_BYTES = 32 * 1024  # that the kernel accepts while this process is paused
MAX_OPERATIONS_PER_CALLBACK = 32  # parser calls and responses before other connections run
_QUEUED_PREFIXES = b"GET /v1/forecast", b"GET /v1/routes"  # other requests are urgent


class HttpConnection(asyncio.Protocol):
    """Owns one client's socket and unparsed input, and answers its requests in order."""

    __slots__ = (
        "_authorization",
        "_chunks",
        "_counters",
        "_descriptor",
        "_has_timed_out",
        "_head",
        "_input",
        "_is_admitted",
        "_is_closing",
        "_is_idle",
        "_is_last_response",
        "_is_streaming",
        "_is_waiting",
        "_is_write_paused",
        "_limiter",
        "_parser",
        "_queued_input",
        "_refusing_head",
        "_rejection",
        "_requests",
        "_router",
        "_transport",
        "_wait_start_time",
        "_window",
        "is_authenticated",
        "last_request_time",
    )

    def __init__(self, router: Router, limiter: ConnectionLimiter) -> None:
        self.last_request_time = read_monotonic()
        self.is_authenticated = False
        self._authorization: bytes | None = None  # the header of its last authenticated request
        self._is_admitted = False  # by the limiter, so that it may send further requests
        self._is_last_response = False
        self._wait_start_time = -inf  # since when the client has awaited the next response
        self._has_timed_out = False  # so the client has given up its pipelined changes too
        self._router = router
        self._counters = router.counters
        self._head: Head | None = None  # of its last forecast request
        self._refusing_head: LimitedHead | None = None  # while its 429 is delayed
        self._limiter, self._requests, self._window = limiter, limiter.requests, limiter.window
        self._queued_input = b""  # precedes `_input`, and awaits its turn in `_requests`
        self._parser: RequestParser | None = None  # created on first use
        self._input = b""  # received and not yet parsed
        self._chunks: Iterator[bytes] | None = None  # the rest of a large response
        self._rejection: tuple[bytes, Request] | None = None  # follows all earlier responses
        self._is_idle = True  # no transfer is registered with the limiter
        self._is_waiting = False  # for a background job or a scheduled callback
        self._is_write_paused = False
        self._is_closing = False  # input is discarded
        self._is_streaming = False

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._descriptor: int = transport.get_extra_info("socket").fileno()
        self._transport.set_write_buffer_limits(high=0)
        self._limiter.add_connection(self)

    def connection_lost(self, exc: Exception | None) -> None:
        self._discard_input()
        self._chunks = None
        self._limiter.remove_connection(self)
        self._router.streams.remove_stream(self)

    def data_received(self, data: bytes) -> None:
        """`HttpsConnection` repeats these lines, since a call costs a cold server 3% of a request.

        The transport has just read from the descriptor and has no pending output, so a direct write
        is safe. It saves a twentieth of the CPU time of a request.
        """
        head, now = self._head, clock_gettime(CLOCK_BOOTTIME)
        if (
            head is not None
            and self._is_idle
            and not self._requests.is_active
            and (response := head.answer_request(data, now))
        ):
            self.last_request_time = now
            try:
                sent_bytes = write(self._descriptor, response)
            except OSError:
                sent_bytes = 0  # the transport repeats the call, and handles the error
            self._window.allowance -= sent_bytes
            if (
                sent_bytes < len(response)
                or self._counters.open_connections >= MIN_CONNECTION_COUNT
                or self._window.allowance < 0
            ):
                self._finish_write(response[sent_bytes:])
        else:
            self._receive_plaintext(data)

    def _finish_write(self, unsent_data: bytes) -> None:
        if unsent_data:
            self._write_records(unsent_data)
            self._update_flow_control()
            return
        if self._window.allowance < 0:
            self._window.add_bytes(0)
        if self._counters.open_connections >= MIN_CONNECTION_COUNT:
            self._requests.count_request()

    def _receive_plaintext(self, data: bytes) -> None:
        """Answer what the connection's previous head has not."""
        if self._is_closing:
            return
        if self._requests.is_active and self._is_idle and not self._may_skip_queue(data):
            self._is_idle, self._is_waiting, self._queued_input = False, True, data
            if data.startswith(b"GET "):  # saves a system call
                self._wait_start_time = read_monotonic()
            else:
                self._update_wait_start_time()
            self._requests.add_callback(self._authorization, self._answer_queued_input)
            return
        self._answer_plaintext(data)
        if self._counters.open_connections >= MIN_CONNECTION_COUNT:
            self._requests.count_request()

    def _may_skip_queue(self, data: bytes) -> bool:
        """A new client has already waited for its handshake. Queued input has no memory limit."""
        is_new = not (self._head or self._parser or self._window.is_full)
        is_urgent = is_new or not data.startswith(_QUEUED_PREFIXES)
        return len(data) > SMALL_TRANSFER_BYTES or (
            is_urgent and self._requests.admit_urgent_request()
        )

    def _answer_queued_input(self) -> None:
        data, self._queued_input = self._queued_input, b""
        if self._is_closing or self._transport.is_closing():
            return
        self._is_waiting = False
        if not self._transport.is_reading():  # further input, or its end, has followed
            self._record_timeout()
            self._input = data + self._input
            self._process_input()
            return
        self._is_idle = True
        if self._head and (response := self._head.answer_request(data, read_monotonic())):
            self.write_event(response)
        else:
            self._record_timeout()
            self._answer_plaintext(data)

    def _answer_plaintext(self, data: bytes) -> None:
        head = self._router.head_cache.find_head(data) if self._is_idle else None
        response = None
        if head is not None and head is not self._head and self._admit_connection():
            self._head, self.is_authenticated, self._authorization = head, True, head.authorization
            self.last_request_time = read_monotonic()
            response = head.answer_request(data, self.last_request_time)
        if response:
            self._write_data(response)
            self._update_flow_control()
        elif isinstance(head, LimitedHead) and head is self._head and head.is_refused(data):
            self._is_idle, self._is_waiting, self._refusing_head = False, True, head
            self._router.refusals.add_callback(self._write_refusal)
        else:
            self._input += data
            self._process_input()

    def _write_refusal(self) -> None:
        """Reading has gone on meanwhile, unless more input came: pausing it costs system calls."""
        head, self._refusing_head = self._refusing_head, None
        if head and not self._transport.is_closing():
            self.write_event(head.get_refusal())
            self._resume_processing()

    def eof_received(self) -> bool:
        """Return False to have the transport closed at once."""
        self._write_refusal()
        if self._queued_input:
            client_socket = self._transport.get_extra_info("socket")
            if not has_client_timed_out(client_socket, read_input_age_s(client_socket)):
                return True  # the end of the input is read again after the response
            self._requests.timeout_count += 1
        if is_deferred := self._counters.open_connections >= MIN_CONNECTION_COUNT:
            self._discard_input()
            self._limiter.close_in_turn(self._transport)
        return is_deferred

    def pause_writing(self) -> None:
        self._is_write_paused = True

    def resume_writing(self) -> None:
        self._is_write_paused = False
        if not self._is_waiting:
            self._schedule_processing()  # the transport's write path is not reentrant

    def is_waiting(self) -> bool:
        return self._is_waiting

    def is_in_request(self) -> bool:
        is_sending = self._is_streaming or self._is_write_paused or self._chunks is not None
        return is_sending or not (self._is_idle or self._is_closing)

    def close_after_response(self) -> None:
        self._is_last_response, self._head = True, None

    def abort(self) -> None:
        self._transport.abort()
        self.connection_lost(None)

    def _admit_connection(self) -> bool:
        """Return whether this authenticated connection may stay open."""
        self._is_admitted = self._is_admitted or self._limiter.admit_connection(self)
        return self._is_admitted and not self._is_last_response

    def _process_input(self) -> None:
        for _ in range(MAX_OPERATIONS_PER_CALLBACK):
            if self._is_waiting or self._is_write_paused or self._transport.is_closing():
                break
            if self._chunks is not None:
                self._write_chunk(self._chunks)
            elif self._parser is not None and self._parser.requests:
                self._answer_request(self._parser.requests.pop(0))
            elif self._rejection:
                self._write_response(*self._rejection)
            elif self._parser is not None and self._parser.expects_continue:
                self._parser.expects_continue = False
                self._write_data(b"HTTP/1.1 100 Continue\r\n\r\n")
            elif self._input:
                self._parse_input()
            else:
                break
        else:
            if not self._is_waiting:
                self._schedule_processing()
        self._update_flow_control()

    def _schedule_processing(self) -> None:
        self._is_waiting = True
        asyncio.get_running_loop().call_soon(self._resume_in_turn, self._chunks is not None)

    def _resume_in_turn(self, is_urgent: bool) -> None:
        """Thousands of connections can resume in one iteration, as at the end of a hold."""
        if self._requests.is_active and not is_urgent:
            self._update_wait_start_time()
            self._requests.add_callback(self._authorization, self._resume_after_queue)
        else:
            self._resume_processing()
            if self._counters.open_connections >= MIN_CONNECTION_COUNT:
                self._requests.count_request()

    def _resume_after_queue(self) -> None:
        self._record_timeout()
        self._resume_processing()

    def _resume_processing(self) -> None:
        self._is_waiting = False
        self._process_input()

    def _parse_input(self) -> None:
        if self._parser is None:
            self._parser = RequestParser(self._admit_body)
        byte_count = self._parser.get_feed_limit()
        data, self._input = self._input[:byte_count], self._input[byte_count:]
        try:
            self._parser.feed_data(data)
        except HttpError as error:
            request = self._parser.get_partial_request()
            request.keep_alive = False
            self._rejection = encode_error_response(error), request

    def _admit_body(self, request: Request) -> None:
        self._router.admit_body(request)
        self.is_authenticated |= request.grant is not None

    def _answer_request(self, request: Request) -> None:
        if self._reject_abandoned_change(request):
            return
        response = self._router.answer_request(request)
        if request.grant is not None:
            self.is_authenticated, self.last_request_time = True, read_monotonic()
            self._authorization = request.headers.get(b"authorization")
            if request.method == b"POST" and (peer := self._transport.get_extra_info("peername")):
                self._limiter.table.add_feed_host(peer[0])
            self._is_last_response = not self._admit_connection()
            if isinstance(response, EventStream) and not self._is_admitted:
                response = _encode_overload("the site has its maximum number of connections")
        if isinstance(response, LargeResponse) and not self._window.admit_download(self._is_sent):
            response = _encode_overload(
                "this replica's uplink is saturated; request fewer detectors, or use another one"
            )
        if isinstance(response, (bytes, LargeResponse)):
            self._write_response(response, request)
        elif isinstance(response, EventStream):
            self._start_stream(response, request)
        elif isinstance(response, Retry):
            self._start_wait()
            response.future.add_done_callback(partial(self._repeat_request, request))
        else:
            self._start_wait()
            request.is_abandoned = partial(self._is_job_abandoned, response)
            response.add_done_callback(partial(self._finish_job, request))

    def _is_sent(self) -> bool:
        """Return whether the client has acknowledged every response, or has left."""
        return self._transport.is_closing() or not (
            self._chunks or self._is_write_paused or count_unacknowledged_bytes(self._descriptor)
        )

    def _start_wait(self) -> None:
        self._is_waiting = True
        self._update_wait_start_time()

    def _update_wait_start_time(self) -> None:
        """A pipelined request waits only from the previous response on."""
        if not self._transport.is_closing():
            age_s = read_input_age_s(self._transport.get_extra_info("socket"))
            self._wait_start_time = max(self._wait_start_time, read_monotonic() - age_s)

    def _record_timeout(self) -> None:
        """Call it before each response that has waited, since a response restarts the wait."""
        if not self._transport.is_closing():
            self._has_timed_out |= self._has_client_timed_out()

    def _repeat_request(self, request: Request, future: object) -> None:
        if self._parser is not None:
            self._record_timeout()
            request.has_waited = True
            self._parser.requests.insert(0, request)
            # A layout that was rendered for the request could be evicted before a later turn.
            self._resume_in_turn(request.method != b"GET" or request.rendering is not None)

    def _reject_abandoned_change(self, request: Request) -> bool:
        """A client that has left may have sent a correction since, also to another process."""
        if request.method not in (b"POST", b"DELETE") or self._transport.is_closing():
            return False
        request.has_waited |= self._router.stalls.has_delayed_request(request.arrival_time)
        self._update_wait_start_time()
        self._record_timeout()
        request.has_waited |= self._has_timed_out or self._may_have_hidden_timeout()
        # The end of a large body arrives only once this process reads, so its age proves nothing.
        is_large = len(request.body or b"") > MAX_BUFFERED_BODY_BYTES
        request.has_waited |= is_large and self._router.stalls.has_other_servers()
        # Posts take effect in the order of `arrival_time`, so it must not include a pause of this
        # process. It must not precede the real arrival either, which follows any earlier response.
        kernel_time = self._wait_start_time + INPUT_AGE_RESOLUTION_S
        request.arrival_time = min(request.arrival_time, kernel_time)
        request.get_client = self._get_client
        client_socket = self._transport.get_extra_info("socket")
        if is_rejected := is_abandoned(client_socket, request.has_waited):
            self._write_response(encode_error_response(AbandonedRequestError()), request)
        return is_rejected

    def _may_have_hidden_timeout(self) -> bool:
        """Return whether a client that has closed may have waited for longer than it seems."""
        return False

    def _get_client(self) -> WaitingClient | None:
        is_open = not self._transport.is_closing()
        return WaitingClient(self._descriptor, self._wait_start_time) if is_open else None

    def _is_job_abandoned(self, response: asyncio.Future[JobResult]) -> bool:
        if response.done() or self._transport.is_closing():
            return True
        client_socket = self._transport.get_extra_info("socket")
        return may_have_left(client_socket, read_monotonic() - self._wait_start_time)

    def _has_client_timed_out(self) -> bool:
        client_socket = self._transport.get_extra_info("socket")
        return has_client_timed_out(client_socket, read_monotonic() - self._wait_start_time)

    def _finish_job(self, request: Request, future: asyncio.Future[JobResult]) -> None:
        if not (self._transport.is_closing() or future.cancelled()):
            self._record_timeout()
            result = future.result()
            if (response := result() if callable(result) else result) is not None:
                self._write_response(response, request)
                self._resume_processing()
            else:
                if request.grant:
                    request.grant.return_request()
                self._repeat_request(request, future)

    def _start_stream(self, stream: EventStream, request: Request) -> None:
        request.keep_alive = False  # the end of the connection ends the body
        self._is_streaming = request.method == b"GET"
        self._write_response(STREAM_HEAD, request)
        if self._is_streaming:
            self._router.streams.add_stream(self, stream)

    def is_writable(self) -> bool:
        is_sending = self._is_write_paused or self._chunks
        return not (is_sending or self._window.is_reserve_full or self._transport.is_closing())

    def write_event(self, event: bytes, is_last: bool = False) -> None:
        """Call it only if `is_writable`. As in `data_received`, a direct write is then safe."""
        self.last_request_time = read_monotonic()
        if is_last:
            self._router.streams.remove_stream(self)
            self._is_streaming = False
            self._write_last_data(event)
            self._update_flow_control()
        elif records := self._encrypt_data(event):
            try:
                sent_bytes = write(self._descriptor, records)
            except OSError:
                sent_bytes = 0  # the transport repeats the call, and handles the error
            self._window.add_bytes(sent_bytes)
            if sent_bytes < len(records):
                self._finish_write(records[sent_bytes:])

    def write_large_event(self, chunks: Iterator[bytes]) -> None:
        self._chunks = chunks
        self._process_input()

    def _write_response(self, response: bytes | LargeResponse, request: Request) -> None:
        if not isinstance(response, bytes):
            self._chunks = None if request.method == b"HEAD" else response.chunks
            response = response.head
        self._router.counters.responses_by_status[get_status_code(response)] += 1
        self._wait_start_time = read_monotonic()
        if not self._is_idle:
            self._limiter.finish_transfer(self)  # each request has its own timeout
        if request.method == b"HEAD":
            response = remove_body(response)
        headers = self._router.get_response_headers(request)
        if request.keep_alive and not self._is_last_response:
            self._write_data(add_headers(response, headers))
            return
        # close() with unread input sends a reset, which can destroy the response. Instead,
        # input is discarded until the client closes or the transfer timeout expires.
        self._discard_input()
        response = add_headers(response, headers + b"Connection: close\r\n")
        is_complete = not (self._is_streaming or self._chunks)
        (self._write_last_data if is_complete else self._write_data)(response)

    def _write_chunk(self, chunks: Iterator[bytes]) -> None:
        try:
            self._write_data(next(chunks))
        except ConnectionAbortedError:
            self._limiter.abort_connection(self, "memory_limit")
        except StopIteration:
            self._chunks = None
            if self._is_closing and not self._is_streaming:
                self._write_last_data(b"")

    def _encrypt_data(self, data: bytes) -> bytes:
        return data

    def _write_data(self, data: bytes) -> None:
        if records := self._encrypt_data(data):
            self._write_records(records)

    def _write_records(self, records: bytes) -> None:
        self._transport.write(records)
        self._window.add_bytes(len(records))

    def _write_last_data(self, data: bytes) -> None:
        self._write_records(data)
        if not self._transport.is_closing():
            self._transport.write_eof()

    def _discard_input(self) -> None:
        self._is_closing = True
        self._is_idle = False
        self._input, self._rejection, self._head = b"", None, None
        if self._parser is not None:
            self._parser.close()
            self._parser = None

    def _update_flow_control(self) -> None:
        """Pause or resume reading, and report the buffered bytes to the limiter."""
        transport, parser = self._transport, self._parser
        is_blocked = self._is_waiting or self._is_write_paused
        is_closing = self._is_closing and not self._is_streaming
        is_idle = not (is_blocked or is_closing) and (parser is None or parser.is_idle)
        if (is_idle and self._is_idle) or transport.is_closing():
            return
        self._is_idle = is_idle
        if is_blocked:
            transport.pause_reading()
        else:
            transport.resume_reading()
        if is_idle:
            self._limiter.finish_transfer(self)
        else:
            input_bytes = len(self._input) + (parser.get_memory_bytes() if parser else 0)
            self._limiter.update_transfer(self, input_bytes + transport.get_write_buffer_size())


def _encode_overload(message: str) -> bytes:
    return encode_error_response(HttpError(HTTPStatus.SERVICE_UNAVAILABLE, message, RETRY_HEADER))
