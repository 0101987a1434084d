"""Writes 0.5.0-undo.tar.xz beside this file. Run it with the Python of release 0.5.0.

Minute 0 of detector "a" is 10. The post "key" has sent parts of "a" and "b", and is undone.
"""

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


def create_block(offsets, detector_ids, flow):
    flows = np.full((len(offsets), len(detector_ids)), flow, np.float32)
    return ReadingBlock(START + np.array(offsets, np.int64), tuple(detector_ids), {"flow": flows})


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as name:
        with closing(ReadingStore(Path(name), 60)) as store:
            store.apply_operation(StoreReadings(time=START, block=create_block([0], "a", 10)))
            parts = (ReadingParts(30, create_block([0, 30], "ab", 40)),)
            empty_block = create_block([], "a", 0)
            store.apply_operation(
                StoreReadings(time=START, block=empty_block, parts=parts, request_id="key")
            )
            operations = ChangePlanner(store, 2).plan_reversal(store.list_changes()[-1], True)
            run_operations(store.apply_operation, operations)
        with tarfile.open(Path(__file__).with_name("0.5.0-undo.tar.xz"), "w:xz") as archive:
            archive.add(Path(name, "readings"), "readings")
