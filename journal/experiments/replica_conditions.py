"""A site of three replicas with a slow network or disk, a wrong clock, overload or a snapshot.

Usage: python -m journal.experiments.replica_conditions CASE DIRECTORY BASE_PORT

Each condition is injected into the site's processes by a patch, which `run-site` installs. A file
in the replica's directory switches it on.
"""

import asyncio
import os
import random
import shutil
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, suppress
from pathlib import Path

import numpy as np
import psutil

from splitcast.client import Client
from splitcast.cluster.inventory import build_inventory
from splitcast.errors import SplitcastError
from splitcast.region.readings import ReadingBlock
from splitcast.replication.health import Health
from splitcast.site.replica.link import Link
from splitcast.storage.readings import ReadingStore
from splitcast.storage.replica_log import ReplicaLogStore
from tests.support.cluster import get_json, run_command, wait_until
from tests.support.replicas import post_reading, wait_for_roles
from verification.signals import signal_site

START = int(time.time()) // 60 * 60 - 3 * 86_400


def run_site(directory):
    from splitcast.site.process import run_site_process

    def read_value(name):
        path = directory / name
        return float(path.read_text() or 0) if path.exists() else 0

    real_time, write_log, write_frame = time.time, ReplicaLogStore.write_log, Link.write_frame

    def write_slowly(store, write):
        time.sleep(read_value("write_s"))
        write_log(store, write)

    def write_later(link, *payloads):
        """Half of a round trip of 1 to 2 times `delay_s`; 1% of packets wait for a resend."""
        if not (delay_s := read_value("delay_s")):
            return write_frame(link, *payloads)
        loop, size = asyncio.get_running_loop(), sum(map(len, payloads))
        is_lost = random.random() > 0.99 ** (size // 1400 + 1)
        resend_s = (2 * delay_s if size > 5000 else 0.2 + 2 * delay_s) * is_lost
        due = loop.time() + random.uniform(delay_s, 2 * delay_s) / 2 + resend_s
        link.due = max(due, getattr(link, "due", 0) + 0.0011)

        def write_now():
            with suppress(OSError):
                write_frame(link, *payloads)

        loop.call_at(link.due, write_now)
        return size

    if "NO_STARVATION_RULE" in os.environ:
        Health.observe_starvation = lambda *_: None
    time.time = lambda: real_time() + read_value("clock_s")
    ReplicaLogStore.write_log, Link.write_frame = write_slowly, write_later
    run_site_process(directory)


def list_problems(replica):
    details = get_json(replica, "/v1/status").get("problem_details", [])
    return [f"{each['code']} {each['subject']}" for each in details if each["severity"] != "info"]


def measure_network(trainer, followers, start_replica):
    replicas = [trainer, *followers]
    for delay_s in (0.04, 0.08):
        for replica in replicas:
            Path(replica.directory, "delay_s").write_text(str(delay_s))

        def post_timed(client, number):
            start = time.monotonic()
            with suppress(SplitcastError):
                row = {"timestamp": START + 60 * number, "detector_id": trainer.detector, "flow": 1}
                client.post_readings([row])
                return time.monotonic() - start
            return np.inf

        urls = [each.url for each in replicas]
        with Client(urls, trainer.write_token) as client, ThreadPoolExecutor(200) as executor:
            futures = []
            for number in range(360):
                futures.append(executor.submit(post_timed, client, number))
                time.sleep(1 / 12)
            times = np.array([future.result() for future in futures])
        print(
            delay_s, "failed", np.isinf(times).sum(), np.percentile(times, [50, 99, 100]).round(2)
        )


def measure_clock(trainer, followers, start_replica):
    Path(trainer.directory, "clock_s").write_text("3600")
    origins, deadline = set(), time.monotonic() + 8
    while time.monotonic() < deadline:
        origins |= {get_json(each, "/v1/forecast").get("origin") for each in (trainer, *followers)}
    print(origins, list_problems(followers[0]), get_json(followers[0], "/v1/forecast")["mode"])


def measure_disk(trainer, followers, start_replica):
    for write_s in (0.7, 4):
        Path(trainer.directory, "write_s").write_text(str(write_s))
        problems = set()
        for _ in range(60):
            problems.update(*map(list_problems, (trainer, *followers)))
            time.sleep(0.2)
        print(write_s, problems, get_json(trainer, "/v1/status")["replication"]["role"])


def measure_starvation(trainer, followers, start_replica):
    """Only the workers starve. With NO_STARVATION_RULE set, every silence counts as a hang."""
    for replica in (trainer, *followers):
        (worker,) = psutil.Process(replica.process.pid).children()
        Path(f"/proc/{worker.pid}/autogroup").write_text("19")
    measure_overload(trainer, followers, start_replica, counts=(4, 4))


def measure_overload(trainer, followers, start_replica, counts=(4, 4, 8, 16)):
    """All replicas share one core with busy processes, each in a scheduler group of its own."""
    cpu = max(os.sched_getaffinity(0))
    for replica in (trainer, *followers):
        server = psutil.Process(replica.process.pid)
        for process in (server, *server.children()):
            for thread in process.threads():
                os.sched_setaffinity(thread.id, [cpu])
    with ExitStack() as stack:
        for count in counts:
            for _ in range(count):
                command = ["taskset", "-c", str(cpu), "sh", "-c", "while :; do :; done"]
                stack.callback(subprocess.Popen(command, start_new_session=True).kill)
            before = get_json(trainer, "/v1/status")
            time.sleep(25)
            after = get_json(trainer, "/v1/status")
            epochs = after["replication"]["epoch"] - before["replication"]["epoch"]
            updates = after["update_count"] - before["update_count"]
            print(
                f"+{count} processes: {epochs} elections, {updates} updates", list_problems(trainer)
            )


def measure_snapshot(trainer, followers, start_replica):
    """The receiver is paused for 10 s in the middle of the transfer."""
    receiver = followers[0]
    receiver.process.kill()
    receiver.process.wait()
    shutil.rmtree(Path(receiver.directory, "state"))
    start_replica(receiver)
    times, start, resume_time = [], time.monotonic(), None
    while not get_json_or_none(receiver):
        if resume_time is None and list(Path(receiver.directory).glob("state/transfers/*/*/*.mdb")):
            signal_site(receiver.process.pid, signal.SIGSTOP)
            resume_time = time.monotonic() + 10
        while True:
            post_start = time.monotonic()
            assert post_reading(trainer, START + 60 * len(times), 1, trainer.detector).status == 200
            times.append(time.monotonic() - post_start)
            time.sleep(0.1)
            if time.monotonic() > (resume_time or 0):
                break
        signal_site(receiver.process.pid, signal.SIGCONT)
    print(f"{time.monotonic() - start:.1f} s; posts", np.percentile(times, [50, 99, 100]).round(3))
    print(list_problems(receiver), list_problems(trainer))


def get_json_or_none(replica):
    with suppress(OSError):
        return get_json(replica, "/v1/forecast")


def fill_store(directory):
    """1.3 GB of readings that precede the model's window."""
    ids, flow = tuple(map(str, range(2000))), np.ones((1440, 2000), np.float32)
    with closing(ReadingStore(directory / "state", 60)) as store:
        for day in range(113):
            timestamps = START - 86_400 * (200 - day) + 60 * np.arange(1440)
            store.write_block(ReadingBlock(timestamps, ids, {"flow": flow}), imported=True)


class Replica:
    def __init__(self, site):
        self._site, self.detector = site, None

    def __getattr__(self, name):
        return getattr(self._site, name)


def main(case, region, base_port):
    options = "--sites", 2, "--history-days", 2, "--site-replicas", "s000", 3
    run_command("region", "create", region, "--base-port", base_port, *options)
    site, neighbor = build_inventory(region)
    if case == "snapshot":
        fill_store(Path(site.directory))
    replicas = list(map(Replica, site.list_replicas()))
    with ExitStack() as stack:

        def start_replica(replica):
            command = [sys.executable, "-m", __spec__.name, "run-site", replica.directory]
            log = stack.enter_context(open(f"{replica.directory}.log", "ab"))
            replica.process = subprocess.Popen(command, stderr=log)
            stack.callback(replica.process.kill)

        for replica in (*replicas, Replica(neighbor)):
            start_replica(replica)
        wait_until(lambda: all(map(get_json_or_none, replicas)), 300)
        trainer, followers = wait_for_roles(replicas)
        trainer.detector = next(iter(get_json(trainer, "/v1/forecast")["forecasts"]))
        globals()[f"measure_{case}"](trainer, followers, start_replica)


if __name__ == "__main__":
    if sys.argv[1] == "run-site":
        run_site(Path(sys.argv[2]))
        os._exit(0)
    main(sys.argv[1], Path(sys.argv[2]), sys.argv[3])
