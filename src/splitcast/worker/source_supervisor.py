"""Runs a process for each pulled source while this worker is its site's trainer."""

import logging
import os
import signal
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import TYPE_CHECKING, NamedTuple, cast

from splitcast.errors import SplitcastError
from splitcast.ingest.samples.source import read_saved_descriptions
from splitcast.ingest.service import ReadingService
from splitcast.release import spawn_module
from splitcast.schema.problems import Problem
from splitcast.settings.site_configuration import SiteConfiguration
from splitcast.sources.messages import (
    PROCESS_MODULE,
    ReadSavedSource,
    ReportProblems,
    SourceTask,
    StoreSubmission,
)
from splitcast.storage.readings.operations import OperationResult

if TYPE_CHECKING:
    from multiprocessing.connection import Connection

CHECK_PERIOD_S = 0.5
MIN_RESTART_DELAY_S, MAX_RESTART_DELAY_S = 0.5, 60.0
HANG_MARGIN_S = 20.0  # beyond the waits for a site table and for a reply
MAX_COMPUTING_S = 3600.0  # without a message

logger = logging.getLogger(__name__)


class SourceHost(NamedTuple):
    """What the sources need of their worker. Any thread may call the functions."""

    service: ReadingService
    get_configuration: Callable[[], SiteConfiguration]
    is_trainer: Callable[[], bool]
    reload_configuration: Callable[[], object]  # until `get_configuration` has all changes
    store_submission: Callable[[StoreSubmission], OperationResult]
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


class _Watchdog:
    """Finds a process that neither sends a message nor computes for longer than it may wait.

    It counts its own checks, and so none of the time in which the whole site is paused.
    """

    def __init__(self, pid: int, timeout_s: float) -> None:
        self._path, self._max_wait_s = Path(f"/proc/{pid}/task/{pid}/stat"), 2 * timeout_s
        self._cpu_ticks: list[bytes] = []  # of the main thread, as a keepalive has another
        self._waiting_s = self._silent_s = 0.0

    def observe_message(self, idle_s: float) -> None:
        self._waiting_s = self._silent_s = -idle_s

    def observe_silence(self) -> bool:
        """Call it after each CHECK_PERIOD_S without a message. Return whether the process hangs."""
        self._silent_s += CHECK_PERIOD_S
        self._waiting_s += CHECK_PERIOD_S
        if self._waiting_s > 0:
            cpu_ticks = self._path.read_bytes().rpartition(b")")[2].split()[11:13]
            if cpu_ticks != self._cpu_ticks:
                self._cpu_ticks, self._waiting_s = cpu_ticks, 0.0
        is_blocked = self._waiting_s > self._max_wait_s + HANG_MARGIN_S
        return is_blocked or self._silent_s > self._max_wait_s + MAX_COMPUTING_S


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
            except Exception:  # such as the end of the process, or a lack of memory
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

        assert task.source.pull
        connection, child_connection = Pipe()
        with connection:
            with child_connection:
                os.set_inheritable(descriptor := child_connection.fileno(), True)
                pid = spawn_module(PROCESS_MODULE, [str(os.getpid()), str(descriptor)], [])
            try:
                connection.send(task)
                self._answer_messages(connection, task, _Watchdog(pid, task.source.pull.timeout))
            finally:
                os.kill(pid, signal.SIGKILL)
                os.waitpid(pid, 0)

    def _answer_messages(
        self, connection: "Connection", task: SourceTask, watchdog: _Watchdog
    ) -> None:
        """A message that is left without a reply is not acknowledged to its broker."""
        while self._is_current(task):
            if not connection.poll(CHECK_PERIOD_S):
                if watchdog.observe_silence():
                    self._report_failure("its process has hung", "the site starts it again")
                    raise TimeoutError
                continue
            idle_s, reply = 0.0, cast(object, None)
            match message := connection.recv():
                case ReadSavedSource():
                    reply = self._host.service.read_saved_source(self._source_name)
                case ReportProblems():
                    self._reported_problems, idle_s = message.problems, message.idle_s
                    self._set_problems(message.problems)
                case StoreSubmission():
                    if (reply := self._store_submission(task, message)) is None:
                        return
            connection.send(reply)
            watchdog.observe_message(idle_s)

    def _store_submission(self, task: SourceTask, message: StoreSubmission) -> bool | None:
        """Return whether it is durable, or None if the task or its session is outdated."""
        pull = message.pull._replace(aliases=task.configuration.detector_aliases)
        try:
            if message.drops_rows:
                self._host.reload_configuration()
            if not self._is_current(task):
                return None
            if self._host.store_submission(message._replace(pull=pull)).is_conflict:
                return None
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
    configuration, manifest = task.configuration, task.configuration.manifest
    detectors = manifest.sites[configuration.site_id].detectors
    return task.source, manifest.parameters, detectors, configuration.detector_aliases
