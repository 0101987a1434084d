"""Bearer token verification."""

from collections.abc import Iterable
from hashlib import sha256
from http import HTTPStatus
from typing import Literal

from splitcast.api.responses import HttpError

# read: forecasts, status and metrics, and never a reading. write: posting readings.
# operator: everything that contains readings. An operator token has the read permission too.
Permission = Literal["read", "write", "operator"]
_TOKEN_NAMES = {"read": "a read token", "write": "a write token", "operator": "an operator token"}


class TokenVerifier:
    """Looks tokens up by digest, so that the time taken does not depend on a token's prefix."""

    def __init__(
        self,
        read_tokens: Iterable[str],
        write_tokens: Iterable[str],
        operator_tokens: Iterable[str] = (),
    ) -> None:
        self._permissions: dict[bytes, set[str]] = {}
        for tokens, permissions in (
            (read_tokens, {"read"}),
            (write_tokens, {"write"}),
            (operator_tokens, {"read", "operator"}),
        ):
            for token in tokens:
                digest = sha256(token.encode()).digest()
                self._permissions.setdefault(digest, set()).update(permissions)

    def verify_header(self, authorization: bytes, permission: Permission) -> None:
        """Raise HttpError unless the Authorization header value grants `permission`."""
        fields = authorization.split(None, 1)
        token_name = _TOKEN_NAMES[permission]
        if len(fields) != 2 or fields[0].lower() != b"bearer":
            message = f"the header 'Authorization: Bearer TOKEN' with {token_name} is required"
        elif permissions := self._permissions.get(sha256(fields[1].rstrip()).digest()):
            if permission in permissions:
                return
            raise HttpError(HTTPStatus.FORBIDDEN, f"this endpoint requires {token_name}")
        else:
            message = "the bearer token is not valid for this site"
        raise HttpError(HTTPStatus.UNAUTHORIZED, message, b"WWW-Authenticate: Bearer\r\n")
