"""Names the cause of a failed connection for the operator."""

from ssl import SSLError

from splitcast.protocol.messages import EpochError, ProtocolError, VersionError
from splitcast.schema.status import ConnectionState
from splitcast.transport.edge import DuplicateIdentityError

_STATES: dict[type[Exception], ConnectionState] = {
    VersionError: "version_mismatch",
    EpochError: "outdated_epoch",
    DuplicateIdentityError: "duplicate_identity",
    ProtocolError: "manifest_mismatch",
    SSLError: "certificate_rejected",
}


def classify_error(error: Exception) -> ConnectionState:
    matches = (state for error_type, state in _STATES.items() if isinstance(error, error_type))
    return next(matches, "unreachable")
