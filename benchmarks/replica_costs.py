"""What a replica costs while idle, and how long its failover and its catch-up take, on one machine.

One site of a 9-site region has 3 replicas, 50 detectors and 28 days of readings.
"""

import argparse
import os
import shutil
import signal
import tempfile
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

import psutil

from benchmarks.reference_load.deployment import create_region, run_splitcast
from splitcast.cluster.inventory import ClusterSite, read_inventory
from splitcast.cluster.site_requests import request_json
from splitcast.errors import InputError
from verification.signals import signal_site

SITE_ID = "s004"
POLL_PERIOD_S = 0.005
TIMEOUT_S = 60.0


def list_replicas(region: Path) -> list[ClusterSite]:
    (site,) = (site for site in read_inventory(region) if site.site_id == SITE_ID)
    return site.list_replicas()


def wait_until(predicate: Callable[[], object]) -> float:
    """Return the seconds that it took."""
    start = time.monotonic()
    while time.monotonic() < start + TIMEOUT_S:
        with suppress(OSError, InputError):
            if predicate():
                return time.monotonic() - start
        time.sleep(0.02)
    raise TimeoutError(f"not true within {TIMEOUT_S} s")


def is_joint(replica: ClusterSite, min_step: int = 0) -> bool:
    forecast = request_json(replica, "/v1/forecast")
    return forecast["mode"] == "joint" and forecast["step"] >= min_step


def sort_by_role(region: Path) -> list[ClusterSite]:
    """Return the trainer, then the followers, once all serve joint forecasts."""
    wait_until(lambda: all(each.pid and is_joint(each) for each in list_replicas(region)))
    return sorted(
        list_replicas(region),
        key=lambda each: request_json(each, "/v1/status")["replication"]["role"] != "trainer",
    )


def list_processes(site: ClusterSite) -> list[psutil.Process]:
    return [server := psutil.Process(site.pid), *server.children()]


def read_counters(site: ClusterSite) -> tuple[float, ...]:
    processes = list_processes(site)
    rows = [
        path.read_text().split()
        for process in processes
        for path in Path(f"/proc/{process.pid}/task").glob("*/schedstat")
    ]
    cpu_ns, wake_count = (sum(int(row[column]) for row in rows) for column in (0, 2))
    replication = request_json(site, "/v1/status")["replication"] or {"bytes_sent": 0}
    written_bytes = sum(process.io_counters().write_bytes for process in processes)
    return cpu_ns / 1e6, wake_count, replication["bytes_sent"] / 1e3, written_bytes / 1e3


def measure_idle_costs(region: Path, duration_s: float) -> None:
    trainer, *followers = sort_by_role(region)
    single = min(
        (site for site in read_inventory(region) if site.site_id != SITE_ID),
        key=lambda site: abs(len(site.neighbors) - len(trainer.neighbors)),
    )
    sites = [trainer, *followers, single]
    names = ["trainer", "follower", "follower", "site without replicas"]
    before = list(map(read_counters, sites))
    time.sleep(duration_s)
    for name, site, initial in zip(names, sites, before, strict=True):
        cpu, wakes, sent, written = (
            (end - start) / duration_s
            for start, end in zip(initial, read_counters(site), strict=True)
        )
        memory_bytes = sum(each.memory_full_info().pss for each in list_processes(site))
        print(
            f"{name} ({len(site.neighbors)} neighbors): {cpu:.1f} ms of CPU/s, "
            f"{wakes:.0f} wake-ups/s, {sent:.1f} KB/s to replicas, "
            f"{written:.0f} KB/s to disk, "
            f"{memory_bytes / 1e6:.0f} MB (PSS)"
        )


def measure_fault(region: Path, role: str, signal_number: signal.Signals) -> None:
    replicas = sort_by_role(region)
    target = replicas.pop(0 if role == "trainer" else 1)
    answer_times, is_done = [], threading.Event()

    def poll_replica(replica: ClusterSite) -> None:
        while not is_done.wait(POLL_PERIOD_S):
            with suppress(OSError):
                request_json(replica, "/v1/forecast")
                answer_times.append(time.monotonic())

    threads = [threading.Thread(target=poll_replica, args=[each]) for each in replicas]
    for thread in threads:
        thread.start()
    time.sleep(0.5 + 0.5 * os.urandom(1)[0] / 255)
    step = request_json(target, "/v1/forecast")["step"]
    signal_site(target.pid, signal_number)
    joint_s = wait_until(lambda: all(is_joint(replica, step + 2) for replica in replicas))
    is_done.set()
    for thread in threads:
        thread.join()
    if signal_number == signal.SIGSTOP:
        signal_site(target.pid, signal.SIGCONT)
    answer_times.sort()
    gap_s = max(map(float.__sub__, answer_times[1:], answer_times))
    print(f"{signal_number.name} of the {role}: gap {gap_s:.3f} s, new joint steps {joint_s:.1f} s")


def measure_catch_up(region: Path) -> None:
    follower = sort_by_role(region)[1]
    state = Path(follower.directory) / "state"
    size = (state / "readings" / "data.mdb").stat().st_size
    signal_site(follower.pid, signal.SIGSTOP)
    shutil.rmtree(state)
    os.kill(follower.pid, signal.SIGKILL)
    duration_s = wait_until(lambda: is_joint(follower))
    print(f"empty disk: serving {duration_s:.1f} s after the kill, with {size / 1e6:.0f} MB")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--duration", type=float, default=60, help="seconds of idle time")
    parser.add_argument("--repeats", type=int, default=5, help="of each fault")
    parser.add_argument("--base-port", type=int, default=7100)
    arguments = parser.parse_args()
    cpus = list(os.sched_getaffinity(0))
    with tempfile.TemporaryDirectory() as name:
        region, log_path = Path(name) / "region", Path(name) / "log"
        options = ["--sites", 9, "--site-replicas", SITE_ID, 3, "--https"]
        create_region(region, [*options, "--base-port", arguments.base_port], cpus, log_path)
        with run_splitcast(["cluster", "up", region], cpus, log_path):
            sort_by_role(region)
            with run_splitcast(["feed", region], cpus, log_path):
                time.sleep(5)
                measure_idle_costs(region, arguments.duration)
            for _ in range(arguments.repeats):
                for role in ("trainer", "follower"):
                    for signal_number in (signal.SIGKILL, signal.SIGSTOP):
                        measure_fault(region, role, signal_number)
                measure_catch_up(region)


if __name__ == "__main__":
    main()
