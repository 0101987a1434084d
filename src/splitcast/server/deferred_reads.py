"""Parses a large configuration file while the server answers requests.

Parsing a hub's manifest holds the GIL for 0.5 s, so a child process does it, and a throttled thread
unpickles the result. journal/large-reloads.md has the measurements.
"""

import asyncio
import gc
import logging
import os
import pickle
import signal
import socket

from splitcast.errors import InputError
from splitcast.server.processes import reap_process, start_process
from splitcast.settings.site_configuration import PICKLERS
from splitcast.system.caches import FileCache, FileRead

CHILD_TIMEOUT_S = 10.0  # after which it counts as hung
_RESULT, _ERROR = b"r", b"e"  # the first byte of the child's output

logger = logging.getLogger(__name__)


async def run_deferred_read(read: FileRead, cache: FileCache) -> None:
    """Afterwards `cache` has the result of `read`, or runs `read` itself to report its error."""
    try:
        kind, data = await _run_child(read)
    except OSError as error:
        logger.warning("cannot parse a large file in a child process", extra={"cause": str(error)})
        return await _read_in_thread(read, cache)
    if kind == _RESULT:
        pickler = PICKLERS[read.function]  # it keeps `data` for the site's other processes
        cache.add_result(read, await asyncio.to_thread(pickler.decode_value, data, True))
    else:
        cache.add_result(read, InputError(pickle.loads(data)))


async def _read_in_thread(read: FileRead, cache: FileCache) -> None:
    """A load must not parse the file, since the next revocation would wait for that load."""
    try:
        cache.add_result(read, await asyncio.to_thread(read.call_function))
    except Exception:
        cache.permit_read(read)


async def _run_child(read: FileRead) -> tuple[bytes, bytes]:
    connection, child_connection = socket.socketpair()
    with connection:
        with child_connection:
            arguments = read, child_connection.fileno()
            pid = await start_process(_send_result, arguments, arguments[1:])
        connection.setblocking(False)
        loop, chunks = asyncio.get_running_loop(), []
        timer = loop.call_later(CHILD_TIMEOUT_S, os.kill, pid, signal.SIGKILL)
        try:
            kind = await loop.sock_recv(connection, 1)
            while chunk := await loop.sock_recv(connection, 1 << 18):
                chunks.append(chunk)
            exit_status = await reap_process(pid)
        finally:
            timer.cancel()
    if exit_status or not kind:
        raise OSError(f"it could not read the file, and ended with exit status {exit_status}")
    return kind, b"".join(chunks)


def _send_result(read: FileRead, descriptor: int) -> None:
    """Send nothing after an I/O error, which must not be cached."""
    gc.disable()  # the collections would take a fifth of this process's time
    try:
        kind, result = _RESULT, read.call_function()
    except InputError as error:
        if isinstance(error.__cause__, OSError):
            return
        kind, result = _ERROR, str(error)
    with socket.socket(fileno=descriptor) as connection:
        connection.sendall(kind + pickle.dumps(result, pickle.HIGHEST_PROTOCOL))
