"""Creation of replica directories, and the recovery of one whose site has lost its majority."""

import ipaddress
import time
from contextlib import ExitStack, closing
from functools import partial
from pathlib import Path

from msgspec import json, toml
from msgspec.structs import replace

from splitcast.admin.document_editing import edit_cache
from splitcast.errors import InputError, StorageError
from splitcast.region.certificates import generate_peer_identity
from splitcast.region.membership import CARD_FILE, SiteCard
from splitcast.replica.control import find_running_replicas, is_port_in_use, list_members
from splitcast.replica.document_cache import DocumentCache, move_into_cache, read_cached_values
from splitcast.replica.documents import FILE_PREFIX, read_all_values
from splitcast.replica.keys import (
    REGISTRY_KEY,
    Endorsement,
    Registry,
    create_replica_key,
    register_key,
)
from splitcast.replica.migration import upgrade_directory
from splitcast.replica.repair import restore_intact_store
from splitcast.replica.stores import StoreAccess
from splitcast.replication.applier import ApplyEntries
from splitcast.replication.configuration import (
    ConfigurationChange,
    Position,
    Values,
    apply_change,
    compute_edits,
)
from splitcast.replication.election import GENERATION_SHIFT, compute_recovery_epoch
from splitcast.replication.log import Base, Log, StoreMark, VoteRecord, build_first_base
from splitcast.replication.messages import Group, Member, Standing
from splitcast.settings.replica_settings import (
    FIRST_REPLICA_NAME,
    REPLICATION_IDENTITY_FILE,
    ReplicaSettings,
    write_replica_settings,
)
from splitcast.settings.site_configuration import (
    API_CERTIFICATE_FILE,
    API_KEY_FILE,
    STATE_DIRECTORY,
    SUBSCRIPTION_FILE,
    find_api_key,
    is_loopback,
    load_site_configuration,
    read_settings,
    write_listen_settings,
)
from splitcast.settings.subscription import SUBSCRIPTION_VERSION, Subscription
from splitcast.storage.common.lock import lock_site_directory
from splitcast.storage.readings.loss_report import LOSS_FILE, create_rollback_loss, save_loss
from splitcast.storage.readings.store import ReadingStore
from splitcast.storage.replica_log.store import ReplicaLogStore
from splitcast.storage.steps.checkpoints import CheckpointStore
from splitcast.system.files import PRIVATE_MODE, decode_text, replace_file, sync_directory
from splitcast.worker.fencing import NOTICE_FILE, save_notice

WRITE_TIMEOUT_S = 10.0


def get_listen_host(host: str) -> str:
    """A host's own name often resolves to loopback there, so a named host binds all addresses."""
    try:
        return str(ipaddress.ip_address(host))
    except ValueError:
        return "127.0.0.1" if host == "localhost" else "0.0.0.0"


def found_group(directory: Path, settings: ReplicaSettings, members: dict[str, Member]) -> None:
    """Make the new site in `directory` the first of `members`. The others start empty."""
    base = build_first_base(Group(members, is_founding=True))
    with closing(ReplicaLogStore(directory / STATE_DIRECTORY)) as log_store:
        log_store.reset_log(VoteRecord(base.epoch), base, StoreMark(base.index))
    _mark_as_replica(directory, settings)


def convert_site(directory: Path, settings: ReplicaSettings) -> None:
    """Make a site, which may be running, a group of one replica."""
    configuration = load_site_configuration(directory)
    state_directory = configuration.state_directory
    interval_s = configuration.manifest.parameters.interval_s
    with closing(ReadingStore(state_directory, interval_s)) as readings, ExitStack() as stack:
        try:  # a write that began without the log must end before any replica copies the store
            stack.enter_context(
                lock_site_directory(readings.environment.directory, WRITE_TIMEOUT_S)
            )
        except StorageError as error:
            raise InputError(
                f"nothing was changed, because readings are being written in {directory}, as by a "
                "suspended `site import`; repeat the command when that has ended"
            ) from error
        with closing(ReplicaLogStore(state_directory)) as log_store:
            # A restored site's store has the index of its former group.
            mark = StoreMark(readings.get_applied_index())
            _start_sole_group(log_store, settings, mark, Log(VoteRecord(), Base(), [], 0, None), {})
            save_notice(directory, log_store.load_log().vote.epoch >> GENERATION_SHIFT)
        _mark_as_replica(directory, settings)


def _mark_as_replica(directory: Path, settings: ReplicaSettings) -> None:
    values = read_all_values(directory) | _replace_keys(directory, settings.name)
    write_listen_settings(directory, read_settings(directory))
    DocumentCache(directory).write_files(values)
    write_replica_settings(directory, settings)  # a running site acts on it at once
    move_into_cache(directory, values)


def copy_replica(
    source: Path, directory: Path, settings: ReplicaSettings, peer_port: int, api_port: int
) -> Endorsement:
    """Write a replica with the documents of `source` and no state. Return its key to register."""
    if directory.exists() and any(directory.iterdir()):
        raise InputError(f"{directory} is not empty; choose a new directory")
    (directory / STATE_DIRECTORY).mkdir(mode=0o700, parents=True)
    names = [REPLICATION_IDENTITY_FILE, *(path.name for path in source.glob(NOTICE_FILE))]
    for name in (*names, API_CERTIFICATE_FILE, API_KEY_FILE):
        path = find_api_key(source) if name == API_KEY_FILE else source / name
        replace_file(directory / name, path.read_bytes(), path.stat().st_mode & 0o777)
    host = get_listen_host(settings.host)
    addresses = {"peer_host": host, "peer_port": peer_port, "api_host": host, "api_port": api_port}
    site_settings = read_settings(source)
    if site_settings.https == "never" and is_loopback(site_settings.api_host):
        site_settings = replace(site_settings, https="auto")  # plain HTTP was meant for loopback
    write_listen_settings(directory, replace(site_settings, **addresses))
    key = create_replica_key(directory, settings.name, endorser=source)
    write_replica_settings(directory, settings)
    DocumentCache(directory).write_values(read_cached_values(source))
    sync_directory(directory.parent)
    return key


def copy_founding_replica(
    source: Path, directory: Path, settings: ReplicaSettings, peer_port: int
) -> None:
    """Like `copy_replica`, before the first start of `source`."""
    key = copy_replica(source, directory, settings, peer_port, peer_port + 1)
    edit_cache(source, partial(register_key, owner=key))


def recover_replica(directory: Path, settings: ReplicaSettings, accept_loss: bool) -> None:
    """Make a stopped replica the site's only one, with all of its log, committed or not."""
    with lock_site_directory(directory), ExitStack() as stack:
        upgrade_directory(directory)
        configuration = load_site_configuration(directory)
        state_directory = configuration.state_directory
        interval_s = configuration.manifest.parameters.interval_s
        restore_intact_store(configuration)
        checkpoints = stack.enter_context(closing(CheckpointStore(state_directory)))
        readings = stack.enter_context(closing(ReadingStore(state_directory, interval_s)))
        log_store = stack.enter_context(closing(ReplicaLogStore(state_directory)))
        log = log_store.load_log()
        _check_recovery(directory, settings, log)
        is_current = log.mark is not None and readings.get_version() >= log.mark.readings_version
        is_complete = is_current or (log.mark and readings.get_applied_index() >= log.base.index)
        name = settings.name
        if not accept_loss and (cause := _find_loss(directory, name, log, bool(is_complete))):
            raise InputError(
                f"nothing was changed, because {name} may be outdated: {cause}; "
                "continue from another replica or, if none is left, pass --accept-loss"
            )
        if not is_complete:
            save_loss(state_directory / LOSS_FILE, create_rollback_loss(readings))
        first_index = (log.mark if log.mark and is_current else log.base).index + 1
        job = ApplyEntries(first_index, log.list_entries(first_index, log.last_index), True)
        access = StoreAccess(checkpoints, readings, skips_earlier_operations=accept_loss)
        mark = access.run_job(job).mark
        assert mark
        mark = replace(mark, index=max(log.last_index, readings.get_applied_index()))
        values = log.find_configuration(log.last_index).get_values() or read_cached_values(
            directory
        )
        values |= _plan_card(values, settings, configuration.settings.peer_port)
        values |= _plan_subscription(values)
        values |= _replace_keys(directory, settings.name)  # which excludes the former replicas
        version = _start_sole_group(log_store, settings, mark, log, values)
        DocumentCache(directory).write_values(values, version)


def _plan_card(values: Values, settings: ReplicaSettings, peer_port: int) -> Values:
    """Return the card of a site whose only replica has `settings`."""
    card = toml.decode(decode_text(values[FILE_PREFIX + CARD_FILE], CARD_FILE), type=SiteCard)
    if (settings.name, settings.host) == (FIRST_REPLICA_NAME, card.host):
        peer_port = card.peer_port  # which NAT may forward to another
    card = replace(card, host=settings.host, peer_port=peer_port, replica_addresses=())
    return {FILE_PREFIX + CARD_FILE: toml.encode(card)}


def _plan_subscription(values: Values) -> Values:
    """The replica may lack a removal or a change of detectors, so it needs a poll first."""
    if (content := values.get(key := FILE_PREFIX + SUBSCRIPTION_FILE)) is None:
        return {}
    subscription = replace(
        toml.decode(decode_text(content, SUBSCRIPTION_FILE), type=Subscription),
        format_version=SUBSCRIPTION_VERSION,
        file_digest="",
        is_restricted=True,
        listed_fingerprints=(),
        detector_state="unconfirmed",
    )
    return {key: toml.encode(subscription)}


def _find_loss(directory: Path, own_name: str, log: Log, has_readings: bool) -> str | None:
    """Return why the replica is known to have less than another, or than it has had."""
    if not log.group.members:
        return "its log is empty, so it cannot even tell whether the others run"
    if not has_readings:
        return "its reading store is older than its log"
    if name := log.get_newer_replica():
        return f"replica {name} has a newer log"
    if (voters := log.group.list_complete_voters()) and own_name not in voters:
        return f"it has no vote, while voter {voters[0]} has had every confirmed change"
    for replica in list_members(log.group):
        if is_port_in_use(directory, replica):
            address = f"{replica.host}, port {replica.port}"
            return f"replica {replica.name} at {address}, is paused, or was recovered and runs"
    return None


def _check_recovery(directory: Path, settings: ReplicaSettings, log: Log) -> None:
    """A second trainer would take the site's place at its neighbors."""
    if log.vote.is_removed or settings.name in log.committed_group.removed_names:
        raise InputError(
            f"nothing was changed, because {settings.name} was removed from the site and its state "
            "is outdated; if all replicas are lost, restore a backup into a new directory"
        )
    if running := find_running_replicas(directory, log.group):
        raise InputError(
            f"nothing was changed, because replica {running[0].name} at {running[0].host}, port "
            f"{running[0].port}, is running; recovery needs all others to be stopped for good"
        )


def _start_sole_group(
    log_store: ReplicaLogStore,
    settings: ReplicaSettings,
    mark: StoreMark,
    former_log: Log,
    values: Values,
) -> Position:
    """Return the position of the new log's base. Without `values`, the first start sets them."""
    epoch, index = compute_recovery_epoch(former_log.vote.epoch, time.time()), mark.index + 1
    member, former = Member(host=settings.host, port=settings.port, has_vote=True), former_log.group
    names = (name for name in (*former.removed_names, *former.members) if name != settings.name)
    group = Group({settings.name: member}, removed_names=tuple(names))
    configuration = former_log.find_configuration(former_log.last_index)
    if edits := compute_edits(configuration.get_values(), values):
        change = ConfigurationChange("recovery", configuration.version, edits)
        configuration = apply_change(configuration, change, (epoch, index))
    vote = VoteRecord(epoch, None, Standing.ADMITTED)
    base = Base(index, epoch, group, index, configuration)
    log_store.reset_log(vote, base, replace(mark, index=index))
    return epoch, index


def _replace_keys(directory: Path, name: str) -> Values:
    """Write the keys of a new group, and return its registry."""
    identity = generate_peer_identity().encode_pem()
    replace_file(directory / REPLICATION_IDENTITY_FILE, identity, PRIVATE_MODE)
    return {REGISTRY_KEY: json.encode(Registry().register_key(create_replica_key(directory, name)))}
