"""Server-sent events: a forecast whenever its ETag changes.

Each event is computed when it is written, like a response, so P3-P5 hold for it. A client that
reads slowly skips forecasts, and never gets queued ones.
"""

import asyncio
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass
from math import inf
from time import monotonic
from typing import Protocol

from splitcast.http.authentication import Grant
from splitcast.http.responses import encode_error_response, get_status_code
from splitcast.server.backend import ServingBackend
from splitcast.server.forecast_encoding import get_entity_tag

POLL_INTERVAL_S = 0.1  # of one timer for all streams, which runs only while there are any
SLICE_S = 0.0005
NO_CONTENT = object()  # while the site serves no forecast
HEARTBEAT_INTERVAL_S = 15.0  # below the idle timeouts of common proxies
MAX_RATE_DELAY_S = 30.0  # of an event, beyond the interval between two requests of its token
STREAM_HEAD = (
    b"HTTP/1.1 200 OK\r\nContent-Type: text/event-stream\r\nCache-Control: no-store\r\n"
    b"X-Accel-Buffering: no\r\n\r\n"
)


class EventSink(Protocol):
    def is_writable(self) -> bool:
        """Return whether all earlier events have been passed to the kernel."""

    def write_event(self, event: bytes, is_last: bool = False) -> None:
        """Write `event`, and close the connection if `is_last`."""


@dataclass(slots=True)
class EventStream:
    """A response that continues until the connection closes."""

    authorize: Callable[[], Grant]  # raises HttpError once the token is revoked or has expired
    get_response: Callable[[], object]  # bytes, unless the forecast is about to change
    min_interval_s: float
    content: object = None  # the last one that was compared with `version`
    version: bytes = b""  # the ETag of the last event
    event_time: float = -inf  # of the last forecast event
    rate_deadline: float = inf  # for the event that waits for the token's rate limit
    write_time: float = -inf

    def write_due_event(self, sink: EventSink, content: object, now: float) -> None:
        is_due = content is not self.content and (
            content is NO_CONTENT or now - self.event_time >= self.min_interval_s
        )
        is_silent = now - self.write_time >= HEARTBEAT_INTERVAL_S
        if not ((is_due or is_silent) and sink.is_writable()):
            return
        try:
            grant, event = self.authorize(), b":\n\n" if is_silent else b""
            if is_due and isinstance(response := self.get_response(), bytes):
                is_forecast = get_status_code(response) == 200
                version = get_entity_tag(response) if is_forecast else b"unavailable"
                if version == self.version:
                    self.content, self.rate_deadline = content, inf
                elif not is_forecast or self._charge_event(grant, now):
                    self.content, self.version, self.rate_deadline = content, version, inf
                    event = _encode_event(b"forecast" if is_forecast else version, response)
        except Exception as error:
            sink.write_event(_encode_event(b"error", encode_error_response(error)), is_last=True)
            return
        if event:
            self.write_time = now
            sink.write_event(event)

    def _charge_event(self, grant: Grant, now: float) -> bool:
        """Return whether the rate limit permits a forecast event. Raise 429 if it is overdue."""
        if self.event_time == -inf or grant.take_request():  # the request paid for the first
            self.event_time = now
            return True
        if now > self.rate_deadline:
            raise grant.build_rate_error()
        deadline = now + MAX_RATE_DELAY_S + 1 / grant.requests_per_s
        self.rate_deadline = min(self.rate_deadline, deadline)
        return False


class StreamHub:
    """Visits the streams in passes, which give way to requests after every SLICE_S."""

    def __init__(
        self, backend: ServingBackend, get_hold: Callable[[], asyncio.Future[None] | None]
    ) -> None:
        """`get_hold` returns a future while changed tokens have not been read."""
        self._backend, self._get_hold = backend, get_hold
        self._awaited_hold: asyncio.Future[None] | None = None
        self._streams: dict[EventSink, EventStream] = {}  # by event_time, oldest first
        self._unvisited: deque[EventSink] = deque()  # of the present pass; new streams first
        self._content = NO_CONTENT
        self._pass_time = 0.0
        self._callback: asyncio.Handle | None = None

    def add_stream(self, sink: EventSink, stream: EventStream) -> None:
        self._streams[sink] = stream
        self._unvisited.appendleft(sink)
        self._schedule_visit()

    def remove_stream(self, sink: EventSink) -> None:
        self._streams.pop(sink, None)

    def _schedule_visit(self) -> None:
        if self._callback:
            self._callback.cancel()
        self._callback = asyncio.get_running_loop().call_soon(self._visit_streams)

    def _get_content(self) -> object:
        """Return a value that changes whenever an ETag may have. Streams compare it by identity."""
        tags = self._backend.get_tags()
        content = (
            (tags.content, self._backend.configuration.manifest_digest) if tags else NO_CONTENT
        )
        if content != self._content:
            self._content = content
        return self._content

    def _visit_streams(self) -> None:
        content, now, loop = self._get_content(), monotonic(), asyncio.get_running_loop()
        # Like a request, a slice waits for one hold only, so constant changes cannot starve it.
        if self._awaited_hold is None and (hold := self._get_hold()):
            self._awaited_hold = hold
            hold.add_done_callback(lambda _: self._schedule_visit())
        if self._awaited_hold and not self._awaited_hold.done():
            return
        self._awaited_hold = None
        if not self._unvisited and now >= self._pass_time:
            self._unvisited.extend(self._streams)
            self._pass_time = now + POLL_INTERVAL_S
        slice_end = now + SLICE_S
        while self._unvisited and now < slice_end:
            if stream := self._streams.get(sink := self._unvisited.popleft()):
                stream.write_due_event(sink, content, now)
                if stream.event_time == now and sink in self._streams:
                    self._streams[sink] = self._streams.pop(sink)  # shares a rate round-robin
            now = monotonic()
        delay_s = 0 if self._unvisited else self._pass_time - now
        self._callback = loop.call_later(delay_s, self._visit_streams) if self._streams else None


def _encode_event(name: bytes, response: bytes) -> bytes:
    body = memoryview(response)[response.index(b"\r\n\r\n") + 4 :]
    return b"".join((b"event: ", name, b"\ndata: ", body, b"\n\n"))
