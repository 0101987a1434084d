"""What distinguishes one replica's directory from the others of its site."""

import time
from contextlib import suppress
from pathlib import Path
from typing import Annotated

from msgspec import Meta, Struct
from msgspec.structs import replace

from splitcast.errors import InputError, OutdatedSiteError
from splitcast.region.documents import has_document_cache
from splitcast.settings.site_configuration import REPLICA_FILE, Port
from splitcast.system.files import read_toml, write_toml

REPLICA_VERSION = 1
GENERATION_VERSION = 1
REPLICATION_IDENTITY_FILE = "replication.pem"  # the same on all of a site's replicas
REPLICA_KEY_FILE = "replica-key.pem"  # each replica's own
REGISTRY_FILE = "replica-keys.json"  # in the cache of the documents
ORIGINS_FILE = ".shared-files.json"  # only in a replica of release 0.6.0 or earlier
GENERATION_FILE = ".generation.toml"
LOG_DIRECTORY = "replication"  # in state/
FIRST_REPLICA_NAME = "r1"

ReplicaName = Annotated[str, Meta(pattern=r"^[A-Za-z0-9][A-Za-z0-9_-]{0,31}\Z")]


class ReplicaSettings(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    format_version: int = REPLICA_VERSION
    name: ReplicaName
    host: str  # at which the other replicas and clients reach it; it listens on peer_host
    port: Port


class CacheVersion(Struct, frozen=True):
    position: tuple[int, int]  # in the log, of the last change that the cached documents include


class _Generation(Struct, frozen=True):
    """Unix seconds that tell whether a directory without replicas is the site's newest."""

    format_version: int = GENERATION_VERSION
    restored_at: int = 0
    replicated_at: int = 0  # as a neighbor or a replica has shown
    legacy_saved_at: int = 0  # see `update_legacy_time`


def read_replica_settings(directory: Path) -> ReplicaSettings | None:
    """Return None for a site without replicas."""
    path = directory / REPLICA_FILE
    if path.exists():
        return read_toml(path, ReplicaSettings, REPLICA_VERSION)
    # On its own, it would be a second trainer. `replica add` may have just written `path`.
    if (has_document_cache(directory) or (directory / ORIGINS_FILE).exists()) and not path.exists():
        raise InputError(
            f"{path} is missing; write it again, with this replica's name, host and port"
        )
    if _read_generation(directory).replicated_at:
        raise OutdatedSiteError(directory)
    return None


def start_generation(directory: Path) -> None:
    """Make a directory without replicas the successor of all replicas that its site has had."""
    restored_at = max(int(time.time()), _read_generation(directory).replicated_at)
    write_toml(directory / GENERATION_FILE, _Generation(restored_at=restored_at))


def update_legacy_time(directory: Path, saved_at: int) -> int:
    """Record and return the time of the last step that release 0.5.0 or earlier has saved.

    A restore by such a release starts no generation, so this time supersedes earlier replicas.
    """
    if saved_at > (generation := _read_generation(directory)).legacy_saved_at:
        with suppress(OSError):
            write_toml(directory / GENERATION_FILE, replace(generation, legacy_saved_at=saved_at))
    return max(saved_at, generation.legacy_saved_at)


def record_replica_generation(directory: Path, replicated_at: int) -> None:
    """Unless `directory` is newer, raise OutdatedSiteError, now and at each later use."""
    if replicated_at > (generation := _read_generation(directory)).restored_at:
        with suppress(OSError):
            write_toml(
                directory / GENERATION_FILE, replace(generation, replicated_at=replicated_at)
            )
        raise OutdatedSiteError(directory)


def _read_generation(directory: Path) -> _Generation:
    path = directory / GENERATION_FILE
    return read_toml(path, _Generation, GENERATION_VERSION) if path.exists() else _Generation()


def write_replica_settings(directory: Path, settings: ReplicaSettings) -> None:
    write_toml(directory / REPLICA_FILE, settings)
