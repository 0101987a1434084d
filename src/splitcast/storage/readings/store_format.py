"""Keeps a command from converting the reading store while a site that cannot read the result runs.

Any write converts the store to this release's format. A site converts its store when it starts, so
a running site whose store has an older format, or none, belongs to an earlier release.
"""

import time

from splitcast.errors import InputError
from splitcast.settings.site_configuration import REPLICA_FILE
from splitcast.storage.common.lock import POLL_PERIOD_S
from splitcast.storage.readings.records import FORMAT_VERSION, METADATA_KEY
from splitcast.storage.readings.store import ReadingStore

START_TIMEOUT_S = 10.0


def convert_format(store: ReadingStore) -> None:
    if _read_format(store) != FORMAT_VERSION:
        with store.open_records(is_read_only=False) as records:
            records.write_metadata()


def require_current_format(store: ReadingStore) -> None:
    """For a running site. A replica's store is written only by that replica's own worker."""
    directory = store.environment.directory.parents[1]
    if (directory / REPLICA_FILE).exists():
        return
    deadline = time.monotonic() + START_TIMEOUT_S  # a first import may closely follow the start
    while _read_format(store) is None and time.monotonic() < deadline:
        time.sleep(POLL_PERIOD_S)
    if _read_format(store) != FORMAT_VERSION:
        raise InputError(
            f"nothing was changed, because the site in {directory} runs an earlier release or "
            "is still starting; repeat the command once it runs this release"
        )


def _read_format(store: ReadingStore) -> int | None:
    """Return None for a store that has never been written."""
    with store.open_records() as records:
        return records.metadata.format_version if records.has_key(METADATA_KEY) else None
