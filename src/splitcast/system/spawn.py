"""Starts a program, even if a signal stops the child before its `exec`.

`posix_spawn` returns only after that `exec`, and `os.posix_spawn` holds the GIL meanwhile. So this
module calls the C library directly, while another thread continues a stopped child.
"""

import ctypes
import os
import signal
import threading
from collections.abc import Iterable, Sequence
from contextlib import suppress

POLL_PERIOD_S = 0.1
POSIX_SPAWN_SETSIGMASK = 8
OPAQUE_SIZE = 512  # above that of the C library's file actions, attributes and signal set


def spawn_program(
    command: Sequence[str], input_descriptor: int, blocked_signals: Iterable[int]
) -> int:
    """Return the pid of a child whose standard input is `input_descriptor`."""
    libc, pid, done_event = ctypes.CDLL(None), ctypes.c_int(), threading.Event()
    actions, attributes, mask = (ctypes.create_string_buffer(OPAQUE_SIZE) for _ in range(3))
    for number in blocked_signals:
        libc.sigaddset(mask, number)
    libc.posix_spawnattr_init(attributes)
    libc.posix_spawnattr_setsigmask(attributes, mask)
    libc.posix_spawnattr_setflags(attributes, POSIX_SPAWN_SETSIGMASK)
    arguments = _create_string_array([os.fsencode(item) for item in command])
    environment = _create_string_array([b"%s=%s" % item for item in os.environb.items()])
    with suppress(RuntimeError):  # at the limit of processes, which `posix_spawn` then reports
        threading.Thread(None, _continue_new_children, "spawn", (done_event,), daemon=True).start()
    libc.posix_spawn_file_actions_init(actions)
    try:
        error = libc.posix_spawn_file_actions_adddup2(actions, input_descriptor, 0)
        error = error or libc.posix_spawn(
            ctypes.byref(pid), arguments[0], actions, attributes, arguments, environment
        )
    finally:
        done_event.set()
        libc.posix_spawn_file_actions_destroy(actions)
    if error:
        raise OSError(error, os.strerror(error), command[0])
    return pid.value


def _create_string_array(items: list[bytes]) -> "ctypes.Array[ctypes.c_char_p]":
    return (ctypes.c_char_p * (len(items) + 1))(*items, None)


def _continue_new_children(done_event: threading.Event) -> None:
    """Until `done_event` is set, continue the stopped children that are newer than this thread."""
    while not done_event.wait(POLL_PERIOD_S):
        with suppress(OSError):
            if os.waitid(os.P_ALL, 0, os.WSTOPPED | os.WNOHANG | os.WNOWAIT):
                import psutil  # most sites never need it

                with suppress(psutil.Error):
                    start_time = psutil.Process(threading.get_native_id()).create_time()
                    for child in psutil.Process().children():
                        if child.create_time() >= start_time and not done_event.is_set():
                            child.send_signal(signal.SIGCONT)
