"""Tells a directory from a copy of it, by a file's inode and creation time.

No copy has the creation time of its original, and unlike the change time, no chmod or chown alters
it. On a file system that does not record it, the change time takes its place.
"""

import ctypes
import os
import struct
from pathlib import Path

import xxhash

AT_FDCWD = -100
STATX_BTIME = 0x800
_STATX = struct.Struct("I76xqI164x")  # struct statx: stx_mask and stx_btime


def read_seal(path: Path) -> int:
    status, buffer = path.stat(), ctypes.create_string_buffer(_STATX.size)
    if statx := getattr(ctypes.CDLL(None), "statx", None):
        statx(AT_FDCWD, os.fsencode(path), 0, STATX_BTIME, buffer)
    mask, seconds, nanoseconds = _STATX.unpack(buffer.raw)
    time_ns = seconds * 10**9 + nanoseconds if mask & STATX_BTIME else status.st_ctime_ns
    return xxhash.xxh3_64_intdigest(b"%d %d" % (status.st_ino, time_ns))
