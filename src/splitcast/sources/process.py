"""The process of one pulled source. Its worker starts it, and kills it when it is no longer needed.

It writes no log, since the messages of its libraries may quote a URL or a header.
"""

import logging
import os
import pickle
import secrets
import signal
import sys
import time
import traceback
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any

from setproctitle import setproctitle

from splitcast.sources.messages import ReadSavedSource, ReportProblems, SourceTask, StoreSubmission
from splitcast.sources.polls import Poll, ProblemTracker, SourceError
from splitcast.sources.pulling import create_poll_message, create_session_message, iterate_polls
from splitcast.system.priority import end_with_parent

RETRY_DELAY_S = 1.0
MAX_UNSTORED_BYTES = 64_000_000  # of the polls that wait in memory while writes fail


def run_source_process(worker_pid: int, descriptor: int) -> None:
    end_with_parent(worker_pid)
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    logging.disable()
    # The worker's other descriptors include the lock on the site's directory.
    os.closerange(3, descriptor)
    os.closerange(descriptor + 1, os.sysconf("SC_OPEN_MAX"))
    with suppress(OSError):  # without memory, the kernel should end this process first
        Path("/proc/self/oom_score_adj").write_text("1000")
    connection = Connection(descriptor)
    task: SourceTask = connection.recv()
    setproctitle(f"splitcast source {task.name} {task.configuration.directory}")
    tracker = ProblemTracker(task.name)

    def call_worker(request: object) -> Any:
        connection.send(request)
        return connection.recv()

    try:
        store_polls(task, call_worker, tracker)
    except Exception as error:  # its message may quote a secret, so only its origin is reported
        frame = traceback.extract_tb(error.__traceback__)[-1]
        message = f"{type(error).__name__} at {Path(frame.filename).name}:{frame.lineno}"
        poll = Poll(errors=[SourceError("source_failed", message)])
        with suppress(OSError, EOFError):
            call_worker(ReportProblems(tracker.observe_poll(poll)))


def store_polls(
    task: SourceTask, call_worker: Callable[[object], Any], tracker: ProblemTracker
) -> None:
    """While writes fail, only a URL without history is polled, since it keeps no reading."""
    assert task.source.pull
    session, settings = secrets.token_hex(8), task.source.pull
    is_transient = settings.url and "since" not in settings.list_placeholders()
    unstored, unstored_bytes = deque[StoreSubmission](), 0
    while not call_worker(session_message := create_session_message(task, session)):
        if is_transient:  # it still precedes the writes of all polls
            unstored.append(session_message)
            break
        time.sleep(RETRY_DELAY_S)
    for poll in iterate_polls(task, call_worker(ReadSavedSource())):
        if request := create_poll_message(task, session, poll):
            unstored.append(request)
        next_poll_time = time.monotonic() + poll.idle_s
        while unstored:
            if call_worker(unstored[0]):
                unstored.popleft()
            elif not is_transient or unstored_bytes > MAX_UNSTORED_BYTES:
                time.sleep(RETRY_DELAY_S)
            elif (delay_s := next_poll_time - time.monotonic()) > 0:
                time.sleep(min(delay_s, RETRY_DELAY_S))
            else:
                unstored_bytes += len(pickle.dumps(request))
                break
        problems = tracker.observe_poll(poll)
        if not unstored:  # otherwise the worker's report of the failed write stays
            unstored_bytes = 0
            call_worker(ReportProblems(problems, poll.idle_s))


if __name__ == "__main__":
    run_source_process(*map(int, sys.argv[1:]))
