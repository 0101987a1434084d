"""Signals and limits for a whole site: its main server, which has its pid, and its children."""

import os
import time
from contextlib import suppress
from glob import glob

import psutil

EXIT_TIMEOUT_S = 60.0


def list_descendants(pid: int) -> list[psutil.Process]:
    """Unlike psutil's `children`, this reads no other process's entry, of which there are 800."""
    descendants = []
    # Each thread has its own children, and those of the main thread come first.
    for path in sorted(glob(f"/proc/{pid}/task/*/children"), key=lambda x: f"task/{pid}/" not in x):
        with suppress(OSError), open(path) as file:
            for child_pid in map(int, file.read().split()):
                with suppress(psutil.NoSuchProcess):
                    descendants += [psutil.Process(child_pid), *list_descendants(child_pid)]
    return descendants


def is_extra_server(process: psutil.Process) -> bool:
    with suppress(psutil.NoSuchProcess):
        return " ".join(process.cmdline()).startswith("splitcast server")
    return False


def signal_site(pid: int, signal_number: int) -> None:
    """The server comes first, so that it cannot replace a worker that is stopped alone."""
    descendants = list_descendants(pid)
    os.kill(pid, signal_number)
    for process in {*descendants, *list_descendants(pid)}:
        with suppress(psutil.NoSuchProcess):
            process.send_signal(signal_number)


def set_site_limit(pid: int, resource_number: int, limits: tuple[int, int]) -> None:
    for process in (psutil.Process(pid), *list_descendants(pid)):
        with suppress(psutil.NoSuchProcess):
            process.rlimit(resource_number, limits)


def wait_for_exit(processes: list[psutil.Process]) -> None:
    """An orphan has ended once it is a zombie without other threads, whoever reaps it."""
    deadline = time.monotonic() + EXIT_TIMEOUT_S
    for process in processes:
        with suppress(psutil.NoSuchProcess):
            while process.status() != psutil.STATUS_ZOMBIE or process.num_threads() > 1:
                if time.monotonic() > deadline:
                    raise TimeoutError(f"process {process.pid} has outlived its server")
                time.sleep(0.01)
