"""What a replica reports about itself and the others."""

from collections.abc import Iterator

from msgspec.structs import replace

from splitcast.replica.configuration_service import ConfigurationService
from splitcast.replica.service import NO_MAJORITY_MESSAGE, ReplicaService
from splitcast.replica.stores import PRESERVED_DIRECTORY
from splitcast.replication.election import list_electors
from splitcast.replication.status import SILENCE_TIMEOUT_S, describe_members
from splitcast.schema.problems import Problem, Severity
from splitcast.schema.replication_status import Fault, ReplicationStatus, Role
from splitcast.settings.replica_settings import ReplicaSettings
from splitcast.system.clocks import read_monotonic

PROBLEM_DURATION_S = 60.0  # after a failed transfer or a refused key
MAX_LAG_ENTRY_COUNT = 20  # 10 s of steps
# Problems of one replica's worker, which the trainer's status does not have.
WORKER_PROBLEM_CODES = (
    "disk_nearly_full",
    "archive_failed",
    "archive_lost",
    "reading_store_failed",
)

# The problem's code, severity, message and remedy.
_FAULTS: dict[Fault, tuple[str, Severity, str, str]] = {
    "awaits_snapshot": (
        "replica_catching_up",
        "warning",
        "is copying the trainer's stores",
        "wait",
    ),
    "disk_failed": (
        "replica_disk_failed",
        "critical",
        "cannot write to its disk",
        "free space on that disk, or repair it",
    ),
    "loading_detectors": (
        "replica_catching_up",
        "warning",
        "has not loaded the site's changed detectors yet",
        "wait before you stop another replica",
    ),
    "loading_history": (
        "replica_catching_up",
        "warning",
        "has not loaded all blocks of its history yet",
        "wait before you stop another replica",
    ),
    "no_neighbors": (
        "replica_no_neighbors",
        "info",
        "has handed over, because it reached no neighbor",
        "unless the neighbors were down, check that machine's route to them",
    ),
    "slow_disk": (
        "slow_disk",
        "warning",
        "has a slow disk",
        "move its state/ to a faster disk, or stop what else uses this one",
    ),
    "slow_link": (
        "replica_slow_link",
        "warning",
        "has handed over, because its messages reached the others too slowly",
        "check the rate and the packet loss of that machine's network",
    ),
    "store_corrupt": (
        "replica_store_corrupt",
        "warning",
        "has found a corrupt or lost store",
        "it copies the trainer's stores by itself; check its disk",
    ),
    "worker_stalled": (
        "replica_stalled",
        "warning",
        "has a worker that makes no progress",
        "if this lasts, see that replica's log and its machine's load",
    ),
    "wrong_clock": (
        "replica_wrong_clock",
        "warning",
        "has a wall clock that differs from the majority's",
        "synchronize that machine's clock",
    ),
}


def describe_replicas(
    service: ReplicaService, trainer_view: ReplicationStatus | None
) -> ReplicationStatus:
    """`trainer_view` is what a trainer has last published."""
    node, now = service.node, read_monotonic()
    members = describe_members(node, now)
    role: Role = "trainer" if node.leader and node.leader.is_ready else "unreachable"
    if node.log.vote.is_removed:
        role, members = "removed", {}
    elif not node.leader and node.is_promised(now):
        role = "follower" if node.follower and node.follower.has_caught_up else "catching_up"
        if trainer_view and trainer_view.epoch == node.log.vote.epoch:
            members |= {key: each for key, each in trainer_view.replicas.items() if key in members}
        elif node.follower:
            roles: dict[str, Role] = {node.follower.leader: "trainer", node.name: role}
            members = {
                name: replace(member, role=roles.get(name, "catching_up"))
                for name, member in members.items()
            }
        faults = {node.name: node.health.get_recent_fault(now)}
        if node.follower:  # a trainer without a worker publishes no view
            faults[node.follower.leader] = node.follower.leader_fault
        for name, fault in faults.items():
            if (member := members.get(name)) and member.fault != "wrong_clock":
                members[name] = replace(member, fault=fault)
    return ReplicationStatus(
        name=node.name,
        role=role,
        epoch=node.log.vote.epoch,
        bytes_sent=service.links.bytes_sent,
        replicas=members,
        removed=node.log.group.removed_names,
    )


def list_member_problems(
    status: ReplicationStatus, settings: ReplicaSettings, service: ReplicaService
) -> Iterator[Problem]:
    name, own = status.name, status.replicas.get(status.name)
    if status.role == "removed":
        message = f"replica {name} was removed from the site"
        remedy = "stop it and delete its directory; `replica add` creates a new one"
        yield Problem("replica_removed", "critical", message, remedy, name)
        return
    error = service.log_writer.error or service.store_error
    for key, member in status.replicas.items():
        if member.fault:
            code, severity, message, remedy = _FAULTS[member.fault]
            cause = f": {error}" if error and key == name else ""
            yield Problem(code, severity, f"replica {key} {message}{cause}", remedy, key)
        elif member.role == "unreachable" and status.role != "unreachable":
            message = f"replica {key} at {member.host}, port {member.port}, does not answer"
            remedy = "start it, or replace it with `replica remove` and `replica add`"
            yield Problem("replica_unreachable", "warning", message, remedy, key)
        elif member.role == "follower" and (member.lag_entries or 0) > MAX_LAG_ENTRY_COUNT:
            message = f"replica {key} is {member.lag_entries} entries behind the trainer"
            yield Problem("replica_catching_up", "warning", message, "check its network", key)
    leader = service.node.leader
    if status.role == "trainer" and leader and leader.awaits_absent_voter(read_monotonic()):
        yield _describe_missing_quorum(service)
    if own and own.fault == "slow_disk":  # which explains its role
        return
    if status.role == "catching_up" and not (own and own.fault == "awaits_snapshot"):
        message = f"replica {name} is catching up with the trainer"
        yield Problem("replica_catching_up", "warning", message, "wait", name)
    elif status.role != "unreachable":
        return
    elif own and (own.host, own.port) != (settings.host, settings.port):
        message = (
            f"replica.toml has host {settings.host}, port {settings.port}, but the other replicas "
            f"connect to {name} at {own.host}, port {own.port}"
        )
        remedy = (
            f"restore that address, or run `replica remove` for {name} and `replica add` with the "
            "new one; if all addresses have changed, stop all and run `replica recover` on one"
        )
        yield Problem("replica_address_changed", "critical", message, remedy, name)
    else:
        yield _describe_missing_quorum(service)


def _describe_missing_quorum(service: ReplicaService) -> Problem:
    node, log = service.node, service.node.log
    since = read_monotonic() - SILENCE_TIMEOUT_S
    present = {node.name, *(name for name, time in node.contact_times.items() if time > since)}
    voters, message = log.group.list_voters(), NO_MAJORITY_MESSAGE
    if not node.leader and node.may_have_verified_quorum(present):
        message = "no majority of the voters follows a trainer yet; an election may be in progress"
        remedy = "wait; if this lasts, check the replicas' network, disks and load"
        return Problem("replica_no_majority", "critical", message, remedy)
    if 2 * len(present.intersection(voters)) > len(voters):
        message = (
            "no majority of the voters is known to have every confirmed change, as after a reboot "
            "or with a restored disk, so an election needs all of them"
        )
    if missing := ", ".join(name for name in list_electors(log.group) if name not in present):
        message += f"; no answer from {missing}"
    survivor = f"{log.get_newer_replica() or node.name}, whose log is the newest that is known here"
    if log.group.list_complete_voters() and (log.get_newer_replica() or node.name) not in voters:
        survivor = f"a voter that has its readings, or with --accept-loss on {survivor}"
    remedy = (
        f"start or reconnect {missing or 'the others'}; if their disks are lost, stop all replicas "
        f"and run `replica recover` on {survivor}"
    )
    message = "; ".join(filter(None, [message, service.links.version_error]))
    return Problem("replica_no_majority", "critical", message, remedy)


def select_site_problems(problems: list[Problem]) -> list[Problem]:
    return [problem for problem in problems if problem.code not in WORKER_PROBLEM_CODES]


def select_worker_problems(name: str, problems: list[Problem]) -> Iterator[Problem]:
    for problem in problems:
        if problem.code in WORKER_PROBLEM_CODES:
            yield replace(problem, message=f"at replica {name}, {problem.message}", subject=name)


def list_local_problems(
    name: str, configuration: ConfigurationService, transfer_failure: tuple[float, str] | None
) -> Iterator[Problem]:
    if transfer_failure and read_monotonic() - transfer_failure[0] < PROBLEM_DURATION_S:
        message = f"replica {name} could not transfer a copy of the stores: {transfer_failure[1]}"
        remedy = (
            "it continues by itself; the receiver needs room for a second copy of state/readings"
        )
        yield Problem("replica_transfer_failed", "warning", message, remedy, name)
    refusal = configuration.service.links.key_refusal
    if refusal and read_monotonic() - refusal[0] < PROBLEM_DURATION_S:
        message, _, remedy = f"replica {name} has refused a connection: {refusal[1]}".partition(
            "; "
        )
        yield Problem("replica_key_refused", "warning", message, remedy, name)
    if cause := configuration.error:
        message = f"replica {name} cannot update its cache of the site's documents: {cause}"
        yield Problem("replica_files_differ", "warning", message, "correct the cause", name)
    yield from list_file_problems(name, configuration.ignored_names, configuration.rejected_names)
    if names := configuration.diverged_names:
        paths = ", ".join(f"state/{PRESERVED_DIRECTORY}/{each}" for each in names)
        message = (
            f"replica {name} had confirmed changes that the site lacks, and keeps them in {paths}"
        )
        remedy = (
            "compare that directory's files and `site export` with the site's, repeat the changes "
            "that should hold, and delete it"
        )
        yield Problem("replica_diverged", "critical", message, remedy, name)


def list_file_problems(
    name: str, ignored_names: list[str], rejected_names: list[str]
) -> Iterator[Problem]:
    remedy = (
        "`splitcast site apply DIRECTORY FILE` lists what a file would change, and makes those "
        "changes with --overwrite; then delete the file"
    )
    if ignored_names:
        message = (
            f"a replica reads no such file, so replica {name} ignores {', '.join(ignored_names)}"
        )
        yield Problem("replica_file_ignored", "warning", message, remedy, name)
    if rejected_names:
        message = f"replica {name} keeps edits that were not applied: {', '.join(rejected_names)}"
        yield Problem("replica_change_rejected", "warning", message, remedy, name)
