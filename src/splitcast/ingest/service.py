"""The one service in which posts, imports and pulls end. It turns readings into operations.

A running site's worker has one for posts and pulls. `site import` creates one in its own process.
They differ only in the functions that apply and preview an operation, and in their observer.
"""

import secrets
from collections.abc import Iterable, Mapping
from functools import partial
from typing import NamedTuple

from msgspec.structs import replace

from splitcast.ingest.samples.lane_history import LaneHistory
from splitcast.ingest.samples.posted_rows import PostedRows
from splitcast.ingest.samples.report import ParsedReadings
from splitcast.ingest.samples.source import Source
from splitcast.ingest.stored_lanes import StoredLanes
from splitcast.schema.readings import ReadingBlock, ReadingParts
from splitcast.storage.readings.changes import ChangePlanner, OperationWriter, run_operations
from splitcast.storage.readings.operations import OperationResult
from splitcast.storage.readings.post_writer import PostTimeoutError, PostWriter
from splitcast.storage.readings.posts import (
    RequestKey,
    match_first_attempt,
    plan_pull,
    plan_request,
    select_split_times,
    split_at_times,
    split_contents,
)
from splitcast.storage.readings.pulled import Pull, select_changed_values
from splitcast.storage.readings.source_state import SavedSource, read_saved_source
from splitcast.storage.readings.store import ReadingStore

BULK_TIMEOUT_S = 55  # below the server's, after which no other post starts until this one ends


class Submission(NamedTuple):
    """The readings of one post or poll, and what its rows show about its feed. It is picklable."""

    contents: list[ReadingParts]  # each fits into one operation
    posted_rows: PostedRows
    detector_ids: tuple[str, ...]  # which `posted_rows` indexes
    accepted_count: int
    rejection_counts: Mapping[str, int]
    unknown_ids: list[str]
    required_options: list[str]
    has_unconverted_speeds: bool


class SubmissionObserver:
    """Follows the feeds of a site. This base class ignores them."""

    def observe_submission(self, submission: Submission) -> None:
        """It is called before the readings are stored."""

    def observe_result(self, submission: Submission, result: OperationResult) -> None:
        """It is called once the readings are durable."""

    def report_required_options(self, options: list[str]) -> None:
        """A request was refused or lost rows without these `options`."""


class ReadingService:
    """Stores readings through `writer`, which must make each operation durable. It is thread-safe.

    Each `store_` method blocks until all readings are durable, or raises StorageError.
    """

    def __init__(
        self,
        store: ReadingStore,
        writer: OperationWriter,
        previewer: OperationWriter,
        observer: SubmissionObserver | None = None,
    ) -> None:
        self._store, self._writer, self._previewer = store, writer, previewer
        self._post_writer = PostWriter(writer, store.interval_s)
        self.observer = observer or SubmissionObserver()

    def preview_post(self, readings: ParsedReadings, key: RequestKey | None) -> OperationResult:
        """Return the counts of `store_post`. The sums of complete parts stand for those parts."""
        if key and self._is_key_used(key):
            posted = create_submission(readings).contents
            operations = plan_request(posted, self._match_first_attempt(posted, key) or key)
            results = list(map(self._previewer, operations))
            return replace(results[-1], is_superseded=any(item.is_superseded for item in results))
        contents: list[ReadingBlock | ReadingParts] = [*readings.blocks.load_blocks()]
        contents += readings.parts
        operations = plan_request(list(split_contents(contents, readings.interval_s)))
        return run_operations(self._previewer, operations)

    def is_bulk_post(self, submission: Submission) -> bool:
        """Return whether it rewrites too many chunks for one operation."""
        return bool(self._select_split_times(submission))

    def store_post(
        self,
        submission: Submission,
        key: RequestKey | None,
        arrival_time: float,
        queue_time: float | None = None,
    ) -> OperationResult:
        """Only a bulk post has a `queue_time`: the monotonic time at which its timeout began."""
        self.observer.observe_submission(submission)
        contents, store_post = submission.contents, self._post_writer.store_post
        if queue_time is not None:
            store_post = partial(store_post, deadline=queue_time + BULK_TIMEOUT_S)
        if times := self._select_split_times(submission):
            key = (key or RequestKey(secrets.token_hex(16)))._replace(split_times=times)
        try:
            result = store_post(contents, key, arrival_time)
            if result.is_conflict and key and (key := self._match_first_attempt(contents, key)):
                result = store_post(contents, key, arrival_time)
        except PostTimeoutError as error:  # its rows count once a repetition is confirmed
            uncounted = submission._replace(accepted_count=0, rejection_counts={}, unknown_ids=[])
            self.observer.observe_result(uncounted, error.result)
            raise
        if not result.is_conflict:
            self.observer.observe_result(submission, result)
        return result

    def store_import(
        self,
        contents: Iterable[ReadingBlock | ReadingParts],
        detector_count: int,
        description: str,
        overwrite: bool = True,
    ) -> OperationResult:
        """Store `contents` as one change. Without `overwrite`, other stored values stay."""
        planner = ChangePlanner(self._store, detector_count)
        return run_operations(self._writer, planner.plan_import(contents, description, overwrite))

    def store_pull(self, submission: Submission, pull: Pull) -> OperationResult:
        """Store the values that the source has not sent before. The others cause no write.

        The result `is_conflict` if the session of `pull.update` has ended.
        """
        contents = self.select_changed_values(submission.contents, pull)
        submission, result = submission._replace(contents=contents), OperationResult()
        if contents or submission.posted_rows.has_unaligned_rows(self._store.interval_s):
            self.observer.observe_submission(submission)
        pieces = split_at_times(contents, self._select_split_times(submission))
        for operation in plan_pull(pieces, pull):
            if (operation_result := self._writer(operation)).is_conflict:
                return operation_result
            result += operation_result
        if contents:
            self.observer.observe_result(submission, result)
        return result

    def select_changed_values(
        self, contents: Iterable[ReadingParts], pull: Pull
    ) -> list[ReadingParts]:
        """Return what `store_pull` would record. The store repeats this test when it writes."""
        changed = []
        for content in contents:
            with self._store.open_records() as records:
                changed += select_changed_values(records, pull, [content])
        return changed

    def load_lane_history(self, lanes: StoredLanes, source: Source) -> LaneHistory | None:
        return lanes.load_history(self._store, source)

    def save_lane_history(self, lanes: StoredLanes) -> None:
        lanes.save_history(self._store, self._writer)

    def read_saved_source(self, source: str) -> SavedSource:
        with self._store.open_records() as records:
            return read_saved_source(records, source)

    def _is_key_used(self, key: RequestKey) -> bool:
        with self._store.open_records() as records:
            request_ids = filter(None, (key.request_id, key.former_request_id))
            return any(map(records.read_request, request_ids))

    def _match_first_attempt(
        self, contents: list[ReadingParts], key: RequestKey
    ) -> RequestKey | None:
        with self._store.open_records() as records:
            request = records.read_request(key.request_id)
        return match_first_attempt(contents, key, request.rows_digest) if request else None

    def _select_split_times(self, submission: Submission) -> tuple[int, ...]:
        return select_split_times(submission.contents, self._store)


def create_submission(readings: ParsedReadings) -> Submission:
    return Submission(
        list(split_contents(readings.load_contents(), readings.interval_s)),
        readings.posted_rows,
        readings.expected_detectors,
        readings.accepted_count,
        readings.rejection_counts,
        readings.list_unknown_ids(),
        readings.list_required_options(),
        readings.has_unconverted_speeds,
    )
