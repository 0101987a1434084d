"""On a full disk, a write to a mapped file raises SIGBUS. These tests mount loop devices."""

import os
import shutil
import subprocess
import sys

import pytest

USE_STORES = """
import contextlib, os, pathlib, sys
from splitcast.archive.store import ArchiveStore
from splitcast.errors import StorageError
from splitcast.storage.readings.store import ReadingStore
from tests.support.readings import create_block

directory = pathlib.Path(sys.argv[1])
(directory / "readings").mkdir()
(directory / "readings/lock.mdb").write_bytes(bytes(16384))  # as a copy or release 0.5.0 has it
store = ReadingStore(directory, 60)
store.write_block(create_block([0], flow=1), imported=False)
ArchiveStore(directory, "km/h", is_writer=True).close()
filler = (directory / "filler").open("ab", buffering=0)
for minute in range(1, 6):
    for size in (1 << 20, 1024):
        with contextlib.suppress(OSError):
            while True:
                filler.write(bytes(size))
    if sys.argv[2] == "ext4":  # room for SQLite's sparse index, but not for its holes
        os.fsync(filler.fileno())
        filler.truncate(os.fstat(filler.fileno()).st_size - 1024 * (7 + minute))
    with contextlib.suppress(StorageError):
        ArchiveStore(directory, "km/h", is_writer=True).close()
    with contextlib.suppress(StorageError):
        store.write_block(create_block([minute], flow=1), imported=False)
    assert list(store.read_blocks())
"""


@pytest.mark.parametrize(
    ("name", "size_mb", "options"), [("btrfs", 120, ()), ("ext4", 8, ("-b", "1024"))]
)
def test_full_disk_ends_no_process(tmp_path, name, size_mb, options):
    image, directory = tmp_path / "image", tmp_path / "state"
    directory.mkdir(), image.touch(), os.truncate(image, size_mb << 20)
    commands = [f"mkfs.{name}", "-q", *options, image], ["mount", "-o", "loop", image, directory]
    if not shutil.which(commands[0][0]) or any(map(subprocess.call, commands)):
        pytest.skip(f"cannot mount a loop device with {name}")
    try:
        subprocess.run([sys.executable, "-c", USE_STORES, directory, name], check=True, timeout=300)
    finally:
        subprocess.run(["umount", "--lazy", directory], check=True)
        image.unlink()
