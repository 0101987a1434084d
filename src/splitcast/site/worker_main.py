"""The worker process. The server forks each worker, so that both run the same release.

A later worker is forked from a server that has threads and connections. It uses none of the
server's objects, and never returns to the server's stack, so none of them is finalized. Should it
inherit a held lock of a C library, it publishes nothing, and is replaced like any hung worker.
"""

import gc
import logging
import os
import signal
import socket
import stat
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import NamedTuple, NoReturn

import uvloop
from setproctitle import setproctitle

from splitcast.errors import CorruptStoreError, SplitcastError, StoreRemovedError
from splitcast.site.channel import Channel
from splitcast.site.logs import configure_logging
from splitcast.site.priority import (
    WorkerPriority,
    end_with_parent,
    lower_own_priority,
    prioritize_step_thread,
)
from splitcast.site.server_interface import ServerInterface
from splitcast.site.shared_record import SharedRecord
from splitcast.site.threads import start_thread
from splitcast.site.worker import Worker
from splitcast.storage.environment import DATA_FILE

MAX_CONCURRENT_CALLS = 32  # above what the server's queues admit, since one call can await another
ARCHIVE_STOP_TIMEOUT_S = 1.5

logger = logging.getLogger(__name__)


class WorkerArguments(NamedTuple):
    server_pid: int
    priority: WorkerPriority
    channel_descriptor: int
    publication_descriptor: int
    lease_descriptor: int
    lock_descriptor: int  # of the site directory, so that no other site starts before its end


def run_worker_process(arguments: WorkerArguments, directory: str) -> NoReturn:
    """Run until SIGTERM. Stopping at any point is safe, so no thread is awaited for long.

    Call it in a new fork, with all signals blocked.
    """
    exit_status = 1
    try:
        _detach_from_server(arguments)
        setproctitle(f"splitcast worker {directory}")
        end_with_parent(arguments.server_pid)
        lower_own_priority(arguments.priority)
        configure_logging()
        channel = _open_channel(arguments.channel_descriptor)
        try:
            _run_worker(channel, arguments)
            exit_status = 0
        except (SplitcastError, OSError) as error:
            channel.call_method(ServerInterface.report_failure, error)
    except Exception:
        logger.exception("the worker failed")
    finally:
        logging.shutdown()
        os._exit(exit_status)


def _detach_from_server(arguments: WorkerArguments) -> None:
    """Close the server's descriptors, and reset its signal handlers."""
    gc.freeze()
    kept_descriptors = {
        *range(3),
        arguments.channel_descriptor,
        arguments.publication_descriptor,
        arguments.lease_descriptor,
        arguments.lock_descriptor,
    }
    for descriptor in set(map(int, os.listdir("/proc/self/fd"))) - kept_descriptors:
        with suppress(OSError):  # the listing's own descriptor
            if not stat.S_ISFIFO(os.fstat(descriptor).st_mode):  # libuv keeps a global pipe
                os.close(descriptor)
    signal.set_wakeup_fd(-1)
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # the server stops its worker
    signal.signal(signal.SIGTERM, signal.SIG_DFL)
    signal.signal(signal.SIGIO, signal.SIG_DFL)
    signal.pthread_sigmask(signal.SIG_SETMASK, [signal.SIGIO])  # see Maintenance.run_passes


def _open_channel(descriptor: int) -> Channel:
    loop = uvloop.new_event_loop()
    channel = Channel(loop, ThreadPoolExecutor(MAX_CONCURRENT_CALLS, "call"))
    connection = socket.socket(fileno=descriptor)
    loop.run_until_complete(loop.create_unix_connection(lambda: channel, sock=connection))
    start_thread(lambda _: os._exit(1), "channel", loop.run_forever)
    return channel


def _read_store_ids(state_directory: Path) -> list[tuple[int, int]]:
    """Return the device and inode of each store's data file, if it exists."""
    paths = (state_directory / name / DATA_FILE for name in ("checkpoints", "readings"))
    return [(status.st_dev, status.st_ino) for status in map(Path.stat, filter(Path.exists, paths))]


def _run_worker(channel: Channel, arguments: WorkerArguments) -> None:
    configuration = channel.call_method(ServerInterface.get_configuration)
    records = map(SharedRecord, (arguments.publication_descriptor, arguments.lease_descriptor))
    store_ids = channel.call_method(ServerInterface.get_store_ids)
    if store_ids not in (None, _read_store_ids(configuration.state_directory)):
        # New, empty stores would confirm posts that a remount of the disk then hides.
        raise StoreRemovedError(configuration.state_directory)
    try:
        worker = Worker(configuration, channel, *records)
    except CorruptStoreError as error:
        channel.call_method(ServerInterface.discard_corrupt_store, error)
        return  # the server starts another worker
    store_ids = store_ids or _read_store_ids(configuration.state_directory)
    channel.call_method(ServerInterface.set_store_ids, store_ids)
    failures: list[SplitcastError] = []

    def stop_worker(*_: object) -> None:
        worker.is_stopping = True

    def handle_failure(error: SplitcastError) -> None:
        failures.append(error)
        stop_worker()

    signal.signal(signal.SIGTERM, stop_worker)
    gc.freeze()
    channel.add_target(worker)
    channel.send_notification(ServerInterface.report_start)
    start_worker_thread = partial(start_thread, handle_failure)
    start_worker_thread("readings", worker.maintain_readings)
    archiver = start_worker_thread("archive", worker.recorder.run_writer)
    prioritize_step_thread()
    worker.run_steps()
    worker.recorder.stop_writer()
    archiver.join(ARCHIVE_STOP_TIMEOUT_S)
    if failures:
        raise failures[0]
