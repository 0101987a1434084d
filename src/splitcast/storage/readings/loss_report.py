"""The files in state/ that report lost readings, until `site dismiss-loss` deletes them."""

import time
from contextlib import closing
from pathlib import Path

import msgspec

from splitcast.storage.common.commit_marker import open_version_marker
from splitcast.storage.readings.store import ReadingStore
from splitcast.system.files import replace_file

LOSS_FILE = "lost-readings.json"  # a loss that is proven
GAP_FILE = "unverified-stop.json"  # a stop that cannot be told from a rollback
REPORT_FILES = (LOSS_FILE, GAP_FILE)


class Loss(msgspec.Struct, frozen=True):
    """Readings that were acknowledged between `start` and `end`, in Unix seconds, may be gone."""

    start: int
    end: int
    first_missing: int | None  # the interval after the newest reading; None if none was left


def merge_losses(earlier: Loss | None, loss: Loss) -> Loss:
    if earlier is None:
        return loss
    first_missing = min(earlier.first_missing or 0, loss.first_missing or 0) or None
    return Loss(min(earlier.start, loss.start), max(earlier.end, loss.end), first_missing)


def read_loss(path: Path) -> Loss | None:
    """A damaged file still reports a loss, of unknown extent."""
    try:
        return msgspec.json.decode(path.read_bytes(), type=Loss)
    except FileNotFoundError:
        return None
    except msgspec.DecodeError:
        return Loss(0, int(path.stat().st_mtime), None)


def save_loss(path: Path, loss: Loss) -> None:
    """Widen the report in `path`, so that it covers `loss`."""
    replace_file(path, msgspec.json.encode(merge_losses(read_loss(path), loss)))


def create_rollback_loss(store: ReadingStore) -> Loss:
    latest = store.get_latest_timestamp()
    return Loss(latest or 0, int(time.time()), latest and latest + store.interval_s)


def is_gap_verified(start: int, last_seen_time: int, interval_s: int) -> bool:
    """`last_seen_time` is that of the newest step of an earlier run that a neighbor has."""
    return abs(last_seen_time - start) <= interval_s


def report_rollback(store: ReadingStore) -> None:
    """Report that `store` is behind its marker, if it is, before a command's write hides that."""
    state_directory = store.environment.directory.parent
    with closing(open_version_marker(state_directory.parent)) as marker:
        if marker.read_id() > (version := store.get_version()):
            save_loss(state_directory / LOSS_FILE, create_rollback_loss(store))
            marker.update_existing_files(version)
