"""Requests of the command line to a running replica, over its replication port."""

import asyncio
import socket
import ssl
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from msgspec import Struct, msgpack

from splitcast.errors import StorageError
from splitcast.region.documents import CACHE_DIRECTORY
from splitcast.replica.commands import Barrier, ChangeReadings, RecordGap, RecordLoss
from splitcast.replica.documents import is_token_key
from splitcast.replica.keys import Chain, create_tls_context, read_own_chain, read_registry
from splitcast.replica.link import (
    CONNECT_TIMEOUT_S,
    LINK_ERRORS,
    MIN_REQUEST_VERSION,
    WIRE_VERSION,
    Greeting,
    open_link,
)
from splitcast.replication.configuration import GRANT_PREFIX, Configuration, ConfigurationChange
from splitcast.replication.messages import Group, MemberChange
from splitcast.schema.replication_status import ReplicationStatus
from splitcast.settings.replica_settings import ReplicaSettings, read_replica_settings
from splitcast.settings.site_configuration import LOOPBACK_HOSTS, read_settings

REQUEST_TIMEOUT_S = 30.0
START_TIMEOUT_S = 10.0
POLL_PERIOD_S = 0.1


class GetStatus(Struct, frozen=True, array_like=True, tag="GetStatus"):
    pass


class GetSiteStatus(Struct, frozen=True, array_like=True, tag="GetSiteStatus"):
    """The result is that of /v1/status, which a replica without a lease gives to no token."""


class VerifyStores(Struct, frozen=True, array_like=True, tag="VerifyStores"):
    """It fails unless the replica's stores are complete and intact."""


class ChangeConfiguration(Struct, frozen=True, array_like=True, tag="ChangeConfiguration"):
    """The reply has the current configuration, unless `change` has taken effect."""

    change: ConfigurationChange | None = None


Request = (
    ChangeReadings
    | RecordLoss
    | RecordGap
    | Barrier
    | MemberChange
    | ChangeConfiguration
    | GetStatus
    | GetSiteStatus
    | VerifyStores
)


class Reply(Struct, frozen=True):
    status: ReplicationStatus
    result: bytes = b""
    configuration: Configuration | None = None
    error: str | None = None


class ReplicaUnreachableError(StorageError):
    """No connection was made, so the request had no effect."""


def send_request(directory: Path, replica: ReplicaSettings, request: Request) -> Reply:
    """Ask `replica`, with the key in `directory`."""
    context = create_tls_context(directory, ssl.PROTOCOL_TLS_CLIENT)
    registry, own_chain = read_registry(directory / CACHE_DIRECTORY), read_own_chain(directory)
    subject = f"replica {replica.name} at {replica.host}, port {replica.port}"
    hosts = [replica.host]
    if replica == read_replica_settings(directory):  # behind NAT, its own host may not reach it
        listen_host = read_settings(directory).peer_host
        hosts.append(LOOPBACK_HOSTS.get(listen_host, listen_host))

    def find_refusal(chain: Chain, name: str) -> str | None:
        return None if chain == own_chain else registry.find_refusal(chain, name)

    async def exchange_messages() -> Reply:
        try:
            greeting = Greeting("request", replica, replica.name, _select_version(request))
            link = await open_link(context, hosts, replica.port, greeting, find_refusal)
        except LINK_ERRORS as error:
            raise ReplicaUnreachableError(f"{subject} does not answer: {error!r}") from error
        try:
            link.write_frame(msgpack.encode(request))
            return await asyncio.wait_for(link.read_record(Reply), REQUEST_TIMEOUT_S + 5)
        except LINK_ERRORS as error:
            message = f"{subject} did not confirm the request: {error!r}"
            if isinstance(error, ConnectionResetError):
                message += " (if it still runs an earlier release, finish the upgrade first)"
            raise StorageError(message) from error
        finally:
            link.abort()

    reply = asyncio.run(exchange_messages())
    if reply.error:
        raise StorageError(reply.error)
    return reply


def _select_version(request: Request) -> int:
    """A replica that runs an earlier release must still report its status and revoke tokens."""
    is_unchanged = isinstance(request, GetStatus | GetSiteStatus | ChangeConfiguration)
    if isinstance(request, ChangeConfiguration) and request.change:
        is_unchanged = all(
            is_token_key(key) or (value is None and key.startswith(GRANT_PREFIX))
            for key, value in request.change.edits.items()
        )
    return MIN_REQUEST_VERSION if is_unchanged else WIRE_VERSION


def send_when_started(directory: Path, replica: ReplicaSettings, request: Request) -> Reply:
    """Like `send_request`, for a process that may not have opened its port yet."""
    deadline = time.monotonic() + START_TIMEOUT_S
    while time.monotonic() < deadline:
        with suppress(ReplicaUnreachableError):
            return send_request(directory, replica, request)
        time.sleep(POLL_PERIOD_S)
    return send_request(directory, replica, request)


def is_port_in_use(directory: Path, replica: ReplicaSettings) -> bool:
    """Return whether a paused process, or one with another key, has the replica's address."""
    context = create_tls_context(directory, ssl.PROTOCOL_TLS_CLIENT)
    address = replica.host, replica.port
    with suppress(OSError), socket.create_connection(address, CONNECT_TIMEOUT_S) as connection:
        with suppress(TimeoutError, ssl.SSLCertVerificationError):
            context.wrap_socket(connection).close()
        return True
    return False  # also for a port forwarder, which accepts the connection and closes it


def list_members(group: Group) -> list[ReplicaSettings]:
    return [
        ReplicaSettings(name=name, host=member.host, port=member.port)
        for name, member in group.members.items()
    ]


def find_running_replicas(directory: Path, group: Group) -> list[ReplicaSettings]:
    """Return the members that accept a connection, those with a majority first."""
    replicas = list_members(group)

    def request_role(replica: ReplicaSettings) -> str | None:
        try:
            return send_request(directory, replica, GetStatus()).status.role
        except ReplicaUnreachableError:
            return None
        except StorageError:  # it has another name or release, or refuses this directory's key
            return "unreachable"

    with ThreadPoolExecutor(len(replicas) or 1) as executor:
        roles = dict(zip(replicas, executor.map(request_role, replicas), strict=True))
    running = [replica for replica, role in roles.items() if role not in (None, "removed")]
    return sorted(running, key=lambda replica: roles[replica] not in ("trainer", "follower"))
