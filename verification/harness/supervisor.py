"""Runs the sites under one `cluster up`, for the scenarios that pause or kill sites."""

import signal
import time
from pathlib import Path

import psutil

from verification.harness.commands import SPLITCAST, start_process
from verification.harness.processes import SiteProcesses
from verification.region import Site, read_inventory


class SupervisedProcess(psutil.Process):
    """Has the methods of subprocess.Popen that the harness uses."""

    def poll(self) -> int | None:
        return None if self.is_running() else -1

    def wait(self) -> None:
        """Wait for the exit of all threads. Only the supervisor can reap the process."""
        while self.status() != psutil.STATUS_ZOMBIE or self.num_threads() > 1:
            time.sleep(0.01)


class SupervisedProcesses(SiteProcesses):
    """The supervisor is suspended from kill_sites until start_sites, which times the restart."""

    def __init__(self, region_directory: Path, cpus: str) -> None:
        super().__init__(region_directory)  # the supervisor writes to the same log paths
        self._inventory_path = region_directory / "cluster.json"
        command = ["taskset", "--cpu-list", cpus, *SPLITCAST, "cluster", "up", region_directory]
        with (region_directory / "supervisor.log").open("ab") as log:
            self._supervisor = start_process(*command, stdout=log, stderr=log)

    def __exit__(self, *exception: object) -> None:
        self._supervisor.terminate()
        self._supervisor.send_signal(signal.SIGCONT)
        self._supervisor.wait()

    def get_process(self, site: Site) -> SupervisedProcess:
        if site.site_id not in self._processes:
            for site_id, entry in read_inventory([self._inventory_path]).items():
                if entry["pid"]:
                    self._processes.setdefault(site_id, SupervisedProcess(entry["pid"]))
        return self._processes[site.site_id]

    def start_sites(self, sites: list[Site]) -> None:
        self._supervisor.send_signal(signal.SIGCONT)
        self._killed_names.clear()

    def kill_sites(self, sites: list[Site]) -> None:
        self._supervisor.send_signal(signal.SIGSTOP)
        super().kill_sites(sites)
        for site in sites:
            del self._processes[site.site_id]
