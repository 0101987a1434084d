"""The problems of an HTTPS certificate that expires."""

import base64
import re
from datetime import UTC, datetime
from typing import NamedTuple

from splitcast.ingest.samples.timestamps import format_timestamp
from splitcast.schema.problems import Problem

MAX_WARNING_PERIOD_S = 14 * 86400
WARNING_SHARE = 0.2  # of the lifetime; automatic renewal is due when a third is left
_CERTIFICATE = re.compile(rb"-----BEGIN [A-Z0-9 ]*CERTIFICATE-----(.*?)-----END", re.DOTALL)
# The Validity of RFC 5280, 4.1.2.5: two UTCTime or GeneralizedTime values. The ssl module does not
# expose it, and importing `cryptography` would cost memory in every site.
_TIME = rb"(?:\x17\x0d|\x18\x0f)(\d{12}|\d{14})Z"
_VALIDITY = re.compile(rb"\x30[\x1e\x20\x22]" + 2 * _TIME)


class Validity(NamedTuple):
    """In Unix seconds."""

    start: int
    end: int


def parse_validity(chain: bytes) -> Validity | None:
    """Return that of the PEM `chain`'s first certificate, which is the server's own."""
    certificate = _CERTIFICATE.search(chain)
    match = _VALIDITY.search(base64.b64decode(certificate[1])) if certificate else None
    return Validity(*map(_parse_time, match.groups())) if match else None


def list_expiry_problems(validity: Validity | None, now: float) -> list[Problem]:
    if validity is None:
        return []
    warning_period_s = min(WARNING_SHARE * (validity.end - validity.start), MAX_WARNING_PERIOD_S)
    if now < validity.end - warning_period_s:
        return []
    end = format_timestamp(validity.end)
    remedy = "replace the certificate and its key, which the site loads without a restart"
    if now <= validity.end:
        message = f"the HTTPS certificate expires at {end}"
        return [Problem("certificate_expiring", "warning", message, remedy)]
    message = f"the HTTPS certificate expired at {end}, so clients refuse to connect"
    return [Problem("certificate_expired", "critical", message, remedy)]


def _parse_time(digits: bytes) -> int:
    century = b"" if len(digits) == 14 else b"19" if digits >= b"50" else b"20"
    time = datetime.strptime((century + digits).decode(), "%Y%m%d%H%M%S")
    return int(time.replace(tzinfo=UTC).timestamp())
