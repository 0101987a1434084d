"""Generation of keys and self-signed certificates. A running site does not import this module."""

import ipaddress
import secrets
from collections.abc import Iterable
from dataclasses import dataclass
from datetime import UTC, datetime
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec, ed25519
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat

from splitcast.errors import InputError
from splitcast.region.fingerprints import compute_fingerprint
from splitcast.region.manifest import Manifest

# Certificates are pinned, so expiry adds no security, and a wrong wall clock must not cut an edge.
NOT_BEFORE = datetime(2000, 1, 1, tzinfo=UTC)
NOT_AFTER = datetime(9999, 12, 31, 23, 59, 59, tzinfo=UTC)
SUBJECT_PREFIX = "CN=splitcast-"


@dataclass(frozen=True)
class Identity:
    key_pem: str
    certificate_pem: str

    def encode_pem(self) -> bytes:
        """Return the content of an identity file: the key, then the certificate."""
        return (self.key_pem + self.certificate_pem).encode()


def generate_peer_identity() -> Identity:
    """Generate an Ed25519 identity for both ends of mutual TLS."""
    key = ed25519.Ed25519PrivateKey.generate()
    return _encode_identity(key, _build_certificate(key.public_key()).sign(key, None))


def generate_api_identity(hosts: Iterable[str]) -> Identity:
    """Generate an HTTPS identity for `hosts` and loopback: P-256, as browsers lack Ed25519."""
    key = ec.generate_private_key(ec.SECP256R1())
    names = map(_encode_host, dict.fromkeys([*hosts, "localhost", "127.0.0.1", "::1"]))
    builder = (
        _build_certificate(key.public_key())
        .add_extension(x509.SubjectAlternativeName(names), critical=False)
        .add_extension(x509.ExtendedKeyUsage([x509.OID_SERVER_AUTH]), critical=False)
    )
    return _encode_identity(key, builder.sign(key, hashes.SHA256()))


def validate_certificate(certificate_pem: str, site_id: str) -> None:
    """Reject a CA certificate: as a trust anchor it would admit keys that nobody approved."""
    try:
        extensions = x509.load_pem_x509_certificate(certificate_pem.encode()).extensions
        is_authority = extensions.get_extension_for_class(x509.BasicConstraints).value.ca
    except (
        ValueError,
        x509.ExtensionNotFound,
        x509.DuplicateExtension,
        x509.InvalidVersion,
        x509.UnsupportedGeneralNameType,
    ) as error:
        raise InputError(f"site {site_id!r} has an invalid certificate: {error}") from error
    if is_authority:
        raise InputError(f"site {site_id!r} has a CA certificate; expected an end-entity one")


def validate_identities(manifest: Manifest) -> None:
    """Require that every site has a certificate, and that each one identifies a single site."""
    owners: dict[str, str] = {}
    for site_id, site in manifest.sites.items():
        if not (site.certificates or site.revoked):
            raise InputError(f"site {site_id!r} has no certificate")
        for certificate_pem in site.certificates:
            validate_certificate(certificate_pem, site_id)
            owner_id = owners.setdefault(compute_fingerprint(certificate_pem), site_id)
            if owner_id != site_id:
                raise InputError(f"sites {owner_id!r} and {site_id!r} list the same certificate")


def read_certificate(identity_path: Path) -> str:
    """Return the PEM certificate of an identity file, without the key."""
    try:
        certificate = x509.load_pem_x509_certificate(identity_path.read_bytes())
    except ValueError as error:
        raise InputError(f"{identity_path} contains no valid certificate") from error
    return certificate.public_bytes(Encoding.PEM).decode()


def is_missing_api_host(certificate_path: Path, host: str) -> bool:
    """Return whether the certificate is one of `generate_api_identity`, and invalid for `host`."""
    certificate = x509.load_pem_x509_certificate(read_certificate(certificate_path).encode())
    if not certificate.issuer.rfc4514_string().startswith(SUBJECT_PREFIX):
        return False
    names = certificate.extensions.get_extension_for_class(x509.SubjectAlternativeName).value
    return _encode_host(host) not in names


def _build_certificate(
    public_key: ed25519.Ed25519PublicKey | ec.EllipticCurvePublicKey,
) -> x509.CertificateBuilder:
    # OpenSSL looks trust anchors up by subject, so each certificate needs a unique one.
    name = x509.Name.from_rfc4514_string(f"{SUBJECT_PREFIX}{secrets.token_hex(8)}")
    builder = x509.CertificateBuilder(name, name, public_key, 1, NOT_BEFORE, NOT_AFTER)
    return builder.add_extension(x509.BasicConstraints(ca=False, path_length=None), critical=True)


def _encode_host(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host)


def _encode_identity(
    key: ed25519.Ed25519PrivateKey | ec.EllipticCurvePrivateKey, certificate: x509.Certificate
) -> Identity:
    key_pem = key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption())
    return Identity(key_pem.decode(), certificate.public_bytes(Encoding.PEM).decode())
