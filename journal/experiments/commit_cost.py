"""CPU time of one saved step with cold caches, interleaved with its floors.

The state has 120 KB that change in every step, and 200 KB that change in every 16th.
Usage: python journal/experiments/commit_cost.py DIRECTORY [CHANGING_KB]
"""

import mmap
import os
import sys
import tempfile
import time
from pathlib import Path

import lmdb
import numpy as np

from splitcast.engine.checkpoint import AuditRecord, Checkpoint, PendingStep, pack_arrays
from splitcast.storage.checkpoints import CheckpointStore

SIZE = 1024 * int(sys.argv[2] if len(sys.argv) > 2 else 120)
NEIGHBORS = {f"s{index:03}": 1 for index in range(6)}


def build_step(step):
    arrays = {"weights": np.full(SIZE // 4, step, np.float32)}
    arrays |= {f"slow{index}": np.full(12_500, step // 16, np.float32) for index in range(4)}
    checkpoint = Checkpoint(
        step=step,
        update_count=step,
        model_id=1,
        model_state=pack_arrays(arrays),
        region_time=1.0,
        wall_time=1.0,
        gradient_counts=NEIGHBORS,
        last_gradient_steps=NEIGHBORS,
    )
    sent = [(name, kind, step) for name in NEIGHBORS for kind in range(3)]
    return PendingStep(checkpoint, AuditRecord(step, step, 1, 1.0, list(NEIGHBORS.items()), sent))


with tempfile.TemporaryDirectory(dir=sys.argv[1]) as name:
    store = CheckpointStore(Path(name))
    handle = lmdb.open(f"{name}/bare", map_size=1 << 28)
    Path(name, "slots").write_bytes(bytes(2 * SIZE))
    Path(name, "direct").write_bytes(bytes(2 * SIZE))
    buffered = os.open(f"{name}/slots", os.O_WRONLY)
    direct = os.open(f"{name}/direct", os.O_WRONLY | os.O_DIRECT | os.O_DSYNC)
    aligned = mmap.mmap(-1, SIZE)

    def save_bare(pending):
        with handle.begin(write=True) as transaction:
            transaction.put(b"w", pending.checkpoint.model_state["weights"].data)

    def save_slot(pending):
        offset = pending.checkpoint.step % 2 * SIZE
        os.pwrite(buffered, pending.checkpoint.model_state["weights"].data, offset)
        os.fdatasync(buffered)

    def save_direct(pending):
        aligned[:] = pending.checkpoint.model_state["weights"].data
        os.pwrite(direct, aligned, pending.checkpoint.step % 2 * SIZE)

    variants = {"store": store.save, "lmdb": save_bare, "slot": save_slot, "direct": save_direct}
    times_s = {label: [] for label in variants}
    flush = np.zeros(8 << 20, np.float32)
    for step in range(1, 257):
        for label, save in variants.items():
            flush += 1
            pending = build_step(step)
            start = time.thread_time()
            save(pending)
            times_s[label].append(time.thread_time() - start)
    print(
        {label: round(1000 * np.mean(values[16:]), 3).item() for label, values in times_s.items()}
    )
