"""Starts, signals and stops the `site run` process of each site."""

import os
import signal
import subprocess
import threading
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager
from pathlib import Path

from verification.harness.commands import SPLITCAST, start_process
from verification.harness.network import Network
from verification.region import Site, list_replicas
from verification.signals import list_descendants, signal_site, wait_for_exit

KEY_LOG_FILE = "tls-keys.log"


class SiteProcesses:
    def __init__(
        self,
        record_directory: Path,
        network: Network | None = None,
        cpus: str = "",
        source: Path | None = None,
    ) -> None:
        self._log_directory = record_directory / "logs"
        self._log_directory.mkdir(exist_ok=True)
        self._network = network
        self._cpus = cpus
        self._processes: dict[str, subprocess.Popen] = {}
        self._disk_lock = threading.Lock()
        self._killed_names: set[str] = set()  # until their next start
        self._environment = os.environ | {"HARNESS_KEY_LOG": str(record_directory / KEY_LOG_FILE)}
        self.server_counts: dict[str, int] = {}  # by site_id, for `site run --servers`
        self.set_source(source)

    def __enter__(self) -> "SiteProcesses":
        return self

    def __exit__(self, *exception: object) -> None:
        kill_processes(list(self._processes.values()))

    def set_source(self, source: Path | None) -> None:
        """Start sites from the splitcast package in source, or from the installed one."""
        paths = [Path(__file__).parent / "key_log", *([source] if source else [])]
        self._environment["PYTHONPATH"] = os.pathsep.join(map(str, paths))

    def get_process(self, site: Site) -> subprocess.Popen:
        return self._processes[site.name]

    def get_log_path(self, site: Site) -> Path:
        return self._log_directory / f"{site.name}.log"

    @contextmanager
    def hold_disk(self, site: Site) -> Iterator[bool]:
        """Yield False for a killed site, whose state a scenario may be unmounting or deleting.

        `kill_sites` returns only after this context has ended.
        """
        with self._disk_lock:
            yield site.name not in self._killed_names

    def start_sites(self, sites: list[Site]) -> None:
        for site in list_replicas(sites):
            command = ["taskset", "--cpu-list", self._cpus] if self._cpus else []
            command += self._network.get_command_prefix(site.name) if self._network else []
            command += [*SPLITCAST, "site", "run", site.directory]
            if server_count := self.server_counts.get(site.site_id):
                command += ["--servers", server_count]
            # Linux weighs sessions, and each worker starts its own. In one shared session, all
            # servers together would have less weight than ten workers.
            with self.get_log_path(site).open("ab") as log:
                self._processes[site.name] = start_process(
                    *command, stdout=log, stderr=log, env=self._environment, start_new_session=True
                )
            self._killed_names.discard(site.name)

    def kill_sites(self, sites: list[Site]) -> None:
        kill_processes([self.get_process(site) for site in list_replicas(sites)])
        with self._disk_lock:
            self._killed_names.update(site.name for site in list_replicas(sites))

    def pause_sites(self, sites: list[Site]) -> AbstractContextManager[None]:
        return pause_processes([self.get_process(site).pid for site in list_replicas(sites)])


@contextmanager
def pause_processes(pids: list[int], send_signal: Callable = signal_site) -> Iterator[None]:
    for pid in pids:
        send_signal(pid, signal.SIGSTOP)
    try:
        yield
    finally:
        for pid in pids:
            send_signal(pid, signal.SIGCONT)


def kill_processes(processes: list[subprocess.Popen]) -> None:
    """Kill the servers alone, and wait until their workers have ended with them."""
    workers = [worker for process in processes for worker in list_descendants(process.pid)]
    for process in processes:
        process.kill()
    for process in processes:
        process.wait()
    wait_for_exit(workers)
