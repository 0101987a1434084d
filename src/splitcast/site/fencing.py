"""Stops a directory that is an image from before its site got replicas.

Only the neighbors tell it so, by their record of the site's last trainer. A trainer's incarnation
is signed with the site's key, so that no neighbor can invent such a record.
"""

import hmac
import secrets
import threading
from pathlib import Path

from splitcast.engine.recovery import LISTEN_DURATION_S, Recovery
from splitcast.errors import OutdatedSiteError, ReplicaUnavailableError
from splitcast.protocol.messages import PeerRecord
from splitcast.region.replica_settings import record_replica_generation
from splitcast.region.site_configuration import IDENTITY_FILE
from splitcast.replication.election import GENERATION_SHIFT
from splitcast.transport.system_clock import read_monotonic

SIGNATURE_BITS = 32


def create_incarnation(directory: Path, epoch: int) -> int:
    if not epoch:
        return secrets.randbits(63) + 1
    return _sign_nonce(directory, epoch, secrets.randbits(30) + 1)


class Fence:
    """Holds the requests of a starting site until its neighbors have had time to answer."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._checked_record = PeerRecord()
        self._deadline = read_monotonic() + LISTEN_DURATION_S
        self._has_listened = threading.Event()
        self._error: OutdatedSiteError | None = None

    def observe_recovery(self, recovery: Recovery) -> None:
        """For a site without replicas. Raise OutdatedSiteError if it has had a later trainer."""
        if (record := recovery.remembered_record) != self._checked_record:
            self._checked_record, nonce = record, record.incarnation >> SIGNATURE_BITS
            if record.incarnation == _sign_nonce(self._directory, record.epoch, nonce):
                try:
                    record_replica_generation(self._directory, record.epoch >> GENERATION_SHIFT)
                except OutdatedSiteError as error:
                    self._error = error
                    raise
        if recovery.is_complete and not self._has_listened.is_set():
            self._has_listened.set()

    def wait_for_neighbors(self) -> None:
        self._has_listened.wait(self._deadline - read_monotonic())
        if self._error:
            raise ReplicaUnavailableError(str(self._error))


def _sign_nonce(directory: Path, epoch: int, nonce: int) -> int:
    message = b"incarnation %d %d" % (epoch >> GENERATION_SHIFT, nonce)
    digest = hmac.digest((directory / IDENTITY_FILE).read_bytes(), message, "sha256")
    return nonce << SIGNATURE_BITS | int.from_bytes(digest[: SIGNATURE_BITS // 8])
