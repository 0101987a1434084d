"""Writes 0.5.0-store.tar.xz beside this file. Run it with the Python of release 0.5.0.

Detector "a" has a wrong part in minute 0. Detector "b" has a correction of the minutes 100 to 102
with the id "key", of whose three operations the last is missing, and a later one of minute 101.
"""

import tarfile
import tempfile
from contextlib import closing
from pathlib import Path

import numpy as np

from splitcast.region.readings import ReadingBlock, ReadingParts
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
    with closing(ReadingStore(directory, 60)) as store:
        for fields in posts:
            store.apply_operation(StoreReadings(time=START, **fields))


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as name:
        write_store(Path(name))
        with tarfile.open(Path(__file__).with_name("0.5.0-store.tar.xz"), "w:xz") as archive:
            archive.add(Path(name, "readings"), "readings")
