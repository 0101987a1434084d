"""Times every function of a site's worker, as a call tree of thread CPU time.

With this directory on PYTHONPATH, each worker of `splitcast cluster up` writes its tree to the
directory PROFILE_DIRECTORY every 15 s, from 40 s after its start. `print_tree.py` sums the trees.
"""

import functools
import importlib
import inspect
import os
import pickle
import pkgutil
import sys
import threading
import time
from contextlib import suppress
from pathlib import Path

PACKAGES = "worker engine model history transport protocol ingest storage ipc archive system"
WARM_UP_S, WRITE_PERIOD_S = 40, 15
root = [0, 0, {}]  # nanoseconds, call count, children by name


class ThreadState(threading.local):
    node = root


state = ThreadState()


@functools.cache
def add_timer(function):
    name = f"{function.__module__.split('.')[-1]}:{function.__qualname__}"

    @functools.wraps(function)
    def run_timed(*arguments, **options):
        parent = state.node
        node = state.node = parent[2].get(name) or parent[2].setdefault(name, [0, 0, {}])
        start = time.thread_time_ns()
        try:
            return function(*arguments, **options)
        finally:
            node[0] += time.thread_time_ns() - start
            node[1] += 1
            state.node = parent

    return run_timed


def can_time(item):
    return (
        inspect.isfunction(item)
        and (item.__module__ or "").startswith("splitcast")
        and not item.__module__.startswith("splitcast.cli")
        and not (inspect.isgeneratorfunction(item) or inspect.iscoroutinefunction(item))
        and not hasattr(item, "__wrapped__")
        and not item.__code__.co_filename.startswith("<")
    )


def clear_tree(node):
    node[0] = node[1] = 0
    for child in list(node[2].values()):
        clear_tree(child)


def write_trees():
    time.sleep(WARM_UP_S)
    clear_tree(root)
    start, path = time.time(), Path(os.environ["PROFILE_DIRECTORY"], str(os.getpid()))
    while True:
        time.sleep(WRITE_PERIOD_S)
        with suppress(RuntimeError):  # another thread has added a node
            path.write_bytes(pickle.dumps((time.time() - start, root)))


def install_timers():
    # A timed function cannot be pickled.
    importlib.import_module("splitcast.compiler.program_cache").ProgramCache.save_new_programs = (
        lambda _: None
    )
    for name in PACKAGES.split():
        package = importlib.import_module(f"splitcast.{name}")
        for module in pkgutil.walk_packages(package.__path__, f"{package.__name__}."):
            importlib.import_module(module.name)
    worker_class = sys.modules["splitcast.worker.worker"].Worker
    run_steps = worker_class.run_steps
    for module in [item for key, item in sys.modules.items() if key.startswith("splitcast.")]:
        for key, item in list(vars(module).items()):
            if can_time(item):
                setattr(module, key, add_timer(item))
            elif isinstance(item, type) and item.__module__ == module.__name__:
                if getattr(item, "_is_protocol", False) or "Interface" in key or key == "Tensor":
                    continue
                for name, method in list(vars(item).items()):
                    if can_time(method) and (name == "__init__" or not name.startswith("__")):
                        setattr(item, name, add_timer(method))

    def run_profiled_steps(worker):
        threading.Thread(target=write_trees, daemon=True).start()
        state.node = root
        run_steps(worker)

    worker_class.run_steps = run_profiled_steps


if "splitcast.cli.launcher" in sys.orig_argv:
    install_timers()
