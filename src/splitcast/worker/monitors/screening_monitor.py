"""Connects a running site's screening to its operator: annotations in, problems out."""

import math
import threading
import time
from collections.abc import Iterator, Sequence
from pathlib import Path

from splitcast.errors import InputError
from splitcast.history.reports import ScreeningReport
from splitcast.history.site_history import SiteHistory
from splitcast.ingest.samples.timestamps import format_timestamp
from splitcast.region.documents import get_document_directory
from splitcast.schema.problems import Problem
from splitcast.schema.status import SiteStatus
from splitcast.settings.annotations import ANNOTATIONS_FILE, Annotation, read_annotations
from splitcast.system.foreground import take_turns
from splitcast.worker.history_builder import save_snapshots_in_process
from splitcast.worker.history_loader import HistoryLoader
from splitcast.worker.period_guard import list_period_problems
from splitcast.worker.screening_file import ScreeningFile

MIN_BACKLOG_AGE_S = 10.0  # before it is a problem


class ScreeningMonitor:
    """Owns the applied annotations and the last screening report, and saves the snapshot."""

    def __init__(
        self, directory: Path, screening_file: ScreeningFile, loader: HistoryLoader
    ) -> None:
        self._directory, self._file, self._loader = directory, screening_file, loader
        self._backlog_start: float | None = None  # monotonic
        self._applied_version: object = None
        self._annotations: tuple[Annotation, ...] | None = None
        self._saved_annotations: object = None
        self._annotation_error: str | None = None
        self._annotation_faults: list[str] = []
        self._report = ScreeningReport({}, {}, None)
        self._lock = threading.Lock()

    def apply_annotations(self) -> None:
        """Load annotations.toml if it has changed. An invalid one leaves the previous in force."""
        with self._lock:
            path = get_document_directory(self._directory) / ANNOTATIONS_FILE
            status = path.stat() if path.exists() else None
            version = (status.st_ino, status.st_ctime_ns, status.st_size) if status else ()
            if version != self._applied_version:
                try:
                    self._annotations = read_annotations(self._directory)
                    self._loader.declare_annotations(self._annotations)
                    self._applied_version, self._annotation_error = version, None
                except InputError as error:
                    self._applied_version, self._annotation_error = None, str(error)

    def observe_history(self, origin: int) -> None:
        """Call it after changes and every few seconds, on a thread that may block."""
        self.apply_annotations()
        history = self._loader.history
        if not self._loader.count_waiting_detectors():
            self._backlog_start = None
        elif self._backlog_start is None:
            self._backlog_start = time.monotonic()
        for block in take_turns(history.blocks):
            block.get_screening_report(origin)  # which the block keeps until it changes
        self._report = history.get_screening_report(origin)
        self._annotation_faults = list(_list_faults(self._annotations or (), history, origin))
        if self._loader.has_lasting_screening():
            self._file.save_if_changed(history, save_snapshots_in_process)
        if (
            annotations := self._annotations
        ) is not None and annotations != self._saved_annotations:
            self._file.save_annotations(annotations)
            self._saved_annotations = annotations

    def extend_status(self, status: SiteStatus) -> None:
        status.masked_readings = self._report.masked_counts
        status.add_problems(self._list_problems(self._report))

    def _list_problems(self, report: ScreeningReport) -> Iterator[Problem]:
        for quantity, exact_factor in report.scale_factors.items():
            factor = float(f"{exact_factor:.2g}")  # a read token gets this text
            size = "near zero" if factor < 0.005 else f"about {factor:g} times their usual level"
            yield Problem(
                "wrong_scale",
                "warning",
                f"the {quantity} readings of the whole site have stepped to {size}, and are masked",
                "check the feed's unit and period; if they are right, use `splitcast site "
                "confirm-level`",
            )
        if report.last_wrong_scale_time is not None and not report.scale_factors:
            last_time = format_timestamp(report.last_wrong_scale_time)
            message = f"the whole site's readings were in a wrong unit until {last_time}"
            yield Problem("wrong_scale", "info", message, "send that period again, if you can")
        history = self._loader.history
        is_behind = time.monotonic() - (self._backlog_start or math.inf) >= MIN_BACKLOG_AGE_S
        if is_behind and (count := self._loader.count_waiting_detectors()):
            message = f"{count:,} detectors are forecast without a change of their past readings"
            yield Problem("history_behind", "info", message, "wait until it is screened")
        if count := sum(len(block.detector_ids) for block in history.blocks if not block.is_loaded):
            message = f"{count:,} detectors have no forecast until their history is screened"
            yield Problem("history_loading", "info", message, "wait; each block takes about 3 s")
        yield from list_period_problems(history)
        if counts := [f"{n:,} as {cause}" for cause, n in report.masked_counts.items() if n]:
            message = f"readings of the last 24 hours are masked: {', '.join(counts)}"
            yield Problem("readings_masked", "info", message, "the dashboard marks their spans")
        if self._annotation_error:
            message = f"the annotations are not applied: {self._annotation_error}"
            yield Problem("annotations_rejected", "warning", message, "correct or delete the file")
        elif faults := self._annotation_faults:
            remedy = "correct annotations.toml, or use `splitcast site remove-annotation`"
            yield Problem("annotations_rejected", "warning", faults[0], remedy)


def _list_faults(
    annotations: Sequence[Annotation], history: SiteHistory, origin: int
) -> Iterator[str]:
    """Describe the closures and events that cannot apply, as an edited file may have."""
    for item in annotations:
        if item.kind not in ("closure", "event"):
            continue
        if item.end is None or item.end <= item.start:
            yield f"the {item.kind} {item.id!r:.100} is not applied: it has no end after its start"
        elif item.end.timestamp() > origin and not all(map(history.has_detector, item.detectors)):
            yield f"the {item.kind} {item.id!r:.100} names an unknown detector"
