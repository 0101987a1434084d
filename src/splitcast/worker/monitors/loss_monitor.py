"""Detects that acknowledged readings are gone, or may be, and names the span to send again.

Two things prove a loss: a neighbor's record of a step that the disk lacks, and a later version of
the reading store in the checkpoint or in the version marker. Neither lasts, so the finding is saved
in a file, which only the operator's `site dismiss-loss` deletes.

An old copy of the whole site directory has no trace of the later run. So a start reports the time
since its last saved step as unverified, unless the marker's copy in memory has survived, or until a
neighbor confirms that step as the last one.
"""

import logging
import threading
import time
from collections.abc import Iterator
from contextlib import closing, suppress
from pathlib import Path

from splitcast.engine.checkpoint import Provenance
from splitcast.engine.recovery import LostSpan
from splitcast.ingest.samples.timestamps import format_timestamp
from splitcast.schema.problems import Problem
from splitcast.settings.site_configuration import REPLICA_FILE
from splitcast.storage.common.commit_marker import open_version_marker
from splitcast.storage.readings.loss_report import (
    GAP_FILE,
    LOSS_FILE,
    Loss,
    is_gap_verified,
    merge_losses,
    read_loss,
    save_loss,
)
from splitcast.storage.readings.store import ReadingStore
from splitcast.storage.steps.checkpoints import CheckpointStore, ReadingsMark

MAX_FEED_DELAY_S = 900
DISMISSAL_REMEDY = "then run `splitcast site dismiss-loss`"

logger = logging.getLogger(__name__)


class LossMonitor:
    """Finds losses at a worker's start and in neighbors' records, and follows their files."""

    def __init__(
        self, checkpoints: CheckpointStore, readings: ReadingStore, latest_reading: int | None
    ) -> None:
        self._lock = threading.Lock()
        self._checkpoints = checkpoints
        self._readings = readings
        self._state_directory = checkpoints.directory.parent
        self._first_missing = latest_reading and latest_reading + readings.interval_s
        self._mark = checkpoints.load_readings_mark()
        self._complete_until = int(self._mark.restore_time)  # no earlier lost step lost a reading
        self._seen_span: LostSpan | None = None
        self._unsaved: dict[str, Loss] = {}  # by file name, while the disk fails
        self._marker_problem: Problem | None = None
        self.loss: Loss | None = None
        self.gap: Loss | None = None
        if not (self._state_directory.parent / REPLICA_FILE).exists():  # others repair a replica
            self._check_start(latest_reading)
        with suppress(OSError):  # the next pass reports it
            self.synchronize_files()

    def save_span(self, span: LostSpan | None) -> None:
        """Thread-safe. The next saved step erases the evidence for `span`."""
        with self._lock:
            if span and span != self._seen_span:
                self._seen_span = span
                start = max(span.start, self._complete_until)
                if start < span.end or not self._complete_until:
                    self._add_loss(Loss(start, span.end, self._first_missing))
        self.synchronize_files()

    def check_stores(self, span: LostSpan | None, last_seen_time: int = 0) -> None:
        """`last_seen_time` is that of the newest step of an earlier run that a neighbor has."""
        if self._is_gap_verified(last_seen_time):
            (self._state_directory / GAP_FILE).unlink(missing_ok=True)
        self.save_span(span)
        version = self._readings.get_version()
        self._checkpoints.readings_mark = ReadingsMark(version, self._mark.restore_time)
        if self._marker_problem:
            self._write_marker()

    def synchronize_files(self) -> None:
        """Save new findings, and follow a dismissal or another replica's report. Thread-safe."""
        with self._lock:
            try:
                for name, loss in list(self._unsaved.items()):
                    save_loss(self._state_directory / name, loss)
                    del self._unsaved[name]
            finally:
                self.loss, self.gap = map(self._read_report, (LOSS_FILE, GAP_FILE))

    def list_problems(self, has_listened: bool, last_seen_time: int = 0) -> list[Problem]:
        """A gap is withheld until the neighbors have had time to answer."""
        is_unverified = has_listened and not self._is_gap_verified(last_seen_time)
        problems = list(_describe_reports(self.loss, self.gap if is_unverified else None))
        return [*problems, self._marker_problem] if self._marker_problem else problems

    def _is_gap_verified(self, last_seen_time: int) -> bool:
        gap, interval_s = self.gap, self._readings.interval_s
        return gap is not None and is_gap_verified(gap.start, last_seen_time, interval_s)

    def _check_start(self, latest_reading: int | None) -> None:
        """Save any finding before the marker, a step or a post overwrites its evidence."""
        state, now = self._checkpoints.load(), int(time.time())
        saved_time = int(state.checkpoint.wall_time) if state.checkpoint else latest_reading or 0
        marker = open_version_marker(self._state_directory.parent)
        known_version = max(self._mark.version, marker.read_id())
        if self._mark.missing_version or self._readings.get_version() < known_version:
            # Either store may be the newer one, and the lost writes followed the older one.
            self._add_loss(Loss(min(saved_time, latest_reading or 0), now, self._first_missing))
        else:
            if state.provenance is Provenance.LOST and known_version and self._first_missing:
                self._complete_until = self._first_missing + MAX_FEED_DELAY_S  # readings were kept
            stop_time = max(saved_time, int(self._mark.restore_time))
            is_verified = state.provenance is Provenance.NEW or marker.has_memory_copy()
            recent_time = max(saved_time, now - self._readings.interval_s)
            is_just_restored = self._mark.restore_time >= recent_time
            if not (is_verified or is_just_restored):
                self._unsaved[GAP_FILE] = Loss(stop_time, max(now, stop_time), self._first_missing)
        with suppress(OSError):
            self.synchronize_files()
            self._write_marker()

    def _write_marker(self) -> None:
        with closing(open_version_marker(self._state_directory.parent)) as marker:
            with suppress(OSError):  # the write below fails too
                marker.path.parent.mkdir(exist_ok=True)
            marker.write_id(self._readings.get_version())
        self._marker_problem = None
        if error := marker.get_write_error():
            message = (
                f"cannot create or write {marker.path} ({error.strerror}), so a rollback of state/ "
                "may go unnoticed"
            )
            remedy = "make marker/ a writable directory, outside the volume of state/"
            self._marker_problem = Problem("marker_unwritable", "warning", message, remedy)

    def _add_loss(self, loss: Loss) -> None:
        self._unsaved[LOSS_FILE] = merge_losses(self._unsaved.get(LOSS_FILE), loss)
        span = {"start": format_timestamp(loss.start), "end": format_timestamp(loss.end)}
        logger.error("acknowledged readings are lost", extra=span)

    def _read_report(self, name: str) -> Loss | None:
        saved = read_loss(self._state_directory / name)
        return merge_losses(saved, self._unsaved[name]) if name in self._unsaved else saved


def read_loss_problems(state_directory: Path) -> list[Problem]:
    reports = (read_loss(state_directory / name) for name in (LOSS_FILE, GAP_FILE))
    return list(_describe_reports(*reports))


def _describe_reports(loss: Loss | None, gap: Loss | None) -> Iterator[Problem]:
    if loss:
        start, end = format_timestamp(loss.start), format_timestamp(loss.end)
        if loss.first_missing is None:
            message = f"the site's state was lost, with all readings acknowledged before {end}"
        else:
            message = (
                f"the site's state is an old copy: readings acknowledged from {start} to {end} "
                "are lost"
            )
        yield Problem("readings_lost", "critical", message, _describe_remedy(loss))
    if gap:
        message = (
            f"the site has no record of {format_timestamp(gap.start)} to "
            f"{format_timestamp(gap.end)}: either it was stopped, or its directory is an old copy "
            "that lacks the readings acknowledged in that time"
        )
        remedy = f"unless it was only stopped, {_describe_remedy(gap)} in either case"
        yield Problem("readings_unverified", "warning", message, remedy)


def _describe_remedy(loss: Loss) -> str:
    if loss.first_missing is None:
        return (
            "restore a backup or import the history, and send the later readings again; "
            + DISMISSAL_REMEDY
        )
    return (
        f"send the readings from {format_timestamp(min(loss.start, loss.first_missing))} on again, "
        f"and repeat every import and post since {format_timestamp(loss.start)} that had earlier "
        f"ones (the stored readings ended at {format_timestamp(loss.first_missing)}); "
        + DISMISSAL_REMEDY
    )
