"""The process of one pulled source. Its worker starts it, and kills it when it is no longer needed.

It writes no log, since the messages of its libraries may quote a URL or a header.
"""

import logging
import os
import signal
import sys
import time
import traceback
from contextlib import suppress
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any

from setproctitle import setproctitle

from splitcast.sources.messages import FindPosition, ReportProblems, SourceTask, StoreSubmission
from splitcast.sources.polls import Poll, ProblemTracker, SourceError
from splitcast.sources.pulling import iterate_polls, merge_results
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
    tracker, reported = ProblemTracker(task.name), None

    def call_worker(request: object) -> Any:
        connection.send(request)
        return connection.recv()

    try:
        for poll in iterate_polls(task, lambda: call_worker(FindPosition())):
            if poll.results and (submission := merge_results(poll)).contents:
                while not call_worker(StoreSubmission(submission, poll.source_time)):
                    time.sleep(RETRY_DELAY_S)
            if (problems := tracker.observe_poll(poll)) != reported:
                call_worker(ReportProblems(reported := problems))
    except Exception as error:  # its message may quote a secret, so only its origin is reported
        frame = traceback.extract_tb(error.__traceback__)[-1]
        message = f"{type(error).__name__} at {Path(frame.filename).name}:{frame.lineno}"
        poll = Poll(errors=[SourceError("source_failed", message)])
        with suppress(OSError, EOFError):
            call_worker(ReportProblems(tracker.observe_poll(poll)))


if __name__ == "__main__":
    run_source_process(*map(int, sys.argv[1:]))
