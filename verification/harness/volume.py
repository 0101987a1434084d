"""An ext4 file system on a loop device, which can fill up, stall and lose unsynced writes."""

import errno
import fcntl
import os
import shutil
import struct
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from verification.harness.commands import run_command

FREE_BYTES = 48 << 20
LOOP_DEVICE_MAJOR = 7
EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH = 0x8004587D, 2


class Volume:
    """Holds the content of directory while the context is open."""

    def __init__(self, directory: Path, free_bytes: int = FREE_BYTES) -> None:
        self._directory, self._free_bytes = directory, free_bytes
        self._image = directory.with_suffix(".img")

    def __enter__(self) -> "Volume":
        used_bytes = sum(path.stat().st_size for path in self._directory.rglob("*"))
        size = f"{(2 * used_bytes + self._free_bytes) >> 20}M"
        run_command(
            "mkfs.ext4", "-F", "-b", 4096, "-m", 0, "-d", self._directory, self._image, size
        )
        shutil.rmtree(self._directory)
        self._directory.mkdir()
        self._mount_image()
        return self

    def __exit__(self, *exception: object) -> None:
        copy = shutil.copytree(self._directory, self._directory.with_suffix(".copy"))
        self._unmount_image()
        self._image.unlink()
        shutil.rmtree(self._directory)
        copy.rename(self._directory)

    @contextmanager
    def fill_space(self) -> Iterator[None]:
        self._require_loop_device()
        path = self._directory / "filler"
        try:
            with path.open("wb", buffering=0) as file:
                for size in (1 << 20, 4096):
                    while allocate_space(file.fileno(), size):
                        pass
            yield
        finally:
            path.unlink()

    @contextmanager
    def stall_writes(self) -> Iterator[None]:
        self._require_loop_device()
        try:
            run_command("fsfreeze", "--freeze", self._directory)
            yield
        finally:
            run_command("fsfreeze", "--unfreeze", self._directory)

    def drop_unsynced_writes(self) -> None:
        """Remount with only the blocks that reached the device. No process may use the volume."""
        self._require_loop_device()
        descriptor = os.open(self._directory, os.O_DIRECTORY)
        try:  # from here on, the file system writes neither data nor its journal
            flags = struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH)
            fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, flags)
        finally:
            os.close(descriptor)
        self._unmount_image()
        self._mount_image()

    def _mount_image(self) -> None:
        run_command("mount", "--no-mtab", "-o", "loop", self._image, self._directory)

    def _unmount_image(self) -> None:
        run_command("umount", "--no-mtab", self._directory)

    def _require_loop_device(self) -> None:
        is_loop_device = os.major(self._directory.stat().st_dev) == LOOP_DEVICE_MAJOR
        if not (is_loop_device and self._directory.is_mount()):
            raise RuntimeError(f"{self._directory} is not the mount point of a loop device")


def allocate_space(descriptor: int, size: int) -> bool:
    """Extend the file by size bytes. Return False if the file system is full."""
    try:
        os.posix_fallocate(descriptor, os.fstat(descriptor).st_size, size)
    except OSError as error:
        if error.errno != errno.ENOSPC:
            raise
        return False
    return True
