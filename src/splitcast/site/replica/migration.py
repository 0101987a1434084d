"""Opens what a replica of release 0.4.0 has stored outside its log's entries."""

from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import xxhash
from msgspec import MsgspecError, json, msgpack
from msgspec.structs import replace

from splitcast.errors import InputError
from splitcast.region.replica_settings import ORIGINS_FILE
from splitcast.region.site_configuration import SETTINGS_FILE, SiteSettings, read_settings
from splitcast.replication.configuration import Values
from splitcast.replication.log import Log
from splitcast.site.replica import documents
from splitcast.site.replica.commands import COMMAND_DECODER, ChangeFile, ChangeReadings
from splitcast.site.replica.configuration_files import (
    Origin,
    keep_rejected_file,
    read_origins,
    read_unedited_origins,
    write_origins,
    write_values,
)
from splitcast.storage.replica_log import ReplicaLogStore

QUEUE_DIRECTORY = "queued-changes"
BLANK_ADDRESSES = {"peer_host": "", "peer_port": 0, "api_host": "", "api_port": 0, "https": "auto"}


def migrate_files(directory: Path, log_store: ReplicaLogStore, log: Log) -> None:
    """Bring the files up to the whole log, since the first leader's become the configuration.

    Version 1 recorded a digest of each file as it last matched the log, which shows hand edits.
    """
    if read_origins(directory) is not None:
        return
    digests: dict[str, str] = {}
    with suppress(FileNotFoundError, MsgspecError):
        digests = json.decode((directory / ORIGINS_FILE).read_bytes(), type=dict[str, str])
    origins, settings = read_unedited_origins(directory), read_settings(directory)
    # A file that has a revision shows its hand edits itself.
    origins = {name: Origin(origin.values) for name, origin in origins.items()}
    files = _fold_files(log_store, log)
    for name in origins.keys() - files.keys() if digests else ():
        if name not in digests:  # only this replica has the file, and proposes it as a new one
            origins[name] = Origin()
        elif not log.group.members and digests[name] != _compute_digest(directory, name, settings):
            cause = "it was edited before this replica's first start"
            keep_rejected_file(directory, name, (directory / name).read_bytes(), [cause])
    for name, content in files.items():
        try:
            values = _decode_values(name, content)
        except InputError:  # that release replicated invalid annotations
            continue
        path, digest = directory / name, digests.get(name)
        if origins.get(name) != Origin(values):
            is_edited = path.exists() and digest != _compute_digest(directory, name, settings)
            if not (is_edited and digest == xxhash.xxh3_128_hexdigest(content)):
                if is_edited:
                    cause = "another replica's edit came first"
                    keep_rejected_file(directory, name, path.read_bytes(), [cause])
                write_values(directory, name, values, settings)
        origins[name] = Origin(values)
    write_origins(directory, origins)


def take_queued_commands(state_directory: Path) -> Iterator[ChangeReadings]:
    """Yield the queued commands in order, and delete each when the next is requested."""
    for path in sorted((state_directory / QUEUE_DIRECTORY).glob("[0-9]*")):
        yield msgpack.decode(path.read_bytes(), type=ChangeReadings)
        path.unlink()


def _fold_files(log_store: ReplicaLogStore, log: Log) -> dict[str, bytes]:
    files, first_index = log_store.read_version_1_files(), log.commit_index + 1
    for index, entry in enumerate(log.list_entries(first_index, log.last_index), first_index):
        match COMMAND_DECODER.decode(entry.command) if entry.command else None:
            case ChangeFile(_, name, expected_version, content):
                if files.get(name, (0, b""))[0] == expected_version:
                    files[name] = index, content
    return {name: content for name, (_, content) in files.items()}


def _decode_values(name: str, content: bytes) -> Values:
    if name == SETTINGS_FILE:
        return documents.split_settings(json.decode(content, type=SiteSettings))
    return documents.decode_file(name, content)


def _compute_digest(directory: Path, name: str, settings: SiteSettings) -> str:
    content = (directory / name).read_bytes()
    if name == SETTINGS_FILE:
        content = json.encode(replace(settings, **BLANK_ADDRESSES), order="sorted")
    return xxhash.xxh3_128_hexdigest(content)
