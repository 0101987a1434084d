"""Files in memory."""

import ctypes
import os
import resource
from pathlib import Path

SHARED_MEMORY_DIRECTORY = Path("/dev/shm")  # writable for any user, also under the systemd unit


def create_memory_file(name: str, size: int = 0) -> int:
    """Return the descriptor of a file of `size` bytes. Child programs do not inherit it."""
    # Python lacks `os.memfd_create` if it was built for an old C library, as conda's is.
    libc = ctypes.CDLL(None, use_errno=True)
    if (descriptor := libc.memfd_create(name.encode(), 0)) < 0:
        raise OSError(ctypes.get_errno(), "memfd_create failed")
    os.set_inheritable(descriptor, False)
    if size:  # the kernel applies the limit on file sizes to this memory too
        limits = resource.getrlimit(resource.RLIMIT_FSIZE)
        resource.setrlimit(resource.RLIMIT_FSIZE, (limits[1], limits[1]))
        os.ftruncate(descriptor, size)
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)
    return int(descriptor)
