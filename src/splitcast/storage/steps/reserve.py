"""Disk space for the first step of a process, without which a site cannot serve (P5)."""

import os
from contextlib import suppress
from pathlib import Path

from splitcast.engine.checkpoint import Checkpoint

RESERVE_FILE = "reserve"
AUDIT_BYTES = 1 << 20  # for the records that move from the step log to LMDB


def reserve_space(state_directory: Path, checkpoint: Checkpoint) -> None:
    """Allocate as much of the space for one commit of `checkpoint` as the disk has."""
    reserve_model_space(
        state_directory, sum(len(array.data) for array in checkpoint.model_state.values())
    )


def reserve_model_space(state_directory: Path, model_bytes: int) -> None:
    with suppress(OSError), (state_directory / RESERVE_FILE).open("ab") as file:
        os.posix_fallocate(file.fileno(), 0, AUDIT_BYTES + 2 * model_bytes)


def release_space(state_directory: Path) -> None:
    with suppress(OSError):
        os.truncate(state_directory / RESERVE_FILE, 0)
