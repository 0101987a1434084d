"""Server-sent events: a forecast whenever more than its steps may have changed.

Each event is computed when it is written, like a response, so P3-P5 hold for it. A client that
reads slowly skips forecasts, and never gets queued ones.
"""

import asyncio
from collections import deque
from collections.abc import Callable, Hashable, Iterator
from dataclasses import dataclass
from functools import partial
from itertools import chain
from math import inf
from time import monotonic
from typing import Any, Protocol
from weakref import ref

from splitcast.http.authentication import Grant
from splitcast.http.responses import HttpError, encode_error_response
from splitcast.http.time_slices import TimeSlicer
from splitcast.ipc.shared_publication import ServedForecast
from splitcast.server.backend import ServingBackend

# One timer looks for a new content, and runs only while there are streams. A pass over many
# streams takes long, so it must start early.
POLL_INTERVAL_S, SHORT_POLL_INTERVAL_S = 0.1, 0.005
MIN_SHORT_POLL_STREAM_COUNT = 256
IDLE_PASS_INTERVAL_S = 1.0  # for heartbeats
UNAVAILABLE = "unavailable"  # the content and the version while the site serves no forecast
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

    def write_large_event(self, chunks: Iterator[bytes]) -> None:
        """Write each chunk once the previous one has been passed to the kernel."""


class EventSource(Protocol):
    """The query of one stream. Its methods raise InputError once a detector is unknown."""

    def get_version(self, forecast: ServedForecast | None) -> Hashable | None:
        """Return a value that changes with the event's data, or None if that is not ready yet."""

    def prepare_data(self) -> asyncio.Future[Any] | None:
        """Call it after `get_version` of a forecast. Repeat both once the result is done."""

    def encode_data(self, forecast: ServedForecast | None) -> bytes | Iterator[bytes]:
        """Call it directly after `get_version` and `prepare_data`. Large data comes in chunks."""


@dataclass(slots=True)
class EventStream:
    """A response that continues until the connection closes."""

    authorize: Callable[[], Grant]  # raises HttpError once the token is revoked or has expired
    source: EventSource
    min_interval_s: float
    grant: Grant | None = None  # None after a change of the tokens
    content: object = None  # `_identify_content` of the last one that was compared with `version`
    version: Hashable = None  # of the last event
    event_time: float = -inf  # of the last forecast event
    rate_deadline: float = inf  # for the event that waits for the token's rate limit
    write_time: float = -inf
    preparation: asyncio.Future[Any] | None = None  # that the next event awaits

    def write_due_event(self, sink: EventSink, forecast: ServedForecast | None, now: float) -> bool:
        """Return False if a change is postponed."""
        content = _identify_content(forecast)
        is_due = content is not self.content and (
            forecast is None or now - self.event_time >= self.min_interval_s
        )
        is_silent = now - self.write_time >= HEARTBEAT_INTERVAL_S
        may_be_invalid = (grant := self.grant) is None or grant.has_expired()
        if (is_due or is_silent or may_be_invalid) and sink.is_writable():
            data, name = None, b"forecast" if forecast else b"unavailable"
            try:
                if grant is None or may_be_invalid:
                    grant = self.grant = self.authorize()
                if is_due and (version := self.source.get_version(forecast)) is not None:
                    if version == self.version:
                        self.content, self.rate_deadline = content, inf
                    elif forecast is None or (
                        self._prepare_data() and self._charge_event(grant, now)
                    ):
                        self.content, self.version, self.rate_deadline = content, version, inf
                        data = self.source.encode_data(forecast)
            except Exception as error:
                sink.write_event(b"event: error\ndata: %b\n\n" % _encode_error(error), is_last=True)
                return True
            if isinstance(data, bytes):
                sink.write_event(b"event: %b\ndata: %b\n\n" % (name, data))
            elif data:
                sink.write_large_event(chain([b"event: %b\ndata: " % name], data, [b"\n\n"]))
            elif is_silent:
                sink.write_event(b":\n\n")
            if data or is_silent:
                self.write_time = now
        return content is self.content

    def write_unavailable(self, sink: EventSink, data: bytes, now: float) -> None:
        """Write that event or a heartbeat. Neither needs a valid token."""
        is_new = self.version != UNAVAILABLE
        if (is_new or now - self.write_time >= HEARTBEAT_INTERVAL_S) and sink.is_writable():
            self.content, self.version, self.write_time = None, UNAVAILABLE, now
            sink.write_event(b"event: unavailable\ndata: %b\n\n" % data if is_new else b":\n\n")

    def _prepare_data(self) -> bool:
        self.preparation = self.source.prepare_data()
        return self.preparation is None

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
    """Visits the streams in passes, which give way to requests after each time slice."""

    def __init__(
        self,
        backend: ServingBackend,
        get_hold: Callable[[], asyncio.Future[None] | None],
        wait_for_hold: Callable[[asyncio.Future[None]], asyncio.Future[None]],
    ) -> None:
        """`get_hold` returns a future while changed tokens have not been read.

        `wait_for_hold` limits the wait for that future, and raises HttpError after the timeout.
        """
        self._backend, self._get_hold, self._wait_for_hold = backend, get_hold, wait_for_hold
        self._awaited_hold: asyncio.Future[None] | None = None
        self._streams: dict[EventSink, EventStream] = {}  # by event_time
        self._unvisited: deque[EventSink] = deque()  # of the present pass; new streams first
        self._pass_content: object = None  # at the start of the present pass
        self._pass_time = 0.0  # of the next pass, unless the content changes before
        self._callback: asyncio.Handle | None = None
        self._slicer = TimeSlicer()

    def add_stream(self, sink: EventSink, stream: EventStream) -> None:
        self._streams[sink] = stream
        self._unvisited.appendleft(sink)
        self._schedule_visit()

    def remove_stream(self, sink: EventSink) -> None:
        self._streams.pop(sink, None)

    def reload_configuration(self) -> None:
        """Verify each stream's token again, and look for a change of the manifest's labels."""
        for stream in self._streams.values():
            stream.grant = stream.content = None
        self._pass_content = None

    def _schedule_visit(self) -> None:
        if self._callback:
            self._callback.cancel()
        self._callback = asyncio.get_running_loop().call_soon(self._visit_streams)

    def _visit_streams(self) -> None:
        # Like a request, a slice waits for one hold only, so constant changes cannot starve it.
        if self._awaited_hold is None and (hold := self._get_hold()):
            self._awaited_hold = hold
            hold.add_done_callback(lambda _: self._schedule_visit())
        if self._awaited_hold and not self._awaited_hold.done():
            return self._report_long_hold(self._awaited_hold)
        self._awaited_hold = None
        forecast, now = self._backend.get_forecast(), monotonic()
        content = _identify_content(forecast)
        if not self._unvisited and (content is not self._pass_content or now >= self._pass_time):
            self._unvisited.extend(self._streams)
            self._pass_content, self._pass_time = content, now + IDLE_PASS_INTERVAL_S
        self._run_slice(now)
        if self._streams:
            has_many = len(self._streams) >= MIN_SHORT_POLL_STREAM_COUNT
            poll_interval_s = SHORT_POLL_INTERVAL_S if has_many else POLL_INTERVAL_S
            delay_s = 0 if self._unvisited else poll_interval_s
            self._callback = asyncio.get_running_loop().call_later(delay_s, self._visit_streams)

    def _report_long_hold(self, hold: asyncio.Future[None]) -> None:
        """Runs once a second. Where a request would get 503, streams get `unavailable`."""
        try:
            self._wait_for_hold(hold)
        except HttpError as error:
            now, data = monotonic(), _encode_error(error)
            for sink, stream in list(self._streams.items()):
                stream.write_unavailable(sink, data, now)
        if self._streams:
            loop = asyncio.get_running_loop()
            self._callback = loop.call_later(IDLE_PASS_INTERVAL_S, self._visit_streams)

    def _run_slice(self, now: float) -> None:
        unvisited, slice_end = self._unvisited, self._slicer.start_slice(now)
        while unvisited and now < slice_end:
            self._visit_stream(unvisited.popleft(), now)
            now = monotonic()
        if unvisited:
            self._slicer.pause_work(now)

    def _visit_stream(self, sink: EventSink, now: float) -> None:
        if stream := (streams := self._streams).get(sink):
            previous = stream.preparation
            # The process may have been paused since the previous event.
            if not stream.write_due_event(sink, self._backend.get_forecast(), now):
                self._pass_time = min(self._pass_time, now + POLL_INTERVAL_S)
                if stream.preparation and stream.preparation is not previous:
                    stream.preparation.add_done_callback(partial(self._finish_preparation, sink))
            if stream.event_time == now and sink in streams:
                streams[sink] = streams.pop(sink)  # shares a rate or an uplink round-robin

    def _finish_preparation(self, sink: EventSink, future: object) -> None:
        """By the next pass, the prepared data could be evicted from the cache."""
        if not self._get_hold():
            self._visit_stream(sink, monotonic())


def _encode_error(error: Exception) -> bytes:
    return encode_error_response(error).partition(b"\r\n\r\n")[2]


def _identify_content(forecast: ServedForecast | None) -> object:
    """Return an object that is the same for one content, and does not keep that in memory."""
    return ref(forecast.content) if forecast else UNAVAILABLE
