"""Run the reference load with 30 s intervals, and report each interval's burst by variant.

Arguments: region directory, base port, site count, site CPUs, client CPUs, burst count, variants.
"""

import os
import shutil
import sys
import tempfile
import time
from pathlib import Path

import numpy as np

from benchmarks.reference_load.deployment import create_region, run_splitcast, wait_until_joint
from benchmarks.reference_load.measurement import read_busy_time_s
from journal.experiments.burst.sitecustomize import INTERVAL_S, LEAD_S, get_variant
from splitcast.cli.cluster import parse_cpu_list
from verification.load_generator.runner import Workload, generate_load, get_site_weights
from verification.record import read_requests


def set_priorities(pid, rank, variant):
    """Lower the background threads of all sites or of the cold ones. Undoing that needs root."""
    nice = 10 if variant == "nice-all" or (variant == "nice-cold" and rank >= 30) else 0
    group_nice = 10 if variant == "nice-group" and rank >= 30 else 0
    Path(f"/proc/{pid}/autogroup").write_text(str(group_nice))
    for thread_id in set(map(int, os.listdir(f"/proc/{pid}/task"))) - {pid}:
        os.setpriority(os.PRIO_PROCESS, thread_id, nice)


directory, base_port, site_count = Path(sys.argv[1]), int(sys.argv[2]), int(sys.argv[3])
site_cpus, client_cpus = map(parse_cpu_list, sys.argv[4:6])
burst_count, variants = int(sys.argv[6]), sys.argv[7:]
os.sched_setaffinity(0, client_cpus)
root = Path(tempfile.mkdtemp(dir="/dev/shm"))
log_path, busy_times_s = root / "log", []
if not directory.exists():
    options = ["--sites", site_count, "--base-port", base_port, "--interval", INTERVAL_S]
    create_region(directory, [*options, "--history-days", 14], site_cpus, log_path)
os.environ.update(
    PYTHONPATH=str(Path(__file__).parent), VARIANTS=" ".join(variants), EVENT_LOG=f"{root}/events"
)
with run_splitcast(["cluster", "up", directory, "--no-restart"], site_cpus, log_path) as supervisor:
    region, _ = wait_until_joint(directory, supervisor, log_path)
    with run_splitcast(["feed", directory], client_cpus, log_path):
        start = (time.time() + 8 + LEAD_S) // INTERVAL_S * INTERVAL_S + INTERVAL_S - LEAD_S
        time.sleep(start - 3 - time.time())
        workload = Workload(
            50 * site_count, burst_count * INTERVAL_S + 2, connection_count=10 * site_count
        )
        with generate_load(region, workload, root / "record") as load:
            ranks = np.argsort(np.argsort(-get_site_weights(site_count, workload)))
            for begin in start + INTERVAL_S * np.arange(burst_count):
                time.sleep(max(begin - time.time(), 0))
                busy_times_s.append(read_busy_time_s(site_cpus))
                for site, rank in zip(region.sites, ranks, strict=True):
                    set_priorities(site.pid, rank, get_variant(begin + 1, variants))
            time.sleep(begin + INTERVAL_S - time.time())
            busy_times_s.append(read_busy_time_s(site_cpus))
            load.wait_for_summary()

requests, events = read_requests(root / "record"), np.fromfile(root / "events").reshape(-1, 4)
shutil.rmtree(root)
for index, busy_s in enumerate(np.diff(busy_times_s)):
    begin = start + INTERVAL_S * index
    seconds = requests["scheduled_us"] / 1e6 - begin
    is_selected = (seconds >= 0) & (seconds < INTERVAL_S)
    is_slow = is_selected & ((requests["latency_us"] > 10_000) | (requests["status"] != 200))
    kinds, times, durations_s, cpu_s = events.T
    times = times - begin - LEAD_S
    is_step = kinds == 0
    is_inside = (times >= -LEAD_S) & (times < INTERVAL_S - LEAD_S)
    edges = [-LEAD_S, 0, 1, 2, 3, 4, 6, 10, INTERVAL_S - LEAD_S]
    counts = np.histogram(times[is_step], edges)[0].clip(1)
    step_ms = np.histogram(times[is_step], edges, weights=1000 * cpu_s[is_step])[0] / counts
    print(
        get_variant(begin + 1, variants),
        f"slow={is_slow.sum()}",
        f"failed={(is_selected & (requests['status'] != 200)).sum()}",
        f"p99={np.percentile(requests['latency_us'][is_selected], 99) / 1000:.0f}",
        f"cores={busy_s / INTERVAL_S:.2f}",
        f"end={seconds[is_slow].max(initial=LEAD_S) - LEAD_S:.0f}",
        f"lost={site_count * INTERVAL_S * 2 - (is_step & is_inside).sum()}",
        "step=" + ",".join(f"{value:.1f}" for value in step_ms),
        *(f"{cpu_s[is_inside & (kinds == kind)].sum():.1f}" for kind in (1, 2)),
    )
