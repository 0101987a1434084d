"""Server-side TLS over memory buffers. No I/O. journal/https-path.md has the measurements.

The event loop's own TLS transport hides a connection until its handshake completes and allows
1 MB of buffers for each, so neither the connection limit nor the memory limit would hold.
"""

import re
import ssl
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

from splitcast.transport.identity import PREFERS_X25519

# A MemoryBIO never shrinks, so data passes through it in slices of this size.
_SLICE_BYTES = 4096
_MAX_RECORD_BYTES = 16384
# The start of a P-384 or P-521 KeyShareEntry (RFC 8446, 4.2.8): group, length and point format.
_SLOW_KEY_SHARE = re.compile(rb"\x00(?:\x18\x00\x61|\x19\x00\x85)\x04")


class ServerContexts:
    """OpenSSL before 3.5 accepts any key share, although P-384 quadruples a handshake's cost.

    A client that offers a slow share is asked for another one, as later versions do by default.
    Python can restrict a context to only one group, so that takes a second context.
    """

    def __init__(self, certificate_path: Path, key_path: Path) -> None:
        self.default = self.restricted = _create_context(certificate_path, key_path)
        if ssl.OPENSSL_VERSION_INFO[:2] < (3, 5):
            self.restricted = _create_context(certificate_path, key_path)
            self.restricted.set_ecdh_curve("X25519" if PREFERS_X25519 else "prime256v1")


def _create_context(certificate_path: Path, key_path: Path) -> ssl.SSLContext:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.minimum_version = ssl.TLSVersion.TLSv1_2
    context.options |= ssl.OP_NO_RENEGOTIATION
    context.num_tickets = 1
    context.set_alpn_protocols(["http/1.1"])
    context.load_cert_chain(certificate_path, key_path, password="")  # never prompt
    return context


def _slice_data(data: bytes) -> Iterator[bytes]:
    return (data[offset : offset + _SLICE_BYTES] for offset in range(0, len(data), _SLICE_BYTES))


class TlsSession:
    """Handshake and alert records stay in `output` until they are read, or precede a response."""

    __slots__ = ("_input", "_session", "is_closed", "is_established", "output")

    def __init__(self, context: ssl.SSLContext) -> None:
        self._input = ssl.MemoryBIO()
        self.output = ssl.MemoryBIO()
        self._session = context.wrap_bio(self._input, self.output, server_side=True)
        self.is_established = False
        self.is_closed = False  # by the client's close_notify or by a protocol error

    def decrypt_data(self, ciphertext: bytes) -> bytes:
        if len(ciphertext) > _SLICE_BYTES:
            return b"".join(map(self.decrypt_data, _slice_data(ciphertext)))
        if self.is_closed:
            return b""
        plaintext = b""
        self._input.write(ciphertext)
        try:
            if not self.is_established:
                self._session.do_handshake()
                self.is_established = True
            while self._input.pending:
                if not (fragment := self._session.read(_MAX_RECORD_BYTES)):
                    self.is_closed = True
                    break
                plaintext += fragment
        except ssl.SSLWantReadError:
            pass
        except ssl.SSLError:
            self.is_closed = True
            plaintext = b""  # no response can be encrypted after a fatal alert
        return plaintext

    def encrypt_data(self, plaintext: bytes) -> bytes:
        if len(plaintext) > _SLICE_BYTES:
            return b"".join(map(self.encrypt_data, _slice_data(plaintext)))
        self._session.write(plaintext)
        return self.output.read()

    def encode_close_notify(self) -> bytes:
        with suppress(ssl.SSLError):  # the client's close_notify is not awaited
            self._session.unwrap()
        return self.output.read()


def start_session(contexts: ServerContexts, client_hello: bytes) -> TlsSession:
    """Return a session that has received a connection's first bytes."""
    if _SLOW_KEY_SHARE.search(client_hello):
        session = TlsSession(contexts.restricted)
        session.decrypt_data(client_hello)
        if session.output.pending and not session.is_closed:
            return session
    # Nothing has been sent, so a client that lacks the restricted group can start again.
    session = TlsSession(contexts.default)
    session.decrypt_data(client_hello)
    return session
