"""Writes 0.5.0-store.tar.xz beside this file. Run it with the Python of release 0.5.0.

Detector "a" has a wrong part in minute 0. Detector "b" has a correction of the minutes 100 to 102
with the id "key", of whose three operations the last is missing, and a later one of minute 101.
The directories 1 to 5 are other stores, from `write_stages` and `write_ambiguous_part`.
"""

import shutil
import tarfile
import tempfile
from contextlib import closing
from pathlib import Path

import numpy as np

from splitcast.region.readings import ReadingBlock, ReadingParts
from splitcast.storage.changes import ChangePlanner, run_operations
from splitcast.storage.operations import StoreReadings
from splitcast.storage.readings import ReadingStore

START = 1_710_403_200


def create_block(offsets, detector_id, flow):
    flows = np.full((len(offsets), 1), flow, np.float32)
    return ReadingBlock(START + np.array(offsets, np.int64), (detector_id,), {"flow": flows})


def write_store(directory):
    posts = [
        {"block": create_block([], "a", 0), "parts": (ReadingParts(30, block),)}
        for block in (create_block([0, 30], "a", 5), create_block([0], "a", 900))
    ]
    posts += [
        {"block": create_block([6000, 6060, 6120], "b", 1)},
        {"block": create_block([6000], "b", 2), "request_id": "key"},
        {"block": create_block([6060], "b", 2), "request_id": "key-1"},
        {"block": create_block([6060], "b", 3)},
    ]
    for flow in (5, 900):  # a change that surrounds the pending part of a later post
        flows = np.float32([[np.nan, flow], [flow, np.nan]])
        posts.append(
            {"block": ReadingBlock(START - np.array([6060, 6000]), ("a", "b"), {"flow": flows})}
        )
    part = ReadingParts(30, create_block([-6000], "b", 7))
    posts.append({"block": create_block([], "a", 0), "parts": (part,)})
    with closing(ReadingStore(directory, 60)) as store:
        for fields in posts:
            store.apply_operation(StoreReadings(time=START, **fields))


def write_stages(directory):
    """1: wrong parts and a wrong import. 2: a corrected part, and an undo. 3: the right import.

    4: all changes are finalized.
    """
    with closing(ReadingStore(directory / "3", 60)) as store:
        planner, writer = ChangePlanner(store, 1), store.apply_operation

        def post_parts(block):
            parts = (ReadingParts(30, block),)
            writer(StoreReadings(time=START, block=create_block([], "a", 0), parts=parts))

        for flow in (1, 2):
            run_operations(writer, planner.plan_import([create_block([12_000], "a", flow)], ""))
        post_parts(create_block([0, 30], "a", 5))
        post_parts(ReadingBlock(np.array([START]), ("a", "b"), {"flow": np.float32([[900, 900]])}))
        blocks = [create_block([6000], "a", 1), create_block([6000], "b", 99)]
        run_operations(writer, planner.plan_import(blocks, ""))
        shutil.copytree(directory / "3", directory / "1")
        post_parts(create_block([0], "a", 6))
        run_operations(writer, planner.plan_reversal(store.list_changes()[-1], True))
        shutil.copytree(directory / "3", directory / "2")
        run_operations(writer, planner.plan_import(blocks[:1], ""))
    with closing(ReadingStore(shutil.copytree(directory / "3", directory / "4"), 60)) as store:
        run_operations(store.apply_operation, ChangePlanner(store, 1).plan_retention(0, 1e10))


def write_ambiguous_part(directory):
    """A change of parts surrounds the pending part of a later post."""
    flows = np.float32([[np.nan, 1], [np.nan, 1], [1, np.nan], [1, np.nan]])
    times = START + np.array([-60, -30, 0, 30])
    blocks = [ReadingBlock(times, ("a", "b"), {"flow": flows * flow}) for flow in (5, 900)]
    with closing(ReadingStore(directory / "5", 60)) as store:
        for block in (*blocks, create_block([0], "b", 7)):
            parts = (ReadingParts(30, block),)
            store.apply_operation(
                StoreReadings(time=START, block=create_block([], "a", 0), parts=parts)
            )


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as name:
        write_store(Path(name))
        write_stages(Path(name))
        write_ambiguous_part(Path(name))
        with tarfile.open(Path(__file__).with_name("0.5.0-store.tar.xz"), "w:xz") as archive:
            for path in sorted(Path(name).iterdir()):
                archive.add(path, path.name)
