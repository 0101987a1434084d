"""Answers a forecast request without the parser, if its header block has been seen before.

A client repeats its header block byte for byte, so parsing and authorizing it again is redundant.
journal/serving-fast-path.md has the gain.
"""

from dataclasses import dataclass
from string import ascii_letters, digits
from time import time

from splitcast.api.authentication import Grant
from splitcast.api.backend import ServingBackend
from splitcast.api.endpoint import Retry
from splitcast.api.forecast_encoding import SubsetTemplate
from splitcast.api.forecast_endpoint import ForecastService
from splitcast.api.limits import ApiCounters
from splitcast.api.request_parser import MAX_FEED_BYTES, Request
from splitcast.api.responses import add_headers, get_status_code

MAX_CACHED_HEADS = 128  # each at most MAX_FEED_BYTES long
# The request parser accepts these bytes in a query, and passes them on unchanged.
_QUERY_BYTES = f",-{digits}{ascii_letters}_.~%=&+:/".encode()


@dataclass(slots=True)
class _Head:
    named_grant: Grant | None
    known_tags: bytes | None
    response_headers: bytes
    date_s: float = 0.0
    dated_headers: bytes = b""  # replaces the CRLF after a status line during the second date_s
    forecast: object = False  # of the template, which also has the Date of date_s
    template: SubsetTemplate | None = None


class HeadCache:
    __slots__ = ("_backend", "_counters", "_forecasts", "_heads", "_site_responses")

    def __init__(
        self, backend: ServingBackend, forecasts: ForecastService, counters: ApiCounters
    ) -> None:
        self._forecasts = forecasts
        self._counters = counters
        self._backend = backend
        self._heads: dict[bytes, _Head] = {}  # by header block
        # By whole request without a query: its last response, and that one's forecast and Date.
        self._site_responses: dict[bytes, tuple[bytes, object, float]] = {}

    def clear(self) -> None:
        self._heads.clear()
        self._site_responses.clear()

    def add_request(self, request: Request, response_headers: bytes) -> None:
        """Remember the header block of an authorized request for /v1/forecast."""
        if b"if-match" in request.headers:
            return
        request_line = b"GET %b HTTP/1.1\r\n" % request.target
        if request.grant and request.keep_alive and request.raw_bytes.startswith(request_line):
            if len(self._heads) >= MAX_CACHED_HEADS:
                self.clear()
            self._heads[request.raw_bytes.removeprefix(request_line)] = _Head(
                request.grant if request.grant.name else None,
                request.headers.get(b"if-none-match"),
                response_headers,
            )

    def answer_request(self, data: bytes) -> bytes | None:
        """Return the final response to `data`, or None if it needs the parser."""
        if previous := self._site_responses.get(data):
            previous_response, forecast, date_s = previous
            if 0 <= time() - date_s < 1 and forecast is self._backend.get_forecast():
                self._counters.cached_request_count += 1
                return previous_response
        line, _, header_block = data.partition(b" HTTP/1.1\r\n")
        if (head := self._heads.get(header_block)) is None:
            return None
        prefix, _, detectors = line.partition(b"=")
        if (
            prefix == b"GET /v1/forecast?detectors"
            and head.template
            and len(line) <= MAX_FEED_BYTES
            and 0 <= time() - head.date_s < 1
            and head.forecast is self._backend.get_forecast()
        ):
            template, fixed_length, get_entry = head.template
            try:  # any other query than a list of percent-encoded ids fails the lookup
                text = b"],".join(map(get_entry, dict.fromkeys(detectors.split(b","))))
            except KeyError:
                pass
            else:
                self._counters.cached_request_count += 1
                return template % (fixed_length + len(text), text)
        return self._answer_line(data, line, head)

    def _answer_line(self, data: bytes, line: bytes, head: _Head) -> bytes | None:
        """Answer any query, and prepare what `answer_request` can reuse."""
        prefix, _, query = line.partition(b"?")
        if (
            prefix != b"GET /v1/forecast"
            or (query and (len(query) > MAX_FEED_BYTES or query.strip(_QUERY_BYTES)))
            or (head.named_grant and not head.named_grant.take_request())
        ):
            return None
        try:
            response = self._forecasts.answer_query(query, head.known_tags)
        except Exception:
            return None  # the router reports the error
        if isinstance(response, Retry):
            return None
        if not 0 <= (now := time()) - head.date_s < 1:
            head.date_s, head.dated_headers = now // 1, add_headers(b"\r\n", head.response_headers)
            head.template = None
        response = response.replace(b"\r\n", head.dated_headers, 1)
        if response[9] != 0x32:  # the first digit of 200
            self._counters.responses_by_status[get_status_code(response)] += 1
            return response
        self._counters.cached_request_count += 1
        encoder = self._forecasts.encoder
        if head.named_grant or head.known_tags:
            return response
        if not query:
            self._site_responses[data] = response, encoder.forecast, head.date_s
        elif head.forecast is not encoder.forecast:  # one request per step would not repay it
            head.forecast, head.template = encoder.forecast, None
        elif head.template is None:
            head.template = encoder.build_subset_template(head.dated_headers)
        return response
