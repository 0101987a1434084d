"""Starts, restarts and stops the sites of a region directory. Sites never depend on it."""

import fcntl
import logging
import signal
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import IO

import xxhash

from splitcast.cluster.inventory import (
    INVENTORY_FILE,
    REPLICAS_DIRECTORY,
    ClusterSite,
    update_inventory,
    watch_sites,
)
from splitcast.cluster.site_process import (
    SiteProcess,
    find_site_processes,
    reap_orphans,
    start_processes,
    stop_processes,
)
from splitcast.errors import InputError

LOG_DIRECTORY = "logs"
POLL_PERIOD_S = 0.1
MIN_MAINTENANCE_PERIOD_S = 2.0
MAX_SCAN_RATE = 50  # sites per second; each costs about 0.5 ms of CPU time
READ_TIMEOUT_S = 1.0  # by which one stalled site directory delays the others
MIN_RESTART_DELAY_S = 0.1
MAX_RESTART_DELAY_S = 5.0  # also the uptime after which the delay is reset

logger = logging.getLogger(__name__)


@dataclass
class _ExitCause:
    """Reads the site's log in the thread that formats the message, since its disk may stall."""

    process: SiteProcess

    def __str__(self) -> str:
        try:
            return f": {self.process.read_last_log_line()}"
        except OSError as error:
            return f"; its log is unreadable: {error}"


@dataclass
class SupervisedSite:
    """A site, or one of its replicas."""

    name: str
    process: SiteProcess
    start_time: float = 0.0  # monotonic; in the future while a restart is pending
    restart_delay_s: float = MIN_RESTART_DELAY_S
    # True at first, and after an error that can be the directory lock: the launcher of a killed
    # supervisor may have forked the site after this supervisor started.
    may_be_running: bool = True

    def handle_exit(self, restart: bool) -> None:
        now = time.monotonic()
        if (exit_status := self.process.poll_exit()) is not None:
            if now - self.start_time > MAX_RESTART_DELAY_S:
                self.restart_delay_s = MIN_RESTART_DELAY_S
            self.start_time = now + self.restart_delay_s if restart else float("inf")
            self.restart_delay_s = min(2 * self.restart_delay_s, MAX_RESTART_DELAY_S)
            self.may_be_running = exit_status == "1"
            cause = _ExitCause(self.process) if exit_status == "1" else ""
            logger.warning("site %s exited with status %s%s", self.name, exit_status, cause)


class Supervisor:
    """Owns the processes of one host's sites, their logs and their entries in cluster.json."""

    def __init__(self, directory: Path, host: str | None, restart: bool) -> None:
        self._directory = directory
        self._host = host
        self._restart = restart
        self._replicas_directory = directory.resolve() / REPLICAS_DIRECTORY
        self._watchers = watch_sites(directory, host, READ_TIMEOUT_S)
        self._descriptions = {
            each.site_id: each.description for each in self._watchers if each.description
        }
        self._written_inventory: object = None
        self._logged_errors: dict[str, list[str]] = {}  # by subject
        self._sites: list[SupervisedSite] = []

    def run(self, is_stop_requested: Callable[[], bool]) -> None:
        """After an exception the sites keep running, as they do if this process is killed."""
        with (self._directory / ".supervisor.lock").open("a") as lock_file:
            for description in self._descriptions.values():
                self._add_replicas(description, lock_file)
            logger.info(
                "supervising %d sites; addresses and tokens: %s; logs: %s",
                len(self._descriptions),
                self._directory / INVENTORY_FILE,
                self._directory / LOG_DIRECTORY,
            )
            # Files are accessed in other threads, so that a stalled disk delays no restart.
            period_s = max(MIN_MAINTENANCE_PERIOD_S, len(self._watchers) / MAX_SCAN_RATE)
            _start_periodic_task(self._scan_sites, period_s, is_stop_requested)
            _start_periodic_task(self._rotate_logs, period_s, is_stop_requested)
            self._start_due_sites()  # so that the first inventory has the pids
            writer = _start_periodic_task(self._write_inventory, POLL_PERIOD_S, is_stop_requested)
            while not is_stop_requested():
                self._apply_descriptions(lock_file)
                self._visit_sites(lambda site: site.handle_exit(self._restart))
                reap_orphans()
                self._start_due_sites()
                time.sleep(POLL_PERIOD_S)
            processes = [site.process for site in self._sites]
            stop_processes(processes, [signal.SIGTERM, signal.SIGKILL])
            writer.join()
            self._write_inventory()

    def _scan_sites(self) -> None:
        for watcher in self._watchers:
            watcher.scan_directories(READ_TIMEOUT_S)
            self._log_new_errors(f"site {watcher.site_id}", watcher.errors)

    def _log_new_errors(self, subject: str, errors: list[str]) -> None:
        for error in errors:
            if error not in self._logged_errors.get(subject, ()):
                logger.warning("%s: %s", subject, error)
        self._logged_errors[subject] = errors

    def _add_replicas(self, description: ClusterSite, lock_file: IO[str]) -> None:
        """Lock one byte per process, so that supervisors of different hosts share a directory."""
        known_directories = {site.process.directory for site in self._sites}
        for replica in description.replicas:
            path, name = Path(replica.directory), description.site_id
            if self._host not in (None, replica.host) or path in known_directories:
                continue
            if path.parent.parent == self._replicas_directory:
                name += f".{path.name}"
            offset = xxhash.xxh3_64_intdigest(name.encode()) >> 2
            try:
                fcntl.lockf(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, offset)
            except (BlockingIOError, PermissionError):
                raise InputError(f"another `cluster up` already supervises site {name!r}") from None
            log_path = self._directory / LOG_DIRECTORY / f"{name}.log"
            self._sites.append(SupervisedSite(name, SiteProcess(path, log_path)))

    def _apply_descriptions(self, lock_file: IO[str]) -> None:
        """Follow changed tokens, and replica directories that were added or deleted."""
        for watcher in self._watchers:
            site_id, description = watcher.site_id, watcher.description
            previous = self._descriptions.get(site_id)
            if description is None or description == previous:
                continue
            self._descriptions[site_id] = description
            deleted = {Path(replica.directory) for replica in (previous or description).replicas}
            deleted -= {Path(replica.directory) for replica in description.replicas}
            processes = [each.process for each in self._sites if each.process.directory in deleted]
            try:
                stop_processes(processes, [signal.SIGKILL])
                self._sites = [each for each in self._sites if each.process not in processes]
                self._add_replicas(description, lock_file)
            except (OSError, InputError) as error:
                logger.warning("site %s: %s", site_id, error)

    def _rotate_logs(self) -> None:
        self._visit_sites(lambda site: site.process.rotate_log())

    def _visit_sites(self, visit_site: Callable[[SupervisedSite], None]) -> None:
        for site in self._sites:
            try:
                visit_site(site)
            except OSError as error:  # a full disk must not stop the other sites
                logger.warning("site %s: %s", site.name, error)

    def _start_due_sites(self) -> None:
        now = time.monotonic()
        sites = [site for site in self._sites if not site.process.pid and now >= site.start_time]
        if not sites:
            return
        running = find_site_processes() if any(site.may_be_running for site in sites) else {}
        for site in sites:
            if process := running.get(site.process.directory):
                site.process.attach_pid(process.pid)
        try:
            if absent_processes := [site.process for site in sites if not site.process.pid]:
                start_processes(absent_processes, len(self._sites))
        except OSError as error:
            logger.warning("cannot start all of %d sites: %s", len(sites), error)
        for site in sites:
            site.start_time = now if site.process.pid else now + MAX_RESTART_DELAY_S

    def _write_inventory(self) -> None:
        pids = {str(site.process.directory): site.process.pid for site in self._sites}
        inventory = list(self._descriptions.values()), pids
        if inventory == self._written_inventory:
            return
        # Only at the start, since another host's supervisor may later have a newer manifest.
        site_ids = None if self._written_inventory else {each.site_id for each in self._watchers}
        errors = []
        try:
            update_inventory(self._directory, *inventory, site_ids)
            self._written_inventory = inventory
        except OSError as error:
            errors.append(f"{error.strerror}")
        self._log_new_errors(f"cannot write {INVENTORY_FILE}", errors)


def _start_periodic_task(
    task: Callable[[], None], period_s: float, is_stop_requested: Callable[[], bool]
) -> threading.Thread:
    def repeat_task() -> None:
        while not is_stop_requested():
            try:
                task()
            except Exception:
                logger.exception("%s failed", task.__name__)
            time.sleep(period_s)

    thread = threading.Thread(target=repeat_task, daemon=True)
    thread.start()
    return thread
