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
    load_site_configuration,
    read_settings,
    write_settings,
)
from splitcast.replication.log import Base, VoteRecord, build_first_base
from splitcast.replication.messages import Group, Member, Standing
from splitcast.site.replica.shared_files import list_shared_files, record_digests
from splitcast.site.replica.stores import ReplicaStores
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
    """Make the site in `directory` the first of `members`. The others start empty."""
    is_alone = len(Group(members).list_voters()) == 1
    base = build_first_base(Group(members, is_founding=not is_alone))
    vote = VoteRecord(base.epoch, standing=Standing.ADMITTED if is_alone else Standing.EMPTY)
    with closing(ReplicaLogStore(directory / STATE_DIRECTORY)) as store:
        store.reset_log(vote, base, AppliedState(base.index))
    _write_replication_identity(directory)
    record_digests(directory)
    write_replica_settings(directory, settings)  # last, since a running site acts on it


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
    write_settings(directory, replace(read_settings(source), **addresses))
    record_digests(directory)
    write_replica_settings(directory, settings)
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
        stores = ReplicaStores(state_directory, log_store, checkpoints, readings)
        log = stores.load_log()
        indexes = range(stores.applied.index + 1, log.last_index + 1)
        stores.apply_entries(indexes.start, [log.get_entry(index) for index in indexes])
        applied = stores.flush_state()
        # Neighbors refuse an epoch below one that the lost replicas may have reached.
        generation = max((log.vote.epoch >> EPOCH_BITS_PER_SECOND) + 1, int(time.time()))
        epoch = generation << EPOCH_BITS_PER_SECOND
        index = max(log.last_index, readings.get_applied_index()) + 1
        member = Member(host=settings.host, port=settings.port, has_vote=True)
        base = Base(index, epoch, Group({settings.name: member}), index)
        _write_replication_identity(directory)  # which excludes the former replicas
        log_store.reset_log(
            VoteRecord(epoch, None, Standing.ADMITTED), base, replace(applied, index=index)
        )


def _write_replication_identity(directory: Path) -> None:
    identity = generate_peer_identity().encode_pem()
    replace_file(directory / REPLICATION_IDENTITY_FILE, identity, PRIVATE_MODE)
