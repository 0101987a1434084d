"""Starts `site run` for many sites at the cost of one interpreter start.

The arguments are pairs of a site directory and a log file. This process imports the site's modules,
forks once per pair through up to one worker per CPU, prints each pid on its own line (0 after a
failed fork) and exits. It reads no site's files, so the sites share only code and the pretrained
weights. During an upgrade, a supervisor of the previous release calls it.
"""

import math
import mmap
import os
import signal
import sys
import threading
from typing import NoReturn

from setproctitle import setproctitle

from splitcast.cli.main import SITE_COMMANDS, import_command, main
from splitcast.cluster.process_title import SITE_ARGUMENTS, format_process_title
from splitcast.site.server_main import preload_release

SITES_PER_WORKER = 16  # a fork takes about 5 ms
LOG_OPEN_TIMEOUT_S = 5.0


def launch_sites(directories: list[str], log_paths: list[str]) -> NoReturn:
    import_command(SITE_COMMANDS["run"])
    preload_release()
    site_count = len(directories)
    pids = memoryview(mmap.mmap(-1, 4 * site_count)).cast("i")  # shared with the workers
    exit_pipe = os.pipe()
    worker_count = min(len(os.sched_getaffinity(0)), math.ceil(site_count / SITES_PER_WORKER))
    for first_index in range(worker_count):
        if os.fork() == 0:
            for index in range(first_index, site_count, worker_count):
                pids[index] = _fork_site(directories[index], log_paths[index], *exit_pipe)
            os._exit(0)
    wait_statuses = [os.wait()[1] for _ in range(worker_count)]
    print(*pids, sep="\n", flush=True)
    os._exit(any(wait_statuses))  # the interpreter's finalization would delay the sites


def _fork_site(directory: str, log_path: str, exit_reader: int, exit_writer: int) -> int:
    if pid := os.fork():
        return pid
    os.close(exit_writer)
    _detach_process(directory, log_path)
    os.read(exit_reader, 1)  # waits for the launcher to exit, which starting sites would delay
    os.close(exit_reader)
    sys.argv[1:] = [*SITE_ARGUMENTS, directory]
    main()
    sys.exit()


def _detach_process(directory: str, log_path: str) -> None:
    """Leave the process group and the pipes of the supervisor, so that the site can outlive it.

    The sites keep its session, in which the scheduler puts every server before every worker.
    """
    os.setpgid(0, 0)
    signal.signal(signal.SIGHUP, signal.SIG_IGN)  # sent to a paused group whose parent ends
    setproctitle(format_process_title(directory))
    supervisor_stderr = os.dup(sys.stderr.fileno())
    _redirect_output(os.devnull)
    opener = threading.Thread(target=_open_log, args=(log_path, supervisor_stderr), daemon=True)
    opener.start()
    opener.join(LOG_OPEN_TIMEOUT_S)


def _open_log(log_path: str, supervisor_stderr: int) -> None:
    """The site starts even if the log's disk is stalled, full or failed."""
    with open(supervisor_stderr, "w") as error_file:
        try:
            os.makedirs(os.path.dirname(os.path.abspath(log_path)), exist_ok=True)
            _redirect_output(log_path)
        except OSError as error:
            print(f"a site runs without its log {log_path}: {error}", file=error_file)


def _redirect_output(path: str) -> None:
    with open(path, "ab") as file:
        for stream in (sys.stdout, sys.stderr):
            os.dup2(file.fileno(), stream.fileno())


if __name__ == "__main__":
    launch_sites(sys.argv[1::2], sys.argv[2::2])
