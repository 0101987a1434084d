"""Process-level options for a region of colocated sites. See journal/process-tuning.md.

Usage: process_tuning.py REGION_DIRECTORY CPU,CPU OPTION,OPTION
To measure malloc, arena, freeze, slice or switch, check out 478ff64: later sites apply them.
"""

import asyncio
import ctypes
import gc
import glob
import multiprocessing
import os
import select
import signal
import struct
import subprocess
import sys
import tempfile
import time
from collections import deque
from pathlib import Path
from types import SimpleNamespace

from splitcast.region.site_configuration import load_site_configuration
from splitcast.site import process
from splitcast.site.runtime import SiteRuntime
from splitcast.site.site import Site
from splitcast.transport.network import PeerNetwork
from splitcast.transport.system_clock import read_monotonic

LIBC = ctypes.CDLL(None)


def set_scheduling(policy=0, nice=0, slice_ns=0):
    attributes = struct.pack("IIQiIQQQ", 48, policy, 0, nice, 0, slice_ns, 0, 0)
    assert LIBC.syscall(314, 0, attributes, 0) == 0


def read_frames_on_arrival(network, deadline):
    edges = {edge.connection.socket: edge for edge in network.edges.values() if edge.connection}
    selector = network._connector._selector
    if len(edges) < len(network.edges):
        network._connector.poll(deadline)
        return
    for ready in select.select([selector, *edges], [], [], max(deadline - read_monotonic(), 0))[0]:
        if ready is selector:
            network._connector.poll(0)
            return
        network._read_edge(edges[ready], edges[ready].connection)


def run_trainer_in_own_process(directory):
    """A lower bound on that design's cost: the server neither expires inputs nor ingests."""
    process.configure_allocator()
    gc.freeze()
    receiver, sender = multiprocessing.Pipe(duplex=False)
    if os.fork() == 0:
        receiver.close()
        site, run_step = Site(directory), SiteRuntime.run_step

        def run_and_send_step(runtime):
            run_step(runtime)
            sender.send(site.get_forecast())

        SiteRuntime.run_step = run_and_send_step
        site.run_trainer(lambda: None)
    forecasts = deque([None], maxlen=1)
    backend = SimpleNamespace(
        configuration=load_site_configuration(directory),
        get_forecast=lambda: forecasts[0],
        get_status=lambda: SimpleNamespace(problems=[]),
    )

    async def serve_forecasts():
        asyncio.get_running_loop().add_reader(receiver, lambda: forecasts.append(receiver.recv()))
        await process.ApiServer(backend).start()
        process.prioritize_serving_thread()
        await asyncio.Event().wait()

    process.uvloop.run(serve_forecasts())


def run_site(directory, cpus, options):
    os.sched_setaffinity(0, cpus)
    if "malloc" in options:
        LIBC.mallopt(-1, 32 << 20)
        LIBC.mallopt(-3, 2 << 20)
    if "arena" in options:
        LIBC.mallopt(-8, 1)
    if "switch" in options:
        sys.setswitchinterval(0.0002)
    if "slice" in options:
        set_scheduling(slice_ns=100_000)
    if "wakeup" in options:
        PeerNetwork.poll_connections = read_frames_on_arrival
    if "process" in options:
        run_trainer_in_own_process(Path(directory))
    run_trainer = Site.run_trainer

    def run_tuned_trainer(site, callback):
        set_scheduling(
            os.SCHED_IDLE if "idle" in options else os.SCHED_BATCH if "batch" in options else 0,
            5 if "nice" in options else 0,
            20_000_000 if "long" in options else 0,
        )
        if "freeze" in options:
            gc.freeze()
        run_trainer(site, callback)

    Site.run_trainer = run_tuned_trainer
    process.run_site_process(Path(directory))
    os._exit(0)


def list_site_pids(pid):
    return [pid, *Path(f"/proc/{pid}/task/{pid}/children").read_text().split()]


def read_counters(pids):
    totals = [time.time(), 0.0, 0.0, 0.0]
    for pid in pids:
        patterns = [f"/proc/{member}/task/*/schedstat" for member in list_site_pids(pid)]
        for path in [path for pattern in patterns for path in glob.glob(pattern)]:
            index = 1 if f"task/{pid}/" in path else 2
            totals[index] += int(Path(path).read_text().split()[0]) / 1e9
        totals[3] += int(Path(f"/proc/{pid}/stat").read_text().split()[9])
    return totals


def run_region(region, cpus, options):
    pids = []
    start_time = time.time()
    gc.freeze()
    for index, directory in enumerate(sorted(region.glob("sites/*"))):
        site_cpus = cpus if "shared" in options else [cpus[index % len(cpus)]]
        if pid := os.fork():
            pids.append(pid)
            continue
        os.dup2(os.open(os.devnull, os.O_WRONLY), 2)
        if "group" not in options:
            os.setsid()
        if "fork" in options:
            run_site(directory, site_cpus, options)
        os.sched_setaffinity(0, site_cpus)
        arguments = [__file__, directory, ",".join(map(str, site_cpus)), ",".join(options)]
        os.execv(sys.executable, [sys.executable, *arguments])
    try:
        measure_region(region, pids, options, start_time)
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGKILL)
        for pid in pids:
            os.waitpid(pid, 0)


def measure_region(region, pids, options, start_time):
    from splitcast.cluster.feeder import request_json
    from splitcast.cluster.inventory import build_inventory, update_inventory

    sites = build_inventory(region)
    update_inventory(region, sites)
    for site in sites:
        while time.time() < start_time + 60:
            try:
                if request_json(site, "/v1/forecast")["mode"] == "joint":
                    break
            except OSError:
                pass
            time.sleep(0.3)
    joint_s = time.time() - start_time
    rate = 50 * len(sites)
    with tempfile.TemporaryDirectory() as record:
        command = [sys.executable, "-m", "benchmarks.load_generator", region, record]
        command += [f"--rate={rate}", "--duration=14", f"--connections={10 * len(sites)}"]
        command += ["--processes=1", f"--start-at={time.time() + 4}"]
        generator = subprocess.Popen(["nice", "-n-19", *command], stdout=subprocess.PIPE, text=True)
        time.sleep(6)
        before = read_counters(pids)
        time.sleep(10)
        elapsed, server, trainer, faults = map(float.__sub__, read_counters(pids), before)
        latency = generator.communicate()[0].splitlines()[-1]
    pss = sum(
        int(Path(f"/proc/{pid}/smaps_rollup").read_text().split("Pss:")[1].split()[0])
        for pid in list_site_pids(pids[55])
    )
    update_count = 2 * len(sites) * elapsed
    print(
        f"{','.join(options)}: joint {joint_s:.0f} s, {1e3 * trainer / update_count:.2f} ms/slot, "
        f"{1e6 * server / elapsed / rate:.0f} us/request, {faults / update_count:.0f} faults, "
        f"PSS {pss} kB\n    {latency}"
    )


if __name__ == "__main__":
    directory = Path(sys.argv[1])
    run = run_region if (directory / "sites").exists() else run_site
    run(directory, list(map(int, sys.argv[2].split(","))), sys.argv[3].split(","))
