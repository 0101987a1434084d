"""The result of one poll, and the problems that it shows."""

import time
from collections import Counter
from collections.abc import Generator
from dataclasses import dataclass, field
from typing import Literal

from splitcast.errors import SplitcastError
from splitcast.ingest.samples.report import ParsedReadings
from splitcast.schema.problems import Problem
from splitcast.storage.readings.operations import SourceProgress

ORDINARY_CAUSES = {"unknown_detector", "missing"}  # other operators' detectors, and dead ones
DRY_RUN_REMEDY = "`splitcast site source SITE_DIR NAME --dry-run` shows the details"

ErrorCode = Literal[
    "source_unreachable",
    "source_refused",
    "source_timeout",
    "source_truncated",
    "source_too_large",
    "source_malformed",
    "source_failed",
    "source_waiting",
    "source_dropped",
    "source_behind",
]
BACKLOG_CODES = ("source_waiting", "source_dropped", "source_behind")  # of no single document
WAIT_REMEDY = "check this host's clock, the source's time zone and the publisher's site table"

REMEDIES: dict[str, str] = {
    "source_unreachable": "check the address, the network and --ca-file; the site keeps trying",
    "source_refused": "check the address and the credentials, or raise --every",
    "source_timeout": "raise --timeout if the source is always this slow; the site keeps trying",
    "source_truncated": "if it persists, tell the publisher; the site keeps trying",
    "source_too_large": "request fewer records or larger pages, or raise --max-megabytes",
    "source_waiting": WAIT_REMEDY,
    "source_dropped": f"{WAIT_REMEDY}, or give the MQTT broker persistence and a larger queue",
    "source_behind": "if it persists, request fewer records, or have them sent in larger documents",
}


class SourceError(SplitcastError):
    """`detail` may quote the document, so only a dry run prints it."""

    def __init__(self, code: ErrorCode, message: str, detail: str = "") -> None:
        super().__init__(message)
        self.code, self.detail = code, detail
        self.retry_after_s = 0.0  # as the source requests
        self.is_unrelated_to_request = False  # the status says that any other would fail too


@dataclass
class Poll:
    """Without `results`, the source has nothing new."""

    results: list[ParsedReadings] = field(default_factory=list)
    source_time: int = 0  # see StorePulledReadings
    errors: list[SourceError] = field(default_factory=list)  # all that are current
    is_whole_feed: bool = False  # a file or a message may concern only other operators
    has_backlog: bool = False  # the next poll follows at once
    idle_s: float = 0.0  # for which the puller may sleep before it continues
    is_acknowledged: bool = False  # once it is stored, so that its documents never come again
    records_repetitions: bool = False  # see StorePulledReadings
    is_reported: bool = True  # whether rejected rows of `results` are a problem
    documents: dict[str, bytes] = field(default_factory=dict)  # see SourceUpdate, for these three
    deleted_names: list[str] = field(default_factory=list)
    progress: SourceProgress | None = None

    def find_newest_timestamp(self) -> int:
        """Return 0 without readings."""
        timestamps = [entry.last_timestamp for result in self.results for entry in result.blocks]
        timestamps += [x.block.timestamps.item(-1) for item in self.results for x in item.parts]
        return max(timestamps, default=0)

    def count_records(self) -> int:
        """It includes those that are rejected, or that a mapping's `where` omits."""
        return sum(
            item.facts.record_count or item.accepted_count + sum(item.rejection_counts.values())
            for item in self.results
        )

    def find_oldest_timestamp(self) -> int:
        """Return 0 without readings."""
        timestamps = [entry.first_timestamp for result in self.results for entry in result.blocks]
        timestamps += [x.block.timestamps.item(0) for item in self.results for x in item.parts]
        return min(timestamps, default=0)


class SourceClock:
    """Creates source times that follow `last_time` and each other, whatever the wall clock does."""

    def __init__(self, last_time: int) -> None:
        self._last_time = last_time

    def create_source_time(self) -> int:
        self._last_time = max(self._last_time + 1, time.time_ns())
        return self._last_time


Polls = Generator[Poll, None, None]


class ProblemTracker:
    """Derives the current problems of the source `name` from its polls."""

    def __init__(self, name: str) -> None:
        self._name = name
        self._row_problems: list[Problem] = []
        self._has_matched = False

    def observe_poll(self, poll: Poll) -> list[Problem]:
        if poll.results and poll.is_reported:
            self._row_problems = self._find_row_problems(poll)
        messages: dict[str, str] = {error.code: str(error) for error in poll.errors}
        return [*map(self._create_problem, messages, messages.values()), *self._row_problems]

    def _find_row_problems(self, poll: Poll) -> list[Problem]:
        counts = sum((Counter(result.rejection_counts) for result in poll.results), Counter[str]())
        is_accepted = any(result.accepted_count for result in poll.results)
        if not (is_accepted or counts):  # a wrong mapping has never selected a record
            message = "it has sent no record that the site can read"
            return [] if self._has_matched else [self._create_problem("source_unmatched", message)]
        is_matched = is_accepted or bool(counts.keys() - {"unknown_detector"})
        self._has_matched = is_matched or (self._has_matched and not poll.is_whole_feed)
        if not self._has_matched:
            message = f"none of its {counts.total():,} records is of a detector of this site"
            return [self._create_problem("source_unmatched", message)]
        if not (causes := sorted(counts.keys() - ORDINARY_CAUSES)):
            return []
        message = "rows were rejected: " + ", ".join(f"{counts[x]:,} as {x}" for x in causes)
        is_serious = not is_accepted or any(item.list_required_options() for item in poll.results)
        return [self._create_problem("source_rows_rejected", message, is_serious)]

    def _create_problem(self, code: str, message: str, is_serious: bool = True) -> Problem:
        remedy = REMEDIES.get(code, DRY_RUN_REMEDY.replace("NAME", self._name))
        severity: Literal["warning", "info"] = "warning" if is_serious else "info"
        return Problem(code, severity, f"source {self._name}: {message}", remedy, self._name)
