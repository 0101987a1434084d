"""A thread-safe client for the HTTP API of one site, with or without replicas.

A request goes to the replica with the fewest unanswered requests. If that fails, or is silent for
several times the usual latency of its path, it also goes to the next one, and the first answer is
returned. The earlier attempt stays open, so a request that is slow on every replica still succeeds.
journal/client.md compares the alternatives.
"""

import http.client
import math
import os
import random
import secrets
import ssl
import string
import threading
import time
from collections import deque
from collections.abc import Iterable, Iterator, Mapping
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait
from dataclasses import dataclass, field
from functools import partial
from hashlib import sha256
from http import HTTPStatus
from typing import Any, Self
from urllib.parse import quote, urlencode, urlsplit

import msgspec

from splitcast.errors import InputError, SplitcastError
from splitcast.schema.forecast_schema import Forecast, Horizon, Inclusion
from splitcast.schema.readings_post import IngestReply, Reading
from splitcast.system.client_socket import connect_for_post, interrupt_connection, is_uploading

__all__ = [
    "ApiError",
    "Client",
    "Forecast",
    "IngestReply",
    "Reading",
    "SupersededError",
    "UnavailableError",
]

MIN_HEDGE_DELAY_S = 0.25
HEDGE_LATENCY_FACTOR = 3  # so that repeats add no load to a site that is merely slow
LATENCY_WEIGHT = 0.2  # of the newest answer in a path's usual latency
HEDGE_BYTES_PER_S = 1e6  # a large body takes longer, and should not be sent twice for that
RETRY_DELAY_S = 0.1  # after every replica has been tried
FAILURE_PENALTY_S = 1.0  # for which a replica that failed is tried last
MAX_IDLE_S = 30.0  # a NAT or firewall may forget an idle connection without a reset
MAX_FAILED_POST_COUNT = 4096  # whose keys are remembered
# A replica that is cut off or catching up may not know a new token yet.
AUTHORIZATION_STATUSES = (401, 403)


class ApiError(SplitcastError):
    """The site refused the request with the HTTP status `status`."""

    def __init__(self, status: int, message: str) -> None:
        super().__init__(f"HTTP {status}: {message}")
        self.status = status


class UnavailableError(SplitcastError):
    """No replica answered within the timeout. Posted readings may or may not be stored."""


class SupersededError(SplitcastError):
    """A failed call had stored the same post, and some of its readings were written since.

    Those keep their later values. Another call with the same readings replaces them.
    """

    def __init__(self, reply: IngestReply) -> None:
        super().__init__(
            "an earlier call that failed has stored this post, and some of its readings were "
            "written or undone since; they are unchanged, and posting again would replace them"
        )
        self.reply = reply


class _FailedPosts:
    """The keys of the posts whose last call failed, by the digest of their request."""

    def __init__(self) -> None:
        self._keys: dict[bytes, str] = {}
        self._locks: dict[int, threading.Lock] = {}  # by pid, since a fork copies a held lock

    def _get_lock(self) -> threading.Lock:
        return self._locks.setdefault(os.getpid(), threading.Lock())

    def get_key(self, digest: bytes) -> str | None:
        return self._keys.get(digest)

    def add_key(self, digest: bytes, key: str) -> None:
        with self._get_lock():
            self._keys.setdefault(digest, key)
            if len(self._keys) > MAX_FAILED_POST_COUNT:
                del self._keys[next(iter(self._keys))]

    def remove_key(self, digest: bytes, key: str) -> None:
        with self._get_lock():
            if self._keys.get(digest) == key:
                del self._keys[digest]


@dataclass
class _Request:
    path: str
    headers: dict[str, str]
    body: bytes | None
    deadline: float
    reusing_urls: set[str] = field(default_factory=set)  # where an idle connection has not answered
    posting_connections: set[http.client.HTTPConnection] = field(default_factory=set)


class _Latencies:
    """The smoothed time from an attempt's submission to its answer, by path."""

    def __init__(self) -> None:
        self._latencies_s: dict[str, float] = {}

    def observe_attempt(self, request: _Request, start_time: float, attempt: Future[bytes]) -> None:
        if not (attempt.cancelled() or attempt.exception()):
            key, usual_s = request.path.partition("?")[0], self._get_latency_s(request)
            # An answer of a replica that was paused says little about the next request.
            latency_s = min(time.monotonic() - start_time, 2 * self.get_hedge_delay_s(request))
            self._latencies_s[key] = usual_s + LATENCY_WEIGHT * (latency_s - usual_s)

    def get_hedge_delay_s(self, request: _Request) -> float:
        return max(MIN_HEDGE_DELAY_S, HEDGE_LATENCY_FACTOR * self._get_latency_s(request))

    def _get_latency_s(self, request: _Request) -> float:
        return self._latencies_s.get(request.path.partition("?")[0], 0.0)


class _ConnectionPool:
    """The keep-alive connections to one replica, each used by one worker thread at a time."""

    def __init__(self, url: str, context: ssl.SSLContext, connection_count: int) -> None:
        self.url = url
        self._parts = urlsplit(url)
        if self._parts.scheme not in ("http", "https") or not self._parts.hostname:
            raise InputError(f"url {url!r} must have the form https://HOST:PORT")
        self._context, self._connection_count = context, connection_count
        self._failed_at = -math.inf
        self._is_closed = False
        self._reset_process_state()

    def _reset_process_state(self) -> None:
        """A forked process has none of its parent's threads, and must not read its sockets."""
        self._executor = ThreadPoolExecutor(self._connection_count, "splitcast-client")
        self._idle_connections: deque[tuple[http.client.HTTPConnection, float]] = deque()
        self._attempts: set[Future[bytes]] = set()
        self._pid = os.getpid()

    def _reset_after_fork(self) -> None:
        if self._pid != os.getpid():
            self._close_idle_connections()  # this process's descriptors only
            self._reset_process_state()

    def get_rank(self) -> tuple[bool, int, float]:
        has_failed = time.monotonic() < self._failed_at + FAILURE_PENALTY_S
        return has_failed, len(self._attempts), random.random()

    def submit_request(self, request: _Request) -> Future[bytes]:
        self._reset_after_fork()
        attempt = self._executor.submit(self._send_request, request)
        self._attempts.add(attempt)
        attempt.add_done_callback(self._attempts.discard)
        return attempt

    def close(self) -> None:
        self._is_closed = True
        self._reset_after_fork()
        self._executor.shutdown(wait=False)
        self._close_idle_connections()

    def _send_request(self, request: _Request) -> bytes:
        connection = self._take_connection(request)
        connection.timeout = max(request.deadline - time.monotonic(), 0.001)
        method = "GET" if request.body is None else "POST"
        try:
            if connection.sock:
                connection.sock.settimeout(connection.timeout)
            if request.body is not None:
                connect_for_post(connection)
                request.posting_connections.add(connection)
                if time.monotonic() >= request.deadline:
                    raise TimeoutError("timed out")
            path = self._parts.path.rstrip("/") + request.path
            connection.request(method, path, request.body, request.headers)
            response = connection.getresponse()
            content = response.read()
        except (OSError, http.client.HTTPException):
            self._failed_at = time.monotonic()
            connection.close()
            self._close_idle_connections()  # after a restart of the replica, all of them are stale
            raise
        request.reusing_urls.discard(self.url)
        request.posting_connections.discard(connection)
        self._idle_connections.append((connection, time.monotonic()))
        if self._is_closed:
            self._close_idle_connections()
        if response.status == 200:
            return content
        if response.status >= 500:
            self._failed_at = time.monotonic()
        raise ApiError(response.status, content[:1000].decode(errors="replace"))

    def _create_connection(self) -> http.client.HTTPConnection:
        if self._parts.scheme == "https":
            return http.client.HTTPSConnection(self._parts.netloc, context=self._context)
        return http.client.HTTPConnection(self._parts.netloc)

    def _take_connection(self, request: _Request) -> http.client.HTTPConnection:
        """If an idle connection has not answered `request`, the others may be dead too."""
        if self.url in request.reusing_urls:
            self._close_idle_connections()
        elif idle := self._pop_idle_connection():
            connection, idle_since = idle
            if time.monotonic() - idle_since < MAX_IDLE_S:
                request.reusing_urls.add(self.url)
                return connection
            connection.close()
            self._close_idle_connections()  # the others are older
        return self._create_connection()

    def _pop_idle_connection(self) -> tuple[http.client.HTTPConnection, float] | None:
        try:
            return self._idle_connections.pop()
        except IndexError:
            return None

    def _close_idle_connections(self) -> None:
        while idle := self._pop_idle_connection():
            idle[0].close()


class Client:
    """Owns a connection pool per replica, and the latencies by which it hedges requests."""

    def __init__(
        self,
        urls: str | Iterable[str],
        token: str,
        ca_file: str | os.PathLike[str] | None = None,
        *,
        timeout_s: float = 10.0,
        connection_count: int = 8,
    ) -> None:
        """Connect lazily to `urls`, the replicas of one site.

        `ca_file` holds their api-certificate.pem files, concatenated; without it, the system's
        authorities are trusted. `timeout_s` bounds each call with all of its retries.
        `connection_count` is the limit per replica.
        """
        context = ssl.create_default_context(cafile=ca_file)
        urls = [urls] if isinstance(urls, str) else urls
        self._pools = [_ConnectionPool(url, context, connection_count) for url in urls]
        if not self._pools:
            raise InputError("urls is empty; expected the URL of at least one replica")
        self._headers = {"Authorization": f"Bearer {token}"}
        self._timeout_s = timeout_s
        self._latencies = _Latencies()
        self._failed_posts = _FailedPosts()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        for pool in self._pools:
            pool.close()

    def get_forecast(
        self,
        detectors: str | Iterable[str] | None = None,
        horizons: Iterable[Horizon] = (),
        include: Iterable[Inclusion] = (),
    ) -> Forecast:
        """Return the current forecast; by default for all detectors and horizons."""
        lists: dict[str, Iterable[object]] = {"horizons": horizons, "include": include}
        query = {name: text for name, items in lists.items() if (text := _encode_list(items))}
        if detectors is not None:
            query["detectors"] = _encode_list(
                [detectors] if isinstance(detectors, str) else detectors
            )
        path = "/v1/forecast?" + "&".join(map("=".join, query.items()))
        return msgspec.json.decode(self._send_request(path, self._headers), type=Forecast)

    def get_json(self, path: str, **query: object) -> Any:
        """Return the reply of any other GET endpoint, such as /v1/status."""
        path = f"{path}?{urlencode(query, doseq=True)}" if query else path
        return msgspec.json.decode(self._send_request(path, self._headers))

    def post_readings(
        self,
        readings: Iterable[Reading | Mapping[str, object]] | bytes,
        content_type: str = "application/json",
        *,
        idempotency_key: str | None = None,
        **query: object,
    ) -> IngestReply:
        """Store rows, or a file's content, once. Check the reply's `rejected_count`.

        All attempts have the same Idempotency-Key, so a late one cannot overwrite a correction.
        A call with the arguments of one that failed reuses its key, and raises SupersededError if
        that post was stored and its readings were written since. With your own `idempotency_key`,
        the reply's `superseded` says that.
        """
        if not isinstance(readings, bytes):
            readings = msgspec.json.encode({"readings": list(readings)})
        path = f"/v1/readings?{urlencode(sorted(query.items()), doseq=True)}"
        if idempotency_key:
            key = quote(idempotency_key, safe=string.punctuation)
            return self._send_post(path, content_type, readings, key)
        digest = sha256(f"{path} {content_type}\n".encode() + readings).digest()
        failed_key = self._failed_posts.get_key(digest)
        key = failed_key or secrets.token_hex(16)
        try:
            reply = self._send_post(path, content_type, readings, key)
        except BaseException as error:  # even after a refusal, another attempt may be stored
            if isinstance(error, ApiError) and error.status == HTTPStatus.CONFLICT:
                self._failed_posts.remove_key(digest, key)
            else:
                self._failed_posts.add_key(digest, key)
            raise
        self._failed_posts.remove_key(digest, key)
        if failed_key and reply.superseded:
            raise SupersededError(reply)
        return reply

    def _send_post(self, path: str, content_type: str, body: bytes, key: str) -> IngestReply:
        headers = self._headers | {"Content-Type": content_type, "Idempotency-Key": key}
        return msgspec.json.decode(self._send_request(path, headers, body), type=IngestReply)

    def _send_request(self, path: str, headers: dict[str, str], body: bytes | None = None) -> bytes:
        request = _Request(path, headers, body, time.monotonic() + self._timeout_s)
        try:
            return self._wait_for_answer(request)
        except BaseException:  # the caller's next post may be a correction
            request.deadline = -math.inf  # for an attempt that is still connecting
            for connection in request.posting_connections.copy():
                interrupt_connection(connection)
            raise

    def _wait_for_answer(self, request: _Request) -> bytes:
        attempts: dict[Future[bytes], _ConnectionPool] = {}
        errors: dict[str, Exception] = {}
        fallback_status: bytes | None = None  # returned once all replicas have been asked
        try:
            for index, delay_s in enumerate(self._submit_attempts(request, attempts, errors)):
                delay_s = min(delay_s, request.deadline - time.monotonic())
                if delay_s <= 0 or (fallback_status and index >= len(self._pools)):
                    break
                if not attempts:
                    time.sleep(delay_s)
                for attempt in wait(attempts, delay_s, FIRST_COMPLETED).done:
                    url = attempts.pop(attempt).url
                    try:
                        content = attempt.result()
                        if not _is_status_without_forecast(request.path, content):
                            return content
                        fallback_status = content
                    except (ApiError, OSError, http.client.HTTPException) as error:
                        is_refused = isinstance(error, ApiError) and error.status < 500
                        if is_refused and not _is_credential_error(error):
                            raise
                        errors[url] = error
        finally:
            for attempt in attempts:
                attempt.cancel()
        if fallback_status:
            return fallback_status
        for failure in errors.values():  # the other replicas are down
            if isinstance(failure, ApiError) and _is_credential_error(failure):
                raise failure
        causes = (f"{pool.url}: {errors.get(pool.url, 'timed out')}" for pool in self._pools)
        raise UnavailableError(f"no answer within {self._timeout_s} s; {'; '.join(causes)}")

    def _submit_attempts(
        self,
        request: _Request,
        attempts: dict[Future[bytes], _ConnectionPool],
        errors: dict[str, Exception],
    ) -> Iterator[float]:
        """Add one attempt at a time, and yield how long to wait for it.

        A replica has one at a time. After half of the timeout it gets a second one, if the first
        used an idle connection, which may be dead.
        """
        while True:
            for pool in sorted(self._pools, key=_ConnectionPool.get_rank):
                max_count = 1 + (self._is_late(request) and pool.url in request.reusing_urls)
                if list(attempts.values()).count(pool) < max_count:
                    attempts[attempt := pool.submit_request(request)] = pool
                    observe = partial(self._latencies.observe_attempt, request, time.monotonic())
                    attempt.add_done_callback(observe)
                    delay_s = min(self._latencies.get_hedge_delay_s(request), self._timeout_s / 4)
                    yield delay_s + len(request.body or b"") / HEDGE_BYTES_PER_S
                    while not (attempt.done() or self._is_late(request)) and any(
                        is_uploading(each, delay_s) for each in request.posting_connections.copy()
                    ):
                        yield RETRY_DELAY_S  # a copy would compete for the same uplink
            refusals = list(filter(_is_credential_error, errors.values()))
            if 2 * len(refusals) > len(self._pools):
                raise refusals[0]
            yield RETRY_DELAY_S

    def _is_late(self, request: _Request) -> bool:
        return request.deadline - time.monotonic() < self._timeout_s / 2


def _is_status_without_forecast(path: str, content: bytes) -> bool:
    """A replica that is cut off answers with its last known step."""
    return path == "/v1/status" and msgspec.json.decode(content).get("serving") is False


def _is_credential_error(error: Exception) -> bool:
    if isinstance(error, ApiError):
        return error.status in AUTHORIZATION_STATUSES
    return isinstance(error, ssl.SSLCertVerificationError)


def _encode_list(items: Iterable[object]) -> str:
    return ",".join(quote(str(item), safe="") for item in items)
