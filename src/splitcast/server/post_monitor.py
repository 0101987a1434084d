"""The counters and problems of the readings that were posted to this server."""

import asyncio
import json
import logging
import time
from collections import Counter
from collections.abc import Iterator, Mapping
from http import HTTPStatus

from msgspec.structs import replace

from splitcast.http.responses import get_status_code
from splitcast.ingest.samples.timestamps import format_timestamp
from splitcast.ipc.interfaces import PostObserver
from splitcast.schema.problems import Problem
from splitcast.schema.status import SiteStatus
from splitcast.storage.readings.operations import OperationResult

REPORT_DURATION_S = 900  # of a rejection, an overwrite or a failure
MAX_LISTED_IDS = 5

logger = logging.getLogger(__name__)


class PostMonitor(PostObserver):
    """Owns the counters and problems of posts, in the server, so that they outlive a worker."""

    def __init__(self) -> None:
        self._accepted_count = self._overwritten_count = 0
        self._rejection_counts: Counter[str] = Counter()
        self._last_rejection: tuple[float, Problem] | None = None  # with its monotonic time
        self._last_overwrite: tuple[float, Problem] | None = None
        self._last_misdating: tuple[float, Problem] | None = None
        self._last_failure: tuple[float, Problem] | None = None  # until rows are stored again
        self._option_times: dict[str, float] = {}  # when a post last needed each
        self._unconverted_speed_time = self._last_acceptance_time = -float("inf")

    def count_rows(
        self, accepted_count: int, rejection_counts: Mapping[str, int], unknown_ids: list[str]
    ) -> None:
        now = time.monotonic()
        self._accepted_count += accepted_count
        if accepted_count:
            self._last_acceptance_time, self._last_failure = now, None
        if rejection_counts:
            self._rejection_counts = self._rejection_counts + Counter(rejection_counts)
            causes = ", ".join(f"{count:,} as {cause}" for cause, count in rejection_counts.items())
            remedy = "the reply to the feed's POST names the rows and what is wrong with them"
            message = f"rows of a recent POST were rejected: {causes}"
            if unknown_ids:
                listed = ", ".join(map(repr, unknown_ids[:MAX_LISTED_IDS]))
                message += f"; the unknown detector ids include {listed}"
            self._last_rejection = now, Problem("rows_rejected", "info", message, remedy)

    def report_required_options(self, options: list[str]) -> None:
        self._option_times = self._option_times | dict.fromkeys(options, time.monotonic())

    def report_unconverted_speeds(self) -> None:
        self._unconverted_speed_time = time.monotonic()

    def report_misdated_readings(self, timestamp: int) -> None:
        message = f"a recent POST had readings dated {format_timestamp(timestamp)}"
        remedy = "correct the sender's clock or its timestamps, and send those readings again"
        problem = Problem("readings_misdated", "warning", message, remedy)
        self._last_misdating = time.monotonic(), problem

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

    def observe_response(self, job: asyncio.Future[bytes]) -> None:
        if job.cancelled() or job.exception():
            return
        if get_status_code(response := job.result()) == HTTPStatus.INSUFFICIENT_STORAGE:
            cause = json.loads(response.partition(b"\r\n\r\n")[2])["error"]
            message, remedy = f"the last POST was not stored: {cause}", "free or replace the disk"
            problem = Problem("reading_store_failed", "critical", message, remedy)
            self._last_failure = time.monotonic(), problem

    def add_post_counters(self, status: SiteStatus) -> None:
        status.accepted_rows = self._accepted_count
        status.rejected_rows = dict(self._rejection_counts)
        status.overwritten_readings = self._overwritten_count
        status.add_problems(self._list_post_problems())

    def _list_post_problems(self) -> Iterator[Problem]:
        since = time.monotonic() - REPORT_DURATION_S
        for report in (self._last_overwrite, self._last_misdating, self._last_failure):
            if report and report[0] > since:
                yield report[1]
        if options := [name for name, last in self._option_times.items() if last > since]:
            yield Problem(
                "option_required",
                "warning",
                "a recent POST was refused or lost rows, because it leaves open what one of these "
                f"options states: {', '.join(options)}",
                "add the option to the feed's query, or to its source with `splitcast site "
                "source`; the reply to the POST and `splitcast site check-feeds` explain it",
            )
        if self._unconverted_speed_time > since:
            yield Problem(
                "speed_unit_required",
                "warning",
                "the speeds of a recent POST were ignored: they state a unit, and the region's "
                "speed_unit is unspecified",
                "set speed_unit in this site's region.toml to the unit of the stored speeds",
            )
        if (rejection := self._last_rejection) and rejection[0] > since:
            is_refused = self._last_acceptance_time < since
            yield replace(rejection[1], severity="warning" if is_refused else "info")
