"""What a source's process and a dry run have in common."""

from collections import defaultdict
from contextlib import closing

from splitcast.ingest.samples.posted_rows import PostedRows
from splitcast.ingest.service import Submission, create_submission
from splitcast.schema.readings import ReadingParts
from splitcast.sources.directory_source import DirectoryPuller
from splitcast.sources.documents import DocumentReader
from splitcast.sources.http_source import UrlPuller
from splitcast.sources.messages import SourceTask, StoreSubmission
from splitcast.sources.mqtt_source import MqttPuller
from splitcast.sources.polls import Poll, Polls
from splitcast.storage.readings.chunks import merge_blocks
from splitcast.storage.readings.operations import SourceUpdate
from splitcast.storage.readings.posts import split_contents
from splitcast.storage.readings.pulled import Pull
from splitcast.storage.readings.source_state import SavedSource

NO_READINGS = Submission([], PostedRows(), (), 0, {}, [], [], False)


def iterate_polls(task: SourceTask, saved: SavedSource, is_dry_run: bool = False) -> Polls:
    """Poll forever. Request the next poll only once the last one is durable."""
    reader = DocumentReader(task, saved.documents)
    settings = reader.settings
    create = UrlPuller if settings.url else DirectoryPuller if settings.directory else MqttPuller
    puller = create(reader, saved._replace(documents={}) if is_dry_run else saved, is_dry_run)
    del saved  # the puller keeps what it needs of the documents
    with closing(puller.iterate_polls()) as polls:
        for poll in polls:
            poll.documents |= reader.sites.collect_unsaved_documents()
            poll.documents |= reader.lanes.collect_unsaved_documents()
            poll.documents |= reader.padding.collect_unsaved_documents()
            yield poll


def create_session_message(task: SourceTask, session: str) -> StoreSubmission:
    """Once it is stored, no earlier process of the source can write, on any replica."""
    update = SourceUpdate(session, begins_session=True)
    return StoreSubmission(NO_READINGS, Pull(task.name, 0, update=update))


def create_poll_message(task: SourceTask, session: str, poll: Poll) -> StoreSubmission | None:
    """Return None if the worker needs nothing of `poll`."""
    update = SourceUpdate(session, False, poll.documents, tuple(poll.deleted_names), poll.progress)
    if not (poll.results or update.has_changes()):
        return None
    pull = Pull(task.name, poll.source_time, {}, update, poll.records_repetitions)
    drops_rows = poll.is_acknowledged and any(item.rejection_counts for item in poll.results)
    return StoreSubmission(merge_results(poll) if poll.results else NO_READINGS, pull, drops_rows)


def merge_results(poll: Poll) -> Submission:
    """Return one value per cell, that of the last page or message, so that none alternates.

    It has no rejected rows, which the source reports as its own problems.
    """
    submissions = list(map(create_submission, poll.results))
    contents = [content for item in submissions for content in item.contents]
    if len(submissions) > 1:
        groups = defaultdict(list)
        for content in contents:
            groups[content.period_s].append(content.block)
        merged = (ReadingParts(period_s, merge_blocks(group)) for period_s, group in groups.items())
        contents = list(split_contents(merged, poll.results[0].interval_s))
    rows = PostedRows(
        [array for item in submissions for array in item.posted_rows.unstated],
        [array for item in submissions for array in item.posted_rows.stated_detectors],
    )
    return submissions[0]._replace(
        contents=contents,
        posted_rows=rows,
        accepted_count=sum(item.accepted_count for item in submissions),
        rejection_counts={},
        unknown_ids=[],
        required_options=[],
    )
