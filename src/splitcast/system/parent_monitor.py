"""Ends a process of `multiprocessing` whose parent was killed. It would wait for tasks forever."""

import multiprocessing
import os
import threading


def start_parent_monitor() -> None:
    threading.Thread(target=_exit_with_parent, daemon=True).start()


def _exit_with_parent() -> None:
    if parent := multiprocessing.parent_process():
        parent.join()
        os._exit(1)
