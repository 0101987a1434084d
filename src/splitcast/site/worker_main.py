"""The worker process, which the server starts through `server/processes.py`."""

import gc
import logging
import os
import signal
import socket
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import NoReturn

import uvloop
from setproctitle import setproctitle

from splitcast.compiler.loops import list_supported_targets
from splitcast.compiler.machine_code import load_entry_point
from splitcast.errors import CorruptStoreError, SplitcastError, StoreRemovedError
from splitcast.ipc.channel import Channel
from splitcast.ipc.interfaces import ServerInterface, WorkerArguments
from splitcast.ipc.shared_record import SharedRecord
from splitcast.site.replica_start import ReplicaStarter, start_worker_replica
from splitcast.storage.common.environment import DATA_FILE
from splitcast.system.logs import configure_logging
from splitcast.system.priority import (
    lower_own_priority,
    prioritize_step_thread,
)
from splitcast.system.threads import start_thread
from splitcast.system.tuning import set_full_collection_threshold
from splitcast.worker.worker import Worker

MAX_CONCURRENT_CALLS = 32  # above what the server's queues admit, since one call can await another
ARCHIVE_STOP_TIMEOUT_S = 1.5
# In collections of the middle generation. At the default of 10, a hub's new manifest causes two or
# three full ones, each of which holds the GIL for 0.2 s.
FULL_COLLECTION_PERIOD = 100

logger = logging.getLogger(__name__)


def run_worker_process(arguments: WorkerArguments, directory: str) -> NoReturn:
    """Run until SIGTERM. Stopping at any point is safe, so no thread is awaited for long."""
    exit_status = 1
    try:
        setproctitle(f"splitcast worker {directory}")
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
    set_full_collection_threshold(FULL_COLLECTION_PERIOD)
    # A new interpreter would otherwise wait for LLVM's process, which looks like a hung worker.
    read_code = partial(channel.call_method, ServerInterface.get_machine_code)
    load_entry_point(list_supported_targets()[0], read_code)
    _, configuration = channel.call_method(ServerInterface.get_configuration)
    publication_record = SharedRecord(arguments.publication_descriptor)
    lease_record = SharedRecord(arguments.lease_descriptor)
    store_ids = channel.call_method(ServerInterface.get_store_ids)
    if store_ids not in (None, _read_store_ids(configuration.state_directory)):
        # New, empty stores would confirm posts that a remount of the disk then hides.
        raise StoreRemovedError(configuration.state_directory)
    try:
        worker = Worker(
            configuration, channel, publication_record, lease_record, start_worker_replica
        )
    except CorruptStoreError as error:
        channel.call_method(ReplicaStarter.discard_corrupt_store, error)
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
    for name, function in worker.maintenance.list_threads().items():
        start_worker_thread(name, function)
    archiver = start_worker_thread("archive", worker.recorder.run_writer)
    prioritize_step_thread()
    worker.run_steps()
    worker.recorder.stop_writer()
    archiver.join(ARCHIVE_STOP_TIMEOUT_S)
    if failures:
        raise failures[0]
