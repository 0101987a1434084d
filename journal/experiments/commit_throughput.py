"""Durable LMDB commits per second against value size. See journal/checkpoint-size.md.

Usage: commit_throughput.py SCRATCH_DIRECTORY
"""

import multiprocessing
import os
import sys
import tempfile
import time

import lmdb

WRITER_COUNT = 32
DURATION_S = 4


def count_commits(size):
    value = os.urandom(size)
    with tempfile.TemporaryDirectory(dir=sys.argv[1]) as path, lmdb.open(path) as environment:
        count, deadline, cpu_start = 0, time.time() + DURATION_S, time.process_time()
        while time.time() < deadline:
            with environment.begin(write=True) as transaction:
                transaction.put(b"state", value)
            count += 1
    return count, time.process_time() - cpu_start


if __name__ == "__main__":
    with multiprocessing.Pool(WRITER_COUNT) as pool:
        for size in (230_000, 115_000, 58_000, 8000):
            results = pool.map(count_commits, [size] * WRITER_COUNT, 1)
            count, cpu_s = map(sum, zip(*results, strict=True))
            print(f"{size} bytes: {count / DURATION_S:.0f}/s, {1e3 * cpu_s / count:.2f} ms CPU")
