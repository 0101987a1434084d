"""Bearer token verification."""

from collections.abc import Iterable
from hmac import compare_digest
from http import HTTPStatus
from typing import Literal

from splitcast.api.responses import HttpError

Scope = Literal["read", "write"]


class TokenVerifier:
    """Each token grants exactly the scopes in whose list it appears."""

    def __init__(self, read_tokens: Iterable[str], write_tokens: Iterable[str]) -> None:
        self._tokens: dict[Scope, list[bytes]] = {
            "read": [token.encode() for token in read_tokens],
            "write": [token.encode() for token in write_tokens],
        }

    def verify_header(self, authorization: bytes, scope: Scope) -> None:
        """Raise HttpError unless the Authorization header value grants the scope."""
        fields = authorization.split(None, 1)
        if len(fields) != 2 or fields[0].lower() != b"bearer":
            message = f"the header 'Authorization: Bearer TOKEN' with a {scope} token is required"
        elif self._has_scope(token := fields[1].rstrip(), scope):
            return
        elif self._has_scope(token, "write" if scope == "read" else "read"):
            raise HttpError(HTTPStatus.FORBIDDEN, f"this endpoint requires a {scope} token")
        else:
            message = "the bearer token is not valid for this site"
        raise HttpError(HTTPStatus.UNAUTHORIZED, message, b"WWW-Authenticate: Bearer\r\n")

    def _has_scope(self, token: bytes, scope: Scope) -> bool:
        is_valid = False
        for expected_token in self._tokens[scope]:
            is_valid |= compare_digest(token, expected_token)
        return is_valid
