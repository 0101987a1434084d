"""Stops a directory that is an image from before its site got replicas.

The neighbors tell it so, by their record of the site's last trainer. So do the other replicas, by a
notice in the TLS server name of a connection to its peer port. Both are signed with the site's key,
so that nobody else can stop a site. Until a reboot, a mark in the machine's memory tells it too.
"""

import hashlib
import hmac
import os
import re
import secrets
import threading
import time
from collections import deque
from contextlib import suppress
from pathlib import Path

from splitcast.engine.checkpoint import Checkpoint
from splitcast.engine.recovery import LISTEN_DURATION_S, Recovery
from splitcast.errors import OutdatedSiteError, ReplicaUnavailableError
from splitcast.protocol.messages import PeerRecord
from splitcast.region.documents import get_document_directory
from splitcast.replication.election import GENERATION_SHIFT
from splitcast.settings.replica_settings import record_replica_generation, update_legacy_time
from splitcast.settings.site_configuration import IDENTITY_FILE
from splitcast.storage.common.commit_marker import WITNESS_DIRECTORY
from splitcast.system.clocks import read_monotonic
from splitcast.system.files import replace_file

SIGNATURE_BITS = 32
NOTICE_FILE = ".first-notice"  # signed with the key that the site had before its first replica
NOTICE_PERIOD_S = 0.25
NOTICE_TIMEOUT_S = 0.6
NOTICE_PATTERN = re.compile(r"([0-9]{1,12})\.[0-9a-f]{32}\.invalid")


def create_incarnation(directory: Path, epoch: int) -> int:
    if not epoch:
        return secrets.randbits(63) + 1
    return _sign_nonce(directory, epoch, secrets.randbits(30) + 1)


def create_notice(directory: Path, generation: int) -> str:
    signature = _sign_message(directory, b"notice %d" % generation)
    return f"{generation}.{signature[:16].hex()}.invalid"


def save_notice(directory: Path, generation: int) -> None:
    replace_file(directory / NOTICE_FILE, create_notice(directory, generation).encode())


def get_mark_path(directory: Path) -> Path:
    """Return where a replica at the path `directory` leaves its notices, outside its disk."""
    digest = hashlib.sha256(os.fsencode(directory.resolve())).hexdigest()[:32]
    return WITNESS_DIRECTORY / f"splitcast-{os.geteuid()}-{digest}.notices"


class Fence:
    """Holds the requests of a starting site until its neighbors have had time to answer."""

    def __init__(self, directory: Path, checkpoint: Checkpoint) -> None:
        self._directory = directory
        is_legacy = checkpoint.justified_time is None  # saved by release 0.5.0 or earlier
        saved_at = int(checkpoint.wall_time) if is_legacy and checkpoint.step else 0
        self._legacy_time = update_legacy_time(directory, saved_at)
        self._notice_deadline = read_monotonic() + (NOTICE_TIMEOUT_S if checkpoint.step else 0)
        self._checked_record = PeerRecord()
        self._deadline = read_monotonic() + LISTEN_DURATION_S
        self._has_listened = threading.Event()
        self._error: OutdatedSiteError | None = None

    def check_mark(self) -> None:
        """Raise OutdatedSiteError if a later replica of this site has run at this path."""
        path, text = get_mark_path(self._directory), ""
        with suppress(OSError):
            if path.lstat().st_uid == os.geteuid():
                text = path.read_text(errors="replace")
        matches = NOTICE_PATTERN.finditer(text)
        self.observe_notices(deque(x[0] for x in matches if int(x[1]) >= self._legacy_time))

    def observe_recovery(self, recovery: Recovery) -> None:
        """For a site without replicas. Raise OutdatedSiteError if it has had a later trainer."""
        if (record := recovery.remembered_record) != self._checked_record:
            self._checked_record, nonce = record, record.incarnation >> SIGNATURE_BITS
            generation = record.epoch >> GENERATION_SHIFT
            is_signed = record.incarnation == _sign_nonce(self._directory, record.epoch, nonce)
            if is_signed and max(generation, record.wall) >= self._legacy_time:
                self._record_generation(generation)
        if recovery.is_complete and not self._has_listened.is_set():
            self._has_listened.set()

    def observe_notices(self, server_names: deque[str]) -> None:
        """Like `observe_recovery`. It empties `server_names`."""
        while server_names:
            if match := NOTICE_PATTERN.fullmatch(server_names.popleft()):
                generation = int(match[1])
                if hmac.compare_digest(match[0], create_notice(self._directory, generation)):
                    self._record_generation(generation)

    def wait_for_neighbors(self) -> None:
        if (delay_s := self._notice_deadline - read_monotonic()) > 0:
            time.sleep(delay_s)
        self._has_listened.wait(self._deadline - read_monotonic())
        if self._error:
            raise ReplicaUnavailableError(str(self._error))

    def _record_generation(self, generation: int) -> None:
        try:
            record_replica_generation(self._directory, generation)
        except OutdatedSiteError as error:
            self._error = error
            raise


def _sign_message(directory: Path, message: bytes) -> bytes:
    key = (get_document_directory(directory) / IDENTITY_FILE).read_bytes()
    return hmac.digest(key, message, "sha256")


def _sign_nonce(directory: Path, epoch: int, nonce: int) -> int:
    message = b"incarnation %d %d" % (epoch >> GENERATION_SHIFT, nonce)
    digest = _sign_message(directory, message)
    return nonce << SIGNATURE_BITS | int.from_bytes(digest[: SIGNATURE_BITS // 8])
