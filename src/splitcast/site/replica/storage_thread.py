"""The thread that does a replica's disk work, in order, so that no lease waits for a disk."""

import asyncio
import logging
import queue
import time
from collections.abc import Callable
from contextlib import suppress
from typing import Any, TypeVar

from splitcast.errors import StorageError, WorkerUnavailableError

RETRY_DELAY_S = 1.0
WORKER_RETRY_DELAY_S = 0.1

Result = TypeVar("Result")

logger = logging.getLogger(__name__)


class StorageThread:
    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        self.error: str | None = None  # of the job that is being repeated
        self._loop = loop
        self._jobs: queue.SimpleQueue[tuple[Callable[[], Any], Callable[[Any], object]]]
        self._jobs = queue.SimpleQueue()

    def submit_job(self, job: Callable[[], Result], callback: Callable[[Result], object]) -> None:
        """Repeat `job` until it succeeds, then pass its result to `callback` on the event loop."""
        self._jobs.put((job, callback))

    async def run_job(self, job: Callable[[], Result]) -> Result:
        future: asyncio.Future[Result] = self._loop.create_future()
        self.submit_job(job, lambda result: None if future.done() else future.set_result(result))
        return await future

    def run_jobs(self) -> None:
        while True:
            self._run_next_job()  # a separate frame, so that the job's data is freed afterwards

    def _run_next_job(self) -> None:
        job, callback = self._jobs.get()
        while True:
            try:
                result = job()
                break
            except WorkerUnavailableError:
                time.sleep(WORKER_RETRY_DELAY_S)
            except (StorageError, OSError) as error:
                if self.error is None:
                    logger.error("replica storage failed", extra={"cause": str(error)})
                self.error = str(error)
                time.sleep(RETRY_DELAY_S)
        self.error = None
        with suppress(RuntimeError):  # the loop was closed while the job ran
            self._loop.call_soon_threadsafe(callback, result)
