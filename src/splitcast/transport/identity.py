"""Mutual TLS 1.3 that accepts exactly the pinned certificates of approved neighbors."""

import ssl
from collections import deque
from contextlib import suppress
from functools import cached_property
from pathlib import Path

from splitcast.errors import InputError
from splitcast.region.manifest import SiteEntry

VERIFY_NO_CHECK_TIME = 0x200000  # X509_V_FLAG_NO_CHECK_TIME, which the ssl module does not name
NO_SHARED_GROUP_ALERT = "ALERT_HANDSHAKE_FAILURE"
MAX_SERVER_NAME_COUNT = 16


def can_select_group(name: str) -> bool:
    """Debian 12's Python 3.11.2 cannot select X25519, although its OpenSSL supports it."""
    try:
        ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT).set_ecdh_curve(name)
    except (ssl.SSLError, ValueError):
        return False
    return True


# Before OpenSSL 3.5, whose post-quantum default is kept, the host's first choice may be P-384.
# A handshake with it takes five times the CPU time of X25519, the curve of the certificates.
PREFERS_X25519 = ssl.OPENSSL_VERSION_INFO[:2] < (3, 5) and can_select_group("X25519")


class TlsIdentity:
    """The site's key, the certificates that it accepts, and the TLS contexts that hold both."""

    def __init__(self, identity_path: Path, peers: dict[str, SiteEntry]) -> None:
        self._identity_path = identity_path
        self.fallback_ids: set[str] = set()  # neighbors that refused `client_context`
        self.pin_certificates(peers)
        self._loaded_certificates = set(self.neighbor_ids)
        try:
            self.file_content = identity_path.read_bytes()  # the key and the certificate
            self.client_context = self._create_context(ssl.PROTOCOL_TLS_CLIENT)
            self.server_context = self._create_context(ssl.PROTOCOL_TLS_SERVER)
        except OSError as error:
            raise InputError(
                f"cannot load {identity_path} or a neighbor certificate: {error}"
            ) from error
        self.server_context.num_tickets = 0  # a resumed session would skip the certificate check
        # No neighbor sends one. The site's own replicas do: see `worker/fencing.py`.
        names: deque[str] = deque(maxlen=MAX_SERVER_NAME_COUNT)
        self.server_names = names
        self.server_context.sni_callback = lambda _, name, __: names.append(name) if name else None
        if PREFERS_X25519:
            self.client_context.set_ecdh_curve("X25519")

    @cached_property
    def fallback_context(self) -> ssl.SSLContext:
        """A client context with the host's groups, for a neighbor whose host excludes X25519."""
        return self._create_context(ssl.PROTOCOL_TLS_CLIENT)

    def is_current(self, identity_path: Path) -> bool:
        """Return whether the contexts have this key and the pinned certificates."""
        with suppress(OSError):
            has_same_key = identity_path.read_bytes() == self.file_content
            return has_same_key and self._loaded_certificates == self.neighbor_ids.keys()
        return False

    def select_context(self, dialed_id: str | None) -> ssl.SSLContext:
        if dialed_id is None:
            return self.server_context
        return self.fallback_context if dialed_id in self.fallback_ids else self.client_context

    def record_failure(self, dialed_id: str | None, error: ssl.SSLError) -> None:
        if dialed_id and NO_SHARED_GROUP_ALERT in str(error):
            self.fallback_ids ^= {dialed_id}

    def sign_content(self, purpose: str, content: bytes) -> bytes:
        from splitcast.region import signatures  # a site without a relay saves its memory

        return signatures.sign_content(
            signatures.decode_site_key(self.file_content), purpose, content
        )

    def pin_certificates(self, peers: dict[str, SiteEntry]) -> None:
        self.neighbor_ids = {
            ssl.PEM_cert_to_DER_cert(certificate.strip()): neighbor_id
            for neighbor_id, peer in peers.items()
            for certificate in peer.certificates
        }

    def _create_context(self, protocol: int) -> ssl.SSLContext:
        context = ssl.SSLContext(protocol)
        context.minimum_version = ssl.TLSVersion.TLSv1_3
        context.check_hostname = False  # the identity is the certificate, not the address
        context.verify_mode = ssl.CERT_REQUIRED
        context.verify_flags |= VERIFY_NO_CHECK_TIME  # a wrong wall clock must not cut an edge
        context.load_cert_chain(self._identity_path, password="")  # otherwise OpenSSL may prompt
        if self.neighbor_ids:
            context.load_verify_locations(cadata=b"".join(self.neighbor_ids))
        return context
