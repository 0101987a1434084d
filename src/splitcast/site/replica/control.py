"""Requests of the command line to a running replica, over its replication port."""

import asyncio
import secrets
import ssl
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from msgspec import Struct, msgpack
from msgspec.structs import replace

from splitcast.errors import InputError, SplitcastError, StorageError
from splitcast.region.replica_settings import ReplicaSettings
from splitcast.replication.messages import Group, Member
from splitcast.replication.status import ReplicationStatus
from splitcast.site.replica.commands import ChangeReadings
from splitcast.site.replica.link import LINK_ERRORS, Greeting, Link, create_tls_context, open_link
from splitcast.site.replica.service import NO_MAJORITY_MESSAGE, ReplicaService
from splitcast.storage.operations import Operation, OperationResult, encode_operation
from splitcast.transport.system_clock import read_monotonic

REQUEST_TIMEOUT_S = 30.0
START_TIMEOUT_S = 10.0
POLL_PERIOD_S = 0.1


class ChangeMember(Struct, frozen=True, array_like=True, tag=True):
    name: str
    member: Member | None  # None removes it


class GetStatus(Struct, frozen=True, array_like=True, tag=True):
    pass


Request = ChangeReadings | ChangeMember | GetStatus
_REQUEST_DECODER: msgpack.Decoder[Request] = msgpack.Decoder(Request)


class Reply(Struct, frozen=True):
    status: ReplicationStatus
    result: OperationResult = OperationResult()
    error: str | None = None


class ReplicaUnreachableError(StorageError):
    """No connection was made, so the request had no effect."""


def build_readings_command(operation: Operation) -> ChangeReadings:
    command_id = secrets.token_hex(12)
    operation = replace(operation, request_id=operation.request_id or command_id)
    return ChangeReadings(command_id, encode_operation(operation))


def send_request(directory: Path, replica: ReplicaSettings, request: Request) -> Reply:
    """Ask `replica`, with the key in `directory`."""
    context = create_tls_context(directory, ssl.PROTOCOL_TLS_CLIENT)
    subject = f"replica {replica.name} at {replica.host}, port {replica.port}"

    async def exchange_messages() -> Reply:
        try:
            greeting = Greeting("request", replica, replica.name)
            link = await open_link(context, replica.host, replica.port, greeting)
        except LINK_ERRORS as error:
            raise ReplicaUnreachableError(f"{subject} does not answer: {error!r}") from error
        try:
            link.write_frame(msgpack.encode(request))
            return await asyncio.wait_for(link.read_record(Reply), REQUEST_TIMEOUT_S + 5)
        except LINK_ERRORS as error:
            raise StorageError(f"{subject} did not confirm the request: {error!r}") from error
        finally:
            link.abort()

    reply = asyncio.run(exchange_messages())
    if reply.error:
        raise StorageError(reply.error)
    return reply


def send_when_started(directory: Path, replica: ReplicaSettings, request: Request) -> Reply:
    """Like `send_request`, for a process that may not have opened its port yet."""
    deadline = time.monotonic() + START_TIMEOUT_S
    while time.monotonic() < deadline:
        with suppress(ReplicaUnreachableError):
            return send_request(directory, replica, request)
        time.sleep(POLL_PERIOD_S)
    return send_request(directory, replica, request)


async def answer_request(
    service: ReplicaService, get_status: Callable[[], ReplicationStatus], link: Link
) -> None:
    request, result, cause = _REQUEST_DECODER.decode(await link.read_frame()), None, None
    try:
        if isinstance(request, ChangeReadings):
            result = await service.commit_command(request, REQUEST_TIMEOUT_S, START_TIMEOUT_S)
        elif isinstance(request, ChangeMember):
            await _change_member(service, request)
    except SplitcastError as error:
        cause = str(error)
    counts = result if isinstance(result, OperationResult) else OperationResult()
    link.write_frame(msgpack.encode(Reply(get_status(), counts, cause)))


async def _change_member(service: ReplicaService, request: ChangeMember) -> None:
    log, deadline = service.node.log, read_monotonic() + REQUEST_TIMEOUT_S
    while read_monotonic() < deadline:
        members = dict(log.group.members)
        present = members.pop(request.name, None)
        if present and request.member and replace(present, has_vote=False) != request.member:
            raise InputError(f"the site has another replica named {request.name}")
        if (present is None) != (request.member is None):
            added = {request.name: request.member} if request.member else {}
            service.propose_group(Group(members | added))
        elif service.is_current and log.group_index <= log.commit_index:
            return
        await asyncio.sleep(POLL_PERIOD_S)
    raise StorageError(f"{NO_MAJORITY_MESSAGE}; the change is not confirmed")
