"""Starts `site run` for many sites at the cost of one interpreter start.

The arguments are pairs of a site directory and a log file. This process imports the site's modules,
forks once per pair, prints each pid on its own line and exits. It reads no site's files, so the
sites share only code.
"""

import os
import sys

from setproctitle import setproctitle

from splitcast.cli.main import SITE_COMMANDS, import_command, main
from splitcast.cluster.process_title import SITE_ARGUMENTS, format_process_title


def launch_sites(directories: list[str], log_paths: list[str]) -> None:
    import_command(SITE_COMMANDS["run"])
    exit_reader, exit_writer = os.pipe()
    for directory, log_path in zip(directories, log_paths, strict=True):
        if pid := os.fork():
            print(pid, flush=True)
            continue
        os.close(exit_writer)
        _detach_process(directory, log_path)
        os.read(exit_reader, 1)  # waits for the launcher to exit, which starting sites would delay
        os.close(exit_reader)
        sys.argv[1:] = [*SITE_ARGUMENTS, directory]
        main()


def _detach_process(directory: str, log_path: str) -> None:
    """Leave the session and the pipes of the supervisor, so that the site can outlive it."""
    os.setsid()
    setproctitle(format_process_title(directory))
    with open(log_path, "ab") as log_file:
        for stream in (sys.stdout, sys.stderr):
            os.dup2(log_file.fileno(), stream.fileno())


if __name__ == "__main__":
    launch_sites(sys.argv[1::2], sys.argv[2::2])
