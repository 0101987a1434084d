"""What a worker's step loop needs of a replica. A site without replicas always trains."""

from collections.abc import Callable
from typing import NamedTuple, Protocol

from splitcast.ipc.channel import Channel
from splitcast.ipc.publication import Publication
from splitcast.ipc.shared_record import SharedRecord
from splitcast.settings.site_configuration import SiteConfiguration
from splitcast.storage.readings.store import ReadingStore
from splitcast.storage.steps.checkpoints import CheckpointStore
from splitcast.worker.command_writer import CommandWriter
from splitcast.worker.runtime import SiteRuntime


class StepRole(Protocol):
    """Whether this replica is its site's trainer, which may change at any time."""

    epoch: int  # of the election that it won, while its engine runs; otherwise 0

    @property
    def is_trainer(self) -> bool: ...

    @property
    def is_elected(self) -> bool:
        """Unlike `is_trainer`, also true while the engine waits for the history."""

    def wait_for_training(
        self, configuration: SiteConfiguration, publish_state: Callable[[], Publication]
    ) -> float | None:
        """Return when the trainer must call again. A follower sleeps, and gets None."""

    def notice_role_change(self) -> None:
        """End that sleep. Any thread may call it."""

    def publish_forecast(self, epoch: int, publication: Publication) -> None:
        """Give `publication` to all replicas."""

    def share_loss(self) -> None:
        """Give all replicas the trainer's report of lost readings. Any thread may call it."""


class WorkerParts(NamedTuple):
    """What the replicated implementations get from the worker."""

    channel: Channel
    lease_record: SharedRecord
    runtime: SiteRuntime
    checkpoints: CheckpointStore
    readings: ReadingStore
    publish_forecast: Callable[[], object]
    on_command: Callable[[], object]  # called after a committed command has changed the readings


class ReplicaParts(NamedTuple):
    role: StepRole
    writer: CommandWriter
    attach_stores: Callable[[], None]  # starts replication; no local write may be in progress


StartReplica = Callable[[WorkerParts], ReplicaParts]
