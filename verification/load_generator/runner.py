"""Compile the load generator, plan its workload and run its processes."""

import hashlib
import json
import math
import os
import socket
import subprocess
import zlib
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass, replace
from functools import cached_property
from pathlib import Path
from urllib.parse import quote, urlsplit

import numpy as np

from verification.clock import OFFSET_US
from verification.record import write_region
from verification.region import Region

SOURCE_DIRECTORY = Path(__file__).parent
BUILD_DIRECTORY = SOURCE_DIRECTORY.parents[1] / "build" / "load_generator"
RATE_PER_PROCESS = 12_500
MAX_DEFAULT_PROCESS_COUNT = 8
WHOLE_SITE_CONNECTION_COUNT = 16  # per large site and process


@dataclass(frozen=True)
class Workload:
    """Rates and counts are totals over the processes of one machine."""

    rate: float = 20_000.0
    duration_s: float = 60.0
    zipf_exponent: float = 0.99  # 0 is uniform
    subset_fraction: float = 0.5  # requests for 1 to 5 random detectors
    connection_count: int = 4000
    churn_fraction: float = 0.0  # requests that open a new connection
    burst_size: int = 0  # additional requests at the top of each minute
    burst_window_s: float = 0.1
    timeout_s: float = 2.0
    process_count: int = 0  # 0 is one per RATE_PER_PROCESS, from 2 to 8
    seed: int = 0  # selects the popularity ranking, so all machines of a run need the same one
    start_at: float = 0.0  # Unix time; 0 starts as soon as the connections are open
    name: str = "0"  # distinguishes the generator machines of a run
    first_process_index: int = 0  # distinguishes the workloads of one machine

    def get_process_count(self) -> int:
        default_count = min(math.ceil(self.rate / RATE_PER_PROCESS), MAX_DEFAULT_PROCESS_COUNT)
        return self.process_count or max(2, default_count)


@dataclass(frozen=True)
class SiteLoad:
    """One site's part of a workload."""

    weight: float  # its fraction of the requests
    connection_count: float
    subset_fraction: float
    # A large site's whole-site requests have their own processes, since checking one response
    # takes milliseconds, by which it would delay all other requests of its process.
    is_large: bool = False
    # A detector that is added or retired during the run. No subset has it, and the record states
    # whether a whole-site response had it.
    optional_detector: str = ""


def build_generator() -> Path:
    """Return the executable for the current sources. Needs C++20, OpenSSL and Linux 5.11."""
    sources = b"".join(path.read_bytes() for path in sorted(SOURCE_DIRECTORY.glob("*.?pp")))
    executable = BUILD_DIRECTORY / hashlib.sha256(sources).hexdigest()[:16]
    if not executable.exists():
        BUILD_DIRECTORY.mkdir(parents=True, exist_ok=True)
        output = executable.with_suffix(f".{os.getpid()}")
        flags = ["-std=c++20", "-O2", "-Wall", "-Wextra", "-pthread", "-lssl", "-lcrypto"]
        subprocess.run(["c++", SOURCE_DIRECTORY / "main.cpp", "-o", output, *flags], check=True)
        output.replace(executable)
    return executable


def get_site_weights(site_count: int, workload: Workload) -> np.ndarray:
    ranks = np.random.default_rng(workload.seed).permutation(site_count) + 1.0
    weights = ranks**-workload.zipf_exponent
    return weights / weights.sum()


def plan_site_loads(site_count: int, workload: Workload) -> list[SiteLoad]:
    """Spread half of the connections evenly, and half by popularity."""
    return [
        SiteLoad(
            weight,
            workload.connection_count * (weight + 1 / site_count) / 2,
            workload.subset_fraction,
        )
        for weight in get_site_weights(site_count, workload).tolist()
    ]


def split_site_loads(loads: list[SiteLoad], process_count: int) -> list[list[SiteLoad]]:
    """Return the loads of each process. Their weights remain fractions of all requests."""
    whole_site_process_count = math.ceil(process_count / 4)
    common_loads, whole_site_loads = [], []
    for load in loads:
        whole_site_weight = load.weight * (1 - load.subset_fraction) * load.is_large
        common_loads.append(
            replace(
                load,
                weight=(load.weight - whole_site_weight) / process_count,
                connection_count=load.connection_count / process_count,
                subset_fraction=1.0 if load.is_large else load.subset_fraction,
            )
        )
        whole_site_loads.append(
            replace(
                load,
                weight=whole_site_weight / whole_site_process_count,
                connection_count=WHOLE_SITE_CONNECTION_COUNT,
                subset_fraction=0.0,
            )
        )
    whole_site_process_count *= any(load.weight for load in whole_site_loads)
    return [common_loads] * process_count + [whole_site_loads] * whole_site_process_count


def format_plan(
    region: Region, workload: Workload, loads: list[SiteLoad], record_path: Path
) -> str:
    """Return one process's loads in the format of read_plan in plan.hpp."""
    share = sum(load.weight for load in loads)
    fields = [str(record_path), workload.rate * share, workload.duration_s, workload.start_at]
    fields += [workload.timeout_s, workload.churn_fraction]
    fields += [workload.burst_size * share, workload.burst_window_s, OFFSET_US]
    fields += [zlib.crc32(record_path.name.encode(), workload.seed), len(region.sites)]
    for site, load in zip(region.sites, loads, strict=True):
        urls = [urlsplit(replica.url) for replica in site.replicas or [site]]
        pool_size = max(2, round(load.connection_count / len(urls))) if load.weight else 0
        fields += [site.site_id, site.read_token, load.weight, load.subset_fraction]
        fields += [load.optional_detector, pool_size, len(urls)]
        for url in urls:
            fields += [socket.gethostbyname(url.hostname), url.port, int(url.scheme == "https")]
        detectors = [key for key in site.detectors if key != load.optional_detector]
        url_encoded_detectors = [quote(detector, safe="") for detector in detectors]
        for strings in (site.neighbors, detectors, url_encoded_detectors):
            fields += [len(strings), *strings]
    return " ".join(json.dumps(field, ensure_ascii=False) for field in fields) + "\n"


@dataclass(frozen=True)
class RunningLoad:
    processes: list[subprocess.Popen]

    @cached_property
    def _summaries(self) -> list[dict]:
        outputs = [process.stdout.read() for process in self.processes]
        for process in self.processes:
            if process.wait():
                raise RuntimeError(f"load generator exited with status {process.returncode}")
        return list(map(json.loads, outputs))

    def wait_for_connection_counts(self) -> list[int]:
        """Wait for the end of the run. Return a lower bound of each site's open connections."""
        counts = [summary["min_connection_counts"] for summary in self._summaries]
        return np.sum(counts, axis=0).tolist()

    def wait_for_summary(self) -> dict[str, float]:
        """Wait for the end of the run. Return figures that show whether the generator kept up."""
        summaries = self._summaries
        request_count = sum(summary["request_count"] for summary in summaries)
        late_count = sum(summary["late_count"] for summary in summaries)
        return {
            "request_count": request_count,
            "late_fraction": late_count / max(1, request_count),  # submitted over 1 ms late
            "cpu_utilization": max(summary["cpu_utilization"] for summary in summaries),
        }


@contextmanager
def generate_load(
    region: Region, workload: Workload, record_directory: Path, loads: list[SiteLoad] | None = None
) -> Iterator[RunningLoad]:
    """Enter once requests are being sent. Leaving ends the run early, with a complete record."""
    executable = build_generator()
    write_region(record_directory, region)
    loads = loads or plan_site_loads(len(region.sites), workload)
    with ExitStack() as stack:
        processes = []
        for index, process_loads in enumerate(
            split_site_loads(loads, workload.get_process_count()), workload.first_process_index
        ):
            process = stack.enter_context(
                subprocess.Popen(
                    [executable], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
                )
            )
            record_path = record_directory / f"requests-{workload.name}-{index}.bin"
            stack.callback(process.terminate)
            process.stdin.write(format_plan(region, workload, process_loads, record_path))
            process.stdin.flush()
            processes.append(process)
        if not all(process.stdout.readline() for process in processes):
            raise RuntimeError("load generator exited before its first request")
        for process in processes:
            process.stdin.close()
        yield RunningLoad(processes)
