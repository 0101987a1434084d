"""The faults, clocks and disk of one simulated machine. `time` is true simulated time."""

import random
from pathlib import Path

import msgspec

from splitcast.engine.checkpoint import Checkpoint, Provenance, SavedState
from splitcast.errors import CorruptStoreError
from splitcast.schema.instant import Instant
from splitcast.simulation.region import START_WALL_TIME
from splitcast.simulation.schedule import Fault, FaultKind
from splitcast.storage.common.checksums import add_checksum, verify_checksum

MAX_DRIFT = 1e-4
MAX_WALL_ERROR_S = 0.05
BACKUP_PROBABILITY = 0.1  # per commit


class Host:
    """Owns what outlives a site's process: its saved state, its clocks and its faults."""

    def __init__(self, faults: list[Fault], generator: random.Random) -> None:
        self.faults = faults
        self.generator = generator
        self.saved_state = SavedState()
        self._backup = SavedState()
        self._rate = 1 + generator.uniform(-MAX_DRIFT, MAX_DRIFT)
        self._wall_offset = START_WALL_TIME + generator.uniform(-1, 1) * MAX_WALL_ERROR_S
        self._monotonic_offset = 0.0

    def find_fault(self, kind: FaultKind, time: float) -> Fault | None:
        for fault in self.faults:
            if fault.kind is kind and fault.start <= time < fault.end:
                return fault
        return None

    def list_active_faults(self, time: float) -> list[Fault]:
        return [fault for fault in self.faults if fault.start <= time < fault.end]

    def get_local_time(self, time: float) -> float:
        """Return the seconds that the machine has counted, across reboots."""
        return self.read_clocks(time).monotonic - self._monotonic_offset

    def read_clocks(self, time: float) -> Instant:
        elapsed_s = time * self._rate
        monotonic, wall = self._monotonic_offset, self._wall_offset
        for fault in self.faults:
            if time < fault.start:
                continue
            if fault.kind is FaultKind.CLOCK_RATE:
                is_overridden = any(
                    other.kind is fault.kind and other.start < fault.start < other.end
                    for other in self.faults
                )
                if not is_overridden:
                    gain_s = (fault.magnitude - 1) * (min(time, fault.end) - fault.start)
                    monotonic += gain_s
                    wall += gain_s if time < fault.end else 0.0
            elif fault.kind is FaultKind.MONOTONIC_JUMP:
                monotonic += fault.magnitude
            elif fault.kind is FaultKind.WALL_JUMP and time < fault.end:
                wall += fault.magnitude
        return Instant(monotonic + elapsed_s, wall + elapsed_s)

    def reboot(self, kind: FaultKind) -> None:
        """Choose a new monotonic epoch, and leave the disk as a fault of `kind` does."""
        self._monotonic_offset = self.generator.uniform(0, 1e6)
        if kind is FaultKind.OLD_DISK:
            self.saved_state = self._backup
        elif kind is FaultKind.EMPTY_DISK:
            self.saved_state = SavedState(Provenance.LOST)
        elif kind is FaultKind.RESTORED_DISK:
            self._restore_backup()
        data = bytearray(add_checksum(msgspec.msgpack.encode(self.saved_state, enc_hook=bytes)))
        if kind is FaultKind.CORRUPT_DISK:
            data[self.generator.randrange(len(data))] ^= 1 << self.generator.randrange(8)
        try:
            payload = verify_checksum(bytes(data), Path("checkpoints"))
        except CorruptStoreError:
            self._restore_backup()  # the operator's response to the reported error
        else:
            self.saved_state = msgspec.msgpack.decode(payload, type=SavedState)

    def save_checkpoint(self, checkpoint: Checkpoint) -> None:
        self.saved_state = SavedState(Provenance.SAVED, checkpoint)
        if self.generator.random() < BACKUP_PROBABILITY:
            self._backup = self.saved_state

    def _restore_backup(self) -> None:
        self.saved_state = SavedState(Provenance.RESTORED, self._backup.checkpoint)
