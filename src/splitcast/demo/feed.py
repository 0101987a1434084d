"""The HTTP feed that the demo's hub pulls, as it would an agency's open data."""

from pathlib import Path

import orjson

from splitcast.cluster.feeder import FeedClock, ReadingSource
from splitcast.ingest.samples.pull_settings import PullSettings
from splitcast.ingest.samples.source import Source, create_description, save_description

SOURCE_NAME = "agency"
POLL_PERIOD_S = 0.5


class PulledFeed:
    def __init__(self, source: ReadingSource, clock: FeedClock, interval_s: int) -> None:
        self._source, self._clock, self._interval_s = source, clock, interval_s
        self.request_count = 0

    def encode_readings(self, since: int) -> bytes:
        """Return the readings that have arrived after the data time `since`."""
        self.request_count += 1
        start = int(self._clock.data_start)
        end = int(self._clock.get_data_time()) // self._interval_s * self._interval_s
        # Before its first reading, a site derives `since` from the wall clock, which is ahead.
        since = since if start <= since <= end else start
        return orjson.dumps({"readings": self._source(since, end)})


def save_pulled_source(site_directory: Path, feed_url: str, interval_s: int) -> None:
    """Do what `site source SITE_DIR NAME --url URL --every SECONDS` does."""
    url = f"{feed_url}?since={{{{since:unix}}}}"
    source = Source(pull=PullSettings(url=url, every=POLL_PERIOD_S, overlap=interval_s))
    description = create_description({"source_interval": interval_s}, source)
    save_description(site_directory, SOURCE_NAME, description)
