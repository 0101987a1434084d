"""A bounded queue of blocking jobs, run in order on one daemon thread.

ThreadPoolExecutor does not fit: its queue is unbounded, and it joins its threads at exit, so a
stalled disk would prevent the process from terminating.
"""

import asyncio
import threading
from collections.abc import Callable
from contextlib import suppress
from http import HTTPStatus

from splitcast.api.responses import RETRY_HEADER, HttpError, encode_error_response

MAX_QUEUED_JOBS = 1024
MAX_QUEUED_BYTES = 16 * 1024 * 1024


class BackgroundWorker:
    def __init__(self, name: str, timeout_s: float) -> None:
        self._name = name
        self._timeout_s = timeout_s
        self._condition = threading.Condition()
        self._jobs: dict[asyncio.Future[bytes], tuple[Callable[[], bytes], int]] = {}
        self._is_stopped = False
        self._thread = threading.Thread(target=self._run_jobs, name=name, daemon=True)

    def submit_job(self, job: Callable[[], bytes], byte_count: int = 0) -> asyncio.Future[bytes]:
        """Return a future of the job's response, or of an error response after the timeout."""
        loop = asyncio.get_running_loop()
        future: asyncio.Future[bytes] = loop.create_future()
        with self._condition:
            queued_bytes = byte_count + sum(size for _, size in self._jobs.values())
            if len(self._jobs) >= MAX_QUEUED_JOBS or queued_bytes > MAX_QUEUED_BYTES:
                raise self._build_error("queue is full")
            self._jobs[future] = job, byte_count
            self._condition.notify()
        if self._thread.ident is None:
            self._thread.start()
        timer = loop.call_later(self._timeout_s, self._expire_job, future)
        future.add_done_callback(lambda _: timer.cancel())
        return future

    def stop(self) -> None:
        """Discard the queued jobs, without waiting for the running job."""
        with self._condition:
            self._is_stopped = True
            self._condition.notify()

    def _build_error(self, cause: str) -> HttpError:
        message = (
            f"the {self._name} {cause}: the disk is stalled or the site is overloaded; "
            "the request is not confirmed and can be repeated safely"
        )
        return HttpError(HTTPStatus.SERVICE_UNAVAILABLE, message, RETRY_HEADER)

    def _expire_job(self, future: asyncio.Future[bytes]) -> None:
        with self._condition:
            self._jobs.pop(future, None)
        error = self._build_error(f"timeout of {self._timeout_s:g} s expired")
        _resolve_future(future, encode_error_response(error))

    def _run_jobs(self) -> None:
        while not self._is_stopped:
            self._run_next_job()  # a separate frame, so that the job's body is freed afterwards

    def _run_next_job(self) -> None:
        with self._condition:
            self._condition.wait_for(lambda: self._jobs or self._is_stopped)
            if self._is_stopped:
                return
            future = next(iter(self._jobs))
            job, _ = self._jobs.pop(future)
        try:
            response = job()
        except Exception as error:
            response = encode_error_response(error)
        with suppress(RuntimeError):  # the loop was closed while the job ran
            future.get_loop().call_soon_threadsafe(_resolve_future, future, response)


def _resolve_future(future: asyncio.Future[bytes], response: bytes) -> None:
    if not future.done():
        future.set_result(response)
