"""The counters and problems of a site's feed of readings."""

import logging
import time
from collections import Counter, deque
from collections.abc import Iterator, Mapping

from msgspec.structs import replace

from splitcast.engine.status import SiteStatus
from splitcast.ingest.timestamps import format_timestamp
from splitcast.problems import Problem
from splitcast.storage.operations import OperationResult

# A feed has stopped once its delay is a multiple of its usual one, within these limits.
USUAL_DELAY_FACTOR = 3
MIN_STOP_DELAY_S, INITIAL_STOP_DELAY_S, MAX_STOP_DELAY_S = 300, 900, 1800
MIN_DELAY_COUNT, MAX_DELAY_COUNT = 5, 60
REPORT_DURATION_S = 900  # of a rejection or an overwrite
FAILED_SHARE = 1 / 3  # some detectors of a road network are always stuck or silent
MAX_LISTED_DETECTORS = 5
FLAG_PROBLEMS = {
    "stuck": ("detectors_stuck", "repeat one value or read zero; their readings are masked"),
    "implausible": ("detectors_implausible", "report implausible values, which are masked"),
    "stale": ("detectors_silent", "have stopped reporting"),
}

logger = logging.getLogger(__name__)


class FeedMonitor:
    """Writers replace or append whole values, so that the event loop reads without a lock."""

    def __init__(self, interval_s: int) -> None:
        self._interval_s = interval_s
        self._accepted_count = self._overwritten_count = 0
        self._rejection_counts: Counter[str] = Counter()
        self._last_rejection: tuple[float, Problem] | None = None  # with its monotonic time
        self._last_overwrite: tuple[float, Problem] | None = None
        self._last_acceptance_time = -float("inf")
        self._latest_reading: int | None = None
        self._arrival_delays_s: deque[int] = deque(maxlen=MAX_DELAY_COUNT)
        self._stop_delay_s = INITIAL_STOP_DELAY_S

    def count_rows(self, accepted_count: int, rejection_counts: Mapping[str, int]) -> None:
        now = time.monotonic()
        self._accepted_count += accepted_count
        if accepted_count:
            self._last_acceptance_time = now
        if rejection_counts:
            self._rejection_counts = self._rejection_counts + Counter(rejection_counts)
            causes = ", ".join(f"{count:,} as {cause}" for cause, count in rejection_counts.items())
            remedy = "the reply to the feed's POST names the rows and what is wrong with them"
            message = f"rows of a recent POST were rejected: {causes}"
            self._last_rejection = now, Problem("rows_rejected", "info", message, remedy)

    def count_overwrites(self, result: OperationResult) -> None:
        if result.overwritten:
            self._overwritten_count += result.overwritten
            fields = {"count": result.overwritten, "change_id": result.change_id}
            logger.warning("readings overwritten", extra=fields)
            message = (
                f"the feed has recently overwritten stored readings (change {result.change_id})"
            )
            remedy = "unless they are corrections, see `splitcast site changes` and `site undo`"
            problem = Problem("readings_overwritten", "info", message, remedy)
            self._last_overwrite = time.monotonic(), problem

    def observe_age(self, origin: int, latest_reading: int | None) -> None:
        """Learn how old the newest reading usually is when a newer one arrives."""
        previous, self._latest_reading = self._latest_reading, latest_reading
        if previous is None or latest_reading is None or latest_reading <= previous:
            return
        delays_s = self._arrival_delays_s
        delays_s.append(origin - previous - self._interval_s)
        if len(delays_s) >= MIN_DELAY_COUNT:
            limit_s = USUAL_DELAY_FACTOR * sorted(delays_s)[len(delays_s) // 2]
            self._stop_delay_s = min(max(limit_s, MIN_STOP_DELAY_S), MAX_STOP_DELAY_S)

    def is_stopped(self, origin: int, latest_reading: int | None) -> bool:
        limit_s = max(self._stop_delay_s, 2 * self._interval_s)
        return latest_reading is None or origin - latest_reading - self._interval_s > limit_s

    def add_post_counters(self, status: SiteStatus) -> None:
        """Add what was posted to this process, which on a replica differs from the trainer's."""
        status.accepted_rows = self._accepted_count
        status.rejected_rows = dict(self._rejection_counts)
        status.overwritten_readings = self._overwritten_count
        status.add_problems(self._list_post_problems())

    def list_problems(self, status: SiteStatus, future_timestamp: int | None) -> Iterator[Problem]:
        if status.latest_reading is None:
            remedy = "use `splitcast site import` or POST /v1/readings"
            yield Problem("no_readings", "warning", "the site has no readings", remedy)
        elif self.is_stopped(status.origin, status.latest_reading):
            end = format_timestamp(status.latest_reading + self._interval_s)
            remedy = (
                "check that the feed runs, its clock and time zone, and the replies that it gets"
            )
            yield Problem("feed_stopped", "warning", f"no readings since {end}", remedy)
        if future_timestamp:
            yield describe_future_readings(future_timestamp)

    def _list_post_problems(self) -> Iterator[Problem]:
        since = time.monotonic() - REPORT_DURATION_S
        if (overwrite := self._last_overwrite) and overwrite[0] > since:
            yield overwrite[1]
        if (rejection := self._last_rejection) and rejection[0] > since:
            is_refused = self._last_acceptance_time < since
            yield replace(rejection[1], severity="warning" if is_refused else "info")


def describe_future_readings(latest_timestamp: int) -> Problem:
    message = (
        f"stored readings up to {format_timestamp(latest_timestamp)} are ahead of this host's "
        "clock, and are ignored"
    )
    remedy = "correct the clock; if it is right, use `splitcast site undo` or `site delete`"
    return Problem("future_readings", "warning", message, remedy)


def list_detector_problems(
    flags: Mapping[str, list[str]], detector_count: int
) -> Iterator[Problem]:
    for flag, (code, condition) in FLAG_PROBLEMS.items():
        if detector_ids := flags.get(flag):
            listed = ", ".join(detector_ids[:MAX_LISTED_DETECTORS])
            if (omitted_count := len(detector_ids) - MAX_LISTED_DETECTORS) > 0:
                listed += f" and {omitted_count:,} more"
            remedy = "check those detectors and the feed; /v1/forecast lists all in detector_flags"
            is_routine = flag != "implausible" and len(detector_ids) < FAILED_SHARE * detector_count
            message = f"detectors {condition}: {listed}"
            yield Problem(code, "info" if is_routine else "warning", message, remedy)
