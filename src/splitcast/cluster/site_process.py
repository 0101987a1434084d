"""One supervised `splitcast site run` process and its log file."""

import os
import shutil
import signal
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

import psutil

SITE_ARGUMENTS = ["-P", "-m", "splitcast", "site", "run"]
MAX_LOG_BYTES = 2_000_000


def find_site_processes() -> dict[Path, psutil.Process]:
    """Return this user's sites that outlived an earlier supervisor, by site directory."""
    return {
        Path(process.info["cmdline"][-1]): process
        for process in psutil.process_iter(["cmdline", "uids"])
        if (process.info["cmdline"] or [])[1:-1] == SITE_ARGUMENTS
        and process.info["uids"].real == os.getuid()
    }


class SiteProcess:
    def __init__(self, directory: Path, log_path: Path, adopted: psutil.Process | None) -> None:
        self.directory = directory
        self.log_path = log_path
        self._process: subprocess.Popen[bytes] | psutil.Process | None = adopted

    @property
    def pid(self) -> int | None:
        return self._process.pid if self._process else None

    def start(self) -> None:
        """Start the site in its own session and without pipes, so it outlives the supervisor."""
        with self.log_path.open("ab") as log_file:
            self._process = subprocess.Popen(
                [sys.executable, *SITE_ARGUMENTS, str(self.directory)],
                stdin=subprocess.DEVNULL,
                stdout=log_file,
                stderr=log_file,
                start_new_session=True,
            )

    def poll_exit(self) -> str | None:
        """Return the exit status once, after the process has ended."""
        if isinstance(self._process, subprocess.Popen):
            if self._process.poll() is None:
                return None
            exit_status = str(self._process.returncode)
        elif self._process is None:
            return None
        else:
            with suppress(psutil.NoSuchProcess):
                if self._process.is_running() and self._process.status() != psutil.STATUS_ZOMBIE:
                    return None
            exit_status = "unknown"
        self._process = None
        return exit_status

    def send_signal(self, signal_number: signal.Signals) -> None:
        if self._process:
            with suppress(psutil.NoSuchProcess):
                self._process.send_signal(signal_number)

    def rotate_log(self) -> None:
        """Copy and truncate, since the site keeps its descriptor. One old file is kept."""
        with suppress(FileNotFoundError):
            if self.log_path.stat().st_size > MAX_LOG_BYTES:
                shutil.copyfile(self.log_path, f"{self.log_path}.1")
                os.truncate(self.log_path, 0)

    def read_last_log_line(self) -> str:
        return self.log_path.read_text(errors="replace").rstrip().rpartition("\n")[2]
