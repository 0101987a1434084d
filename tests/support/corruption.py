"""Seeded damage to the data file of a store, and what a site then reads from it."""

import random
import shutil
from contextlib import closing

import numpy as np

from splitcast.engine.checkpoint import AuditRecord, Checkpoint, PendingStep, pack_arrays
from splitcast.errors import CorruptStoreError
from splitcast.protocol.messages import MessageKind
from splitcast.storage.readings.store import ReadingStore
from splitcast.storage.steps.checkpoints import CheckpointStore
from tests.support.readings import create_block

PAGE_SIZE = 4096
META_SIZE = 152
STORE_NAMES = ("checkpoints", "readings")
FAULT_KINDS = ("truncation", "zeroed", "random", "stale", "tree_bit", "header_bit", "meta_bit")
COMMIT_COUNT = 150


def build_step(step):
    checkpoint = Checkpoint(
        step=10 * step,
        update_count=step,
        model_id=7,
        model_state=pack_arrays({"weights": np.full(5000, step + 0.5, np.float32)}),
        region_time=5.0 * step,
        wall_time=1e9,
    )
    sent = [("b", MessageKind.GRADIENT, step)]
    return PendingStep(checkpoint, AuditRecord(10 * step, step, 9, 1e9, [("b", step)], sent))


class StoreSample:
    """A store with COMMIT_COUNT commits, and its expected content before and after three more."""

    def __init__(self, name, state_directory):
        self.name, self.directory = name, state_directory / name
        self.data_path = self.directory / "data.mdb"
        self.versions = []  # of the data file after each commit
        with closing(self.open_store()) as store:
            for number in range(1, COMMIT_COUNT + 1):
                self.write_commit(store, number)
                self.versions = [*self.versions[-5:], self.data_path.read_bytes()]
        self._files = {path: path.read_bytes() for path in self.directory.iterdir()}
        self.expected_content = self.read_content()
        self._extended_content = self._extend_content()

    def open_store(self):
        if self.name == "checkpoints":
            return CheckpointStore(self.directory.parent, max_logged_steps=0)  # each step in LMDB
        return ReadingStore(self.directory.parent, 60)

    def write_commit(self, store, number):
        if self.name == "checkpoints":
            store.save([build_step(number)])
        else:
            minutes = range(20 * number, 20 * number + 20)
            store.write_block(
                create_block(minutes, "abcdefghijklmnopqrst", flow=number), imported=False
            )

    def read_content(self):
        with closing(self.open_store()) as store:
            if self.name == "checkpoints":
                return store.load(), store.read_audit_records()
            return [
                (block.timestamps.tobytes(), block.detector_ids, block.values["flow"].tobytes())
                for block in store.read_blocks()
            ]

    def replace_data(self, data):
        """Undo all changes since COMMIT_COUNT, then replace the data file's content."""
        shutil.rmtree(self.directory)
        self.directory.mkdir()
        for path, content in (self._files | {self.data_path: data}).items():
            path.write_bytes(content)

    def run_trial(self, kind, seed):
        data = damage_data(self.versions, kind, random.Random(f"{kind}:{seed}"))
        self.replace_data(data)
        try:
            is_intact = self.read_content() == self.expected_content
            is_intact &= self._extend_content() == self._extended_content
        except CorruptStoreError:
            return "reported" if self.data_path.read_bytes() == data else "changed"
        return "harmless" if is_intact else "wrong"

    def _extend_content(self):
        with closing(self.open_store()) as store:
            for number in range(COMMIT_COUNT + 1, COMMIT_COUNT + 4):
                self.write_commit(store, number)
        return self.read_content()


def damage_data(versions, kind, generator):
    data = bytearray(versions[-1])
    pages = [slice(start, start + PAGE_SIZE) for start in range(0, len(data), PAGE_SIZE)]
    bit = 1 << generator.randrange(8)
    if kind == "truncation":
        del data[generator.randrange(len(data)) :]
    elif kind == "zeroed":
        data[generator.choice(pages)] = bytes(PAGE_SIZE)
    elif kind == "random":
        data[generator.choice(pages)] = generator.randbytes(PAGE_SIZE)
    elif kind == "stale":  # a write that the disk confirmed and lost
        old = generator.choice(versions[:-1]).ljust(len(data), b"\0")
        page = generator.choice([page for page in pages if old[page] != data[page]])
        data[page] = old[page]
    elif kind == "tree_bit":
        page = generator.choice([p for p in pages if data[p][8:12] in (b"\0\0\1\0", b"\0\0\2\0")])
        lower, upper = np.frombuffer(data[page], "u2", 2, 12).clip(max=PAGE_SIZE)
        data[page.start + generator.choice([*range(lower), *range(upper, PAGE_SIZE)])] ^= bit
    elif kind == "header_bit":
        data[generator.choice(pages).start + generator.randrange(16)] ^= bit
    else:
        data[generator.choice(pages[:2]).start + generator.randrange(META_SIZE)] ^= bit
    return data
