"""Run a synthetic region on this machine under the reference load, and report the service level.

Exits with status 0 whenever the figures were measured, whether or not they meet their limits.
"""

import json
import os
import signal
import time
from contextlib import ExitStack
from pathlib import Path

import click

from benchmarks.load_generator.options import add_workload_options
from benchmarks.reference_load.deployment import (
    create_region,
    create_run_directory,
    move_processes,
    run_splitcast,
    wait_until_joint,
)
from benchmarks.reference_load.measurement import RECOVERY_S, SURGE_S, measure_region
from benchmarks.reference_load.report import format_summary, format_table, meets_service_level
from splitcast.cli.cluster import parse_cpu_list
from verification.load_generator.runner import Workload, build_generator


@click.command(help=__doc__, context_settings={"show_default": True})
@click.option("--sites", "site_count", default=400, help="Size of a new region.")
@click.option("--region", "directory", type=Path, help="Region to reuse, or to create and keep.")
@click.option("--base-port", default=20000, help="First port of a new region.")
@click.option("--https", is_flag=True, help="Serve the API of a new region over HTTPS.")
@click.option("--uneven", is_flag=True, help="Give a new region hubs, leaves and large sites.")
@click.option(
    "--restart", "restart_fraction", default=0.0, help="Fraction of sites to kill under load."
)
@click.option(
    "--surge",
    "surge_factor",
    default=1.0,
    help=f"Multiple of the rate for {SURGE_S:g} s, until {RECOVERY_S:g} s before the load.",
)
@click.option("--site-cpus", type=parse_cpu_list, metavar="LIST", help="Default: the other CPUs.")
@click.option(
    "--client-cpus", type=parse_cpu_list, metavar="LIST", help="Default: the last quarter."
)
@click.option(
    "--start-cpus", type=parse_cpu_list, metavar="LIST", help="Until all sites are joint."
)
@click.option("--warmup", "warmup_s", default=10.0, help="Seconds for the feed to catch up.")
@click.option("--idle", "idle_s", default=10.0, help="Seconds measured without requests.")
@click.option("--record", "record_directory", type=Path, help="New directory for the record.")
@click.option("--json", "prints_json", is_flag=True, help="Print JSON instead of the table.")
@add_workload_options
def main(
    site_count,
    directory,
    base_port,
    https,
    uneven,
    restart_fraction,
    surge_factor,
    site_cpus,
    client_cpus,
    start_cpus,
    warmup_s,
    idle_s,
    record_directory,
    prints_json,
    **workload_fields,
) -> None:
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    if record_directory and record_directory.exists():
        raise click.UsageError(f"--record {record_directory} already exists")
    workload = Workload(**workload_fields)
    cpus = sorted(os.sched_getaffinity(0))
    free_cpus = [cpu for cpu in cpus if cpu not in (site_cpus or [])] or cpus
    client_cpus = client_cpus or free_cpus[-max(1, len(cpus) // 4) :]
    site_cpus = site_cpus or [cpu for cpu in cpus if cpu not in client_cpus] or cpus
    os.sched_setaffinity(0, client_cpus)
    build_generator()
    figures = {"rate": workload.rate, "site_cpu_count": len(site_cpus)}
    with ExitStack() as stack:
        directory, log_path = stack.enter_context(create_run_directory(directory))
        if not (directory / "region.toml").exists():
            options = ["--sites", site_count, "--base-port", base_port, "--seed", workload.seed]
            options += ["--https"] if https else []
            options += ["--uneven"] if uneven else []
            figures["creation_s"] = create_region(
                directory, options, start_cpus or site_cpus + client_cpus, log_path
            )
        arguments = ["cluster", "up", directory, *([] if restart_fraction else ["--no-restart"])]
        supervisor = stack.enter_context(
            run_splitcast(arguments, start_cpus or site_cpus, log_path)
        )
        region, figures["all_joint_s"] = wait_until_joint(directory, supervisor, log_path)
        move_processes(supervisor, site_cpus)
        feed = stack.enter_context(run_splitcast(["feed", directory], client_cpus, log_path))
        time.sleep(warmup_s)
        record_directory = record_directory or log_path.with_name("record")
        figures |= measure_region(
            region, workload, idle_s, site_cpus, record_directory, restart_fraction, surge_factor
        )
        if feed.poll() is not None:
            raise click.ClickException(f"the feed exited: {log_path.read_text()}")
    figures |= {"site_count": len(region.sites), "service_level_met": meets_service_level(figures)}
    print(json.dumps(figures) if prints_json else format_table(figures))
    print(format_summary(figures))


if __name__ == "__main__":
    main()
