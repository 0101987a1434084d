"""A replica's read-only cache of the committed documents. Nothing in it is ever proposed.

The card is also exported to the replica's directory, since the operator sends that file on.
"""

import os
from contextlib import suppress
from functools import lru_cache
from pathlib import Path

from msgspec import json, toml

from splitcast.region.documents import CACHE_DIRECTORY, CACHE_VERSION_FILE, DOCUMENT_NAMES
from splitcast.region.membership import CARD_FILE
from splitcast.replica import documents
from splitcast.replication.configuration import Configuration, Position, Values
from splitcast.settings.replica_settings import CacheVersion
from splitcast.settings.site_configuration import LISTEN_FILE
from splitcast.system.files import replace_file, sync_directory

CACHE_MODE = 0o400
CARD_HEADER = b"# splitcast overwrites this file. Change the card with `splitcast site update`.\n"


class DocumentCache:
    """Only one thread may write through an instance."""

    def __init__(self, directory: Path, values: Values | None = None) -> None:
        """`values` are those that the cache is known to have."""
        self._directory = directory
        self._values = documents.group_by_file(values or {})
        self._contents: dict[str, bytes | None] = {}  # of `_values`; encoding annotations is slow

    def lacks_change(self, name: str, configuration: Configuration) -> bool:
        """Return whether the file was written from other values. Any thread may call it."""
        values = documents.group_by_file(configuration.get_values()).get(name, {})
        return values != self._values.get(name, {})

    def lacks_detector_change(self, configuration: Configuration) -> bool:
        """Like `lacks_change`, for the detectors and the coordinates of the card."""
        key = documents.FILE_PREFIX + CARD_FILE
        written, item = self._values.get(CARD_FILE, {}).get(key), configuration.items.get(key)
        if not (written and item and item.value) or item.value == written:
            return False
        return _hash_detectors(written) != _hash_detectors(item.value)

    def write_values(self, values: Values, version: Position = (0, 0)) -> None:
        """Rewrite each file that differs from `values`, for whatever reason."""
        self.write_files(values)
        self.write_card(values)
        # The server and the worker watch the replica's directory, and reload after this write.
        _update_file(self._directory / CACHE_VERSION_FILE, json.encode(CacheVersion(version)))

    def write_files(self, values: Values) -> None:
        cache, groups = self._directory / CACHE_DIRECTORY, documents.group_by_file(values)
        owner = (self._directory / LISTEN_FILE).stat()  # it fails while `rm -r` removes the replica
        if not cache.exists():
            cache.mkdir(mode=0o700)
            if os.geteuid() == 0:  # under sudo, the site's user must still be able to write it
                os.chown(cache, owner.st_uid, -1)
            sync_directory(self._directory)
        for name in documents.CACHED_NAMES:
            group = groups.get(name, {})
            if name in self._contents and group == self._values.get(name, {}):
                content = self._contents[name]
            else:
                content = documents.encode_file(name, group) if group else None
            _update_file(cache / name, content, CACHE_MODE)
            self._values[name], self._contents[name] = group, content

    def write_card(self, values: Values) -> None:
        """A file that someone else has put there stays, and `list_ignored_files` reports it."""
        content = values.get(documents.FILE_PREFIX + CARD_FILE)
        if content and not _has_foreign_card(self._directory):
            _update_file(self._directory / CARD_FILE, CARD_HEADER + content)


def read_cached_values(directory: Path) -> Values:
    """The replica in `directory` may be the one that `replica add` is creating from a site."""
    return documents.read_all_values(directory / CACHE_DIRECTORY)


def move_into_cache(directory: Path, values: Values, version: Position = (0, 0)) -> None:
    """Put a cache of `values` in use, and delete the documents that it replaces."""
    cache = DocumentCache(directory)
    cache.write_values(values, version)
    for name in DOCUMENT_NAMES:
        # A linked or mounted file stays, so that `list_ignored_files` reports it.
        if name == CARD_FILE or not (directory / name).is_symlink():
            with suppress(OSError):
                (directory / name).unlink()
    cache.write_card(values)
    sync_directory(directory)


def list_ignored_files(directory: Path) -> list[str]:
    """Return the files in a replica's directory that only a site without replicas would read."""
    names = [name for name in DOCUMENT_NAMES if os.path.lexists(directory / name)]
    return [name for name in names if name != CARD_FILE or _has_foreign_card(directory)]


@lru_cache(maxsize=2)
def _hash_detectors(card: bytes) -> int:
    """Return a hash of the card's detectors and coordinates."""
    fields = toml.decode(card)
    return hash(json.encode([fields.get("detectors"), fields.get("coordinates")]))


def _has_foreign_card(directory: Path) -> bool:
    try:
        return not (directory / CARD_FILE).read_bytes().startswith(CARD_HEADER)
    except OSError as error:
        return not isinstance(error, FileNotFoundError)


def _update_file(path: Path, content: bytes | None, mode: int = 0o644) -> None:
    """None deletes the file."""
    if content != (path.read_bytes() if path.exists() else None):
        if content is None:
            path.unlink()
        else:
            replace_file(path, content, mode)
