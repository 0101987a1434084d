"""Kill the worker of every site, and time until all sites have been joint again.

python -m benchmarks.worker_restart --sites 400 --cpus 8
"""

import os
import time
from pathlib import Path

import click
import psutil

from benchmarks.reference_load import deployment

EXPIRY_S = 2.0  # until then, a server may answer with its killed worker's last joint forecast


def list_processes(servers: list[psutil.Process]) -> list[psutil.Process]:
    pids = {server.pid for server in servers}
    return [item for item in psutil.process_iter(["ppid"]) if item.info["ppid"] in pids]


def describe_processes(servers: list[psutil.Process]) -> str:
    workers = list_processes(servers)
    pss_mb = sum(item.memory_full_info().pss for item in (*servers, *workers)) / len(servers) / 1e6
    cpu_s = sum(sum(item.cpu_times()[:2]) for item in workers) / len(servers)
    return f"{pss_mb:.1f} MB of PSS per site, {cpu_s:.2f} s of CPU time per worker"


@click.command(context_settings={"show_default": True})
@click.option("--sites", "site_count", default=400)
@click.option("--cpus", "cpu_count", default=8, help="For the sites.")
@click.option("--region", "region_directory", type=Path, help="To reuse, or to create and keep.")
@click.option("--base-port", default=20000)
@click.option("--rounds", "round_count", default=3)
def main(site_count, cpu_count, region_directory, base_port, round_count):
    cpus = sorted(os.sched_getaffinity(0))
    with deployment.create_run_directory(region_directory) as (directory, log_path):
        if not directory.exists():
            options = ["--sites", site_count, "--base-port", base_port]
            deployment.create_region(directory, options, cpus, log_path)
        command = ["cluster", "up", directory]
        with deployment.run_splitcast(command, cpus[-cpu_count:], log_path) as supervisor:
            region, start_s = deployment.wait_until_joint(directory, supervisor, log_path)
            servers = [psutil.Process(site.pid) for site in region.sites]
            click.echo(f"start: joint after {start_s or 0:.1f} s; {describe_processes(servers)}")
            for _ in range(round_count):
                time.sleep(10)  # a server delays the successor of a worker that ended early
                for worker in list_processes(servers):
                    worker.kill()
                time.sleep(EXPIRY_S)
                _, elapsed_s = deployment.wait_until_joint(directory, supervisor, log_path)
                result = f"after {EXPIRY_S + elapsed_s:.1f} s" if elapsed_s else "never"
                click.echo(f"workers killed: joint {result}; {describe_processes(servers)}")


if __name__ == "__main__":
    main()
