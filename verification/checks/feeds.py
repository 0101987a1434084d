"""P9 for whole feeds, and whether the forecasts follow them."""

from collections.abc import Iterator

import numpy as np

from verification.checks.findings import Finding
from verification.checks.timeline import READING_LOSS_KINDS, SiteTimeline, Timeline
from verification.record import FeedPost, Reading

MAX_READING_DELAY_S = 2.0
MAX_ORIGIN_DELAY_S = 15.0  # the origin moves after a few seconds without a new reading


def list_durable_posts(site: SiteTimeline) -> list[FeedPost]:
    return [
        post
        for post in site.posts
        if post.is_pulled
        or not site.was_state_lost(post.sent_at, post.received_at, READING_LOSS_KINDS)
    ]


def is_stored(sent: Reading, stored: Reading | None) -> bool:
    """A store holds 32-bit floats."""
    return stored is not None and all(
        x == y or (None not in (x, y) and np.float32(x) == np.float32(y))
        for x, y in zip(sent[2:], stored[2:], strict=True)
    )


def check_stored_readings(site: SiteTimeline, posted: Finding, pulled: Finding) -> None:
    for evidence in site.replica_evidence:
        stored = {reading[:2]: reading for reading in evidence.feed_readings}
        for post in list_durable_posts(site):
            (pulled if post.is_pulled else posted).add_results(
                f"{site.site.site_id}, replica {evidence.replica_number}, at {post.sent_at:.3f}",
                [(reading, stored.get(reading[:2])) for reading in post.readings],
                [not is_stored(reading, stored.get(reading[:2])) for reading in post.readings],
                lambda pair: "sent {}, stored {}".format(*pair),
            )


def get_expected_readings(site: SiteTimeline) -> np.ndarray:
    """Per response, return the newest timestamp that was acknowledged long enough before it."""
    posts = sorted(
        (post.received_at, max(reading[1] for reading in post.readings))
        for post in list_durable_posts(site)
        if not post.is_pulled
    )
    times, timestamps = np.reshape(posts, (-1, 2)).T
    newest_timestamps = np.maximum.accumulate([0, *timestamps])
    return newest_timestamps[np.searchsorted(times, site.sent_at - MAX_READING_DELAY_S)]


def describe_times(row: np.void) -> str:
    return (
        f"request scheduled at {row['scheduled_us'] / 1e6:.3f}, origin {row['origin']}, "
        f"latest_reading {row['latest_reading']}"
    )


def check_feeds(timeline: Timeline) -> Iterator[Finding]:
    posted = Finding("P9", "each replica exports each acknowledged reading of a feed")
    pulled = Finding("P9", "each replica exports each reading that a pulled feed has offered")
    latest = Finding("target", "latest_reading includes a post within 2 s of its acknowledgment")
    origin = Finding("target", "the origin follows the clock within 15 s")
    for site_id, site in timeline.sites.items():
        if not site.posts:
            continue
        check_stored_readings(site, posted, pulled)
        rows = site.responses
        is_late = rows["latest_reading"] < get_expected_readings(site)
        latest.add_results(site_id, rows, is_late, describe_times)
        is_late = rows["origin"] < site.sent_at - timeline.region.interval_s - MAX_ORIGIN_DELAY_S
        origin.add_results(site_id, rows, is_late, describe_times)
    yield from (finding for finding in (posted, pulled, latest, origin) if finding.checked_count)
