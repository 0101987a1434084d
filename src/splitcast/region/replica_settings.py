"""What distinguishes one replica's directory from the others of its site."""

from pathlib import Path
from typing import Annotated

from msgspec import Meta, Struct

from splitcast.errors import InputError
from splitcast.region.files import read_toml, write_toml
from splitcast.region.site_configuration import REPLICA_FILE, Port

REPLICA_VERSION = 1
REPLICATION_IDENTITY_FILE = "replication.pem"  # the same on all of a site's replicas
ORIGINS_FILE = ".shared-files.json"  # the state from which each shared file was last written
LOG_DIRECTORY = "replication"  # in state/
FIRST_REPLICA_NAME = "r1"

ReplicaName = Annotated[str, Meta(pattern=r"^[A-Za-z0-9][A-Za-z0-9_-]{0,31}\Z")]


class ReplicaSettings(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    format_version: int = REPLICA_VERSION
    name: ReplicaName
    host: str  # at which the other replicas and clients reach it; it listens on peer_host
    port: Port


def read_replica_settings(directory: Path) -> ReplicaSettings | None:
    """Return None for a site without replicas."""
    path = directory / REPLICA_FILE
    if path.exists():
        return read_toml(path, ReplicaSettings, REPLICA_VERSION)
    if (directory / ORIGINS_FILE).exists():  # on its own, it would be a second trainer
        raise InputError(
            f"{path} is missing; write it again, with this replica's name, host and port"
        )
    return None


def write_replica_settings(directory: Path, settings: ReplicaSettings) -> None:
    write_toml(directory / REPLICA_FILE, settings)
