"""A running replica's answers to the requests of `control.py`."""

from collections.abc import Callable
from contextlib import suppress

from msgspec import msgpack

from splitcast.errors import InputError, ReplicaUnavailableError, SplitcastError
from splitcast.replica.commands import Barrier, ChangeReadings, RecordLoss, create_command_id
from splitcast.replica.configuration_service import ConfigurationService
from splitcast.replica.control import (
    REQUEST_TIMEOUT_S,
    START_TIMEOUT_S,
    ChangeConfiguration,
    GetSiteStatus,
    Reply,
    Request,
    VerifyStores,
)
from splitcast.replica.link import ReplicaLink
from splitcast.replication.configuration import Configuration, ConfigurationChange
from splitcast.replication.messages import MemberChange
from splitcast.schema.replication_status import ReplicationStatus
from splitcast.schema.status import SiteStatus

_REQUEST_DECODER: msgpack.Decoder[Request] = msgpack.Decoder(Request)
_TIMEOUTS = REQUEST_TIMEOUT_S, START_TIMEOUT_S


async def answer_request(
    configuration: ConfigurationService,
    get_status: Callable[[], ReplicationStatus],
    get_site_status: Callable[[], SiteStatus],
    link: ReplicaLink,
) -> None:
    service, result, current, cause = configuration.service, b"", None, None
    frame = await link.read_frame()
    if refusal := service.links.find_service_refusal(link):
        status = ReplicationStatus(name="", role="unreachable", epoch=0, bytes_sent=0, replicas={})
        link.write_frame(msgpack.encode(Reply(status, error=refusal)))
        return
    try:
        match request := _REQUEST_DECODER.decode(frame):
            case GetSiteStatus():
                result = msgpack.encode(get_site_status())
            case VerifyStores():
                await service.verify_stores()
            case Barrier() if service.log_writer.error:
                raise ReplicaUnavailableError(service.log_writer.error)
            case ChangeReadings() | RecordLoss() | Barrier():
                data = msgpack.encode(request)
                result = (await service.submit_request(request.command_id, data, *_TIMEOUTS)).result
                if isinstance(request, Barrier):
                    await configuration.wait_for_files()
            case MemberChange():
                outcome = await service.submit_request(create_command_id(), request, *_TIMEOUTS)
                if outcome.status == "conflict":
                    raise InputError(f"the site has or had another replica named {request.name}")
            case ChangeConfiguration(change):
                current = await _change_configuration(configuration, change)
    except SplitcastError as error:
        cause = str(error)
    link.write_frame(msgpack.encode(Reply(get_status(), result, current, cause)))


async def _change_configuration(
    configuration: ConfigurationService, change: ConfigurationChange | None
) -> Configuration | None:
    if not (change and await configuration.commit_change(change)):
        return await configuration.service.wait_for_configuration(START_TIMEOUT_S)
    with suppress(ReplicaUnavailableError):  # the change holds, even if this disk is full
        await configuration.wait_for_files()
    return None
