"""A file in memory that has the CPU use of one user's servers on one set of CPUs.

It starts with the `PollState`, which any server updates once it is old. One `CpuSample` for each
server follows. No process waits for another: a lock only marks a row as taken until its process
ends, and a lost or torn write affects one update.
"""

import fcntl
import hashlib
import os
import struct
import weakref
from collections.abc import Set
from contextlib import suppress
from itertools import count

import numpy as np

from splitcast.http.poll_control import MAX_SAMPLE_AGE_S, CpuSample, PollState, update_poll_state
from splitcast.system.memory_file import SHARED_MEMORY_DIRECTORY, create_memory_file
from splitcast.system.process_state import read_idle_s

LAYOUT_VERSION = 3
MIN_UPDATE_PERIOD_S = 0.1
MAX_ROW_COUNT = 16384
_STATE = struct.Struct(f"{len(PollState._fields)}d")
_SAMPLE = struct.Struct(f"{len(CpuSample._fields)}d")


class CpuTable:
    """Owns this process's row."""

    def __init__(self, cpus: Set[int]) -> None:
        """If the shared file cannot be used, the table has this process alone."""
        self.cpus = cpus
        self._descriptor = _open_shared_file(cpus) or create_memory_file("splitcast-cpus")
        weakref.finalize(self, os.close, self._descriptor)
        for self._offset in count(_STATE.size, _SAMPLE.size):
            with suppress(BlockingIOError):
                lock_type = fcntl.LOCK_EX | fcntl.LOCK_NB
                fcntl.lockf(self._descriptor, lock_type, _SAMPLE.size, self._offset)
                break

    def write_sample(self, sample: CpuSample) -> None:
        os.pwrite(self._descriptor, _SAMPLE.pack(*sample), self._offset)

    def update_state(self, now: float) -> PollState:
        """Return the state at the time of the sample that this process has just written."""
        state = PollState(*_STATE.unpack(os.pread(self._descriptor, _STATE.size, 0)))
        # The state is newer than the sample if this process has waited for a CPU in between.
        if not -MAX_SAMPLE_AGE_S < now - state.time < MIN_UPDATE_PERIOD_S:
            data = os.pread(self._descriptor, MAX_ROW_COUNT * _SAMPLE.size, _STATE.size)
            data = data[: len(data) - len(data) % _SAMPLE.size]  # a full tmpfs truncates a write
            samples = np.frombuffer(data).reshape(-1, len(CpuSample._fields))
            state = update_poll_state(state, samples, len(self.cpus), read_idle_s(self.cpus), now)
            os.pwrite(self._descriptor, _STATE.pack(*state), 0)
        return state


def _open_shared_file(cpus: Set[int]) -> int | None:
    digest = hashlib.sha256(repr(sorted(cpus)).encode()).hexdigest()[:16]
    path = SHARED_MEMORY_DIRECTORY / f"splitcast-{os.geteuid()}-{digest}.cpus{LAYOUT_VERSION}"
    with suppress(OSError):
        descriptor = os.open(path, os.O_RDWR | os.O_CREAT | os.O_NOFOLLOW, 0o600)
        if os.fstat(descriptor).st_uid == os.geteuid():
            return descriptor
        os.close(descriptor)
    return None
