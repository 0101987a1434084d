"""Compile the load generator, plan its workload and run its processes."""

import hashlib
import json
import os
import socket
import subprocess
import zlib
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path
from urllib.parse import quote, urlsplit

import numpy as np

from verification.clock import OFFSET_US
from verification.record import write_region
from verification.region import Region

SOURCE_DIRECTORY = Path(__file__).parent
BUILD_DIRECTORY = SOURCE_DIRECTORY.parents[1] / "build" / "load_generator"


@dataclass(frozen=True)
class Workload:
    """Rates and counts are totals over the process_count processes of one machine."""

    rate: float = 20_000.0
    duration_s: float = 60.0
    zipf_exponent: float = 0.99  # 0 is uniform
    subset_fraction: float = 0.5  # requests for 1 to 5 random detectors
    connection_count: int = 4000
    churn_fraction: float = 0.0  # requests that open a new connection
    burst_size: int = 0  # additional requests at the top of each minute
    burst_window_s: float = 0.1
    timeout_s: float = 2.0
    process_count: int = 2
    seed: int = 0  # selects the popularity ranking, so all machines of a run need the same one
    start_at: float = 0.0  # Unix time; 0 starts as soon as the connections are open
    name: str = "0"  # distinguishes the generator machines of a run


def build_generator() -> Path:
    """Return the executable for the current sources. Needs a C++20 compiler and OpenSSL."""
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


def format_plan(region: Region, workload: Workload, record_path: Path) -> str:
    """Return one process's share of workload in the format of read_plan in plan.hpp."""
    share = 1 / workload.process_count
    fields = [str(record_path), workload.rate * share, workload.duration_s, workload.start_at]
    fields += [workload.timeout_s, workload.subset_fraction, workload.churn_fraction]
    fields += [workload.burst_size * share, workload.burst_window_s, OFFSET_US]
    fields += [zlib.crc32(record_path.name.encode(), workload.seed), len(region.sites)]
    weights = get_site_weights(len(region.sites), workload)
    for site, weight in zip(region.sites, weights.tolist(), strict=True):
        urls = [urlsplit(replica.url) for replica in site.replicas or [site]]
        # Half of the connections are spread evenly, and half by popularity.
        connection_count = workload.connection_count * share * (weight + 1 / len(weights)) / 2
        fields += [site.site_id, site.read_token, weight]
        fields += [max(2, round(connection_count / len(urls))), len(urls)]
        for url in urls:
            fields += [socket.gethostbyname(url.hostname), url.port, int(url.scheme == "https")]
        url_encoded_detectors = [quote(detector, safe="") for detector in site.detectors]
        for strings in (site.neighbors, site.detectors, url_encoded_detectors):
            fields += [len(strings), *strings]
    return " ".join(json.dumps(field, ensure_ascii=False) for field in fields) + "\n"


@dataclass(frozen=True)
class RunningLoad:
    processes: list[subprocess.Popen]

    def wait_for_summary(self) -> dict[str, float]:
        """Wait for the end of the run. Return figures that show whether the generator kept up."""
        for process in self.processes:
            if process.wait():
                raise RuntimeError(f"load generator exited with status {process.returncode}")
        summaries = [json.loads(process.stdout.read()) for process in self.processes]
        request_count = sum(summary["request_count"] for summary in summaries)
        late_count = sum(summary["late_count"] for summary in summaries)
        return {
            "request_count": request_count,
            "late_fraction": late_count / max(1, request_count),  # submitted over 1 ms late
            "cpu_utilization": max(summary["cpu_utilization"] for summary in summaries),
        }


@contextmanager
def generate_load(
    region: Region, workload: Workload, record_directory: Path
) -> Iterator[RunningLoad]:
    """Enter once requests are being sent. Leaving ends the run early, with a complete record."""
    executable = build_generator()
    write_region(record_directory, region)
    with ExitStack() as stack:
        processes = []
        for index in range(workload.process_count):
            process = stack.enter_context(
                subprocess.Popen(
                    [executable], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
                )
            )
            stack.callback(process.wait)
            record_path = record_directory / f"requests-{workload.name}-{index}.bin"
            with process.stdin:
                process.stdin.write(format_plan(region, workload, record_path))
            processes.append(process)
        for process in processes:
            stack.callback(process.terminate)
        if not all(process.stdout.readline() for process in processes):
            raise RuntimeError("load generator exited before its first request")
        yield RunningLoad(processes)
