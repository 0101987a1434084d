"""One machine's CPUs. Serving takes its share first, and the workers use the rest round-robin."""

import math
from collections import deque
from collections.abc import Iterator
from typing import NamedTuple

TIME_SLICE_S = 0.003  # of Linux


class Work(NamedTuple):
    cpu_s: float


Task = Iterator[Work | float]  # a thread: it yields CPU work, or the time until which it sleeps


class Processor:
    def __init__(self, free_cores: float) -> None:
        self.free_cores = free_cores
        self.event_time = math.inf  # at which the running task ends its work or its time slice
        self._queue: deque[tuple[Task, float]] = deque()  # with CPU seconds left; the first runs
        self._slice_s = TIME_SLICE_S  # left to the running task

    def wake_task(self, time: float, task: Task) -> None:
        self._queue.append((task, 0.0))
        if len(self._queue) == 1:
            self.event_time = time

    def run_event(self) -> tuple[float, Task] | None:
        """Call it at `event_time`. Return the task that has gone to sleep, with its wake time."""
        task, remaining_s = self._queue.popleft()
        request = Work(remaining_s) if remaining_s > 0 else next(task)
        if isinstance(request, Work) and self._slice_s > 0:
            run_s = min(request.cpu_s, self._slice_s)
            self._queue.appendleft((task, request.cpu_s - run_s))
            self._slice_s -= run_s
            self.event_time += run_s / self.free_cores
            return None
        self._slice_s = TIME_SLICE_S
        if isinstance(request, Work):
            self._queue.append((task, request.cpu_s))
            return None
        self.event_time = self.event_time if self._queue else math.inf
        return request, task
