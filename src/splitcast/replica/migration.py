"""Opens what replicas of releases 0.4.0 to 0.6.0 have stored outside their logs' entries.

Those kept the documents as editable files, with a record of what each file had last been written
from. A file that differs from its record has an edit that was never applied. It is kept as
NAME.rejected, which is a problem until it is deleted.
"""

import logging
import re
from collections.abc import Iterator
from contextlib import closing, suppress
from pathlib import Path
from typing import NamedTuple

import xxhash
from msgspec import MsgspecError, Struct, json, msgpack
from msgspec.structs import replace

from splitcast.errors import CorruptStoreError, InputError
from splitcast.region.documents import CACHE_DIRECTORY, DOCUMENT_NAMES, has_document_cache
from splitcast.replica import documents
from splitcast.replica.commands import COMMAND_DECODER, ChangeFile, ChangeReadings
from splitcast.replica.document_cache import DocumentCache, move_into_cache, read_cached_values
from splitcast.replication.configuration import (
    GRANT_PREFIX,
    Configuration,
    Edits,
    Values,
    compute_edits,
)
from splitcast.settings.replica_settings import ORIGINS_FILE, REGISTRY_FILE
from splitcast.settings.site_configuration import (
    SETTINGS_FILE,
    STATE_DIRECTORY,
    SiteSettings,
    read_settings,
    write_listen_settings,
)
from splitcast.storage.readings.operations import decode_operation, encode_operation
from splitcast.storage.replica_log.store import ReplicaLogStore
from splitcast.system.files import PRIVATE_MODE, replace_file

QUEUE_DIRECTORY = "queued-changes"
QUEUED_EDITS_FILE = ".queued-edits.json"
REJECTED_SUFFIX = ".rejected"
BLANK_ADDRESSES = {"peer_host": "", "peer_port": 0, "api_host": "", "api_port": 0, "https": "auto"}
_REVISION_LINE = re.compile(rb"^[ \t]*#[ \t]*replica_revision[ \t]*=.*\n?", re.MULTILINE)

logger = logging.getLogger(__name__)


class QueuedEdit(Struct, frozen=True):
    """At a stopped replica of 0.4.0, a command only edited a file, so that edit must apply."""

    rejected_name: str  # of the file that reports it until then
    before: Values
    after: Values

    def plan_edits(self, current: Configuration) -> Edits:
        """If one of its keys has changed meanwhile, only its revocations apply."""
        edits = compute_edits(self.before, self.after)
        if any(
            item.value != edits[key] and (item.value is None or item.value != self.before.get(key))
            for key, item in current.items.items()
            if key in edits
        ):
            edits = {key: None for key in edits if key.startswith(GRANT_PREFIX) and not edits[key]}
        values = current.get_values()
        return {key: value for key, value in edits.items() if values.get(key) != value}


class _Origin(Struct, frozen=True):
    """The record of one file in 0.5.0 and 0.6.0."""

    values: Values = {}
    successor: "_Origin | None" = None  # recorded before a write, which may then have failed


class _Origins(Struct, frozen=True):
    files: dict[str, _Origin]


class _Review(NamedTuple):
    committed: Values
    is_edited: bool = False
    is_queued: bool = False


def upgrade_directory(directory: Path) -> None:
    """Give a stopped replica its cache, unless it has a valid one. The caller locks it."""
    origins_path = directory / ORIGINS_FILE
    if not has_document_cache(directory) and (directory / SETTINGS_FILE).exists():
        _move_documents(directory)
    elif not (has_document_cache(directory) and _is_cache_complete(directory)):
        configuration = _read_log(directory)[0]
        if not (configuration.items or _is_cache_complete(directory)):
            raise InputError(
                f"{directory / CACHE_DIRECTORY} is missing or damaged, and this replica's log is "
                "empty; copy that directory from another replica"
            )
        values = configuration.get_values() or read_cached_values(directory)
        DocumentCache(directory).write_values(values, configuration.version)
    elif origins_path.exists():  # the upgrade was interrupted
        move_into_cache(directory, read_cached_values(directory))
    if origins_path.exists():
        origins_path.unlink()


def read_queued_edits(directory: Path) -> list[QueuedEdit]:
    path = directory / QUEUED_EDITS_FILE
    return json.decode(path.read_bytes(), type=list[QueuedEdit]) if path.exists() else []


def finish_queued_edits(directory: Path, committed: Values) -> None:
    for edit in read_queued_edits(directory):
        edits = compute_edits(edit.before, edit.after)
        if all(committed.get(key) == value for key, value in edits.items()):
            (directory / edit.rejected_name).unlink(missing_ok=True)
    (directory / QUEUED_EDITS_FILE).unlink()


def take_queued_commands(state_directory: Path) -> Iterator[ChangeReadings]:
    """Yield the queued commands in order, and delete each when the next is requested."""
    for path in sorted((state_directory / QUEUE_DIRECTORY).glob("[0-9]*")):
        command = msgpack.decode(path.read_bytes(), type=ChangeReadings)
        # No earlier release has applied the operation, so it is logged as one of this release.
        yield replace(command, operation=encode_operation(decode_operation(command.operation)))
        path.unlink()


def _is_cache_complete(directory: Path) -> bool:
    with suppress(InputError):
        names = documents.group_by_file(read_cached_values(directory))
        return names.keys() >= set(documents.REQUIRED_FILES)
    return False


def _move_documents(directory: Path) -> None:
    settings, origins_path = read_settings(directory), directory / ORIGINS_FILE
    record = origins_path.read_bytes() if origins_path.exists() else b""
    origins, digests = None, dict[str, str]()
    with suppress(MsgspecError):
        origins = json.decode(record, type=_Origins).files
    with suppress(MsgspecError):
        digests = json.decode(record, type=dict[str, str])
    configuration, logged_files = _read_log(directory)
    logged = documents.group_by_file(configuration.get_values())
    # An interrupted `replica add` has left the registry of keys there.
    values = documents.read_values(directory / CACHE_DIRECTORY, REGISTRY_FILE)
    queued_edits = []
    for name in DOCUMENT_NAMES:
        path, present = directory / name, _read_file_values(directory, name)
        if origins is not None or logged:
            origin = _Origin(logged.get(name, {})) if origins is None else origins.get(name)
            review = _review_file(name, present, origin or _Origin(), logged.get(name), settings)
        else:
            is_changed = path.exists() and digests.get(name) != _compute_digest(path, settings)
            review = _review_version_1_file(name, present, is_changed, digests, logged_files)
        values |= review.committed
        if review.is_edited and (path.exists() or name not in documents.REQUIRED_FILES):
            kept_path = _keep_rejected_file(path)
            if review.is_queued and present is not None:
                queued_edits.append(QueuedEdit(kept_path.name, review.committed, present))
    if queued_edits:
        replace_file(directory / QUEUED_EDITS_FILE, json.encode(queued_edits), PRIVATE_MODE)
    write_listen_settings(directory, settings)
    move_into_cache(directory, values, configuration.version)


def _review_file(
    name: str,
    present: Values | None,
    origin: _Origin,
    logged: Values | None,
    settings: SiteSettings,
) -> _Review:
    known = [origin.values, *([origin.successor.values] if origin.successor else [])]
    for values in [*known, *([logged] if logged else [])]:
        if values and name == SETTINGS_FILE:  # a later release may have added default values
            values = documents.split_settings(documents.join_settings(values, settings))
        elif values:
            values = documents.decode_file(name, documents.encode_file(name, values))
        if values == present:
            return _Review(values)
    return _Review(origin.values or logged or {}, is_edited=True)


def _review_version_1_file(
    name: str,
    present: Values | None,
    is_changed: bool,
    digests: dict[str, str],
    logged_files: dict[str, bytes],
) -> _Review:
    """0.4.0 logged whole files, and recorded a digest of each as it last matched the log."""
    with suppress(KeyError, InputError):  # that release replicated invalid annotations
        content = logged_files[name]
        if name == SETTINGS_FILE:
            values = documents.split_settings(json.decode(content, type=SiteSettings))
        else:
            values = documents.decode_file(name, content)
        is_newest = digests.get(name) == xxhash.xxh3_128_hexdigest(content)
        return _Review(values, is_changed and present != values, is_newest)
    if digests and name not in digests:  # only this replica has the file
        return _Review({}, is_changed, is_queued=True)
    return _Review(present or {}, present is None or (is_changed and bool(digests)))


def _read_log(directory: Path) -> tuple[Configuration, dict[str, bytes]]:
    """Return the configuration and the files of a log of 0.4.0, or none from a corrupt log."""
    with (
        suppress(CorruptStoreError),
        closing(ReplicaLogStore(directory / STATE_DIRECTORY)) as store,
    ):
        log, files = store.load_log(), store.read_version_1_files()
        first_index = log.commit_index + 1
        for index, entry in enumerate(log.list_entries(first_index, log.last_index), first_index):
            # Only a log without a configuration can have such commands.
            is_file = entry.command and not log.configuration.items
            match COMMAND_DECODER.decode(entry.command) if is_file else None:
                case ChangeFile(_, name, expected_version, content):
                    if files.get(name, (0, b""))[0] == expected_version:
                        files[name] = index, content
        return log.configuration, {name: content for name, (_, content) in files.items()}
    return Configuration(), {}


def _read_file_values(directory: Path, name: str) -> Values | None:
    """Return None for an invalid file."""
    try:
        values = documents.read_values(directory, name)
    except InputError:
        return None
    return {key: _REVISION_LINE.sub(b"", value) for key, value in values.items()}


def _keep_rejected_file(path: Path) -> Path:
    """A deleted file is kept as an empty one. An earlier file with other content stays too."""
    content = path.read_bytes() if path.exists() else b""
    kept_path, number = path.with_name(path.name + REJECTED_SUFFIX), 1
    while kept_path.exists() and kept_path.read_bytes() != content:
        number += 1
        kept_path = path.with_name(f"{path.name}.{number}{REJECTED_SUFFIX}")
    replace_file(kept_path, content, PRIVATE_MODE)
    logger.warning("The edit of %s is not applied yet, and is kept as %s", path, kept_path.name)
    return kept_path


def _compute_digest(path: Path, settings: SiteSettings) -> str:
    content = path.read_bytes()
    if path.name == SETTINGS_FILE:
        content = json.encode(replace(settings, **BLANK_ADDRESSES), order="sorted")
    return xxhash.xxh3_128_hexdigest(content)
