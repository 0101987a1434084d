"""The process of one pulled source. Its worker starts it, and kills it when it is no longer needed.

It writes no log, since the messages of its libraries may quote a URL or a header.
"""

import logging
import os
import secrets
import signal
import sys
import time
import traceback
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
    tracker, session = ProblemTracker(task.name), secrets.token_hex(8)

    def call_worker(request: object) -> Any:
        connection.send(request)
        return connection.recv()

    def store_submission(message: StoreSubmission) -> None:
        while not call_worker(message):
            time.sleep(RETRY_DELAY_S)

    try:
        store_submission(create_session_message(task, session))
        for poll in iterate_polls(task, call_worker(ReadSavedSource())):
            if request := create_poll_message(task, session, poll):
                store_submission(request)
            call_worker(ReportProblems(tracker.observe_poll(poll), poll.idle_s))
    except Exception as error:  # its message may quote a secret, so only its origin is reported
        frame = traceback.extract_tb(error.__traceback__)[-1]
        message = f"{type(error).__name__} at {Path(frame.filename).name}:{frame.lineno}"
        poll = Poll(errors=[SourceError("source_failed", message)])
        with suppress(OSError, EOFError):
            call_worker(ReportProblems(tracker.observe_poll(poll)))


if __name__ == "__main__":
    run_source_process(*map(int, sys.argv[1:]))
