"""Sets a replica's corrupt store aside, and brings an intact one back."""

import logging
import tempfile
import time
from contextlib import closing, suppress
from pathlib import Path

from splitcast.errors import CorruptStoreError, StorageError
from splitcast.replica.control import START_TIMEOUT_S, VerifyStores, list_members, send_request
from splitcast.replica.migration import upgrade_directory
from splitcast.replication.messages import Group
from splitcast.settings.replica_settings import ReplicaSettings, read_replica_settings
from splitcast.settings.site_configuration import SiteConfiguration, load_site_configuration
from splitcast.storage.readings.store import ReadingStore
from splitcast.storage.replica_log.store import read_log
from splitcast.system.files import sync_directory

RETRY_DELAY_S = 0.5

logger = logging.getLogger(__name__)


def set_store_aside(directory: Path, error: CorruptStoreError) -> None:
    """Rename a corrupt store, so that the other replicas replace it."""
    path = directory.rename(directory.with_name(f"{directory.name}.corrupt-{time.time_ns()}"))
    logger.error("a corrupt store is set aside", extra={"path": str(path), "cause": str(error)})


def discard_corrupt_store(
    configuration: SiteConfiguration, group: Group | None, error: CorruptStoreError
) -> None:
    """Set the store that `error` names aside. Raise unless another voter verifies its own.

    Only a voter can become the trainer, and so the source of a snapshot.
    `group` is None unless this process has the log open.
    """
    directory, state_directory = configuration.directory, configuration.state_directory
    stores = (state_directory / name for name in ("readings", "checkpoints"))
    store = next((each for each in stores if str(each) in str(error)), None)
    group = group or read_log(state_directory).group
    members = [each for each in list_members(group) if each.name in group.list_voters()]
    own_name = (settings := read_replica_settings(directory)) and settings.name
    if store is None or [each.name for each in members] == [own_name]:
        raise error
    deadline = time.monotonic() + START_TIMEOUT_S
    while members and not any(_has_intact_stores(directory, each) for each in members):
        if time.monotonic() > deadline:
            raise CorruptStoreError(f"{error}, and no running voter has an intact copy")
        time.sleep(RETRY_DELAY_S)
    set_store_aside(store, error)


def prepare_start(directory: Path) -> None:
    upgrade_directory(directory)
    restore_intact_store(load_site_configuration(directory))


def restore_intact_store(configuration: SiteConfiguration) -> None:
    """Replace a stopped replica's outdated reading store by an intact one that was set aside."""
    state_directory = configuration.state_directory
    store, interval_s = state_directory / "readings", configuration.manifest.parameters.interval_s
    for path in sorted(state_directory.glob("readings.corrupt-*"), reverse=True):
        with suppress(StorageError, OSError), tempfile.TemporaryDirectory() as name:
            mark = read_log(state_directory).mark
            with closing(ReadingStore(state_directory, interval_s)) as current:
                if mark is None or current.get_version() >= mark.readings_version:
                    return
            Path(name, store.name).symlink_to(path.absolute())
            with closing(ReadingStore(Path(name), interval_s)) as candidate:
                if candidate.get_version() < mark.readings_version:
                    continue
                candidate.verify_content()
            store.rename(store.with_name(f"readings.outdated-{time.time_ns()}"))
            path.rename(store)
            sync_directory(state_directory)
            logger.warning("an intact store is brought back", extra={"path": str(path)})


def _has_intact_stores(directory: Path, replica: ReplicaSettings) -> bool:
    try:
        send_request(directory, replica, VerifyStores())
    except StorageError:
        return False
    return True
