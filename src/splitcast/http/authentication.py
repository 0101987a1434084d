"""Bearer tokens: their permissions, expiry and rate limits."""

from collections.abc import Iterable
from dataclasses import dataclass
from hashlib import sha256
from http import HTTPStatus
from math import ceil, inf
from time import time
from typing import Literal

from splitcast.http.rate_limits import RateBucket
from splitcast.http.responses import HttpError
from splitcast.settings.api_access import NamedToken

# monitor: status and metrics. read: forecasts, and never a reading. write: posting readings.
# operator: everything that contains readings. operator includes read, and read includes monitor.
Permission = Literal["monitor", "read", "write", "operator"]

_TOKEN_NAMES = {
    "monitor": "a read token",
    "read": "a read token",
    "write": "a write token",
    "operator": "an operator token",
}
_CHALLENGE_HEADER = b"WWW-Authenticate: Bearer\r\n"


@dataclass(slots=True)
class Grant:
    """What one token may do. Only named tokens have an expiry and a rate limit."""

    permissions: set[str]
    name: str = ""
    expiry_time: float = inf  # Unix seconds
    requests_per_s: float = 0.0
    bucket: RateBucket | None = None

    def __reduce__(self) -> tuple[object, ...]:
        """Only the process that has received a request counts it."""
        return Grant, (self.permissions, self.name)

    def has_expired(self) -> bool:
        return self.bucket is not None and time() >= self.expiry_time

    def take_request(self) -> bool:
        """Count a request, or return False if the rate limit or the expiry forbids it."""
        return self.bucket is None or (time() < self.expiry_time and self.bucket.take_request())

    def return_request(self) -> None:
        """Reverse `take_request` for a request that will be counted again."""
        if self.bucket:
            self.bucket.return_request()

    def build_rate_error(self) -> HttpError:
        message = f"the token {self.name!r} exceeds its {self.requests_per_s:g} requests per second"
        header = b"Retry-After: %d\r\n" % ceil(1 / self.requests_per_s)
        return HttpError(HTTPStatus.TOO_MANY_REQUESTS, message, header)


class TokenVerifier:
    """Looks tokens up by digest, so that the time taken does not depend on a token's prefix."""

    def __init__(
        self,
        read_tokens: Iterable[str],
        write_tokens: Iterable[str],
        operator_tokens: Iterable[str] = (),
        named_tokens: Iterable[tuple[str, NamedToken, RateBucket]] = (),
    ) -> None:
        self._grants: dict[str, Grant] = {}
        for tokens, permissions in (
            (read_tokens, {"monitor", "read"}),
            (write_tokens, {"write"}),
            (operator_tokens, {"monitor", "read", "operator"}),
        ):
            for token in tokens:
                digest = sha256(token.encode()).hexdigest()
                self._grants.setdefault(digest, Grant(set())).permissions |= permissions
        for name, named, bucket in named_tokens:
            expiry_time = named.expires_at.timestamp() if named.expires_at else inf
            permissions = {"monitor"} if named.monitoring_only else {"monitor", "read"}
            self._grants[named.sha256] = Grant(
                permissions, name, expiry_time, named.requests_per_s, bucket
            )

    def verify_header(self, authorization: bytes, permission: Permission) -> Grant:
        """Raise HttpError unless the Authorization header value grants `permission`."""
        fields = authorization.split(None, 1)
        token_name = _TOKEN_NAMES[permission]
        if len(fields) != 2 or fields[0].lower() != b"bearer":
            message = f"the header 'Authorization: Bearer TOKEN' with {token_name} is required"
        elif (grant := self._grants.get(sha256(fields[1].rstrip()).hexdigest())) is None:
            message = "the bearer token is not valid for this site"
        elif time() >= grant.expiry_time:
            message = f"the token {grant.name!r} has expired"
        elif permission not in grant.permissions:
            raise HttpError(HTTPStatus.FORBIDDEN, f"this endpoint requires {token_name}")
        else:
            return grant
        raise HttpError(HTTPStatus.UNAUTHORIZED, message, _CHALLENGE_HEADER)
