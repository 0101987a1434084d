"""Signals to a whole site: its server, whose pid is the site's, and the server's descendants."""

import os
from contextlib import suppress

import psutil


def signal_site(pid: int, signal_number: int) -> None:
    """The server comes first, so that it cannot replace a worker that is stopped alone."""
    os.kill(pid, signal_number)
    with suppress(psutil.NoSuchProcess):
        for process in psutil.Process(pid).children(recursive=True):
            process.send_signal(signal_number)
