"""The fingerprints by which operators identify peer certificates."""

import hashlib
import ssl

from splitcast.errors import InputError


def compute_fingerprint(certificate_pem: str) -> str:
    """Return the hexadecimal SHA-256 digest of the certificate's DER encoding."""
    try:
        certificate_der = ssl.PEM_cert_to_DER_cert(certificate_pem.strip())
    except ValueError as error:
        raise InputError(f"invalid PEM certificate: {error}") from error
    if ssl.DER_cert_to_PEM_cert(certificate_der).split() != certificate_pem.split():
        raise InputError("invalid PEM certificate: expected exactly one block of 64-column lines")
    return hashlib.sha256(certificate_der).hexdigest()


def normalize_fingerprint(text: str) -> str:
    """Accept the form that OpenSSL prints too."""
    return text.strip().lower().replace(":", "")
