"""An ext4 file system whose block device is served by this program. It needs root and /dev/fuse.

The device is a loop device on a FUSE file. So the kernel's own journal, writeback and merging of
flushes apply, and the device does one thing at a time, as a cheap disk does.
"""

import ctypes
import errno
import multiprocessing
import os
import stat
import struct
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from verification.harness.commands import run_command

# From the kernel's include/uapi/linux/fuse.h, protocol 7.31
GETATTR, OPEN, READ, WRITE, RELEASE, FSYNC, INIT = 3, 14, 15, 16, 18, 20, 26
UNANSWERED_OPCODES = (2, 36, 42)  # FORGET, INTERRUPT and BATCH_FORGET
REQUEST_HEADER, REPLY_HEADER = struct.Struct("<IIQ24x"), struct.Struct("<IiQ")
TRANSFER = struct.Struct("<8xQI20x")  # the offset and size of a READ or a WRITE
FOPEN_DIRECT_IO, MAX_WRITE_SIZE = 1, 128 << 10


class DeviceState(ctypes.Structure):
    _fields_ = (
        ("flush_s", ctypes.c_double),
        ("flush_count", ctypes.c_int64),
        ("written_bytes", ctypes.c_int64),
    )


@contextmanager
def mount_disk(directory: Path, size: int) -> Iterator[DeviceState]:
    """Mount a new file system at `directory`. Yield the device's counters and its delay."""
    image, device_file = directory.with_suffix(".img"), directory.with_suffix(".device")
    options = ["-b", 4096, "-E", "lazy_itable_init=0,lazy_journal_init=0"]  # no background writes
    run_command("mkfs.ext4", "-F", *options, image, f"{size >> 20}M")
    directory.mkdir()
    device_file.touch()
    state = multiprocessing.RawValue(DeviceState)
    with ExitStack() as stack:
        stack.callback(os.close, descriptor := os.open("/dev/fuse", os.O_RDWR))
        settings = f"fd={descriptor},rootmode={stat.S_IFREG:o},user_id=0,group_id=0".encode()
        libc = ctypes.CDLL(None, use_errno=True)
        if libc.mount(b"disk", bytes(device_file), b"fuse", 0, settings):
            raise OSError(ctypes.get_errno(), f"cannot mount {device_file}")
        stack.callback(run_command, "umount", "--no-mtab", "--lazy", device_file)
        context = multiprocessing.get_context("fork")
        context.Process(target=serve_requests, args=(descriptor, image, state), daemon=True).start()
        run_command("mount", "--no-mtab", "-o", "loop", device_file, directory)
        stack.callback(run_command, "umount", "--no-mtab", directory)
        yield state


def serve_requests(descriptor: int, image: Path, state: DeviceState) -> None:
    os.setsid()  # an interrupt must not end the device before its file system is unmounted
    image_descriptor = os.open(image, os.O_RDWR)
    while True:
        try:
            request = os.read(descriptor, MAX_WRITE_SIZE + 4096)
        except OSError:  # the file was unmounted
            return
        _, opcode, request_id = REQUEST_HEADER.unpack_from(request)
        if opcode not in UNANSWERED_OPCODES:
            reply = answer_request(opcode, request[REQUEST_HEADER.size :], image_descriptor, state)
            error, reply = (-errno.ENOSYS, b"") if reply is None else (0, reply)
            size = REPLY_HEADER.size + len(reply)
            os.write(descriptor, REPLY_HEADER.pack(size, error, request_id) + reply)


def answer_request(opcode: int, body: bytes, image: int, state: DeviceState) -> bytes | None:
    if opcode == INIT:
        return struct.pack("<4I2H2I36x", 7, 31, 0, 0, 0, 0, MAX_WRITE_SIZE, 1)
    if opcode == GETATTR:
        size, mode = os.fstat(image).st_size, stat.S_IFREG | 0o600
        return struct.pack("<Q8x3Q36x2I20x", 3600, 1, size, size // 512, mode, 1)
    if opcode == OPEN:
        return struct.pack("<QI4x", 0, FOPEN_DIRECT_IO)
    if opcode == READ:
        offset, size = TRANSFER.unpack_from(body)
        return os.pread(image, size, offset)
    if opcode == WRITE:
        size = os.pwrite(image, body[TRANSFER.size :], TRANSFER.unpack_from(body)[0])
        state.written_bytes += size
        return struct.pack("<I4x", size)
    if opcode == FSYNC:
        state.flush_count += 1
        time.sleep(state.flush_s)
    return b"" if opcode in (FSYNC, RELEASE) else None
