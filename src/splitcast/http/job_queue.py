"""A bounded queue of the requests that the event loop does not answer itself.

Jobs wait here, and not in the worker, so that one whose timeout has expired never starts. If it has
started, no job of this queue or a linked one starts until it ends, so it cannot overwrite what its
client sends after the 503.
Clients are served round-robin, so that one client's backlog delays another by a single job.
In a lasting overload, each job would start just before its timeout, and none would succeed. So once
a started job has expired, those that have waited long are dropped in favor of newer ones.
"""

import asyncio
import math
from collections.abc import Callable, Hashable
from functools import partial
from http import HTTPStatus
from typing import NamedTuple

from splitcast.http.large_response import LargeResponse
from splitcast.http.responses import RETRY_HEADER, HttpError, encode_error_response

MAX_QUEUED_JOBS = 1024
MAX_QUEUED_BYTES = 16 * 1024 * 1024
OVERLOAD_WAIT_SHARE = 0.5  # of the timeout, for which a job may wait in an overload

# A function is called when its response can be written at once. None repeats the request.
JobResult = bytes | Callable[[], bytes | LargeResponse | None]
StartJob = Callable[[], asyncio.Future[JobResult]]


class _WaitingJob(NamedTuple):
    client: Hashable
    byte_count: int
    queue_time: float  # of the event loop


class JobQueue:
    """Owns the waiting jobs of one kind, by client, and the timeout of each."""

    def __init__(self, name: str, timeout_s: float, max_running_count: int = 1) -> None:
        self._name = name
        self._linked_queues = [self]
        self._timeout_s = timeout_s
        self._max_running_count = max_running_count
        self._running_responses: set[asyncio.Future[JobResult]] = set()
        self._jobs_by_client: dict[Hashable, dict[asyncio.Future[JobResult], StartJob]] = {}
        self._waiting_jobs: dict[asyncio.Future[JobResult], _WaitingJob] = {}
        self._overload_end = -math.inf  # one timeout after a started job has last expired

    def link_queue(self, other: "JobQueue") -> None:
        """Declare that the jobs of both queues write to the same store."""
        self._linked_queues.append(other)
        other._linked_queues.append(self)

    def submit_job(
        self, start_job: StartJob, byte_count: int, client: Hashable, elapsed_s: float = 0.0
    ) -> asyncio.Future[JobResult]:
        """Return a future of the job's response, or of an error response after the timeout.

        `elapsed_s` of the timeout have already passed in another process.
        """
        if elapsed_s >= self._timeout_s:
            raise self._build_timeout_error()
        queued_bytes = byte_count + sum(job.byte_count for job in self._waiting_jobs.values())
        if len(self._waiting_jobs) >= MAX_QUEUED_JOBS or queued_bytes > MAX_QUEUED_BYTES:
            raise self._build_error("queue is full")
        loop = asyncio.get_running_loop()
        response: asyncio.Future[JobResult] = loop.create_future()
        timer = loop.call_later(self._timeout_s - elapsed_s, self._expire_job, response)
        response.add_done_callback(lambda _: timer.cancel())
        self._jobs_by_client.setdefault(client, {})[response] = start_job
        self._waiting_jobs[response] = _WaitingJob(client, byte_count, loop.time() - elapsed_s)
        self._start_jobs()
        return response

    def discard_jobs(self) -> None:
        self._jobs_by_client.clear()
        self._waiting_jobs.clear()

    def _build_error(self, cause: str) -> HttpError:
        message = (
            f"the {self._name} {cause}: the disk is stalled or the site is overloaded; "
            "the request is not confirmed and can be repeated safely"
        )
        return HttpError(HTTPStatus.SERVICE_UNAVAILABLE, message, RETRY_HEADER)

    def _build_timeout_error(self) -> HttpError:
        return self._build_error(f"timeout of {self._timeout_s:g} s expired")

    def _expire_job(self, response: asyncio.Future[JobResult]) -> None:
        self._remove_waiting_job(response)
        if response in self._running_responses:
            self._overload_end = response.get_loop().time() + self._timeout_s
        if not response.done():
            response.set_result(encode_error_response(self._build_timeout_error()))

    def _remove_waiting_job(self, response: asyncio.Future[JobResult]) -> None:
        if job := self._waiting_jobs.pop(response, None):
            del self._jobs_by_client[job.client][response]

    def _drop_old_jobs(self) -> None:
        """They get their error response at their timeout."""
        if (now := asyncio.get_running_loop().time()) < self._overload_end:
            oldest_time = now - OVERLOAD_WAIT_SHARE * self._timeout_s
            old = [key for key, job in self._waiting_jobs.items() if job.queue_time < oldest_time]
            if len(old) < len(self._waiting_jobs):
                for response in old:
                    self._remove_waiting_job(response)

    def _can_start_job(self) -> bool:
        return len(self._running_responses) < self._max_running_count and not any(
            response.done()
            for queue in self._linked_queues
            for response in queue._running_responses
        )

    def _start_jobs(self) -> None:
        while self._jobs_by_client and self._can_start_job():
            self._drop_old_jobs()
            client = next(iter(self._jobs_by_client))
            if jobs := self._jobs_by_client.pop(client):
                self._jobs_by_client[client] = jobs
                response = next(iter(jobs))
                start_job = jobs.pop(response)
                del self._waiting_jobs[response]
                self._running_responses.add(response)
                start_job().add_done_callback(partial(self._finish_job, response, start_job))

    def _finish_job(
        self,
        response: asyncio.Future[JobResult],
        start_job: StartJob,
        job: asyncio.Future[JobResult],
    ) -> None:
        """`start_job` has kept the request's body open while the worker read it."""
        self._running_responses.remove(response)
        if not job.cancelled():
            error = job.exception()
            if not response.done():
                response.set_result(encode_error_response(error) if error else job.result())
        for queue in self._linked_queues:
            queue._start_jobs()
