"""What a source's process and a dry run have in common."""

from collections import defaultdict

from splitcast.ingest.samples.posted_rows import PostedRows
from splitcast.ingest.service import Submission, create_submission
from splitcast.schema.readings import ReadingParts
from splitcast.sources.directory_source import pull_directory
from splitcast.sources.http_source import pull_url
from splitcast.sources.messages import SourceTask
from splitcast.sources.mqtt_source import pull_topic
from splitcast.sources.polls import FindPosition, Poll, Polls
from splitcast.storage.readings.chunks import merge_blocks
from splitcast.storage.readings.posts import split_contents


def iterate_polls(task: SourceTask, find_position: FindPosition, is_dry_run: bool = False) -> Polls:
    """Poll forever. Request the next poll only once the readings of the last one are durable."""
    assert task.source.pull
    if task.source.pull.url:
        return pull_url(task, find_position)
    if task.source.pull.directory:
        return pull_directory(task, find_position)
    return pull_topic(task, is_dry_run)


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
