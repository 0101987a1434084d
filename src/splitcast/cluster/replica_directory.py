"""Creation of replica directories, and the recovery of one whose site has lost its majority."""

import ipaddress
import time
from contextlib import closing
from pathlib import Path

from msgspec.structs import replace

from splitcast.errors import InputError
from splitcast.region.certificates import generate_peer_identity
from splitcast.region.files import PRIVATE_MODE, replace_file, sync_directory
from splitcast.region.replica_settings import (
    REPLICATION_IDENTITY_FILE,
    ReplicaSettings,
    write_replica_settings,
)
from splitcast.region.site_configuration import (
    API_CERTIFICATE_FILE,
    API_KEY_FILE,
    STATE_DIRECTORY,
    is_loopback,
    load_site_configuration,
    read_settings,
    write_settings,
)
from splitcast.replication.log import Base, VoteRecord, build_first_base
from splitcast.replication.messages import Group, Member, Standing
from splitcast.site.replica.shared_files import list_shared_files, record_digests
from splitcast.site.replica.stores import ReplicaStores, StoreAccess
from splitcast.storage.checkpoints import CheckpointStore
from splitcast.storage.lock import lock_site_directory
from splitcast.storage.readings import ReadingStore
from splitcast.storage.replica_log import AppliedState, ReplicaLogStore

EPOCH_BITS_PER_SECOND = 20  # a recovered epoch is at least the Unix time, shifted by this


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
        log_store.reset_log(VoteRecord(base.epoch), base, AppliedState(base.index))
    _mark_as_replica(directory, settings)


def convert_site(directory: Path, settings: ReplicaSettings) -> None:
    """Make a site, which may be running, a group of one replica."""
    configuration = load_site_configuration(directory)
    state_directory = configuration.state_directory
    interval_s = configuration.manifest.parameters.interval_s
    with (
        closing(ReadingStore(state_directory, interval_s)) as readings,
        closing(ReplicaLogStore(state_directory)) as log_store,
    ):
        # A restored site's store has the index of its former group.
        _start_sole_group(log_store, settings, AppliedState(readings.get_applied_index()), 0)
    _mark_as_replica(directory, settings)


def _mark_as_replica(directory: Path, settings: ReplicaSettings) -> None:
    _write_replication_identity(directory)
    write_replica_settings(directory, settings)  # a running site acts on it at once
    record_digests(directory)


def copy_replica(
    source: Path, directory: Path, settings: ReplicaSettings, peer_port: int, api_port: int
) -> None:
    """Write a replica with the keys and settings of `source`, and with no state."""
    if directory.exists() and any(directory.iterdir()):
        raise InputError(f"{directory} is not empty; choose a new directory")
    (directory / STATE_DIRECTORY).mkdir(mode=0o700, parents=True)
    names = [*list_shared_files(source), REPLICATION_IDENTITY_FILE]
    for name in (*names, API_CERTIFICATE_FILE, API_KEY_FILE):
        mode = (source / name).stat().st_mode & 0o777
        replace_file(directory / name, (source / name).read_bytes(), mode)
    host = get_listen_host(settings.host)
    addresses = {"peer_host": host, "peer_port": peer_port, "api_host": host, "api_port": api_port}
    site_settings = read_settings(source)
    if site_settings.https == "never" and is_loopback(site_settings.api_host):
        site_settings = replace(site_settings, https="auto")  # plain HTTP was meant for loopback
    write_settings(directory, replace(site_settings, **addresses))
    write_replica_settings(directory, settings)
    record_digests(directory)
    sync_directory(directory.parent)


def recover_replica(directory: Path, settings: ReplicaSettings) -> None:
    """Make a stopped replica the site's only one, with all of its log, committed or not."""
    configuration = load_site_configuration(directory)
    state_directory = configuration.state_directory
    with (
        lock_site_directory(directory),
        closing(CheckpointStore(state_directory)) as checkpoints,
        closing(
            ReadingStore(state_directory, configuration.manifest.parameters.interval_s)
        ) as readings,
        closing(ReplicaLogStore(state_directory)) as log_store,
    ):
        access = StoreAccess(checkpoints, readings, lambda: None)
        stores = ReplicaStores(
            state_directory,
            log_store,
            lambda method, /, *args, **kwargs: method(access, *args, **kwargs),
        )
        log = stores.load_log(*access.get_store_versions())
        indexes = range(stores.applied.index + 1, log.last_index + 1)
        stores.apply_entries(indexes.start, [log.get_entry(index) for index in indexes])
        index = max(log.last_index, readings.get_applied_index())
        applied = replace(stores.flush_state(), index=index)
        _write_replication_identity(directory)  # which excludes the former replicas
        _start_sole_group(log_store, settings, applied, log.vote.epoch)


def _start_sole_group(
    log_store: ReplicaLogStore, settings: ReplicaSettings, applied: AppliedState, known_epoch: int
) -> None:
    # Neighbors refuse an epoch below one that former replicas may have reached.
    generation = max((known_epoch >> EPOCH_BITS_PER_SECOND) + 1, int(time.time()))
    epoch, index = generation << EPOCH_BITS_PER_SECOND, applied.index + 1
    member = Member(host=settings.host, port=settings.port, has_vote=True)
    base = Base(index, epoch, Group({settings.name: member}), index)
    vote = VoteRecord(epoch, None, Standing.ADMITTED)
    log_store.reset_log(vote, base, replace(applied, index=index))


def _write_replication_identity(directory: Path) -> None:
    identity = generate_peer_identity().encode_pem()
    replace_file(directory / REPLICATION_IDENTITY_FILE, identity, PRIVATE_MODE)
