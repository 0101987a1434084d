"""Passes what posts and pulls show about their feeds to the period guard and to the server."""

import logging
import time
from collections.abc import Callable

from splitcast.errors import SplitcastError
from splitcast.history.site_history import SiteHistory
from splitcast.ingest.service import Submission, SubmissionObserver
from splitcast.ipc.channel import Channel
from splitcast.ipc.interfaces import PostObserver, ServerInterface
from splitcast.storage.readings.operations import OperationResult
from splitcast.worker.period_guard import PeriodGuard

MIN_PLAUSIBLE_TIMESTAMP = 978_307_200  # 2001; a clock that was reset starts in 1970, 1980 or 2000

logger = logging.getLogger(__name__)


class PostReporter(SubmissionObserver):
    """The observer of a worker's ReadingService. The server keeps the counters and problems."""

    def __init__(
        self, channel: Channel, period_guard: PeriodGuard, get_history: Callable[[], SiteHistory]
    ) -> None:
        self._channel, self._period_guard, self._get_history = channel, period_guard, get_history

    def observe_submission(self, submission: Submission) -> None:
        options = list(submission.required_options)
        if submission.has_unconverted_speeds:
            self._channel.send_notification(PostObserver.report_unconverted_speeds)
        try:
            rows, detector_ids = submission.posted_rows, submission.detector_ids
            self._period_guard.observe_post(rows, detector_ids, time.time())
        except (SplitcastError, OSError) as error:  # the next post repeats it
            logger.warning("unknown period not recorded", extra={"cause": str(error)})
            options.append("source_interval")
        if options:
            self.report_required_options(options)

    def observe_result(self, submission: Submission, result: OperationResult) -> None:
        channel = self._channel
        if result.overwritten:
            channel.send_notification(PostObserver.count_overwrites, result)
        for item in submission.contents:
            if len(times := item.block.timestamps) and times[0] < MIN_PLAUSIBLE_TIMESTAMP:
                channel.send_notification(PostObserver.report_misdated_readings, int(times[0]))
        channel.attach_notification(
            PostObserver.count_rows,
            submission.accepted_count,
            submission.rejection_counts,
            submission.unknown_ids,
        )
        latest_reading = self._get_history().latest_timestamp
        channel.attach_notification(ServerInterface.report_latest_reading, latest_reading)

    def report_required_options(self, options: list[str]) -> None:
        self._channel.send_notification(PostObserver.report_required_options, options)
