"""Measure the CPU time that a site's post, its screening and its new forecasts add to a minute.

python -m benchmarks.minute_burst --sites 50 --cpus 1

`splitcast feed` posts to all sites at the start of each minute. The burst is the CPU time of a
site's processes in the first BURST_S of a minute, less that of an equally long span of the rest.
Work that has only moved to another time of the minute still shows in the figure for the minute.
"""

import os
import time
from pathlib import Path

import click
import numpy as np
import psutil

from benchmarks.reference_load import deployment
from benchmarks.worker_restart import list_processes

MINUTE_S, BURST_S = 60, 6
LEAD_S = 0.2  # by which each sample precedes its second, so that no post falls before the first
CPUCLOCK_SCHED = 2
MIN_WARM_UP_S = 25  # for the feed to catch up, and for the start's deferred work


def read_cpu_ms(processes: list[psutil.Process]) -> float:
    """Return the mean CPU time. The clock id is that of clock_getcpuclockid, with ns resolution."""
    return 1e3 * np.mean([time.clock_gettime(~x.pid << 3 | CPUCLOCK_SCHED) for x in processes])


def sample_cpu_ms(groups: list[list[psutil.Process]], wall_time: float) -> np.ndarray:
    time.sleep(max(wall_time - LEAD_S - time.time(), 0))
    return np.array(list(map(read_cpu_ms, groups)))


@click.command(context_settings={"show_default": True})
@click.option("--sites", "site_count", default=50)
@click.option("--cpus", "cpu_count", default=1, help="For the sites. The feed gets the others.")
@click.option("--region", "region_directory", type=Path, help="To reuse, or to create and keep.")
@click.option("--base-port", default=20000)
@click.option("--minutes", "minute_count", default=8, help="8 minutes are 15 sets of batches.")
def main(site_count, cpu_count, region_directory, base_port, minute_count):
    cpus = sorted(os.sched_getaffinity(0))
    site_cpus, feed_cpus = cpus[:cpu_count], cpus[cpu_count:] or cpus
    with deployment.create_run_directory(region_directory) as (directory, log_path):
        if not directory.exists():
            options = ["--sites", site_count, "--base-port", base_port]
            deployment.create_region(directory, options, cpus, log_path)
        with deployment.run_splitcast(["cluster", "up", directory], cpus, log_path) as supervisor:
            region, _ = deployment.wait_until_joint(directory, supervisor, log_path)
            with deployment.run_synthetic_feed(directory, feed_cpus, log_path):
                deployment.move_processes(supervisor, site_cpus)
                servers = [psutil.Process(site.pid) for site in region.sites]
                groups = [list_processes(servers), servers]
                start = -(-(time.time() + MIN_WARM_UP_S) // MINUTE_S) * MINUTE_S
                previous, rows = sample_cpu_ms(groups, start), []
                for minute in start + MINUTE_S * np.arange(minute_count):
                    middle, end = (sample_cpu_ms(groups, minute + x) for x in (BURST_S, MINUTE_S))
                    burst = middle - previous - (end - middle) * BURST_S / (MINUTE_S - BURST_S)
                    rows.append([*burst, *(end - previous)])
                    click.echo(
                        f"{time.strftime('%H:%M', time.gmtime(minute))} {format_row(rows[-1])}"
                    )
                    previous = end
                processes = [process for group in groups for process in group]
                pss_mb = sum(x.memory_full_info().pss for x in processes) / len(servers) / 1e6
    click.echo(f"mean  {format_row(np.mean(rows, axis=0))}; {pss_mb:.1f} MB of PSS per site")


def format_row(row) -> str:
    template = (
        "burst: worker {:.1f} ms, server {:.1f} ms; minute: worker {:.0f} ms, server {:.0f} ms"
    )
    return template.format(*row)


if __name__ == "__main__":
    main()
