"""All decisions of one replica, without I/O. The live site and the simulator drive this class.

After each call the driver calls `take_ready`, and does what the `Ready` says. It calls it again by
`Ready.deadline`. `now` is the local monotonic time.
"""

from typing import NamedTuple

from splitcast.replication.access import AccessLease
from splitcast.replication.applier import Applier, JobResult, Retention, StoreJob
from splitcast.replication.configuration import Values
from splitcast.replication.follower import Follower
from splitcast.replication.leases import ReadLease
from splitcast.replication.log import Log, Write
from splitcast.replication.messages import Outbox
from splitcast.replication.node import Node
from splitcast.replication.requests import RequestOutcome, Requests
from splitcast.replication.timing import Timing


class TrainerLease(NamedTuple):
    epoch: int
    expiry: float


class Ready(NamedTuple):
    """The leases take effect first, since a message may say that an earlier one is returned."""

    read_lease: ReadLease | None
    access_lease: AccessLease
    trainer_lease: TrainerLease | None
    messages: Outbox
    write: Write | None  # then call Node.confirm_write
    job: StoreJob | None  # then call finish_job, or Applier.fail_job
    snapshot_source: Follower | None  # fetch one from its leader, then call Applier.end_fetch
    outcomes: list[RequestOutcome]
    deadline: float


class ReplicaCore:
    def __init__(
        self,
        name: str,
        log: Log,
        incarnation: int,
        started_at: float,
        initial_values: Values,
        now: float,
        timing: Timing = Timing(),  # noqa: B008
        retention: Retention = Retention(),  # noqa: B008
    ) -> None:
        """See `Node` for the parameters."""
        self.node = Node(name, log, timing, incarnation, started_at, initial_values)
        self.applier = Applier(self.node, retention, now)
        self.requests = Requests(self.node, now)

    def finish_job(self, result: JobResult, now: float) -> None:
        self.applier.finish_job(result, now)
        self.requests.deliver_results(result.results)

    def take_ready(self, now: float) -> Ready:
        node = self.node
        self.requests.send_proposals(now)
        node.advance_state(now)
        job = self.applier.take_job(now)
        outcomes = self.requests.take_outcomes(now)
        messages, node.outbox[:] = node.outbox[:], []
        # A trainer needs the readings, and the last step if that is no longer in the log.
        trainer = None if self.applier.has_lost_stores else node.get_trainer(now)
        return Ready(
            read_lease=node.get_read_lease(),
            access_lease=node.access,
            trainer_lease=TrainerLease(trainer.epoch, trainer.lease_expiry) if trainer else None,
            messages=messages,
            write=node.take_write(now),
            job=job,
            snapshot_source=self.applier.take_snapshot_source(now),
            outcomes=outcomes,
            deadline=min(node.get_deadline(now), self.requests.get_deadline()),
        )
