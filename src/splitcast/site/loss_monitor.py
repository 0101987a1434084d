"""Detects that acknowledged readings are gone, and names the span to send again.

A neighbor's record of a later step shows that the site's disk is older than it was. A later version
in the checkpoint, or in the marker outside state/, shows the same of the reading store. None of
them shows it for long, so the finding is saved in a file.
"""

import logging
import math
import threading
import time
from collections.abc import Iterator
from contextlib import closing, suppress
from pathlib import Path

import msgspec
import numpy as np

from splitcast.engine.checkpoint import Provenance
from splitcast.engine.recovery import LostSpan
from splitcast.errors import CorruptStoreError
from splitcast.ingest.timestamps import format_timestamp
from splitcast.problems import Problem
from splitcast.region.files import replace_file
from splitcast.region.site_configuration import REPLICA_FILE
from splitcast.storage.checkpoints import CheckpointStore, ReadingsMark
from splitcast.storage.chunks import find_readings
from splitcast.storage.commit_marker import open_command_marker, open_version_marker
from splitcast.storage.readings import MAX_FEED_DELAY_S, ReadingStore
from splitcast.storage.stamps import NO_STAMP, POST_BIT, decode_chunk

LOSS_FILE = "lost-readings.json"

logger = logging.getLogger(__name__)


class Loss(msgspec.Struct, frozen=True):
    """Readings that were acknowledged between `start` and `end`, in Unix seconds, may be gone."""

    start: int
    end: int
    first_missing: int | None  # the interval after the newest reading; None if none was left
    includes_command: bool = False  # or a backfill; either may have written any period


class LossMonitor:
    def __init__(
        self, checkpoints: CheckpointStore, readings: ReadingStore, latest_reading: int | None
    ) -> None:
        self._lock = threading.Lock()
        self._checkpoints = checkpoints
        self._readings = readings
        self._path = checkpoints.directory.parent / LOSS_FILE
        self._first_missing = latest_reading and latest_reading + readings.interval_s
        self._mark = checkpoints.load_readings_mark()
        self._complete_until = int(self._mark.restore_time)
        if self._first_missing and checkpoints.load_provenance() is Provenance.LOST:
            self._complete_until = self._first_missing + MAX_FEED_DELAY_S  # readings were kept
        self._seen_span: LostSpan | None = None
        self._checked_version = readings.get_version()
        self.loss = self._saved_loss = read_loss(self._path.parent)
        if not (self._path.parents[1] / REPLICA_FILE).exists():  # the others repair a replica
            self._check_version()

    def _check_version(self) -> None:
        """Save the finding before a step or a post overwrites its evidence."""
        with (
            closing(open_version_marker(self._path.parents[1])) as marker,
            closing(open_command_marker(self._path.parents[1])) as commands,
            suppress(OSError),
        ):
            if (
                self._mark.missing_version
                or self._checked_version < self._mark.version
                or (
                    self._checked_version < marker.read_id()
                    and marker.path.stat().st_mtime > self._mark.restore_time
                )
            ):
                if self._checkpoints.load_provenance() is Provenance.LOST:
                    self._first_missing = None  # a command may have written all that is there
                includes_command = self._checked_version < commands.read_id() or bool(
                    self._mark.missing_version and self._checked_version > self._mark.version
                )
                if includes_command and self._first_missing and marker.read_id():
                    with suppress(CorruptStoreError):  # the remedy still names earlier gaps
                        self._first_missing = self._find_gap_start(marker.path.stat().st_mtime_ns)
                self._add_loss(self._first_missing or 0, int(time.time()), includes_command)
                replace_file(self._path, msgspec.json.encode(self.loss))
                self._saved_loss = self.loss
            marker.path.parent.mkdir(exist_ok=True)
            marker.write_id(self._checked_version)
            commands.write_id(min(commands.read_id(), self._checked_version))

    def _find_gap_start(self, loss_stamp: int) -> int | None:
        """Like `Loss.first_missing`, without the readings imported after `loss_stamp`."""
        with self._readings.open_records() as records:
            for block in map(decode_chunk, records.read_chunks_backward(self._first_missing)):
                stamps = block.compute_newest_stamps()
                is_kept = (stamps != NO_STAMP) & ((stamps <= loss_stamp) | (stamps & POST_BIT != 0))
                times = block.timestamps[is_kept.any(axis=1)]
                if len(times := times[times < self._first_missing]):
                    return int(times[-1]) + self._readings.interval_s
        return None

    def save_span(self, span: LostSpan | None) -> None:
        """Thread-safe. The next saved step erases the evidence for `span`."""
        with self._lock:
            if self.loss == self._saved_loss:  # another replica's trainer may have changed the file
                self.loss = self._saved_loss = read_loss(self._path.parent)
            if span and span != self._seen_span:
                self._seen_span = span
                start = max(span.start, self._complete_until)
                if start < span.end or not self._complete_until:
                    self._add_loss(start, span.end)
            if self.loss != self._saved_loss:
                replace_file(self._path, msgspec.json.encode(self.loss))
                self._saved_loss = self.loss

    def check_stores(self, span: LostSpan | None) -> None:
        self.save_span(span)
        version, loss = self._readings.get_version(), self.loss
        if loss and version != self._checked_version and self._is_repaired(loss):
            with self._lock:
                if loss == self.loss:
                    self._path.unlink(missing_ok=True)
                    self.loss = self._saved_loss = None
        self._checked_version = version
        self._checkpoints.readings_mark = ReadingsMark(version, self._mark.restore_time)

    def _add_loss(self, start: int, end: int, includes_command: bool = False) -> None:
        first_missing = self._first_missing
        if earlier := self.loss:
            start, end = min(start, earlier.start), max(end, earlier.end)
            first_missing = first_missing and earlier.first_missing
            includes_command |= earlier.includes_command
        self.loss = Loss(start, end, first_missing, includes_command)
        span = {"start": format_timestamp(start), "end": format_timestamp(end)}
        logger.error("acknowledged readings are lost", extra=span)

    def _is_repaired(self, loss: Loss) -> bool:
        """Return whether the loss left a gap of whole intervals, which now all have readings.

        That applies to each detector with a reading in or near the gap.
        """
        if loss.first_missing is None or loss.includes_command:  # its extent is unknown
            return False
        interval_s = self._readings.interval_s
        end = loss.end // interval_s * interval_s
        # A later import moves first_missing, and leaves no evidence if marker/ is old too.
        latest_start = math.ceil((loss.start + MAX_FEED_DELAY_S) / interval_s) * interval_s
        start = min(loss.first_missing, latest_start)
        counts: dict[str, int] = {}
        first, last = start - max(MAX_FEED_DELAY_S, interval_s), end + MAX_FEED_DELAY_S
        for block in self._readings.read_blocks(first, end=last):
            has_reading = find_readings(block)
            in_gap = has_reading[(start <= block.timestamps) & (block.timestamps < end)].sum(axis=0)
            for column in np.flatnonzero(has_reading.any(axis=0)):
                detector_id = block.detector_ids[column]
                counts[detector_id] = counts.get(detector_id, 0) + int(in_gap[column])
        return 0 < (end - start) // interval_s == min(counts.values(), default=0)


def read_loss(state_directory: Path) -> Loss | None:
    try:
        return msgspec.json.decode((state_directory / LOSS_FILE).read_bytes(), type=Loss)
    except (FileNotFoundError, msgspec.DecodeError):
        return None


def list_loss_problems(loss: Loss | None) -> Iterator[Problem]:
    if loss:
        end = format_timestamp(loss.end)
        if loss.first_missing is None:
            message = f"the site's state was lost, with all readings acknowledged before {end}"
            remedy = "restore a backup or import the history, and send the later readings again"
        else:
            message = (
                f"the site's state is an old copy: readings acknowledged from "
                f"{format_timestamp(loss.start)} to {end} are lost"
            )
            first = format_timestamp(min(loss.start, loss.first_missing))
            remedy = f"send the readings from {first} to {end} again, and repeat any import"
            remedy += " and any post of earlier readings"
            remedy += "; check `splitcast site export` for earlier gaps" * loss.includes_command
        remedy += f"; if this problem remains afterwards, delete state/{LOSS_FILE}"
        yield Problem("readings_lost", "critical", message, remedy)
