"""Measure the bytes that sites write to a block device, and their updates on a slow one.

python -m benchmarks.disk_load --sites 8 --disk-sites 1 --flush-ms 0 --duration 1200
python -m benchmarks.disk_load --sites 4 --flush-ms 150
"""

import os
import shutil
import time
from contextlib import ExitStack

import click

from benchmarks.disk_load.device import DeviceState, mount_disk
from benchmarks.reference_load import deployment
from verification.client import SiteClient
from verification.harness.commands import run_command
from verification.region import Site

SAMPLE_PERIOD_S = 0.07  # no divisor of the step period


def read_counters(clients: list[SiteClient], device: DeviceState) -> tuple[float, ...]:
    statuses = [client.send_request("/v1/status")[1] for client in clients]
    return (
        time.monotonic(),
        device.written_bytes,
        device.flush_count,
        sum(status["gradients_applied"] for status in statuses),
        *(status["update_count"] for status in statuses),
    )


def measure_fresh_share(sites: list[Site], clients: list[SiteClient], duration_s: float) -> float:
    """Return the share of the neighbors that forecasts use. A failed request uses none."""
    end, used_count, neighbor_count = time.monotonic() + duration_s, 0, 0
    while time.monotonic() < end:
        for site, client in zip(sites, clients, strict=True):
            status, reply = client.send_request(f"/v1/forecast?detectors={site.detectors[0]}")
            used_count += len(reply["neighbor_steps"]) if status == 200 else 0
            neighbor_count += len(site.neighbors)
        time.sleep(SAMPLE_PERIOD_S)
    return used_count / max(neighbor_count, 1)


@click.command(context_settings={"show_default": True})
@click.option("--sites", "site_count", default=4)
@click.option("--disk-sites", "disk_site_count", type=int, help="Sites on the disk. Default: all.")
@click.option("--flush-ms", default=150.0)
@click.option("--warmup", "warmup_s", default=20.0, help="Seconds.")
@click.option("--duration", "duration_s", default=120.0, help="Seconds.")
@click.option("--disk-mb", default=1024)
@click.option("--base-port", default=20000)
@click.argument("region_options", nargs=-1)
def main(
    site_count, disk_site_count, flush_ms, warmup_s, duration_s, disk_mb, base_port, region_options
):
    """Run a fed region with some sites on one disk. REGION_OPTIONS are for `region create`."""
    cpus = sorted(os.sched_getaffinity(0))
    with ExitStack() as stack:
        directory, log_path = stack.enter_context(deployment.create_run_directory(None))
        options = ["--sites", site_count, "--base-port", base_port, *region_options]
        deployment.create_region(directory, options, cpus, log_path)
        disk_directory = directory.with_name("disk")
        device = stack.enter_context(mount_disk(disk_directory, disk_mb << 20))
        paths = sorted((directory / "sites").iterdir())[:disk_site_count]
        for path in paths:
            copy = shutil.copytree(path, disk_directory / path.name)
            run_command("mount", "--no-mtab", "--bind", copy, path)
            stack.callback(run_command, "umount", "--no-mtab", path)
        run_command("sync", "--file-system", disk_directory)
        command = ["cluster", "up", directory]
        supervisor = stack.enter_context(deployment.run_splitcast(command, cpus, log_path))
        region, _ = deployment.wait_until_joint(directory, supervisor, log_path)
        stack.enter_context(deployment.run_synthetic_feed(directory, cpus, log_path))
        sites = [site for site in region.sites if site.site_id in {path.name for path in paths}]
        clients = [stack.enter_context(SiteClient(site)) for site in sites]

        device.flush_s = flush_ms / 1000
        stack.callback(setattr, device, "flush_s", 0)
        time.sleep(warmup_s)
        initial = read_counters(clients, device)
        fresh_share = measure_fresh_share(sites, clients, duration_s)
        elapsed_s, written_bytes, flush_count, gradient_count, *update_counts = (
            end - start for start, end in zip(initial, read_counters(clients, device), strict=True)
        )
    step_count, edge_count = 2 * elapsed_s, sum(len(site.neighbors) for site in sites)
    click.echo(
        f"updates kept: {', '.join(f'{count / step_count:.1%}' for count in update_counts)}; "
        f"fresh inputs: {fresh_share:.1%}; "
        f"gradients per edge and step: {gradient_count / max(edge_count, 1) / step_count:.2f}; "
        f"flushes per site and step: {flush_count / len(sites) / step_count:.2f}; "
        f"written per site and day: {written_bytes / len(sites) / elapsed_s * 86_400 / 1e9:.2f} GB"
    )


if __name__ == "__main__":
    main()
