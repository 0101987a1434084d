"""The TLS settings of the API. journal/https-path.md has the measurements."""

import mmap
import os
import re
import ssl
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import NamedTuple

from splitcast.http.certificate_expiry import parse_validity
from splitcast.system.memory_file import create_memory_file
from splitcast.transport.identity import PREFERS_X25519

# The start of a P-384 or P-521 KeyShareEntry (RFC 8446, 4.2.8): group, length and point format.
_SLOW_KEY_SHARE = re.compile(rb"\x00(?:\x18\x00\x61|\x19\x00\x85)\x04")


class Certificate(NamedTuple):
    """The content of the API's two PEM files, which the main server passes to the extra ones."""

    chain: bytes
    key: bytes


def read_pem_files(chain_path: Path, key_path: Path) -> Certificate:
    return Certificate(chain_path.read_bytes(), key_path.read_bytes())


class ServerContexts:
    """OpenSSL before 3.5 accepts any key share, although P-384 quadruples a handshake's cost.

    A client that offers a slow share is asked for another one, as later versions do by default.
    Python can restrict a context to only one group, so that takes a second context.
    """

    def __init__(self, certificate: Certificate) -> None:
        default = _create_context(certificate)
        self.certificate, self.validity = certificate, parse_validity(certificate.chain)
        self._default = self._restricted_first = [default]
        if ssl.OPENSSL_VERSION_INFO[:2] < (3, 5):
            restricted = _create_context(certificate)
            restricted.set_ecdh_curve("X25519" if PREFERS_X25519 else "prime256v1")
            self._restricted_first = [restricted, default]

    def select_contexts(self, client_hello: bytes) -> list[ssl.SSLContext]:
        """Return the contexts to try in order. The last one accepts all of the host's groups."""
        return self._restricted_first if _SLOW_KEY_SHARE.search(client_hello) else self._default


def _create_context(certificate: Certificate) -> ssl.SSLContext:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.minimum_version = ssl.TLSVersion.TLSv1_2
    context.options |= ssl.OP_NO_RENEGOTIATION
    context.num_tickets = 1
    context.set_alpn_protocols(["http/1.1"])
    with _create_pem_file(certificate.chain) as chain, _create_pem_file(certificate.key) as key:
        context.load_cert_chain(chain, key, password="")  # never prompt
    return context


@contextmanager
def _create_pem_file(content: bytes) -> Iterator[str]:
    """Yield the path of a file in memory, since the ssl module loads certificates only by path."""
    content += b"\n"  # an empty file cannot be mapped
    descriptor = create_memory_file("splitcast-certificate", len(content))
    try:
        with mmap.mmap(descriptor, 0) as memory:
            memory.write(content)
        yield f"/proc/self/fd/{descriptor}"
    finally:
        os.close(descriptor)
