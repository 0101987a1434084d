"""Commits changes of the replicated configuration, and updates the cache of the documents."""

import asyncio
import math
import secrets
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial

from msgspec import json

from splitcast.engine.model_settings import parse_model_settings
from splitcast.errors import InputError, ReplicaUnavailableError, SplitcastError
from splitcast.replica import documents, keys, migration
from splitcast.replica.document_cache import DocumentCache, list_ignored_files
from splitcast.replica.service import DISK_TIMEOUT_S, ELECTION_TIMEOUT_S, ReplicaService
from splitcast.replica.stores import PRESERVED_DIRECTORY
from splitcast.replication.configuration import (
    Configuration,
    ConfigurationChange,
    Edits,
    Values,
    compute_edits,
)
from splitcast.replication.messages import Group
from splitcast.settings.site_configuration import SiteConfiguration
from splitcast.system.clocks import read_monotonic

RETRY_DELAY_S = 1.0
MIN_RETRY_DELAY_S = 0.1  # a failed write is a change of the directory, which requests an update
SCAN_PERIOD_S = 30.0
MIN_FILE_TIMEOUT_S = 2.0

Plan = Callable[[Configuration], Edits]


class ConfigurationService:
    """Proposes changes of the documents, and owns their `DocumentCache`.

    `run_file_updates` has its own thread. The other methods run on the event loop.
    """

    service: ReplicaService

    def __init__(self, configuration: SiteConfiguration, cached_values: Values) -> None:
        self.files = DocumentCache(configuration.directory, cached_values)
        self.update_needed = threading.Event()
        self.error: str | None = None  # of the last update of the files
        self.ignored_names: list[str] = []
        self.rejected_names: list[str] = []
        self.diverged_names: list[str] = []
        self._diverged_directory = configuration.state_directory / PRESERVED_DIRECTORY
        self._directory = configuration.directory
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

    async def commit_change(
        self, change: ConfigurationChange, is_abandoned: Callable[[], bool] = bool
    ) -> bool:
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
            change = ConfigurationChange(secrets.token_hex(12), current.version, edits)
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
                    committed = access.configuration
                    self.files.write_values(committed.get_values(), committed.version)
                    self.written, self.error, timeout_s = committed, None, SCAN_PERIOD_S
            except OSError as error:
                self.error, has_failed = str(error), True
            self.service.node.health.lacks_weights = self._lacks_weights(access.configuration)
            timeout_s = RETRY_DELAY_S if self.service.node.health.lacks_weights else timeout_s
            with suppress(RuntimeError):  # the loop was closed meanwhile
                self.service.loop.call_soon_threadsafe(self._finish_update, has_failed)
            with suppress(OSError):
                self.ignored_names = list_ignored_files(self._directory)
            paths = self._directory.glob(f"*{migration.REJECTED_SUFFIX}")
            self.rejected_names = sorted(path.name for path in paths)
            self.diverged_names = sorted(path.name for path in self._diverged_directory.glob("*"))
            for event in waiters:
                self.service.loop.call_soon_threadsafe(event.set)
            if has_failed:
                time.sleep(MIN_RETRY_DELAY_S)

    async def run_own_changes(self) -> None:
        """Commit what this replica has queued, its key, and the removals of others, forever."""
        service, node = self.service, self.service.node
        queued_edits = await asyncio.to_thread(migration.read_queued_edits, self._directory)
        while True:
            if await service.wait_until(lambda: node.has_caught_up, SCAN_PERIOD_S):
                with suppress(SplitcastError, OSError):
                    for edit in queued_edits:
                        values = (await self.commit_plan(edit.plan_edits)).get_values()
                    if queued_edits:
                        await asyncio.to_thread(
                            migration.finish_queued_edits, self._directory, values
                        )
                        queued_edits = []
                    plan = partial(self._plan_registry, node.log.group, node.log.committed_group)
                    if not node.log.vote.is_removed and plan(service.access.configuration):
                        await self.commit_plan(plan)
                await asyncio.sleep(RETRY_DELAY_S)

    def _plan_registry(self, group: Group, committed_group: Group, current: Configuration) -> Edits:
        registry = keys.decode_registry(current)
        planned = registry.register_key(self.service.links.own_key, group.members)
        planned = planned.merge_registry(keys.Registry({}, committed_group.removed_names))
        return {} if planned == registry else {keys.REGISTRY_KEY: json.encode(planned)}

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
        content = transform(documents.encode_file(name, values))
        return compute_edits(values, documents.decode_file(name, content))
