"""The worker pool for per-site set-up tasks (journal/region-creation.md)."""

import multiprocessing
import os
from concurrent.futures import Executor, ProcessPoolExecutor, ThreadPoolExecutor

WORKERS_PER_CPU = 2  # a worker waits for fsync for a third to a half of its time
MIN_TASKS_PER_PROCESS = 8  # starting a process costs about as much as one task


def create_worker_pool(task_count: int) -> Executor:
    worker_count = WORKERS_PER_CPU * len(os.sched_getaffinity(0))
    process_count = min(worker_count, task_count // MIN_TASKS_PER_PROCESS)
    if process_count < 2:
        return ThreadPoolExecutor(worker_count)
    return ProcessPoolExecutor(process_count, multiprocessing.get_context("spawn"))
