"""Loads the machine code of the loops: from the user's cache, or else from `codegen`.

LLVM runs in a child process, because it would double the memory of a site. The code depends on no
site's data, so all sites of a user share one file, which is in no site's directory or backup.
"""

import ctypes
import fcntl
import json
import mmap
import os
import re
import subprocess
import sys
import time
from collections.abc import Callable
from contextlib import suppress
from functools import cache
from pathlib import Path

import xxhash

from splitcast.compiler.loops import Target
from splitcast.errors import SplitcastError
from splitcast.release import read_package_file

CHECKSUM_SIZE = 16
LOCK_TIMEOUT_S, POLL_PERIOD_S = 10.0, 0.05  # the site that holds the lock may be paused
# The arguments are the address and size of a table, and the address of a tuple's first item. A call
# releases the GIL.
_PROTOTYPE = ctypes.CFUNCTYPE(None, ctypes.c_void_p, ctypes.c_int64, ctypes.c_void_p)
_DATA_OFFSET = object.__basicsize__  # of an ndarray's data pointer, which NumPy's ABI fixes

_mappings: list[mmap.mmap] = []


@cache
def load_entry_point(target: Target) -> Callable[[int, int, int], None]:
    code = read_machine_code(target)
    _mappings.append(memory := mmap.mmap(-1, len(code), mmap.MAP_PRIVATE))
    memory.write(code)
    address = ctypes.addressof(ctypes.c_char.from_buffer(memory))
    protect = ctypes.CDLL(None, use_errno=True).mprotect
    if protect(ctypes.c_void_p(address), len(code), mmap.PROT_READ | mmap.PROT_EXEC):
        raise SplitcastError(
            f"cannot make the model's machine code executable ({os.strerror(ctypes.get_errno())});"
            " turn off systemd's MemoryDenyWriteExecute for splitcast, or allow SELinux's execmem"
        )
    return _PROTOTYPE(address)


def read_machine_code(target: Target) -> bytes:
    """Without a usable cache, every call generates the code, which takes about a second."""
    script = read_package_file(Path(__file__).with_name("codegen.py")).decode()
    request = json.dumps([target.list_loops(), _DATA_OFFSET, target.triple, target.features])
    key = xxhash.xxh3_128_digest((script + request).encode())
    try:
        descriptor = _open_cache_file(f"loops-{key.hex()}")
    except OSError:
        return _generate_code(script, request)
    with open(descriptor, "r+b", buffering=0) as file:
        # Of sites that start together, one generates the code.
        deadline = time.monotonic() + LOCK_TIMEOUT_S
        while not _read_valid_code(descriptor, key) and time.monotonic() < deadline:
            with suppress(OSError):
                fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
                break
            time.sleep(POLL_PERIOD_S)
        if not (code := _read_valid_code(descriptor, key)):
            code = _generate_code(script, request)
            with suppress(OSError):  # a full disk
                file.truncate(file.write(xxhash.xxh3_128_digest(key + code) + code))
        return code


def _read_valid_code(descriptor: int, key: bytes) -> bytes:
    """Return no bytes if the file is incomplete, damaged or that of another key."""
    content = os.pread(descriptor, os.fstat(descriptor).st_size, 0)
    checksum, code = content[:CHECKSUM_SIZE], content[CHECKSUM_SIZE:]
    return code if checksum == xxhash.xxh3_128_digest(key + code) else b""


def _open_cache_file(name: str) -> int:
    """Raise OSError unless only this user can have written the file."""
    root = os.environ.get("XDG_CACHE_HOME") or os.path.expanduser("~/.cache")
    directory = Path(root, "splitcast")
    if not directory.is_absolute():
        raise FileNotFoundError("the user has no home directory")
    directory.mkdir(0o700, parents=True, exist_ok=True)
    descriptor = os.open(directory / name, os.O_RDWR | os.O_CREAT | os.O_NOFOLLOW, 0o600)
    status = os.fstat(descriptor)
    if status.st_uid != os.geteuid() or status.st_mode & 0o022 or status.st_nlink != 1:
        os.close(descriptor)
        raise PermissionError(f"another user can write {name}")
    return descriptor


def _generate_code(script: str, request: str) -> bytes:
    command = [sys.executable, "-P", "-c", script]
    result = subprocess.run(command, input=request.encode(), capture_output=True)
    # A `sitecustomize` module or a .pth file of the interpreter may print too.
    match = re.search(rb"<code>([0-9a-f]+)</code>", result.stdout)
    if result.returncode or not match:
        cause = result.stderr.decode(errors="replace").strip().rpartition("\n")[2]
        raise SplitcastError(
            f"generating the model's machine code failed with exit status {result.returncode}"
            f" ({cause or 'no message'}); check that llvmlite is installed for {sys.executable},"
            " and that 200 MB of memory are free"
        )
    return bytes.fromhex(match[1].decode())
