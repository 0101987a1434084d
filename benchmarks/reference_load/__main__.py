"""Run a synthetic region on this machine under a load, and report the service level.

With --national, the defaults are 250 requests/s per site for 120 s, and a --size of sites / 400.

Exits with status 0 whenever the figures were measured, whether or not they meet their limits.
"""

import json
import os
import signal
import time
from contextlib import ExitStack
from dataclasses import replace
from pathlib import Path

import click
from click.core import ParameterSource

from benchmarks.load_generator.options import add_workload_options
from benchmarks.reference_load.deployment import (
    JOINT_TIMEOUT_S,
    create_region,
    create_run_directory,
    move_processes,
    read_last_log_lines,
    run_splitcast,
    run_synthetic_feed,
    wait_until_joint,
)
from benchmarks.reference_load.measurement import RECOVERY_S, SURGE_S, measure_region
from benchmarks.reference_load.national import layout as national
from benchmarks.reference_load.national.region import prepare_region
from benchmarks.reference_load.national.scenario import NationalScenario
from benchmarks.reference_load.report import format_summary, format_table, meets_service_level
from splitcast.cli.cluster import parse_cpu_list
from verification.load_generator.runner import Workload, build_generator

NATIONAL_DURATION_S = 120.0
NATIONAL_OPTIONS = {
    "size": "--size",
    "hub_post_count": "--hub-posts",
    "has_road_posts": "--road-posts",
}


def is_default(name: str) -> bool:
    return click.get_current_context().get_parameter_source(name) == ParameterSource.DEFAULT


def validate_options(is_national: bool, site_count: int, uneven: bool) -> None:
    if is_national and (uneven or site_count < national.MIN_SITE_COUNT):
        raise click.UsageError(
            f"--national needs at least {national.MIN_SITE_COUNT} --sites, and no --uneven"
        )
    for name, flag in NATIONAL_OPTIONS.items():
        if not (is_national or is_default(name)):
            raise click.UsageError(f"{flag} needs --national")


def apply_national_defaults(workload: Workload, scale: float) -> Workload:
    defaults = {
        "rate": national.FULL_RATE * scale,
        "duration_s": NATIONAL_DURATION_S,
        "connection_count": round(workload.connection_count * scale),
    }
    return replace(workload, **{key: value for key, value in defaults.items() if is_default(key)})


@click.command(help=__doc__, context_settings={"show_default": True})
@click.option("--sites", "site_count", default=400, help="Size of a new region.")
@click.option("--national", "is_national", is_flag=True, help="Run the national load, over HTTPS.")
@click.option(
    "--size",
    type=click.FloatRange(0, min_open=True),
    help="With --national: the factor on the detectors of the hub and the cities.",
)
@click.option(
    "--hub-posts",
    "hub_post_count",
    type=click.IntRange(1),
    default=national.HUB_POST_COUNT,
    help="With --national: the posts per minute that the hub's feed comes in.",
)
@click.option(
    "--road-posts",
    "has_road_posts",
    is_flag=True,
    help="With --national: give each post of the hub one road segment, which is easier.",
)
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
@click.option(
    "--start-timeout", "start_timeout_s", default=JOINT_TIMEOUT_S, help="Seconds to become joint."
)
@click.option("--warmup", "warmup_s", default=10.0, help="Seconds for the feed to catch up.")
@click.option("--idle", "idle_s", default=10.0, help="Seconds measured without requests.")
@click.option("--record", "record_directory", type=Path, help="New directory for the record.")
@click.option("--json", "prints_json", is_flag=True, help="Print JSON instead of the table.")
@add_workload_options
def main(
    site_count,
    is_national,
    size,
    hub_post_count,
    has_road_posts,
    directory,
    base_port,
    https,
    uneven,
    restart_fraction,
    surge_factor,
    site_cpus,
    client_cpus,
    start_cpus,
    start_timeout_s,
    warmup_s,
    idle_s,
    record_directory,
    prints_json,
    **workload_fields,
) -> None:
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    if record_directory and record_directory.exists():
        raise click.UsageError(f"--record {record_directory} already exists")
    validate_options(is_national, site_count, uneven)
    workload, scale = Workload(**workload_fields), site_count / national.FULL_SITE_COUNT
    if is_national:
        workload = apply_national_defaults(workload, scale)
    cpus = sorted(os.sched_getaffinity(0))
    free_cpus = [cpu for cpu in cpus if cpu not in (site_cpus or [])] or cpus
    client_cpus = client_cpus or free_cpus[-max(1, len(cpus) // 4) :]
    site_cpus = site_cpus or [cpu for cpu in cpus if cpu not in client_cpus] or cpus
    os.sched_setaffinity(0, client_cpus)
    build_generator()
    figures = {"rate": workload.rate, "site_cpu_count": len(site_cpus)}
    with ExitStack() as stack:
        is_kept, creation_cpus, scenario = (
            bool(directory),
            start_cpus or site_cpus + client_cpus,
            None,
        )
        directory, log_path = stack.enter_context(create_run_directory(directory))
        if is_national:
            start = time.monotonic()
            layout = national.generate_layout(site_count, size or scale, workload.seed)
            manifest, history_ends = prepare_region(
                directory, layout, base_port, is_kept, sorted(set(creation_cpus)), log_path
            )
            figures["creation_s"] = time.monotonic() - start
            scenario = NationalScenario(
                directory,
                layout,
                manifest,
                history_ends,
                workload,
                hub_post_count,
                has_road_posts,
                site_cpus,
            )
        elif not (directory / "region.toml").exists():
            options = ["--sites", site_count, "--base-port", base_port, "--seed", workload.seed]
            options += ["--https"] if https else []
            options += ["--uneven"] if uneven else []
            figures["creation_s"] = create_region(directory, options, creation_cpus, log_path)
        arguments = ["cluster", "up", directory, *([] if restart_fraction else ["--no-restart"])]
        supervisor = stack.enter_context(
            run_splitcast(arguments, start_cpus or site_cpus, log_path)
        )
        region, figures["all_joint_s"] = wait_until_joint(
            directory, supervisor, log_path, start_timeout_s
        )
        move_processes(supervisor, site_cpus)
        stack.enter_context(
            scenario.run_feed(region)
            if scenario
            else run_synthetic_feed(directory, client_cpus, log_path)
        )
        time.sleep(warmup_s)
        record_directory = record_directory or log_path.with_name("record")
        figures |= measure_region(
            region,
            workload,
            idle_s,
            site_cpus,
            record_directory,
            restart_fraction,
            surge_factor,
            scenario,
        )
        log_lines = read_last_log_lines(directory, figures["failed_site_ids"])
        figures["notes"] = log_lines + figures.get("notes", [])
    figures |= {
        "site_count": len(region.sites),
        "service_level_met": meets_service_level(figures, is_national),
    }
    print(json.dumps(figures) if prints_json else format_table(figures, is_national))
    print(format_summary(figures))


if __name__ == "__main__":
    main()
