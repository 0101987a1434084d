"""Runs a process for each pulled source while this worker is its site's trainer."""

import logging
import os
import signal
import threading
import time
from collections.abc import Callable
from typing import TYPE_CHECKING, NamedTuple

from splitcast.errors import SplitcastError
from splitcast.ingest.samples.source import read_saved_descriptions
from splitcast.ingest.service import ReadingService
from splitcast.release import spawn_module
from splitcast.schema.problems import Problem
from splitcast.settings.site_configuration import SiteConfiguration
from splitcast.sources.messages import (
    PROCESS_MODULE,
    FindPosition,
    ReportProblems,
    SourceTask,
    StoreSubmission,
)

if TYPE_CHECKING:
    from multiprocessing.connection import Connection

CHECK_PERIOD_S = 0.5
MIN_RESTART_DELAY_S, MAX_RESTART_DELAY_S = 0.5, 60.0

logger = logging.getLogger(__name__)


class SourceHost(NamedTuple):
    """What the sources need of their worker. Any thread may call the functions."""

    service: ReadingService
    get_configuration: Callable[[], SiteConfiguration]
    is_trainer: Callable[[], bool]
    store_submission: Callable[[str, StoreSubmission], object]  # with the source's name
    notice_problems: Callable[[], object]  # called after they have changed


class SourceSupervisor:
    """Has one thread per pulled source, and so none at most sites."""

    def __init__(self, host: SourceHost) -> None:
        self._host = host
        self._threads: dict[str, _SourceThread] = {}
        self._check_time = 0.0

    def start_sources(self) -> None:
        """Call it regularly. It acts once per CHECK_PERIOD_S, and a thread ends by itself."""
        if (now := time.monotonic()) < self._check_time:
            return
        self._check_time = now + CHECK_PERIOD_S
        threads = {name: item for name, item in self._threads.items() if item.is_alive()}
        for name in _list_tasks(self._host).keys() - threads.keys():
            threads[name] = _SourceThread(self._host, name)
            threads[name].start()
        self._threads = threads

    def list_problems(self) -> list[Problem]:
        return [problem for thread in self._threads.values() for problem in thread.problems]


class _SourceThread(threading.Thread):
    """Starts and restarts the process of one source, and answers its messages.

    The kernel kills the process when this thread or the worker ends.
    """

    def __init__(self, host: SourceHost, source_name: str) -> None:
        super().__init__(name="source", daemon=True)
        self._host, self._source_name = host, source_name
        self.problems: list[Problem] = []
        self._reported_problems: list[Problem] = []  # by the process

    def run(self) -> None:
        delay_s = MIN_RESTART_DELAY_S
        while task := _list_tasks(self._host).get(self._source_name):
            start_time = time.monotonic()
            try:
                self._run_process(task)
            except (OSError, EOFError, SplitcastError):
                if not any(problem.code == "source_failed" for problem in self.problems):
                    self._report_failure("its process has ended", "the site starts it again")
                was_stable = time.monotonic() - start_time > MAX_RESTART_DELAY_S
                delay_s = (
                    MIN_RESTART_DELAY_S if was_stable else min(2 * delay_s, MAX_RESTART_DELAY_S)
                )
                restart_time = time.monotonic() + delay_s
                while self._is_current(task) and time.monotonic() < restart_time:
                    time.sleep(CHECK_PERIOD_S)
        self._set_problems([])

    def _run_process(self, task: SourceTask) -> None:
        """Return when `task` is outdated. Raise EOFError or OSError if the process ends."""
        from multiprocessing.connection import Pipe  # most sites never need it

        connection, child_connection = Pipe()
        with connection:
            with child_connection:
                os.set_inheritable(descriptor := child_connection.fileno(), True)
                pid = spawn_module(PROCESS_MODULE, [str(os.getpid()), str(descriptor)], [])
            try:
                connection.send(task)
                while self._is_current(task):
                    if connection.poll(CHECK_PERIOD_S):
                        self._answer_message(connection)
            finally:
                os.kill(pid, signal.SIGKILL)
                os.waitpid(pid, 0)

    def _answer_message(self, connection: "Connection") -> None:
        match message := connection.recv():
            case FindPosition():
                connection.send(self._host.service.find_source_position(self._source_name))
            case ReportProblems():
                self._reported_problems = message.problems
                self._set_problems(message.problems)
                connection.send(None)
            case StoreSubmission():
                connection.send(self._store_submission(message))

    def _store_submission(self, message: StoreSubmission) -> bool:
        try:
            self._host.store_submission(self._source_name, message)
        except (SplitcastError, OSError) as error:
            self._report_failure(f"its readings were not stored: {error}", "the site keeps trying")
            return False
        self._set_problems(self._reported_problems)
        return True

    def _is_current(self, task: SourceTask) -> bool:
        current = _list_tasks(self._host).get(self._source_name)
        if current is None or current.configuration is task.configuration:
            return current is not None
        return _list_parser_inputs(current) == _list_parser_inputs(task)

    def _report_failure(self, message: str, remedy: str) -> None:
        name = self._source_name
        self._set_problems(
            [Problem("source_failed", "warning", f"source {name}: {message}", remedy, name)]
        )

    def _set_problems(self, problems: list[Problem]) -> None:
        known_codes = {problem.code for problem in self.problems}
        for problem in problems:
            if problem.code not in known_codes and problem.severity != "info":
                logger.warning(problem.message, extra={"code": problem.code})
        if problems != self.problems:
            self.problems = problems
            self._host.notice_problems()


def _list_tasks(host: SourceHost) -> dict[str, SourceTask]:
    configuration = host.get_configuration()
    sources = configuration.documents.get(read_saved_descriptions, {}) if host.is_trainer() else {}
    return {key: SourceTask(key, item, configuration) for key, item in sources.items() if item.pull}


def _list_parser_inputs(task: SourceTask) -> tuple[object, ...]:
    """Return what a source's process uses. After a change, it starts again and reads everything."""
    manifest = task.configuration.manifest
    return task.source, manifest.parameters, manifest.sites[task.configuration.site_id].detectors
