"""Ed25519 signatures of membership records. A running site's server does not import this module.

Each signature covers a `purpose`, so that one made for a record is invalid for any other kind.
"""

from collections.abc import Collection, Iterable
from contextlib import suppress
from pathlib import Path

from cryptography import x509
from cryptography.exceptions import InvalidSignature, UnsupportedAlgorithm
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey
from cryptography.hazmat.primitives.serialization import load_pem_private_key

from splitcast.errors import InputError
from splitcast.region.certificates import read_certificate
from splitcast.region.fingerprints import compute_fingerprint
from splitcast.region.manifest import KeyEndorsement

ENDORSEMENT_PURPOSE = "site key"


def sign_content(key: Ed25519PrivateKey, purpose: str, content: bytes) -> bytes:
    return key.sign(_build_message(purpose, content))


def is_signed(public_key: bytes, signature: bytes, purpose: str, content: bytes) -> bool:
    try:
        key = Ed25519PublicKey.from_public_bytes(public_key)
        key.verify(signature, _build_message(purpose, content))
    except (InvalidSignature, ValueError):
        return False
    return True


def decode_site_key(identity: bytes) -> Ed25519PrivateKey:
    """`identity` is the content of an identity file."""
    try:
        key = load_pem_private_key(identity, None)
    except (ValueError, TypeError) as error:
        raise InputError(f"cannot load the site's key: {error}") from error
    if not isinstance(key, Ed25519PrivateKey):
        raise InputError("cannot load the site's key: expected an Ed25519 key")
    return key


def extract_public_key(certificate_pem: str) -> bytes:
    """Return b"", which verifies no signature, unless the certificate has an Ed25519 key."""
    try:
        key = x509.load_pem_x509_certificate(certificate_pem.encode()).public_key()
    except (ValueError, UnsupportedAlgorithm, x509.InvalidVersion):
        return b""
    return key.public_bytes_raw() if isinstance(key, Ed25519PublicKey) else b""


def endorse_certificate(identity_path: Path, site_id: str, certificate_pem: str) -> KeyEndorsement:
    """Name `certificate_pem` as the successor of the key in `identity_path`."""
    fingerprint = compute_fingerprint(certificate_pem)
    content = f"{fingerprint} {site_id}".encode()
    signature = sign_content(
        decode_site_key(identity_path.read_bytes()), ENDORSEMENT_PURPOSE, content
    )
    return KeyEndorsement(read_certificate(identity_path), fingerprint, signature)


def follow_endorsements(
    site_id: str, fingerprints: Collection[str], endorsements: Iterable[KeyEndorsement]
) -> set[str]:
    """Return `fingerprints` and those that their keys have endorsed, directly or in turn."""
    trusted = set(fingerprints)
    for item in endorsements:
        public_key = extract_public_key(item.previous_certificate)
        content = f"{item.fingerprint} {site_id}".encode()
        with suppress(InputError):  # one neighbor's invalid certificate must not stop a revision
            if compute_fingerprint(item.previous_certificate) in trusted and is_signed(
                public_key, item.signature, ENDORSEMENT_PURPOSE, content
            ):
                trusted.add(item.fingerprint)
    return trusted


def _build_message(purpose: str, content: bytes) -> bytes:
    return f"splitcast {purpose}\0".encode() + content
