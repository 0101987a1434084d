"""Commits changes of the replicated configuration, and updates the files."""

import asyncio
import math
import secrets
import threading
from collections.abc import Callable
from contextlib import suppress
from functools import partial

from msgspec import json

from splitcast.engine.model_settings import parse_model_settings
from splitcast.errors import InputError, ReplicaUnavailableError, SplitcastError
from splitcast.region.site_configuration import SiteConfiguration
from splitcast.replication.configuration import Change, Configuration, Edits, compute_edits
from splitcast.site.replica import documents
from splitcast.site.replica.configuration_files import REJECTED_SUFFIX, ConfigurationFiles, Plan
from splitcast.site.replica.service import DISK_TIMEOUT_S, ELECTION_TIMEOUT_S, ReplicaService
from splitcast.site.replica.stores import PRESERVED_DIRECTORY
from splitcast.transport.system_clock import read_monotonic

RETRY_DELAY_S = 1.0
SCAN_PERIOD_S = 30.0  # for edits that the kernel does not report
WRITER_POLL_PERIOD_S = 0.05  # nor does it report that a file is closed
MIN_FILE_TIMEOUT_S = 2.0


class ConfigurationService:
    """`run_file_updates` has its own thread. The other methods run on the event loop."""

    service: ReplicaService  # which needs the initial values of `files` first

    def __init__(self, configuration: SiteConfiguration) -> None:
        self.files = ConfigurationFiles(
            configuration.directory, configuration.settings, self._commit_from_thread
        )
        self.update_needed = threading.Event()
        self.error: str | None = None  # of the last update of the files
        self.rejected_names: list[str] = []
        self.diverged_names: list[str] = []
        self._diverged_directory = configuration.state_directory / PRESERVED_DIRECTORY
        self._directory, self._settings = configuration.directory, configuration.settings
        self.written: Configuration | None = None  # to the files
        self._file_waiters: list[asyncio.Event] = []

    @property
    def has_current_files(self) -> bool:
        return self.written is self.service.access.configuration

    def request_update(self) -> None:
        """The configuration has changed. A trainer whose files do not follow hands over."""
        health = self.service.node.health
        health.file_update_time = min(health.file_update_time, read_monotonic())
        self.service.loop.call_soon(self.update_needed.set)

    async def commit_change(self, change: Change, is_abandoned: Callable[[], bool] = bool) -> bool:
        """Return False if it was planned on another version, and has no effect."""
        outcome = await self.service.submit_request(
            change.change_id, change, is_abandoned=is_abandoned
        )
        return outcome.status == "done"

    async def commit_plan(
        self, plan: Plan, is_abandoned: Callable[[], bool] = bool
    ) -> Configuration:
        while True:
            current = await self.service.wait_for_configuration(ELECTION_TIMEOUT_S)
            if not (edits := await asyncio.to_thread(plan, current)):  # which can outlast a lease
                return current
            change = Change(secrets.token_hex(12), current.version, edits)
            if await self.commit_change(change, is_abandoned):
                return self.service.access.configuration

    async def update_file(
        self, name: str, transform: Callable[[bytes], bytes], is_abandoned: Callable[[], bool]
    ) -> None:
        await self.commit_plan(partial(self._plan_transformation, name, transform), is_abandoned)
        await self.wait_for_files()

    async def wait_for_files(self) -> None:
        """Return once this replica's files have the configuration that it knows now."""
        if not self.has_current_files:
            event = asyncio.Event()
            self._file_waiters.append(event)
            self.update_needed.set()
            stall_s = max(read_monotonic() - self.service.node.health.file_update_time, 0)
            with suppress(TimeoutError):  # in a lasting stall, clients should soon try another
                await asyncio.wait_for(
                    event.wait(), max(DISK_TIMEOUT_S - stall_s, MIN_FILE_TIMEOUT_S)
                )
            if self.error or not event.is_set():
                cause = self.error or "its disk is stalled"
                raise ReplicaUnavailableError(f"this replica cannot update its files: {cause}")

    def run_file_updates(self) -> None:
        timeout_s = RETRY_DELAY_S
        while True:
            self.update_needed.wait(timeout_s)
            self.update_needed.clear()
            waiters = [self._file_waiters.pop() for _ in range(len(self._file_waiters))]
            access, timeout_s, has_failed = self.service.access, RETRY_DELAY_S, False
            try:
                if read_monotonic() < access.expiry:
                    self.files.update_files(access.configuration)
                    for name in self.files.open_names:
                        if self.files.lacks_change(name, access.configuration):
                            raise InputError(f"another process has {name} open for writing")
                    self.written, self.error, timeout_s = access.configuration, None, SCAN_PERIOD_S
            except (SplitcastError, OSError) as error:
                self.error, has_failed = str(error), not isinstance(error, ReplicaUnavailableError)
            self.service.node.health.lacks_weights = self._lacks_weights(access.configuration)
            timeout_s = RETRY_DELAY_S if self.service.node.health.lacks_weights else timeout_s
            if self.files.open_names and read_monotonic() < access.expiry:
                timeout_s = WRITER_POLL_PERIOD_S
            with suppress(RuntimeError):  # the loop was closed meanwhile
                self.service.loop.call_soon_threadsafe(self._finish_update, has_failed)
            paths = self._directory.glob(f"*{REJECTED_SUFFIX}")
            self.rejected_names = sorted(path.name for path in paths)
            self.diverged_names = sorted(path.name for path in self._diverged_directory.glob("*"))
            for event in waiters:
                self.service.loop.call_soon_threadsafe(event.set)

    def _lacks_weights(self, configuration: Configuration) -> bool:
        model = configuration.get_values().get(f"{documents.SETTING_PREFIX}model", b"{}")
        try:
            parse_model_settings(json.decode(model), self._directory)
        except InputError:
            return True
        return False

    def _finish_update(self, has_failed: bool) -> None:
        is_current = self.has_current_files
        self.service.has_file_error = has_failed and not is_current
        self.service.node.health.file_update_time = math.inf if is_current else read_monotonic()

    def _plan_transformation(
        self, name: str, transform: Callable[[bytes], bytes], current: Configuration
    ) -> Edits:
        values = documents.group_by_file(current.get_values()).get(name, {})
        content = transform(documents.encode_file(name, values, self._settings))
        return compute_edits(values, documents.decode_file(name, content))

    def _commit_from_thread(self, plan: Plan) -> Configuration:
        return asyncio.run_coroutine_threadsafe(self.commit_plan(plan), self.service.loop).result()
