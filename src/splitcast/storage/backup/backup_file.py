"""Online backup of a whole site directory into one ZIP file, and its verified restore."""

import dataclasses
import filecmp
import hashlib
import logging
import os
import re
import shutil
import tempfile
import time
import zipfile
import zlib
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager, suppress
from dataclasses import dataclass, field
from datetime import UTC, datetime
from pathlib import Path

import msgspec

from splitcast.errors import CorruptStoreError, InputError, StorageError
from splitcast.model.parameters import SHIPPED_WEIGHTS, resolve_weights_source
from splitcast.region.documents import has_document_cache
from splitcast.region.manifest_file import MANIFEST_FILE
from splitcast.region.membership import CARD_FILE
from splitcast.settings.replica_settings import (
    REPLICA_KEY_FILE,
    REPLICATION_IDENTITY_FILE,
    start_generation,
)
from splitcast.settings.site_configuration import (
    IDENTITY_FILE,
    LISTEN_FILE,
    NEXT_IDENTITY_FILE,
    REPLICA_FILE,
    SETTINGS_FILE,
    STATE_DIRECTORY,
    SUBSCRIPTION_FILE,
    SiteConfiguration,
    load_site_configuration,
    read_recorded_parameters,
    read_settings,
    reset_access,
    write_settings,
)
from splitcast.settings.site_files import copy_cached_documents, lock_site_files
from splitcast.settings.subscription import update_subscription
from splitcast.storage.backup.known_version import read_known_version, require_readings
from splitcast.storage.backup.salvage import Losses
from splitcast.storage.backup.store_restore import (
    SCREENING_NAME,
    DifferenceHandler,
    ReadingsResult,
    StoreRestore,
)
from splitcast.storage.common.commit_marker import open_version_marker
from splitcast.storage.common.lock import is_site_running, lock_site_directory
from splitcast.storage.readings.loss_report import (
    LOSS_FILE,
    REPORT_FILES,
    create_rollback_loss,
    save_loss,
)
from splitcast.storage.readings.store import ReadingStore
from splitcast.storage.steps.checkpoints import CheckpointStore, ReadingsMark
from splitcast.system.files import PRIVATE_MODE, replace_file, sync_directory

FORMAT_VERSION = 3  # version 2 has no loss reports, and 1 no weights or screening file either
INDEX_NAME = "backup.json"
STORE_NAMES = ("checkpoints", "readings")
SCREENING_MEMBER = f"{STATE_DIRECTORY}/{SCREENING_NAME}"
STATE_MEMBERS = (SCREENING_MEMBER, *(f"{STATE_DIRECTORY}/{name}" for name in REPORT_FILES))
WEIGHTS_FILE = "weights-{}.npz"  # the file of `[model] weights`, named by its digest
MEMBER_PATTERN = re.compile(
    r"\w[\w.-]*\.(toml|pem)|weights-[0-9a-f]{16}\.npz|state/(checkpoints|readings)/data\.mdb|"
    + "|".join(map(re.escape, STATE_MEMBERS))
)
# A restored site has no replicas.
REPLICA_FILES = (REPLICA_FILE, LISTEN_FILE, REPLICA_KEY_FILE, REPLICATION_IDENTITY_FILE)
MAX_FRAME_DELAY_S = 3  # from a saved step to the time at which a neighbor records it
ARCHIVE_ERRORS = (zipfile.BadZipFile, zlib.error, EOFError, KeyError, RuntimeError, ValueError)

logger = logging.getLogger(__name__)


class Member(msgspec.Struct):
    sha256: str
    mode: int


class BackupIndex(msgspec.Struct):
    format_version: int
    site_id: str
    created_at: datetime
    step: int
    interval_count: int  # intervals with stored readings
    members: dict[str, Member]  # by path relative to the site directory
    weights_member: str | None = None  # None for shipped weights

    def has_loss_report(self) -> bool:
        return f"{STATE_DIRECTORY}/{LOSS_FILE}" in self.members


@dataclass
class RestoreResult:
    index: BackupIndex
    restored_files: list[str]  # the configuration files that the directory did not have
    readings: ReadingsResult = field(default_factory=ReadingsResult)
    previous_state: Path | None = None  # where the replaced stores are now
    weights_path: Path | None = None  # replaces a `[model] weights` whose file is lost


def create_backup(site_directory: Path, destination: Path) -> tuple[Path, BackupIndex]:
    """Write a verified backup to a new file; a `destination` directory gets a generated name."""
    configuration = load_site_configuration(site_directory)
    configuration.require_valid_parameters()
    created_at = datetime.fromtimestamp(time.time(), UTC)
    if destination.is_dir():
        destination /= f"{configuration.site_id}-{created_at:%Y%m%dT%H%M%SZ}.zip"
    if destination.exists():
        raise InputError(f"{destination} exists; a backup never overwrites a file")
    if not destination.parent.is_dir():
        raise InputError(f"directory {destination.parent} does not exist")
    require_readings(configuration.state_directory)
    # A replica's store is repaired by the others. The version must be read before the copy.
    is_replica = (site_directory / REPLICA_FILE).exists()
    known_version = 0 if is_replica else read_known_version(configuration.state_directory)

    # The snapshot is local, because a slow destination would prolong the read transactions.
    with tempfile.TemporaryDirectory(prefix="splitcast-backup-") as temporary_name:
        snapshot = Path(temporary_name)
        (snapshot / STATE_DIRECTORY).mkdir()
        for path in (*site_directory.iterdir(), *configuration.state_directory.iterdir()):
            name = path.relative_to(site_directory).as_posix()
            if MEMBER_PATTERN.fullmatch(name) and name not in REPLICA_FILES:
                shutil.copy(path, snapshot / name)
        if has_document_cache(site_directory):
            copy_cached_documents(site_directory, snapshot)
        checkpoints = CheckpointStore(configuration.state_directory, allows_read_only=True)
        with closing(checkpoints):
            checkpoints.copy_snapshot(snapshot / STATE_DIRECTORY)
        with closing(_open_readings(configuration)) as readings:
            readings.environment.copy_snapshot(snapshot / STATE_DIRECTORY / "readings")
            if readings.get_version() < known_version:
                save_loss(snapshot / STATE_DIRECTORY / LOSS_FILE, create_rollback_loss(readings))
        try:
            step, interval_count = _verify_site(snapshot)
        except CorruptStoreError as error:
            raise CorruptStoreError(
                str(error).replace(temporary_name, str(site_directory))
            ) from error
        weights_member = _copy_weights(snapshot, site_directory)
        members = {
            name: Member(_compute_digest(path), path.stat().st_mode & 0o666)
            for path in sorted(snapshot.rglob("*"))
            if MEMBER_PATTERN.fullmatch(name := path.relative_to(snapshot).as_posix())
        }
        index = BackupIndex(
            FORMAT_VERSION,
            configuration.site_id,
            created_at,
            step,
            interval_count,
            members,
            weights_member,
        )
        _write_archive(snapshot, index, destination)
    return destination, index


@contextmanager
def open_backup(
    backup_path: Path, site_directory: Path | None = None
) -> Iterator[tuple[BackupIndex, ReadingStore]]:
    """Verify a backup, and that it is one of `site_directory`. Yield a copy of its readings."""
    with tempfile.TemporaryDirectory(prefix="splitcast-backup-") as temporary_name:
        staging = Path(temporary_name)
        index = _extract_backup(backup_path, staging)
        with closing(_open_readings(_check_same_site(staging, site_directory or staging))) as store:
            yield index, store


def preview_restore(
    backup_path: Path, site_directory: Path, handle_differences: DifferenceHandler
) -> RestoreResult:
    """Verify a backup and return what `restore_backup` would do. The site may be running."""
    with tempfile.TemporaryDirectory(prefix="splitcast-backup-") as temporary_name:
        staging = Path(temporary_name)
        with _stage_restore(backup_path, site_directory, staging, handle_differences) as (
            result,
            readings,
        ):
            result.readings = readings.preview_store()
    return result


def restore_backup(
    backup_path: Path,
    site_directory: Path,
    restore_access: bool = False,
    accept_loss: bool = False,
    report_losses: Callable[[Losses], None] = lambda _: None,
    handle_differences: DifferenceHandler = lambda *_: None,
) -> RestoreResult:
    """Restore into a stopped site's directory, or a new one. Nothing in it is lost.

    Stored values and existing configuration stay; `handle_differences` gets what still differs.
    Settings from the backup keep their tokens and approvals only with `restore_access`, since
    those may have been revoked later. Without `accept_loss`, it may raise LossError.
    `report_losses` runs before a corrupt store is replaced, since no repetition could name them.
    """
    if (site_directory / REPLICA_FILE).exists() or has_document_cache(site_directory):
        raise InputError(
            f"{site_directory} is a replica, whose state must equal the others'. To restore "
            "readings, pass --readings-only. To repair this replica, delete its state/ and start "
            "it. If all replicas are lost, restore into a new directory"
        )
    site_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    if is_site_running(site_directory):
        raise StorageError(
            f"site directory {site_directory} is locked by a running site; stop it, or pass "
            "--readings-only"
        )
    state_directory = site_directory / STATE_DIRECTORY
    staging_parent = state_directory if state_directory.is_dir() else site_directory  # same volume
    with (
        lock_site_directory(site_directory),
        tempfile.TemporaryDirectory(prefix=".restore-", dir=staging_parent) as temporary_name,
    ):
        staging = Path(temporary_name)
        for parent in (site_directory, state_directory, state_directory / "readings"):
            for path in parent.glob(".restore-*"):  # of a restore that was killed
                if path.name != staging.name:
                    shutil.rmtree(path)

        def create_archive() -> Path:
            if result.previous_state is None:
                prefix = f"replaced-{datetime.now(UTC):%Y%m%dT%H%M%SZ}-"
                result.previous_state = Path(tempfile.mkdtemp(prefix=prefix, dir=state_directory))
            return result.previous_state

        # The stores come first: until the configuration is complete, a new site cannot start.
        owner = site_directory.stat()
        with _stage_restore(backup_path, site_directory, staging, handle_differences) as (
            result,
            readings,
        ):
            result.readings = readings.restore_store(accept_loss, create_archive, report_losses)
        if result.weights_path:
            _set_weights_source(staging, result.weights_path)
        _restrict_access(staging, site_directory, result.restored_files, restore_access)
        with closing(CheckpointStore(staging / STATE_DIRECTORY)) as checkpoints:
            checkpoints.readings_mark = _create_readings_mark(site_directory, result.readings)
            checkpoints.mark_restored()
        _sync_paths([state_directory], owner)
        for directory in (state_directory / "readings", checkpoints.directory):
            _sync_paths([directory, *directory.iterdir()], owner)
        if (destination := state_directory / checkpoints.directory.name).exists():
            destination.rename(create_archive() / destination.name)
            sync_directory(create_archive())
        checkpoints.directory.rename(destination)
        if not checkpoints.readings_mark.missing_version:
            with closing(open_version_marker(site_directory)) as marker:
                marker.update_existing_files(checkpoints.readings_mark.version)
        if (staging / SCREENING_MEMBER).exists() and (
            not (site_directory / SCREENING_MEMBER).exists()
        ):
            _sync_paths([staging / SCREENING_MEMBER], owner)
            (staging / SCREENING_MEMBER).rename(site_directory / SCREENING_MEMBER)
        if SETTINGS_FILE in result.restored_files:  # before that file, which ends the restore
            start_generation(site_directory)
        if MANIFEST_FILE in result.restored_files and not read_recorded_parameters(site_directory):
            staged = load_site_configuration(staging)
            dataclasses.replace(staged, directory=site_directory).record_parameters()
        for name in sorted(result.restored_files, key=lambda name: name == SETTINGS_FILE):
            mode = result.index.members[name].mode & 0o666
            replace_file(site_directory / name, (staging / name).read_bytes(), mode)
        if result.weights_path and SETTINGS_FILE not in result.restored_files:
            with lock_site_files(site_directory):
                _set_weights_source(site_directory, result.weights_path)
        for path in (state_directory, site_directory, site_directory.resolve().parent):
            sync_directory(path)
    return result


def _restrict_access(
    staging: Path, site_directory: Path, restored_files: list[str], restore_access: bool
) -> None:
    """Keep the backup's files from undoing a removal, a revocation or a block."""
    has_restored_settings = SETTINGS_FILE in restored_files
    changes: dict[str, object] = {}
    if not restore_access:
        if has_restored_settings:
            write_settings(staging, reset_access(load_site_configuration(staging).settings))
        # The backup's policy may have ended since, and its settings may lack a block.
        if has_restored_settings or SUBSCRIPTION_FILE in restored_files:
            changes["accept_neighbors"] = False
    if has_restored_settings and MANIFEST_FILE in restored_files:
        changes |= {"is_restricted": True, "listed_fingerprints": ()}  # until the first poll
    if CARD_FILE in restored_files:
        changes |= {"is_card_restored": True, "detector_state": "unconfirmed"}
    if changes or {MANIFEST_FILE, IDENTITY_FILE}.intersection(restored_files):
        directory = staging if SUBSCRIPTION_FILE in restored_files else site_directory
        update_subscription(directory, file_digest="", **changes)


def _open_readings(configuration: SiteConfiguration) -> ReadingStore:
    interval_s = configuration.manifest.parameters.interval_s
    return ReadingStore(configuration.state_directory, interval_s, allows_read_only=True)


def _compute_digest(path: Path) -> str:
    with path.open("rb") as file:
        return hashlib.file_digest(file, "sha256").hexdigest()


def _read_weights_source(directory: Path) -> Path | None:
    """Return None for shipped weights."""
    source = read_settings(directory).model.get("weights")
    return Path(source) if isinstance(source, str) and source not in SHIPPED_WEIGHTS else None


def _set_weights_source(directory: Path, path: Path) -> None:
    """`path` is in the site directory, which may be moved."""
    settings = read_settings(directory)
    model = settings.model | {"weights": path.name}
    write_settings(directory, msgspec.structs.replace(settings, model=model))


def _copy_weights(snapshot: Path, site_directory: Path) -> str | None:
    """Add the site's own pretrained weights, without which it cannot start. Return their name."""
    if (source := _read_weights_source(snapshot)) is None:
        return None
    source = Path(resolve_weights_source(str(source), site_directory))
    try:
        name = WEIGHTS_FILE.format(_compute_digest(source)[:16])
    except OSError as error:  # that must not prevent a backup of the readings
        logger.warning("The backup lacks the file of `[model] weights`: %s", error)
        return None
    shutil.copyfile(source, snapshot / name)
    return name


def _verify_site(directory: Path) -> tuple[int, int]:
    """Read every page and record of a copy. Return its saved step and its number of intervals."""
    configuration = load_site_configuration(directory)
    if not configuration.identity_path.exists():
        raise InputError(f"site {configuration.site_id!r} has no {IDENTITY_FILE}")
    with (
        closing(CheckpointStore(configuration.state_directory)) as checkpoints,
        closing(_open_readings(configuration)) as readings,
    ):
        return checkpoints.verify_content(), readings.verify_content()


def _write_archive(snapshot: Path, index: BackupIndex, destination: Path) -> None:
    descriptor, temporary_name = tempfile.mkstemp(dir=destination.parent, prefix=".backup-")
    try:
        with open(descriptor, "wb") as file:
            with zipfile.ZipFile(
                file, "w", zipfile.ZIP_DEFLATED, compresslevel=1, strict_timestamps=False
            ) as archive:
                archive.writestr(INDEX_NAME, msgspec.json.encode(index))
                for name in index.members:
                    archive.write(snapshot / name, name)
            file.flush()
            os.fsync(descriptor)
        destination.touch(PRIVATE_MODE, exist_ok=False)  # not every file system has hard links
        os.rename(temporary_name, destination)
    except FileExistsError:
        raise InputError(f"{destination} exists; a backup never overwrites a file") from None
    finally:
        Path(temporary_name).unlink(missing_ok=True)
    sync_directory(destination.parent)


def _extract_backup(backup_path: Path, directory: Path) -> BackupIndex:
    try:
        with zipfile.ZipFile(backup_path) as archive:
            index = msgspec.json.decode(archive.read(INDEX_NAME), type=BackupIndex)
            if not 1 <= index.format_version <= FORMAT_VERSION:
                raise ValueError(f"format_version is {index.format_version}, not {FORMAT_VERSION}")
            for name, member in index.members.items():
                if not MEMBER_PATTERN.fullmatch(name):
                    raise ValueError(f"unexpected member {name!r}")
                path = Path(archive.extract(name, directory))
                path.chmod(PRIVATE_MODE)
                if _compute_digest(path) != member.sha256:
                    raise ValueError(f"checksum mismatch of {name}")
        _verify_site(directory)
    except (*ARCHIVE_ERRORS, msgspec.DecodeError, CorruptStoreError) as error:
        raise InputError(f"{backup_path} is corrupt or not a site backup: {error}") from error
    return index


def _check_same_site(staging: Path, site_directory: Path) -> SiteConfiguration:
    """Return the configuration that will be in effect, which must describe the backup's site."""

    def describe_site(configuration: SiteConfiguration) -> str:
        parameters = configuration.manifest.parameters
        return (
            f"site {configuration.site_id!r} of region {parameters.region_id!r} "
            f"with interval_s {parameters.interval_s}"
        )

    expected = describe_site(load_site_configuration(staging))
    for name in (SETTINGS_FILE, MANIFEST_FILE, CARD_FILE):
        if site_directory != staging and (site_directory / name).exists():
            shutil.copyfile(site_directory / name, staging / name)
    if has_document_cache(site_directory):
        copy_cached_documents(site_directory, staging)
    try:
        configuration = load_site_configuration(staging)
        if (actual := describe_site(configuration)) != expected:
            raise InputError(f"it describes {actual}")
    except InputError as error:
        cause = str(error).replace(str(staging), str(site_directory))
        raise InputError(
            f"the configuration in {site_directory} does not match the backup of {expected}: "
            f"{cause}; restore into an empty directory instead"
        ) from error
    return configuration


@contextmanager
def _stage_restore(
    backup_path: Path, site_directory: Path, staging: Path, handle_differences: DifferenceHandler
) -> Iterator[tuple[RestoreResult, StoreRestore]]:
    index = _extract_backup(backup_path, staging)
    weights_source = _read_weights_source(staging)
    restored = _check_same_site(staging, site_directory)
    store_files = {f"{STATE_DIRECTORY}/{name}/data.mdb" for name in STORE_NAMES} | {*STATE_MEMBERS}
    names = [name for name in index.members if name not in store_files]
    if (site_directory / IDENTITY_FILE).exists() and NEXT_IDENTITY_FILE in names:
        names.remove(NEXT_IDENTITY_FILE)  # if it is absent, its rotation has ended
    result = RestoreResult(index, [name for name in names if not (site_directory / name).exists()])
    if index.weights_member and weights_source and weights_source == _read_weights_source(staging):
        weights_source = site_directory / weights_source  # the working directory is unknown here
        is_present = os.path.isfile(weights_source)
        if is_present and SETTINGS_FILE in result.restored_files:
            is_present = filecmp.cmp(weights_source, staging / index.weights_member, shallow=False)
        result.weights_path = (
            None if is_present else site_directory.resolve() / index.weights_member
        )
    configuration = dataclasses.replace(restored, directory=site_directory)
    with closing(_open_readings(restored)) as backup:
        yield (
            result,
            StoreRestore(configuration, backup, backup_path, handle_differences, staging),
        )


def _create_readings_mark(site_directory: Path, readings: ReadingsResult) -> ReadingsMark:
    """Keep the evidence of a loss that the replaced checkpoints held, unless it is repaired."""
    mark, complete_until = ReadingsMark(), time.time()
    has_own_readings = readings.source_version > readings.backup_version
    if has_checkpoints := (site_directory / STATE_DIRECTORY / "checkpoints").exists():
        with (
            suppress(StorageError),
            closing(CheckpointStore(site_directory / STATE_DIRECTORY)) as checkpoints,
        ):
            mark, checkpoint = checkpoints.load_readings_mark(), checkpoints.load().checkpoint
            if checkpoint:
                complete_until = max(mark.restore_time, checkpoint.wall_time + MAX_FRAME_DELAY_S)
    known_version = max(mark.version, open_version_marker(site_directory).read_id())
    if readings.losses and readings.losses.commit_count:
        known_version = max(known_version, readings.source_version + 1)
    missing_version = max(
        known_version * (readings.source_version < known_version),
        mark.missing_version * (readings.backup_version < mark.missing_version),
    )
    # An interrupted restore leaves the backup's readings without checkpoints.
    was_absent = readings.is_copy or not (has_checkpoints or has_own_readings)
    return ReadingsMark(readings.version, 0.0 if was_absent else complete_until, missing_version)


def _sync_paths(paths: list[Path], owner: os.stat_result) -> None:
    for path in paths:
        if os.geteuid() == 0:  # under sudo, the site's user must still be able to write its state
            os.chown(path, owner.st_uid, owner.st_gid)
        sync_directory(path)  # it syncs a regular file too
