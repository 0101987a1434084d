"""Faults of one replica at a time. Each function returns when its fault has ended."""

import random
import resource
import shutil
import signal
import struct
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import psutil

from verification.commands.site import Process
from verification.harness.deployment import wait_until
from verification.signals import signal_site

DURATION_S = 7.0
LOSS_DURATION_S = 3.0
READINGS_FILE = "state/readings/data.mdb"
CORRUPTED_TIME = "2020-01-01T00:00:00Z"

Injector = Callable[[Process, list[Process]], None]  # gets the target and the other replicas


def flip_bits(directory: Path, flow: float) -> int:
    """Corrupt each stored copy of `flow`, and return their number."""
    pattern, count, offset = struct.pack("<f", flow), 0, -1
    with (directory / READINGS_FILE).open("r+b", buffering=0) as file:
        content = file.read()
        while (offset := content.find(pattern, offset + 1)) >= 0:
            file.seek(offset)
            count += file.write(bytes([pattern[0] ^ 1]))
    return count


def save_image(directory: Path, image: Path) -> None:
    shutil.copytree(directory, image, ignore=shutil.ignore_patterns("seal", ".edit-*"))


def restore_image(image: Path, directory: Path) -> None:
    """Like a disk image, and unlike a copy of the files, it keeps the inode of the log's seal."""
    for path in list(directory.rglob("*")):
        if path.is_file() and path.name != "seal":
            path.unlink(missing_ok=True)
    shutil.copytree(image, directory, dirs_exist_ok=True)
    shutil.rmtree(image)


def list_processes(replica: Process) -> list[psutil.Process]:
    server = psutil.Process(replica.server.pid)
    return [server, *server.children()]


@contextmanager
def pause_replica(replica: Process) -> Iterator[None]:
    signal_site(replica.server.pid, signal.SIGSTOP)
    yield
    signal_site(replica.server.pid, signal.SIGCONT)


def kill_replica(target: Process, others: list[Process]) -> None:
    target.kill_server()
    time.sleep(DURATION_S)
    target.start_server()


def pause_site(target: Process, others: list[Process]) -> None:
    with pause_replica(target):
        time.sleep(DURATION_S)


def hang_workers(target: Process, others: list[Process]) -> None:
    """The server replaces a hung worker, so each successor is stopped too."""
    for signal_number in [signal.SIGSTOP] * int(10 * DURATION_S) + [signal.SIGCONT]:
        for worker in list_processes(target)[1:]:
            with suppress(psutil.NoSuchProcess):
                worker.send_signal(signal_number)
        time.sleep(0.1)


def fill_disk(target: Process, others: list[Process]) -> None:
    """Every write to a file fails, as on a full copy-on-write file system."""
    for limit in (0, resource.RLIM_INFINITY):
        for process in list_processes(target):
            process.rlimit(resource.RLIMIT_FSIZE, (limit, resource.RLIM_INFINITY))
        time.sleep(0 if limit else DURATION_S)


def corrupt_store(target: Process, others: list[Process]) -> None:
    """Flip a bit of a stored reading, and then post into its chunk."""
    flow = random.randrange(1 << 20) / (1 << 14)

    def post_reading(flow: float) -> bool:
        reading = {
            "timestamp": CORRUPTED_TIME,
            "detector_id": target.site.detectors[1],
            "flow": flow,
        }
        return others[0].send_request("/v1/readings", {"readings": [reading]})[0] == 200

    path, pattern = target.directory / READINGS_FILE, struct.pack("<f", flow)
    wait_until(lambda: post_reading(flow) and pattern in path.read_bytes(), DURATION_S)
    time.sleep(0.2)
    flip_bits(target.directory, flow)
    wait_until(lambda: post_reading(1), DURATION_S)
    time.sleep(DURATION_S)


def roll_back_disk(target: Process, others: list[Process]) -> None:
    """Roll a disk image back while the only other replica with the later entries is paused."""
    lagging, holder = random.sample(others, 2)
    image = target.directory.with_name(f"{target.name}.image")
    with pause_replica(target):
        save_image(target.directory, image)
    lagging.kill_server()
    time.sleep(LOSS_DURATION_S)
    with pause_replica(holder):
        target.kill_server()
        restore_image(image, target.directory)
        for replica in (target, lagging):
            replica.start_server()
        time.sleep(DURATION_S)


INJECTORS: dict[str, Injector] = {
    "kill": kill_replica,
    "pause": pause_site,
    "hang": hang_workers,
    "full": fill_disk,
    "corrupt": corrupt_store,
    "rollback": roll_back_disk,
}
