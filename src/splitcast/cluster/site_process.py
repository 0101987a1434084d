"""Supervised `splitcast site run` processes and their log files."""

import ctypes
import logging
import os
import shutil
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

import psutil

from splitcast.cluster.process_title import COLOCATED_COUNT_VARIABLE, parse_site_directory

LAUNCHER_COMMAND = (sys.executable, "-P", "-m", "splitcast.cli.launcher")
PR_SET_CHILD_SUBREAPER = 36
MAX_LOG_BYTES = 2_000_000
STOP_TIMEOUT_S = 10.0
STOP_POLL_PERIOD_S = 0.1

logger = logging.getLogger(__name__)
_orphaned_group_ids: set[int] = set()  # process groups whose server has exited


def find_site_processes() -> dict[Path, psutil.Process]:
    """Return this user's sites that outlived an earlier supervisor, by site directory."""
    return {
        directory: process
        for process in psutil.process_iter(["cmdline", "uids"])
        if (directory := parse_site_directory(process.info["cmdline"] or []))
        and process.info["uids"].real == os.getuid()
    }


class SiteProcess:
    def __init__(self, directory: Path, log_path: Path) -> None:
        self.directory = directory
        self.log_path = log_path
        self._process: psutil.Process | None = None

    @property
    def pid(self) -> int | None:
        process = self._process  # another thread may reset it
        return process.pid if process else None

    def attach_pid(self, pid: int) -> None:
        with suppress(psutil.NoSuchProcess):
            self._process = psutil.Process(pid)

    def poll_exit(self) -> str | None:
        """Return the exit status once, after the process has ended."""
        if self._process is None:
            return None
        try:
            pid, wait_status = os.waitpid(self._process.pid, os.WNOHANG)
            if not pid:
                return None
            exit_status = str(os.waitstatus_to_exitcode(wait_status))
            _orphaned_group_ids.add(pid)
        except ChildProcessError:  # adopted from an earlier supervisor
            with suppress(psutil.NoSuchProcess):
                if self._process.is_running() and self._process.status() != psutil.STATUS_ZOMBIE:
                    return None
            exit_status = "unknown"
        self._process = None
        return exit_status

    def send_signal(self, signal_number: signal.Signals) -> None:
        """SIGSTOP and SIGCONT reach the worker too. Any other signal is the server's to handle."""
        if self._process:
            with suppress(psutil.NoSuchProcess, ProcessLookupError):
                self._process.send_signal(signal_number)
                if signal_number in (signal.SIGSTOP, signal.SIGCONT):
                    os.killpg(self._process.pid, signal_number)

    def rotate_log(self) -> None:
        """Copy and truncate, since the site keeps its descriptor. One old file is kept."""
        with suppress(FileNotFoundError):
            if self.log_path.stat().st_size > MAX_LOG_BYTES:
                shutil.copyfile(self.log_path, f"{self.log_path}.1")
                os.truncate(self.log_path, 0)

    def read_last_log_line(self) -> str:
        return self.log_path.read_text(errors="replace").rstrip().rpartition("\n")[2]


def reap_orphans() -> None:
    """Collect the exited workers of killed servers, which become children of this process."""
    for group_id in list(_orphaned_group_ids):
        try:
            while os.waitpid(-group_id, os.WNOHANG)[0]:
                pass
        except ChildProcessError:
            _orphaned_group_ids.discard(group_id)


def start_processes(processes: Sequence[SiteProcess], colocated_count: int) -> None:
    """Start the sites as children of this process. Raises OSError unless all were started."""
    # The launcher's children become children of this process when it exits.
    ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
    paths = [path for process in processes for path in (process.directory, process.log_path)]
    # A write to this process's stderr that waits for the disk would block the launcher's start.
    error_reader, error_writer = os.pipe()
    threading.Thread(target=_log_lines, args=(error_reader,), daemon=True).start()
    with open(error_writer, "wb") as error_file:
        launcher = subprocess.run(
            [*LAUNCHER_COMMAND, *paths],
            env=os.environ | {COLOCATED_COUNT_VARIABLE: str(colocated_count)},
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=error_file,
            process_group=0,
        )
    for process, pid in zip(processes, launcher.stdout.split(), strict=False):
        process.attach_pid(int(pid))
    if launcher.returncode:
        raise OSError(f"the site launcher exited with status {launcher.returncode}")


def _log_lines(descriptor: int) -> None:
    with open(descriptor, errors="replace") as file:
        for line in file:
            logger.warning("%s", line.rstrip())


def stop_processes(processes: Sequence[SiteProcess], signals: Sequence[signal.Signals]) -> None:
    """Send each signal in turn to the remaining sites, and wait for them up to STOP_TIMEOUT_S."""
    for signal_number in signals:
        for process in processes:
            process.send_signal(signal_number)
            process.send_signal(signal.SIGCONT)  # a stopped process cannot handle SIGTERM
        deadline = time.monotonic() + STOP_TIMEOUT_S
        while processes and time.monotonic() < deadline:
            time.sleep(STOP_POLL_PERIOD_S)
            processes = [each for each in processes if each.pid and each.poll_exit() is None]
