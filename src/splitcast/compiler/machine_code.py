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
from pathlib import Path

import xxhash

from splitcast.compiler.cache_files import open_cache_file, read_content, write_content
from splitcast.compiler.loops import Target
from splitcast.errors import SplitcastError
from splitcast.release import read_package_file

LOCK_TIMEOUT_S, POLL_PERIOD_S = 10.0, 0.05  # the site that holds the lock may be paused
# The arguments are the address and size of a table, and the address of a tuple's first item. A call
# releases the GIL. Its result is nonzero if a check of the arguments has failed.
_PROTOTYPE = ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_void_p, ctypes.c_int64, ctypes.c_void_p)
_DATA_OFFSET = object.__basicsize__  # of an ndarray's data pointer, which NumPy's ABI fixes

_EntryPoint = Callable[[int | bytes, int, int], int]

_loaded: dict[Target, tuple[mmap.mmap, _EntryPoint]] = {}


def load_entry_point(
    target: Target, read_code: Callable[[Target], bytes] | None = None
) -> _EntryPoint:
    """Only the first call for `target` needs its code. `read_code` replaces `read_machine_code`."""
    if target not in _loaded:
        _loaded.setdefault(target, _map_code((read_code or read_machine_code)(target)))
    return _loaded[target][1]


def get_loaded_code(target: Target) -> bytes:
    return _loaded[target][0][:]


def _map_code(code: bytes) -> tuple[mmap.mmap, _EntryPoint]:
    memory = mmap.mmap(-1, len(code), mmap.MAP_PRIVATE)
    memory.write(code)
    address = ctypes.addressof(ctypes.c_char.from_buffer(memory))
    protect = ctypes.CDLL(None, use_errno=True).mprotect
    if protect(ctypes.c_void_p(address), len(code), mmap.PROT_READ | mmap.PROT_EXEC):
        raise SplitcastError(
            f"cannot make the model's machine code executable ({os.strerror(ctypes.get_errno())});"
            " turn off systemd's MemoryDenyWriteExecute for splitcast, or allow SELinux's execmem"
        )
    return memory, _PROTOTYPE(address)


def read_machine_code(target: Target) -> bytes:
    """Without a usable cache, every call generates the code, which takes about a second."""
    script = read_package_file(Path(__file__).with_name("codegen.py")).decode()
    request = json.dumps([target.list_loops(), _DATA_OFFSET, target.triple, target.features])
    key = xxhash.xxh3_128_digest((script + request).encode())
    try:
        file = open_cache_file(f"loops-{key.hex()}")
    except OSError:
        return _generate_code(script, request)
    with file:
        # Of sites that start together, one generates the code.
        deadline = time.monotonic() + LOCK_TIMEOUT_S
        while not read_content(file, key) and time.monotonic() < deadline:
            with suppress(OSError):
                fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
                break
            time.sleep(POLL_PERIOD_S)
        if not (code := read_content(file, key)):
            code = _generate_code(script, request)
            with suppress(OSError):  # a full disk
                write_content(file, key, code)
        return code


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
