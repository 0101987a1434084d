"""Answers a forecast request without the parser, if its header block has been seen before.

A client repeats its header block byte for byte, so parsing and authorizing it again is redundant.
Most requests find the CPU's caches cold, where every object and function that they touch costs
about a microsecond. journal/serving-fast-path.md has the gains.
"""

import re
from collections.abc import Sequence
from string import ascii_letters, digits
from weakref import ref

from splitcast.http.authentication import Grant
from splitcast.http.large_response import MIN_LARGE_BYTES
from splitcast.http.limits import ApiCounters
from splitcast.http.request_parser import MAX_FEED_BYTES, Request
from splitcast.http.responses import (
    add_headers,
    encode_date_header,
    encode_error_response,
    get_status_code,
)
from splitcast.ipc.forecast_content import Content
from splitcast.schema.forecast_query import DEFAULT_VARIANT
from splitcast.server.backend import ServingBackend
from splitcast.server.forecast_endpoint import ForecastService
from splitcast.server.forecast_formats import JsonLayout

MAX_CACHED_HEADS = 128  # each at most MAX_FEED_BYTES long
DATE_TTL_S = 1.0
MAX_SUBSET_SIZE = 16  # for the concatenation in `answer_request`, whose time is quadratic
MAX_CACHED_SITE_SIZE = 1024  # detectors; a request for a few of more must not render them all
LINE_END = b" HTTP/1.1\r\n"
# The request parser accepts these bytes in a query, and passes them on unchanged.
_QUERY_BYTES = f",-{digits}{ascii_letters}_.~%=&+:/".encode()
_FORECAST_LINE = re.compile(rb"GET /v1/forecast(\?[!-~]*)?" + re.escape(LINE_END))
_NUMBERS = [b"%d" % number for number in range(4096)]  # a lookup costs less than formatting


class Head:
    """An authorized header block, and the default responses to it at the current step."""

    __slots__ = (
        "_after_length",
        "_backend",
        "_before_length",
        "_content",
        "_counters",
        "_deadline",
        "_entries",
        "_fixed_length",
        "_forecasts",
        "_known_tags",
        "_layout",
        "_parts",
        "_positions",
        "_response_headers",
        "_site_request",
        "_site_response",
        "_suffix",
        "_suffix_start",
        "_version",
        "_versions",
        "authorization",
        "is_cached",
    )

    def __init__(
        self,
        request: Request,
        header_block: bytes,
        response_headers: bytes,
        backend: ServingBackend,
        forecasts: ForecastService,
        counters: ApiCounters,
    ) -> None:
        self.is_cached, self.authorization = True, request.headers.get(b"authorization")
        self._backend, self._forecasts, self._counters = backend, forecasts, counters
        self._known_tags = request.headers.get(b"if-none-match")
        self._response_headers = response_headers
        self._suffix = LINE_END + header_block
        self._suffix_start = -len(self._suffix)
        self._content: ref[Content] | None = None  # an idle connection must not keep it alive
        # The responses are valid while the backend's version is this one, until the deadline.
        self._versions: Sequence[int] = (0,)
        self._version, self._deadline = -1, 0.0

    def answer_request(self, data: bytes, now: float) -> bytes | None:
        """Return the final response to `data`, or None if it needs another head or the parser.

        The comparisons take no constant time, so the connection must have sent this head before.
        """
        if (self._versions[0] == self._version and now < self._deadline) or self._update_steps(now):
            if data == self._site_request:
                self._counters.cached_request_count += 1
                return self._site_response
            # Operators cost less than methods here, because their machine code is in the cache.
            end = self._suffix_start
            if data[end:] == self._suffix and data[:27] == b"GET /v1/forecast?detectors=":
                keys, text = data[27:end].split(b",", MAX_SUBSET_SIZE), b"]}}"
                others: tuple[int, ...] = ()  # the positions that are stale or have a flag
                try:  # any other query than a list of percent-encoded ids fails a lookup
                    while 0 < len(keys) <= MAX_SUBSET_SIZE:
                        if (key := keys.pop()) in keys:
                            continue
                        if (entry := self._entries[position := self._positions[key]]) is None:
                            entry, others = self._layout.get_entry(position), (position, *others)
                        text = entry + text
                        if len(keys) == 0:
                            flags = self._layout.encode_flags(others) if others else b"{}"
                            text = flags + b',"forecasts":{' + text[2:]
                            length = _NUMBERS[self._fixed_length + len(text)]
                            self._counters.cached_request_count += 1
                            return self._before_length + length + self._after_length + text
                except LookupError:
                    pass
        if self.is_cached and data.endswith(self._suffix):
            return self._answer_line(data.removesuffix(self._suffix))
        return None

    def discard_responses(self) -> None:
        self.is_cached, self._deadline = False, 0.0

    def _update_steps(self, now: float) -> bool:
        """Put the current steps and the date into the responses, or return False."""
        if self._known_tags or not self.is_cached:
            return False
        if (forecast := self._backend.get_forecast()) is None:
            return False
        (encoder := self._forecasts.encoder).set_forecast(forecast)
        # Another head may have given the layout the fallback's content in between.
        content = forecast.content
        if not (self._content and self._content() is content is self._layout.content):
            self._content = ref(content)
            self._split_response()
        status_line, headers, after_length, subset_tail, site_tail = self._parts
        tags = encoder.tags
        before_length = status_line + encode_date_header() + headers
        after_length += tags
        self._before_length, self._after_length = before_length, after_length + subset_tail
        self._fixed_length = len(tags) + len(subset_tail)
        length = b"%d" % (len(tags) + len(site_tail))
        self._site_response = before_length + length + after_length + site_tail
        self._versions, self._version = forecast.versions, forecast.version
        deadline = now + DATE_TTL_S
        self._deadline = deadline if deadline < forecast.expiry_time else forecast.expiry_time
        if not self.is_cached:  # a signal handler has discarded the responses meanwhile
            self._deadline = 0.0
        return True

    def _split_response(self) -> None:
        """Keep the parts of the responses that surround the date, the length and the tags."""
        encoder = self._forecasts.encoder
        layout = encoder.get_layout(DEFAULT_VARIANT)
        assert isinstance(layout, JsonLayout)
        self._layout, self._entries = layout, layout.plain_entries
        self._positions = encoder.detectors.positions
        status_line, _, rest = layout.head_template.partition(b"\r\n")
        headers, _, after_length = rest.removesuffix(b"%b").partition(b"%d")
        self._site_request, site_tail = b"", b""
        if len(layout.entries) <= MAX_CACHED_SITE_SIZE:
            rows = encoder.get_site_rows(DEFAULT_VARIANT)
            if rows.byte_count < MIN_LARGE_BYTES:
                self._site_request, site_tail = b"GET /v1/forecast" + self._suffix, b"".join(rows)
        self._parts: tuple[bytes, ...] = (
            status_line,
            self._response_headers + headers,
            after_length,
            layout.context + b'"detector_flags":',
            site_tail,
        )

    def _answer_line(self, line: bytes) -> bytes | None:
        prefix, _, query = line.partition(b"?")
        if (
            prefix != b"GET /v1/forecast"
            or len(query) > MAX_FEED_BYTES
            or query.strip(_QUERY_BYTES)
        ):
            return None
        try:
            response = self._forecasts.answer_query(query, self._known_tags)
        except Exception:
            response = None  # the router reports the error
        if not isinstance(response, bytes):
            return None
        if response[9] == 0x32:  # the first digit of 200
            self._counters.cached_request_count += 1
        else:
            self._counters.responses_by_status[get_status_code(response)] += 1
        return add_headers(response, self._response_headers)


class LimitedHead(Head):
    """The head of a named token, which has an expiry and a rate limit."""

    __slots__ = ("_refusal", "grant")

    def set_grant(self, grant: Grant) -> None:
        self.grant = grant
        self._refusal = encode_error_response(grant.build_rate_error())

    def is_refused(self, data: bytes) -> bool:
        """Return whether `data`, which is one line and this header block, must get 429."""
        if self.grant.take_request():
            self.grant.return_request()
            return False
        return self.is_cached and not self.grant.has_expired() and bool(_FORECAST_LINE.match(data))

    def get_refusal(self) -> bytes:
        self._counters.responses_by_status[429] += 1
        return add_headers(self._refusal, self._response_headers)

    def answer_request(self, data: bytes, now: float) -> bytes | None:
        if not self.grant.take_request():
            return None
        if (response := super().answer_request(data, now)) is None:
            self.grant.return_request()
        return response


class HeadCache:
    __slots__ = ("_backend", "_counters", "_forecasts", "_heads")

    def __init__(
        self, backend: ServingBackend, forecasts: ForecastService, counters: ApiCounters
    ) -> None:
        self._forecasts = forecasts
        self._counters = counters
        self._backend = backend
        self._heads: dict[bytes, Head] = {}  # by header block

    def clear(self) -> None:
        self.discard_responses()
        self._heads.clear()

    def discard_responses(self) -> None:
        """Send all requests to the router. A signal handler may call it."""
        for head in self._heads.values():
            head.discard_responses()

    def add_request(self, request: Request, response_headers: bytes) -> None:
        """Remember the header block of an authorized request for /v1/forecast."""
        request_line = b"GET " + request.target + LINE_END
        header_block = request.raw_bytes.removeprefix(request_line)
        if (
            request.grant
            and request.keep_alive
            and request.raw_bytes.startswith(request_line)
            and b"if-match" not in request.headers
            and not (header_block in self._heads and self._heads[header_block].is_cached)
        ):
            if len(self._heads) >= MAX_CACHED_HEADS:
                self.clear()
            head = self._heads[header_block] = (LimitedHead if request.grant.name else Head)(
                request,
                header_block,
                response_headers,
                self._backend,
                self._forecasts,
                self._counters,
            )
            if isinstance(head, LimitedHead):
                head.set_grant(request.grant)

    def find_head(self, data: bytes) -> Head | None:
        return self._heads.get(data.partition(LINE_END)[2])
