"""Gives a server and a worker their replicated implementations, at their start or later.

The package `replica` is imported only then, so a site without replicas does not load it.
"""

import asyncio
import math
import os
from functools import partial
from typing import TYPE_CHECKING

from splitcast.errors import CorruptStoreError, InputError
from splitcast.replication.log import StoreMark
from splitcast.server.site_server import SiteServer
from splitcast.server.worker_supervisor import WorkerSupervisor
from splitcast.settings.replica_settings import read_replica_settings
from splitcast.system.threads import start_thread
from splitcast.worker.step_role import ReplicaParts, WorkerParts

if TYPE_CHECKING:
    from splitcast.replica.replica import Replica


class ReplicaStarter:
    """Runs in the server. A worker calls it when it finds replica.toml."""

    def __init__(self, site: SiteServer, supervisor: WorkerSupervisor, start_time: float) -> None:
        self._site, self._supervisor, self._start_time = site, supervisor, start_time
        self._replica: Replica | None = None

    def start_replica(self, stores: StoreMark) -> None:
        from splitcast.replica.replica import Replica

        site, supervisor = self._site, self._supervisor
        if self._replica is None:
            if (settings := read_replica_settings(site.configuration.directory)) is None:
                raise InputError("replica.toml was deleted while the replica started")
            # A running site that gets its first replica has promised nothing.
            started_at = -math.inf if site.worker_started.is_set() else self._start_time
            site.source = self._replica = Replica(
                site.configuration,
                settings,
                site.channel,
                (supervisor.publication_record, supervisor.lease_record),
                started_at,
                site.apply_access,
                partial(supervisor.is_worker_starved, site.channel),
                site.get_status,
            )
            site.on_reconfigured()  # every server process must now read the leases
            site.channel.add_target(self._replica)
            self._replica.start_threads(partial(start_thread, site.stop_after_failure))
        self._replica.attach_worker(stores)

    async def discard_corrupt_store(self, error: CorruptStoreError) -> None:
        """Raise `error` unless the other replicas can replace the store that it names."""
        configuration = self._site.configuration
        if read_replica_settings(configuration.directory) is None:
            raise error
        from splitcast.replica.repair import discard_corrupt_store

        group = self._replica.get_group() if self._replica else None
        await asyncio.to_thread(discard_corrupt_store, configuration, group, error)


def start_worker_replica(parts: WorkerParts) -> ReplicaParts:
    """Runs in the worker, which may still write to its stores until it calls `attach_stores`."""
    from splitcast.replica.command_writer import ReplicatedCommandWriter
    from splitcast.replica.role import ReplicaRole
    from splitcast.replica.stores import StoreAccess

    channel, runtime, checkpoints = parts.channel, parts.runtime, parts.checkpoints
    role = ReplicaRole(channel, parts.lease_record, runtime, checkpoints, parts.publish_forecast)
    channel.add_target(role)
    access = StoreAccess(
        checkpoints, parts.readings, parts.on_command, lambda: runtime.loader.rebuild_history()
    )
    channel.add_target(access)
    writer = ReplicatedCommandWriter(channel, parts.readings)
    commit_queued = partial(writer.commit_queued_commands, checkpoints.directory.parent)

    def attach_stores() -> None:
        channel.call_method(ReplicaStarter.start_replica, access.build_mark())
        start_thread(lambda _: os._exit(1), "migration", commit_queued)

    return ReplicaParts(role, writer, attach_stores)
