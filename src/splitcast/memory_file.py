"""Anonymous files in memory."""

import ctypes
import os


def create_memory_file(name: str) -> int:
    """Return a descriptor that child programs do not inherit."""
    # Python lacks `os.memfd_create` if it was built for an old C library, as conda's is.
    libc = ctypes.CDLL(None, use_errno=True)
    if (descriptor := libc.memfd_create(name.encode(), 0)) < 0:
        raise OSError(ctypes.get_errno(), "memfd_create failed")
    os.set_inheritable(descriptor, False)
    return int(descriptor)
