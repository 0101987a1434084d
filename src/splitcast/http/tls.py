"""The TLS settings of the API. journal/https-path.md has the measurements."""

import re
import ssl
from pathlib import Path

from splitcast.http.certificate_expiry import read_validity
from splitcast.transport.identity import PREFERS_X25519

# The start of a P-384 or P-521 KeyShareEntry (RFC 8446, 4.2.8): group, length and point format.
_SLOW_KEY_SHARE = re.compile(rb"\x00(?:\x18\x00\x61|\x19\x00\x85)\x04")


class ServerContexts:
    """OpenSSL before 3.5 accepts any key share, although P-384 quadruples a handshake's cost.

    A client that offers a slow share is asked for another one, as later versions do by default.
    Python can restrict a context to only one group, so that takes a second context.
    """

    def __init__(self, certificate_path: Path, key_path: Path) -> None:
        default = _create_context(certificate_path, key_path)
        self.validity = read_validity(certificate_path)
        self._default = self._restricted_first = [default]
        if ssl.OPENSSL_VERSION_INFO[:2] < (3, 5):
            restricted = _create_context(certificate_path, key_path)
            restricted.set_ecdh_curve("X25519" if PREFERS_X25519 else "prime256v1")
            self._restricted_first = [restricted, default]

    def select_contexts(self, client_hello: bytes) -> list[ssl.SSLContext]:
        """Return the contexts to try in order. The last one accepts all of the host's groups."""
        return self._restricted_first if _SLOW_KEY_SHARE.search(client_hello) else self._default


def _create_context(certificate_path: Path, key_path: Path) -> ssl.SSLContext:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.minimum_version = ssl.TLSVersion.TLSv1_2
    context.options |= ssl.OP_NO_RENEGOTIATION
    context.num_tickets = 1
    context.set_alpn_protocols(["http/1.1"])
    context.load_cert_chain(certificate_path, key_path, password="")  # never prompt
    return context
