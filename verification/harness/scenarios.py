"""The faults that a run can inject. Each scenario returns once it has lifted its fault."""

import os
import random
import signal
import time
from collections.abc import Callable, Iterator
from contextlib import suppress
from functools import partial
from itertools import filterfalse
from typing import NamedTuple

import psutil

from verification.harness import disk_scenarios, replica_scenarios
from verification.harness.deployment import Deployment, select_sites
from verification.harness.operator_scenarios import (
    block_neighbor,
    change_edges,
    change_layouts,
    remove_edge,
    restore_backups,
    use_strict_fallback,
)
from verification.harness.processes import pause_processes
from verification.region import Site, list_replicas
from verification.signals import is_extra_server, list_descendants

DELAY_SPIKE_COUNT = 3
DELAY_SPIKE_GAP_S = 10.0
WORKER_FAULT_GAP_S = 7.0
HUNG_SERVER_TIMEOUT_S = 12.0

Selector = Callable[[Deployment], list[Site]]


class Scenario(NamedTuple):
    inject_fault: Callable[[Deployment, float], None]
    duration_s: float
    needs_root: bool = False


def select_hub(deployment: Deployment) -> list[Site]:
    return [max(deployment.region.sites, key=lambda site: len(site.neighbors))]


def select_from_hub(deployment: Deployment) -> list[Site]:
    """The hub and all higher ids, which leaves out exactly the neighbors that connect to it."""
    sites = deployment.region.sites
    return sites[sites.index(select_hub(deployment)[0]) :]


def select_tenth(deployment: Deployment) -> list[Site]:
    region = deployment.region
    return select_sites(region, len(region.sites) // 10, deployment.scenario_name)


def select_half(deployment: Deployment) -> list[Site]:
    """A random half cuts half of all edges, far more than a geographic partition does."""
    region = deployment.region
    return select_sites(region, len(region.sites) // 2, deployment.scenario_name)


def select_all(deployment: Deployment) -> list[Site]:
    return deployment.region.sites


def run_without_fault(deployment: Deployment, duration_s: float) -> None:
    with deployment.record_fault("network", deployment.region.sites):
        time.sleep(duration_s)


def pause_sites(select: Selector, deployment: Deployment, duration_s: float) -> None:
    sites = select(deployment)
    with deployment.record_fault("pause", sites), deployment.processes.pause_sites(sites):
        time.sleep(duration_s)


def pause_machine(deployment: Deployment, duration_s: float) -> None:
    """Pause the generators too. They resume first, and send their backlog to the waking sites."""
    sites = deployment.region.sites
    with (
        deployment.record_fault("pause", sites),
        deployment.processes.pause_sites(sites),
        pause_processes(deployment.generator_pids),
    ):
        time.sleep(duration_s)


def kill_sites(select: Selector, deployment: Deployment, duration_s: float) -> None:
    with deployment.restart_sites("kill", select(deployment)):
        time.sleep(duration_s)


def signal_workers(signal_number: int, deployment: Deployment, duration_s: float) -> None:
    """Hit each worker and its successors, at random points of their start and of their steps."""
    sites = select_tenth(deployment)
    with deployment.record_fault("worker", sites):
        for pid in iterate_random_pids(deployment, sites, duration_s):
            for worker in filterfalse(is_extra_server, list_descendants(pid)):
                with suppress(psutil.NoSuchProcess):
                    worker.send_signal(signal_number)


def signal_extra_servers(signal_number: int, deployment: Deployment, duration_s: float) -> None:
    """Hit one extra server at a time. The main server must replace a paused one too."""
    sites, generator = select_half(deployment), random.Random(deployment.scenario_name)
    with deployment.record_fault("pause", sites):
        for pid in iterate_random_pids(deployment, list_replicas(sites), duration_s):
            if servers := list(filter(is_extra_server, list_descendants(pid))):
                with suppress(psutil.NoSuchProcess):
                    generator.choice(servers).send_signal(signal_number)
        time.sleep(HUNG_SERVER_TIMEOUT_S if signal_number == signal.SIGSTOP else 0)


def pause_servers(deployment: Deployment, duration_s: float) -> None:
    """The workers go on saving steps and sending embeddings."""
    sites = select_tenth(deployment)
    pids = [deployment.processes.get_process(site).pid for site in sites]
    with deployment.record_fault("pause", sites), pause_processes(pids, os.kill):
        time.sleep(duration_s)


def iterate_random_pids(
    deployment: Deployment, sites: list[Site], duration_s: float
) -> Iterator[int]:
    """Yield each site's pid about every WORKER_FAULT_GAP_S."""
    generator, deadline = random.Random(deployment.scenario_name), time.monotonic() + duration_s
    while time.monotonic() < deadline:
        time.sleep(generator.uniform(0, 2 * WORKER_FAULT_GAP_S / len(sites)))
        yield deployment.processes.get_process(generator.choice(sites)).pid


def upgrade_sites(select: Selector, deployment: Deployment, duration_s: float) -> None:
    """Restart sites from the installed package instead of --source."""
    deployment.processes.set_source(None)
    kill_sites(select, deployment, duration_s)


def partition_sites(
    select: Selector, deployment: Deployment, duration_s: float, one_way: bool = False
) -> None:
    # The record names both sides, so that the recovery of both is measured.
    with (
        deployment.record_fault("partition", deployment.region.sites),
        deployment.network.partition_sites(select(deployment), one_way),
    ):
        time.sleep(duration_s)


def lose_embeddings(deployment: Deployment, duration_s: float) -> None:
    """Cut the hub off until its connections end, over the start of an interval.

    The embeddings of the new origin are lost with them, and must not be renewed afterward.
    """
    interval_s = deployment.region.interval_s
    time.sleep(-(time.time() + duration_s / 2) % interval_s)
    partition_sites(select_hub, deployment, duration_s)


def degrade_network(deployment: Deployment, duration_s: float) -> None:
    with deployment.network.delay_packets(round_trip_s=0.1, loss_fraction=0.01):
        run_without_fault(deployment, duration_s)


def inject_delay_spikes(deployment: Deployment, duration_s: float) -> None:
    """Hold all peer packets for duration_s and deliver them at once, with their retransmissions."""
    with (
        deployment.network.delay_packets(round_trip_s=0.1, loss_fraction=0.01) as pid,
        deployment.record_fault("partition", deployment.region.sites),
    ):
        for _ in range(DELAY_SPIKE_COUNT):
            with pause_processes([pid]):
                time.sleep(duration_s)
            time.sleep(DELAY_SPIKE_GAP_S)


SCENARIOS = {
    "no-fault": Scenario(run_without_fault, 30),
    "old-disk": Scenario(disk_scenarios.roll_back_disks, 15),
    "corrupt-disk": Scenario(disk_scenarios.corrupt_disks, 120),
    "pause-hub": Scenario(partial(pause_sites, select_hub), 60),
    "pause-tenth": Scenario(partial(pause_sites, select_tenth), 60),
    "pause-all": Scenario(partial(pause_sites, select_all), 90),
    "pause-machine": Scenario(pause_machine, 90),
    "pause-servers": Scenario(pause_servers, 20),
    "pause-workers": Scenario(partial(signal_workers, signal.SIGSTOP), 40),
    "kill-workers": Scenario(partial(signal_workers, signal.SIGKILL), 40),
    "kill-hub": Scenario(partial(kill_sites, select_hub), 0),
    "kill-tenth": Scenario(partial(kill_sites, select_tenth), 10),
    "kill-all": Scenario(partial(kill_sites, select_all), 2),
    "upgrade-half": Scenario(partial(upgrade_sites, select_half), 0),
    "power-loss": Scenario(disk_scenarios.cut_power, 2, needs_root=True),
    "failing-disk": Scenario(disk_scenarios.fail_all_writes, 10),
    "full-disk": Scenario(disk_scenarios.fill_disks, 15, needs_root=True),
    "stalled-disk": Scenario(disk_scenarios.stall_disks, 20, needs_root=True),
    "partition": Scenario(partial(partition_sites, select_half), 300, needs_root=True),
    "one-way-partition": Scenario(
        partial(partition_sites, select_half, one_way=True), 30, needs_root=True
    ),
    "partition-hub": Scenario(partial(partition_sites, select_hub), 4, needs_root=True),
    "one-way-hub": Scenario(
        partial(partition_sites, select_from_hub, one_way=True), 30, needs_root=True
    ),
    "lose-embeddings": Scenario(lose_embeddings, 14, needs_root=True),
    "slow-network": Scenario(degrade_network, 60, needs_root=True),
    "delay-spikes": Scenario(inject_delay_spikes, 2.5, needs_root=True),
    "empty-disk": Scenario(disk_scenarios.erase_disks, 10, needs_root=True),
    "strict-fallback": Scenario(use_strict_fallback, 8),
    "block-neighbor": Scenario(partial(change_edges, block_neighbor), 8),
    "remove-edge": Scenario(partial(change_edges, remove_edge), 8),
    "change-layout": Scenario(change_layouts, 8),
    "restore": Scenario(partial(restore_backups, keeps_directory=True), 10, needs_root=True),
    "restore-new-disk": Scenario(
        partial(restore_backups, keeps_directory=False), 10, needs_root=True
    ),
}
# These need --replicas, and hit every site at once.
REPLICA_SCENARIOS = {
    "kill-trainer": Scenario(partial(replica_scenarios.kill_replicas, "trainer"), 5),
    "kill-follower": Scenario(partial(replica_scenarios.kill_replicas, "follower"), 5),
    "pause-trainer": Scenario(partial(replica_scenarios.pause_replicas, "trainer"), 5),
    "pause-follower": Scenario(partial(replica_scenarios.pause_replicas, "follower"), 5),
    "isolate-trainer": Scenario(
        partial(replica_scenarios.isolate_replicas, "trainer"), 8, needs_root=True
    ),
    "isolate-follower": Scenario(
        partial(replica_scenarios.isolate_replicas, "follower"), 8, needs_root=True
    ),
    "mute-trainer": Scenario(
        partial(replica_scenarios.isolate_replicas, "trainer", one_way=True), 8, needs_root=True
    ),
    "erase-trainer": Scenario(replica_scenarios.erase_trainers, 2),
    "old-disk-trainer": Scenario(replica_scenarios.roll_back_trainers, 5),
    "stall-trainer": Scenario(
        partial(replica_scenarios.stall_disks, "trainer"), 12, needs_root=True
    ),
    "stall-follower": Scenario(
        partial(replica_scenarios.stall_disks, "follower"), 12, needs_root=True
    ),
    "fail-all-disks": Scenario(replica_scenarios.fail_all_disks, 12),
    "power-loss-all": Scenario(replica_scenarios.cut_all_power, 1, needs_root=True),
    "kill-majority": Scenario(replica_scenarios.kill_majorities, 5),
    "rolling-restart": Scenario(replica_scenarios.restart_in_turn, 0),
}
# These need --servers.
SERVER_SCENARIOS = {
    "kill-extra-servers": Scenario(partial(signal_extra_servers, signal.SIGKILL), 30),
    "pause-extra-servers": Scenario(partial(signal_extra_servers, signal.SIGSTOP), 30),
}
ALL_SCENARIOS = SCENARIOS | REPLICA_SCENARIOS | SERVER_SCENARIOS
