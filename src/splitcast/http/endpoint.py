"""The declaration of an endpoint. Routing, authorization and the OpenAPI document derive from it.

To add one, define `ENDPOINTS` in a module, and list it in `worker/endpoints/routes.py`.
"""

import asyncio
import io
from collections.abc import Callable, Mapping
from dataclasses import dataclass, field
from typing import IO, Any, Literal, TypeVar
from urllib.parse import parse_qs

import msgspec
from msgspec.inspect import CollectionType, StructType, type_info

from splitcast.errors import InputError
from splitcast.http.authentication import Permission
from splitcast.http.request_parser import Request

Query = TypeVar("Query", bound=msgspec.Struct)
Body = TypeVar("Body")
# The server passes a ServerCall. loop: the handler must not block. server: it returns a future.
# The worker passes a Call. query: the handler may read the disk. ingest: it writes.
# main: in an extra server, an endpoint that the main server answers.
# Each but the first has a bounded queue and a timeout.
Thread = Literal["loop", "server", "query", "ingest", "main"]
# An ingest handler returns it to be called again with `Request.is_bulk`. No client gets it.
BULK_RESULT = b"HTTP/1.1 307 Temporary Redirect\r\n\r\n"


@dataclass(frozen=True, slots=True)
class ServerCall:
    """An authorized request."""

    request: Request

    def get_parameters(self) -> dict[str, str]:
        """The values of a repeated parameter form one comma-separated list."""
        values = parse_qs(self.request.query.decode(errors="replace"), keep_blank_values=True)
        return {name: ",".join(dict.fromkeys(items)) for name, items in values.items()}

    def parse_query(self, query_type: type[Query]) -> Query:
        """Convert the query parameters. A list or tuple field takes comma-separated values."""
        values: dict[str, Any] = self.get_parameters()
        struct = type_info(query_type)
        assert isinstance(struct, StructType)
        fields = {item.encode_name: item for item in struct.fields}
        if unknown_names := sorted(values.keys() - fields.keys()):
            message = f"unknown query parameter {unknown_names[0]!r:.100}; expected {list(fields)}"
            raise InputError(message)
        for name, item in fields.items():
            if name not in values:
                if item.required:
                    raise InputError(f"the query parameter {name} is required")
            elif isinstance(getattr(item.type, "type", item.type), CollectionType):
                values[name] = values[name].split(",")
        try:
            return msgspec.convert(values, query_type, strict=False)
        except msgspec.ValidationError as error:
            raise InputError(f"invalid query parameter: {error!s:.300}") from error

    def open_body(self) -> IO[bytes]:
        return self.request.body.open_stream() if self.request.body else io.BytesIO()

    def parse_body(self, body_type: type[Body]) -> Body:
        try:
            return msgspec.json.decode(self.open_body().read(), type=body_type)
        except (msgspec.DecodeError, UnicodeError, RecursionError) as error:
            raise InputError(f"invalid JSON body: {error!s:.300}") from error


@dataclass(frozen=True, slots=True)
class Retry:
    """A handler's result: call the handler again once `future` is done."""

    future: asyncio.Future[Any]


@dataclass(frozen=True, kw_only=True)
class Endpoint:
    """`handler` returns a value to encode as JSON, or the bytes of `responses.encode_response`.

    It raises InputError for 400, StorageError for 507, or HttpError for any other status.
    `query`, `body` and `response` are msgspec types; they only document the endpoint.
    """

    path: str
    method: Literal["GET", "POST", "PUT", "DELETE"] = "GET"  # GET includes HEAD
    permission: Permission | None  # "operator" if the response can contain a reading
    handler: Callable[[Any], object]
    thread: Thread = "loop"
    summary: str
    query: type[msgspec.Struct] | None = None
    headers: Mapping[str, str] = field(default_factory=dict)  # optional ones, with descriptions
    body: Any = None  # None rejects a request that has a body
    other_body_types: tuple[str, ...] = ()  # media types besides JSON
    response: Any = None
    other_response_types: tuple[str, ...] = ()
    other_statuses: Mapping[int, str] = field(default_factory=dict)  # besides 200, 401 and 403
