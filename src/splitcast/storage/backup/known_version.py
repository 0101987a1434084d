"""Tells a reading store that is lost or outdated from one that has never had a reading."""

from contextlib import closing, suppress
from pathlib import Path

from splitcast.errors import InputError, StorageError
from splitcast.storage.common.commit_marker import open_version_marker
from splitcast.storage.common.environment import has_store, require_stores
from splitcast.storage.steps.checkpoints import CheckpointStore


def read_known_version(state_directory: Path) -> int:
    """Return a version that the reading store has had, by the marker and the checkpoints."""
    with closing(open_version_marker(state_directory.parent)) as marker:
        version = marker.read_id()
    if has_store(state_directory / "checkpoints"):
        with (
            suppress(StorageError),
            closing(CheckpointStore(state_directory, allows_read_only=True)) as checkpoints,
        ):
            version = max(version, checkpoints.load_readings_mark().version)
    return version


def require_readings(state_directory: Path) -> None:
    """Raise InputError if the reading store is gone, instead of creating an empty one."""
    require_stores(state_directory)
    if not has_store(state_directory / "readings") and read_known_version(state_directory):
        raise InputError(
            f"{state_directory / 'readings'} is missing, although the site has stored readings; "
            "put it back, or run `splitcast site restore`"
        )
