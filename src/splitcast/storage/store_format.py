"""Keeps a command from converting the reading store while a site that cannot read the result runs.

Any write converts the store to this release's format. A site converts its store when it starts, so
a running site whose store has an older format belongs to an earlier release.
"""

from splitcast.errors import InputError
from splitcast.region.site_configuration import REPLICA_FILE
from splitcast.storage.readings import ReadingStore
from splitcast.storage.records import FORMAT_VERSION


def convert_format(store: ReadingStore) -> None:
    if not _has_current_format(store):
        with store.open_records(is_read_only=False) as records:
            records.write_metadata()


def require_current_format(store: ReadingStore) -> None:
    """For a running site. A replica's store is written only by that replica's own worker."""
    directory = store.environment.directory.parents[1]
    if not (_has_current_format(store) or (directory / REPLICA_FILE).exists()):
        raise InputError(
            f"nothing was changed, because the site in {directory} runs an earlier release or "
            "is still starting; repeat the command once it runs this release"
        )


def _has_current_format(store: ReadingStore) -> bool:
    with store.open_records() as records:
        return records.metadata.format_version == FORMAT_VERSION
