"""How a command changes a site: directly, or on a replicated site through its log."""

import os
import shutil
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager, suppress
from pathlib import Path
from typing import TypeVar

from splitcast.errors import InputError, ReplicaUnavailableError, StorageError, StoreRemovedError
from splitcast.region.membership import CARD_FILE
from splitcast.replica import documents
from splitcast.replica.commands import (
    Barrier,
    build_readings_command,
    create_command_id,
    decode_result,
)
from splitcast.replica.control import (
    POLL_PERIOD_S,
    REQUEST_TIMEOUT_S,
    ChangeConfiguration,
    GetStatus,
    find_running_replicas,
    send_request,
    send_when_started,
)
from splitcast.replica.document_cache import CARD_HEADER, DocumentCache, read_cached_values
from splitcast.replica.migration import upgrade_directory
from splitcast.replication.configuration import (
    Configuration,
    ConfigurationChange,
    Edits,
    Values,
    compute_edits,
)
from splitcast.replication.log import Log
from splitcast.settings.replica_settings import ReplicaSettings, read_replica_settings
from splitcast.settings.site_configuration import (
    STATE_DIRECTORY,
    SiteSettings,
    load_site_configuration,
    read_recorded_parameters,
    read_settings,
    write_settings,
)
from splitcast.settings.site_files import lock_site_files
from splitcast.storage.common.commit_marker import WITNESS_DIRECTORY
from splitcast.storage.common.environment import DATA_FILE
from splitcast.storage.common.lock import is_site_running, lock_site_directory, lock_store
from splitcast.storage.readings.operations import Operation, OperationResult
from splitcast.storage.readings.store import ReadingStore
from splitcast.storage.readings.store_format import require_current_format
from splitcast.storage.readings.writer_process import WriterProcess
from splitcast.storage.replica_log.store import read_log

MIN_COPY_SPACE_BYTES = 32 << 20
CARD_TIMEOUT_S = 5.0

Result = TypeVar("Result")
VersionedEdit = Callable[[Path, Configuration | None], Result]


def edit_site(
    directory: Path,
    edit: Callable[[Path], Result],
    replica: ReplicaSettings | None = None,
    checks_release: bool = True,
) -> Result:
    """Call `edit` with a directory of the site's current documents, and commit its changes.

    No concurrent change is lost. On a replicated site, `edit` gets a copy, and may be called again.
    The command goes to `replica`, or to that of `directory`, or if that is stopped, to another.
    Omit `checks_release` only if the running release can read all that `edit` writes.
    """
    return edit_versioned_site(directory, lambda files, _: edit(files), replica, checks_release)


def edit_versioned_site(
    directory: Path,
    edit: VersionedEdit[Result],
    replica: ReplicaSettings | None = None,
    checks_release: bool = True,
) -> Result:
    """Like `edit_site`. `edit` also gets the committed configuration, once the site has a log."""
    if checks_release:
        require_current_release(directory)
    if replica is None:
        with lock_site_files(directory):
            if read_replica_settings(directory) is None:
                return edit(directory, None)
            if (replica := _find_replica(directory)) is None:
                with lock_site_directory(directory):  # the first start reads the cache once
                    upgrade_directory(directory)
                    return edit_cache(directory, lambda files: edit(files, None))
    deadline = time.monotonic() + REQUEST_TIMEOUT_S
    current = send_when_started(directory, replica, ChangeConfiguration()).configuration
    while time.monotonic() < deadline:
        assert current
        result, edits = _edit_copy(directory, current.get_values(), edit, current)
        if not edits:
            return result
        request = ChangeConfiguration(
            ConfigurationChange(create_command_id(), current.version, edits)
        )
        if (current := send_when_started(directory, replica, request).configuration) is None:
            if card := edits.get(key := documents.FILE_PREFIX + CARD_FILE):
                with suppress(StorageError), lock_site_directory(directory):  # if it is stopped
                    upgrade_directory(directory)
                    DocumentCache(directory).write_card({key: card})
            return result
    raise ReplicaUnavailableError("nothing was changed, because other changes kept coming first")


def require_current_release(directory: Path) -> None:
    """Raise InputError if the site runs an earlier release, which may reject this one's files.

    It would then ignore later changes too. A store that cannot be read shows no release.
    """
    state_directory = directory / STATE_DIRECTORY
    if read_replica_settings(directory) or not (state_directory / "readings" / DATA_FILE).exists():
        return
    if not is_site_running(directory):
        return
    try:
        parameters = read_recorded_parameters(directory)
        parameters = parameters or load_site_configuration(directory).manifest.parameters
    except InputError:  # the command may repair that document
        return
    with (
        suppress(StorageError, StoreRemovedError, OSError),
        closing(ReadingStore(state_directory, parameters.interval_s)) as store,
    ):
        require_current_format(store)


def edit_cache(directory: Path, edit: Callable[[Path], Result]) -> Result:
    """Change the documents with which a stopped replica will begin its site's log."""
    values = read_cached_values(directory)
    result, edits = _edit_copy(directory, values, lambda files, _: edit(files), None)
    edited = {key: value for key, value in (values | edits).items() if value is not None}
    DocumentCache(directory).write_values(edited)
    return result


def read_site(directory: Path, read_files: Callable[[Path], Result]) -> Result:
    """Call `read_files` with `directory`, or with a copy of the site's files if it is outdated."""
    replica = read_replica_settings(directory)
    if replica and is_site_running(directory):
        with suppress(StorageError):
            status = send_request(directory, replica, GetStatus()).status
            own = status.replicas.get(replica.name)
            if own and own.fault == "disk_failed" and status.role != "unreachable":
                return edit_site(directory, read_files, replica)
    elif replica and (other := _find_other(directory)):
        with suppress(StorageError):  # without a majority, no files are known to be newer
            return edit_site(directory, read_files, other)
    return read_files(directory)


def wait_for_card(directory: Path) -> None:
    """Return once the card in `directory`, which the operator sends on, is the committed one."""
    if not (read_replica_settings(directory) and is_site_running(directory)):
        return

    def read_content(files: Path) -> bytes:
        path = files / CARD_FILE
        return path.read_bytes().removeprefix(CARD_HEADER) if path.exists() else b""

    deadline = time.monotonic() + CARD_TIMEOUT_S
    while edit_site(directory, read_content) != read_content(directory):
        if time.monotonic() > deadline:
            raise ReplicaUnavailableError(
                f"the change is committed, but this replica cannot write {directory / CARD_FILE}; "
                f"send the output of `splitcast site settings {directory} {CARD_FILE}` to the "
                "manifest's maintainer"
            )
        time.sleep(POLL_PERIOD_S)


def edit_settings(
    directory: Path, transform: Callable[[SiteSettings], SiteSettings], checks_release: bool = True
) -> SiteSettings:
    """Like `edit_site`, for site.toml. Return the new settings."""

    def replace_settings(files: Path) -> SiteSettings:
        write_settings(files, settings := transform(read_settings(files)))
        return settings

    return edit_site(directory, replace_settings, checks_release=checks_release)


def update_replica_stores(directory: Path, is_read_only: bool = False) -> None:
    """Commands use the local reading store, so a replica's must have every committed change."""
    if (replica := read_replica_settings(directory)) is None:
        return
    if is_site_running(directory):
        try:
            send_when_started(directory, replica, Barrier(create_command_id()))
            return
        except StorageError as error:
            cause = f"cannot catch up ({str(error).partition(';')[0]})"
    else:
        cause, log = "is stopped", _read_log(directory)
        if _is_unstarted(log) and not find_running_replicas(directory, log.group):
            return
    remedy = "run the command on a replica that is running and current"
    raise InputError(
        f"nothing was {'read' if is_read_only else 'changed'}, because replica {replica.name} "
        f"{cause} and its readings may be outdated; {remedy}"
        + (", or pass --allow-outdated" if is_read_only else "")
    )


def can_write_directly(directory: Path) -> bool:
    """Return whether the site has no replicas, or they have yet to copy this one's stores."""
    return read_replica_settings(directory) is None or (
        not is_site_running(directory) and _is_unstarted(_read_log(directory))
    )


class ReadingWriter:
    def __init__(self, directory: Path, store: ReadingStore | WriterProcess) -> None:
        self._directory = directory
        self._store = store

    def apply_operation(self, operation: Operation) -> OperationResult:
        # Read for each operation, since a site can get its first replica during a long import.
        with lock_store(self._directory / STATE_DIRECTORY / "readings"):  # see `convert_site`
            if (replica := read_replica_settings(self._directory)) is None:
                return self._store.apply_operation(operation)
        if not is_site_running(self._directory):
            with lock_site_directory(self._directory):
                if _is_unstarted(_read_log(self._directory)):  # the others will copy this store
                    return self._store.apply_operation(operation)
        command = build_readings_command(operation)
        return decode_result(send_when_started(self._directory, replica, command).result)


def _find_replica(directory: Path) -> ReplicaSettings | None:
    """Return None before the site's first start."""
    replica = read_replica_settings(directory)
    if replica is None or is_site_running(directory):
        return replica
    if other := _find_other(directory):
        return other
    if _is_unstarted(_read_log(directory)):
        return None
    raise InputError(
        f"nothing was changed, because replica {replica.name} is stopped and reaches no other; "
        "start a majority of the replicas first"
    )


def _find_other(directory: Path) -> ReplicaSettings | None:
    """Return a running replica of the site. Raise StorageError if it refuses this one's key."""
    if not (running := find_running_replicas(directory, _read_log(directory).group)):
        return None
    send_request(directory, running[0], GetStatus())  # which fails with the cause of a refusal
    return running[0]


def _read_log(directory: Path) -> Log:
    return read_log(directory / STATE_DIRECTORY)


def _is_unstarted(log: Log) -> bool:
    return log.group.is_founding and log.last_index == 1 and log.vote.voted_for is None


@contextmanager
def create_private_directory(directory: Path) -> Iterator[Path]:
    """Yield a temporary directory for secrets: in memory if possible, or else in `directory`."""
    is_usable = os.access(WITNESS_DIRECTORY, os.W_OK)
    has_space = is_usable and shutil.disk_usage(WITNESS_DIRECTORY).free >= MIN_COPY_SPACE_BYTES
    parent = WITNESS_DIRECTORY if has_space else directory
    with tempfile.TemporaryDirectory(dir=parent, prefix=".edit-") as name:
        yield Path(name)


def _edit_copy(
    directory: Path, values: Values, edit: VersionedEdit[Result], current: Configuration | None
) -> tuple[Result, Edits]:
    with create_private_directory(directory) as copy:
        documents.write_files(copy, values, read_settings(directory))
        try:
            result = edit(copy, current)
            edited = documents.read_all_values(copy)
        except InputError as error:
            raise InputError(str(error).replace(str(copy), str(directory))) from error
        unknown_names = {path.name for path in copy.iterdir()}.difference(documents.CACHED_NAMES)
        assert not unknown_names, f"DOCUMENT_NAMES lacks {unknown_names}"
    # Releases up to 0.6.0 logged any *.toml file. Such a file stays in the log.
    known = {
        key: x
        for key, x in values.items()
        if documents.get_file_name(key) in documents.CACHED_NAMES
    }
    return result, compute_edits(known, edited)
