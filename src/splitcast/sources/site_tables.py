"""The DATEX II measurement sites that a source knows. They are saved in the reading store."""

import zlib
from collections import Counter

from msgspec import msgpack

from splitcast.ingest.formats.datex_site_table import MeasurementSite, SiteKey, SiteTable

DOCUMENT_NAME = "table"
MAX_SAVED_VERSION_COUNT = 4  # of each measurement site

_SavedEntry = tuple[str, str | None, int, MeasurementSite]  # id, key's version, source time


class KnownSites:
    """The union of all site tables, so that the records of a former version stay readable."""

    def __init__(self, documents: dict[str, bytes]) -> None:
        self.table: SiteTable = {}  # of the site's own detectors
        self.change_count = self._saved_change_count = 0
        self._source_times: dict[SiteKey, int] = {}
        if content := documents.get(DOCUMENT_NAME):
            entries = msgpack.decode(zlib.decompress(content), type=list[_SavedEntry])
            for site_id, version, source_time, site in entries:
                key = site_id if version is None else (site_id, version)
                self.table[key], self._source_times[key] = site, source_time

    def merge_table(self, table: SiteTable, source_time: int | None = None) -> None:
        """An entry of a table with a higher `source_time` stays. None stands for the newest."""
        if source_time is None:
            source_time = max(self._source_times.values(), default=0) + 1
        has_changed = False
        for key, site in table.items():
            if site and source_time >= self._source_times.get(key, 0):
                has_changed |= self.table.get(key) != site
                self.table[key], self._source_times[key] = site, source_time
        self.change_count += has_changed

    def collect_unsaved_documents(self) -> dict[str, bytes]:
        if self._saved_change_count == self.change_count:
            return {}
        self._saved_change_count = self.change_count
        entries, counts = list[_SavedEntry](), Counter[str]()
        for key in sorted(self.table, key=self._source_times.__getitem__, reverse=True):
            site_id, version = (key, None) if isinstance(key, str) else key
            counts[site_id] += version is not None
            if (site := self.table[key]) and (
                version is None or counts[site_id] <= MAX_SAVED_VERSION_COUNT
            ):
                entries.append((site_id, version, self._source_times[key], site))
        return {DOCUMENT_NAME: zlib.compress(msgpack.encode(entries), 1)}
