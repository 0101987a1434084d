"""Run a hub and its leaves as real sites in the new DIRECTORY, and measure their edges.

Each site has its own network namespace, and all peer packets are delayed, dropped and captured,
which needs root. The PHASES run in order:

\b
  RTT_MS[:LOSS]  fresh inputs, distinct batches and the hub's CPU time on such a network
  partition      cut the hub off for 60 s, and time the return of all edges
  detectors      the hub adds, retires and relinks a detector, and joins that manifest alone

The last line is JSON. The exit status is 1 if a promise was violated.
"""

import cmath
import json
import random
import sys
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import asdict
from pathlib import Path

import click
import numpy as np
import psutil

from benchmarks.reference_load.national.batches import BatchWindow
from benchmarks.reference_load.national.feed import post_readings
from benchmarks.reference_load.national.region import write_table, write_topology
from splitcast.protocol.batch_schedule import SET_LENGTH
from splitcast.region.manifest_file import read_manifest
from splitcast.region.topology import Topology, build_manifest, extract_site_manifests
from splitcast.schema.region_parameters import RegionParameters
from splitcast.simulation.topology import SITE_SPACING_M, build_roads
from splitcast.simulation.traffic import SiteTraffic
from verification.client import SiteClient
from verification.collect import read_saved_steps
from verification.harness import capture
from verification.harness.bandwidth import check_bandwidth
from verification.harness.commands import (
    SPLITCAST,
    create_region,
    enter_namespaces,
    run_command,
    run_service,
)
from verification.harness.deployment import Deployment, request_forecast, wait_until
from verification.harness.network import Network, list_site_addresses
from verification.harness.processes import KEY_LOG_FILE, SiteProcesses
from verification.record import write_region
from verification.region import Site

HUB_ID = "s000"
HISTORY_DAYS = 8  # with fewer, the embeddings are zero
LEAF_DETECTOR_COUNT = 12
PARTITION_S = 60
START_TIMEOUT_S = 300
SAMPLE_PERIOD_S = 0.02  # between two requests to leaves; every fifth also goes to the hub
MAX_STALENESS = 3


def generate_star(leaf_count: int, hub_detector_count: int) -> Topology:
    leaf_ids = [f"s{index:03d}" for index in range(1, leaf_count + 1)]
    centers = {HUB_ID: 0j} | {
        key: cmath.rect(SITE_SPACING_M, 2 * cmath.pi * index / leaf_count)
        for index, key in enumerate(leaf_ids)
    }
    neighbors = {HUB_ID: set(leaf_ids)} | {key: {HUB_ID} for key in leaf_ids}
    counts = {HUB_ID: hub_detector_count} | dict.fromkeys(leaf_ids, LEAF_DETECTOR_COUNT)
    return build_roads(centers, neighbors, counts)


def write_history(path: Path, traffic: dict[str, SiteTraffic], end: int) -> None:
    blocks = [item.generate_readings(end - HISTORY_DAYS * 86400, end) for item in traffic.values()]
    detector_ids = [key for block in blocks for key in block.detector_ids]
    flows = np.hstack([block.values["flow"] for block in blocks])
    np.savez(path, timestamps=blocks[0].timestamps, detector_ids=detector_ids, flow=flows)


def feed_sites(
    sites: list[Site], traffic: dict[str, SiteTraffic], start: int, stopped: threading.Event
) -> None:
    """Post each minute's readings as it ends, so that every live embedding changes."""
    while not stopped.wait(max(start + 60.2 - time.time(), 0)):
        end = int(time.time()) // 60 * 60
        for site in sites:
            block = traffic[site.site_id].generate_readings(start, end)
            rows = [
                {"timestamp": timestamp, "detector_id": key, "flow": flow}
                for timestamp, flows in zip(
                    block.timestamps.tolist(), block.values["flow"].tolist(), strict=True
                )
                for key, flow in zip(block.detector_ids, flows, strict=True)
                if flow >= 0
            ]
            post_readings(site, rows)
        start = end


class HubBenchmark:
    """Runs the phases on a deployed star, and keeps what its samples show of P4."""

    def __init__(self, deployment: Deployment, topology: Topology, directory: Path) -> None:
        self._deployment, self._topology, self._directory = deployment, topology, directory
        self._network = deployment.network
        self._hub, *self._leaves = sites = deployment.region.sites
        self._clients = {site.site_id: SiteClient(site) for site in sites}
        self.step_ranges: dict[str, range] = {}  # by phase
        self.stale_input_count = 0

    def run_phase(self, name: str, duration_s: float) -> dict:
        round_trip_ms, _, loss = name.partition(":") if name[0].isdigit() else ("100", "", "")
        with self._network.delay_packets(float(round_trip_ms) / 1e3, float(loss or 0)):
            wait_until(self._uses_all_edges, 30)
            time.sleep(5)  # TCP measures the new round trip
            if name == "partition":
                return self._measure_partition()
            if name == "detectors":
                return self._measure_detector_changes()
            return self._measure_steady_state(name, duration_s)

    def _measure_steady_state(self, name: str, duration_s: float) -> dict:
        server = psutil.Process(self._deployment.processes.get_process(self._hub).pid)
        # The other child is a fork server, which sleeps.
        children = server.children(recursive=True)
        first, cpu_s = self._get_status(), -sum(sum(x.cpu_times()[:2]) for x in children)
        end = time.time() + duration_s
        figures = self._sample_inputs(lambda: time.time() > end)
        last = self._get_status()
        cpu_s += sum(sum(x.cpu_times()[:2]) for x in children)
        self.step_ranges[name] = steps = range(first["step"], last["step"] - MAX_STALENESS)
        sent_bytes = last["peer_bytes_sent"] - first["peer_bytes_sent"]
        return figures | {
            "hub_cpu_ms_per_step": round(1e3 * cpu_s / len(steps), 1),
            "hub_update_share": round(
                (last["update_count"] - first["update_count"]) / (last["step"] - first["step"]), 3
            ),
            "hub_bytes_per_s": round(sent_bytes / duration_s),
            "hub_problems": sorted({item["code"] for item in last["problem_details"]}),
        }

    def _measure_partition(self) -> dict:
        with self._network.partition_sites([self._hub]):
            time.sleep(PARTITION_S)
        start = time.time()
        has_returned = wait_until(self._uses_all_edges, 120)
        return {"all_edges_in_use_after_s": round(time.time() - start, 1) if has_returned else None}

    def _measure_detector_changes(self) -> dict:
        log_path = self._deployment.processes.get_log_path(self._hub)
        previous_count = log_path.read_text().count("neighbor disconnected")
        with ThreadPoolExecutor(1) as executor:
            change = executor.submit(self._change_detectors)
            figures = self._sample_inputs(change.done)
            change.result()
        closed_count = log_path.read_text().count("neighbor disconnected") - previous_count
        with SiteClient(self._leaves[0]) as client:
            hub_status = client.send_request("/v1/status")[1]["neighbors"][HUB_ID]
        return figures | {
            "closed_connections": closed_count,
            "hub_revision_at_a_leaf": hub_status["manifest_revision"],
        }

    def _change_detectors(self) -> None:
        hub, manifest_path = self._hub, self._directory / "region" / "region.toml"
        *kept_ids, _ = hub.detectors
        points, path = self._topology.coordinates, self._directory / "detectors.csv"
        rows = [(key, *points[key]) for key in kept_ids] + [("added", *points[kept_ids[0]])]
        write_table(path, "detector_id,latitude,longitude", rows)
        run_command(*SPLITCAST, "site", "update", hub.directory, "--detectors", path)
        time.sleep(10)
        links_path = self._directory / "links.csv"
        write_table(
            links_path, "from_detector,to_detector,distance_m", [(kept_ids[0], "added", 200)]
        )
        card_path = Path(hub.directory, "card.toml")
        run_command(*SPLITCAST, "region", "add", manifest_path, card_path, "--links", links_path)
        run_command(*SPLITCAST, "site", "join", hub.directory, manifest_path, "--yes")
        time.sleep(15)

    def _sample_inputs(self, is_finished) -> dict:
        """Return the shares of the responses that have used each neighbor."""
        hub_uses, leaf_uses, counts = Counter(), Counter(), Counter()
        while not is_finished():
            for leaf in random.sample(self._leaves, min(5, len(self._leaves))):
                counts[leaf.site_id] += 1
                leaf_uses[leaf.site_id] += len(self._list_used_neighbors(leaf))
                time.sleep(random.uniform(0, 2 * SAMPLE_PERIOD_S))
            counts[HUB_ID] += 1
            hub_uses.update(self._list_used_neighbors(self._hub))
        hub_count = counts.pop(HUB_ID)
        hub_shares = [hub_uses[leaf.site_id] / hub_count for leaf in self._leaves]
        return {
            "fresh_at_hub": round(float(np.mean(hub_shares)), 4),
            "fresh_at_hub_worst_edge": round(min(hub_shares), 3),
            "fresh_at_leaves": round(leaf_uses.total() / counts.total(), 4),
            "fresh_at_worst_leaf": round(min(leaf_uses[key] / counts[key] for key in counts), 3),
        }

    def _list_used_neighbors(self, site: Site) -> list[str]:
        path = f"/v1/forecast?detectors={site.detectors[0]}"
        status, body = self._clients[site.site_id].send_request(path)
        tags = body["neighbor_steps"] if status == 200 else {}
        self.stale_input_count += sum(abs(body["step"] - x) > MAX_STALENESS for x in tags.values())
        return list(tags)

    def _uses_all_edges(self) -> bool:
        return len(self._list_used_neighbors(self._hub)) == len(self._leaves) and all(
            self._list_used_neighbors(leaf) for leaf in self._leaves
        )

    def _get_status(self) -> dict:
        with SiteClient(self._hub) as client:
            return client.send_request("/v1/status")[1]


def check_logs(sites: list[Site], parameters: RegionParameters, benchmark, results) -> int:
    """Add each phase's batch rates to `results`. Return the gradients that were applied twice."""
    with ThreadPoolExecutor(4) as executor:
        logs = list(executor.map(read_saved_steps, sites))
    for name, steps in benchmark.step_ranges.items():
        window = BatchWindow(parameters, steps)
        rates = [
            list(window.compute_edge_rates(log, site.neighbors).values())
            for site, log in zip(sites, logs, strict=True)
        ]
        for end, values in (("hub", rates[0]), ("leaves", [item[0] for item in rates[1:]])):
            results[name][f"batches_per_min_at_{end}"] = round(float(np.mean(values)), 1)
            results[name][f"batches_per_min_at_{end}_worst_edge"] = round(min(values), 1)
    gradients = [[item for entry in log for item in entry.gradients] for log in logs]
    return sum(len(items) - len(set(items)) for items in gradients)


@click.command(help=__doc__, context_settings={"show_default": True})
@click.argument("directory", type=click.Path(resolve_path=True, path_type=Path))
@click.argument("phases", nargs=-1)
@click.option("--neighbors", "leaf_count", default=150, type=click.IntRange(1, 999))
@click.option("--detectors", "hub_detector_count", default=300, help="Of the hub.")
@click.option("--budget", default=50_000, help="Bytes per second and site.")
@click.option("--duration", "duration_s", default=130.0, type=click.FloatRange(70), help="Seconds.")
def main(directory, phases, leaf_count, hub_detector_count, budget, duration_s) -> None:
    if directory.exists():
        raise click.UsageError(f"{directory} already exists; choose a new directory")
    if not enter_namespaces():
        raise click.UsageError("network namespaces need root, unshare, nsenter, ip and nft")
    directory.mkdir(parents=True)
    topology, end = generate_star(leaf_count, hub_detector_count), int(time.time()) // 60 * 60
    manifest = build_manifest(topology, RegionParameters(region_id="hub", seed=0, created_at=end))
    traffic = {x: SiteTraffic(y, x) for x, y in extract_site_manifests(manifest).items()}
    write_topology(directory / "topology", topology)
    write_history(directory / "history.npz", traffic, end)
    options = ["--topology", directory / "topology", "--readings", directory / "history.npz"]
    options += ["--time-zone", "UTC", "--history-days", HISTORY_DAYS, "--peer-budget", budget]
    options += ["--plain-http", "--hosts", ",".join(list_site_addresses(leaf_count + 1))]
    region, record = create_region(directory / "region", *options), directory / "record"
    write_region(record, region)
    network, results, stopped = Network(region.sites), {}, threading.Event()
    with ExitStack() as stack:
        stack.enter_context(run_service(capture.__name__, record, record / KEY_LOG_FILE))
        processes = stack.enter_context(SiteProcesses(record, network))
        for site in region.sites:
            processes.start_sites([site])
            time.sleep(0.2)
        deployment = Deployment(region, record, processes, network, {})
        if pending := deployment.wait_until_serving(START_TIMEOUT_S):
            raise click.ClickException(f"site {pending[0].site_id} did not start")
        stack.callback(stopped.set)
        threading.Thread(target=feed_sites, args=(region.sites, traffic, end, stopped)).start()
        benchmark = HubBenchmark(deployment, topology, directory)
        wait_until(lambda: request_forecast(region.sites[0])[1].get("mode") == "joint", 60)
        time.sleep(2 * SET_LENGTH * region.step_period_s)  # embeddings travel a set ahead
        for name in phases or ("100", "300:0.01", "detectors", "partition"):
            results[name] = benchmark.run_phase(name, duration_s)
            print(name, json.dumps(results[name]), file=sys.stderr, flush=True)

    parameters = read_manifest(directory / "region" / "region.toml").parameters
    violations = {"P2": check_logs(region.sites, parameters, benchmark, results)}
    violations["P4"] = benchmark.stale_input_count
    with np.load(record / capture.PACKETS_FILE) as packets:
        findings, peaks = check_bandwidth(packets, budget, [])
    captured = json.loads((record / capture.FINDINGS_FILE).read_text())
    for finding in [*map(asdict, findings), *captured]:
        key = finding["promise"]
        violations[key] = violations.get(key, 0) + finding["violation_count"]
    print(json.dumps(results | {"peak_bytes": peaks["run"], "violations": violations}))
    sys.exit(any(violations.values()))


if __name__ == "__main__":
    main()
