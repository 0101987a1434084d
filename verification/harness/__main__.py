"""Run a synthetic region in the new DIRECTORY under load, inject SCENARIOS and check P1-P9.

Each scenario is NAME or NAME=SECONDS; the default is all of them. Network faults, loop devices and
the packet capture for P6 and P7 need root. Exits with status 1 if a promise was violated.

With --replicas, each scenario hits the named replica of every site. Clients still reach an isolated
replica, a muted one receives but cannot send, and erase and stall are faults of its disk.
"""

import json
import os
import resource
import signal
import sys
from pathlib import Path

import click

from verification.checker import format_result
from verification.harness.commands import REQUIRED_PROGRAMS, enter_namespaces
from verification.harness.run import RunOptions, run_harness
from verification.harness.scenarios import (
    ALL_SCENARIOS,
    REPLICA_SCENARIOS,
    SCENARIOS,
    SERVER_SCENARIOS,
)


def parse_scenario(text: str) -> tuple[str, float]:
    name, _, seconds = text.partition("=")
    if name not in ALL_SCENARIOS:
        raise ValueError(f"{name!r} is not one of {', '.join(ALL_SCENARIOS)}")
    return name, float(seconds or ALL_SCENARIOS[name].duration_s)


@click.command(
    help=__doc__,
    epilog=f"Scenarios: {', '.join(SCENARIOS)}. With --replicas: {', '.join(REPLICA_SCENARIOS)}. "
    f"With --servers: {', '.join(SERVER_SCENARIOS)}",
    context_settings={"show_default": True},
)
@click.argument("directory", type=click.Path(resolve_path=True, path_type=Path))
@click.argument("scenarios", type=parse_scenario, nargs=-1)
@click.option("--sites", "site_count", default=20, type=click.IntRange(2))
@click.option("--replicas", "is_replicated", is_flag=True, help="Three replicas for each site.")
@click.option("--servers", "server_count", type=click.IntRange(2), help="Of each site or replica.")
@click.option("--rate", default=1000.0, help="Forecast requests per second.")
@click.option("--uneven", is_flag=True, help="Hubs, leaves and sites of 1 to 300 detectors.")
@click.option(
    "--detectors-per-site",
    "detector_count",
    type=click.IntRange(1),
    help="From about 1,000, a site refreshes its blocks between the steps.",
)
@click.option(
    "--values",
    "checks_values",
    is_flag=True,
    help="Send a dirty feed, and recompute responses from the disks. Not stall*, change-layout.",
)
@click.option("--peer-budget", default=50_000, help="Bytes per second and site.")
@click.option("--history-days", default=28)
@click.option("--base-port", default=7100)
@click.option("--settle", "settle_s", default=11.0, help="Fault-free seconds around each fault.")
@click.option(
    "--client-cpus", "client_cpu_count", default=0, help="Number of CPUs that no site may use."
)
@click.option(
    "--source",
    type=click.Path(exists=True, resolve_path=True, path_type=Path),
    help="Run the sites from this copy of src/.",
)
@click.option(
    "--supervised",
    "is_supervised",
    is_flag=True,
    help="Run the sites under `cluster up` on loopback; only for no-fault, pause-* and kill-*.",
)
def main(directory: Path, scenarios, server_count: int | None, **fields) -> None:
    if directory.exists():
        raise click.UsageError(f"{directory} already exists; choose a new directory")
    available = REPLICA_SCENARIOS if fields["is_replicated"] else SCENARIOS
    if server_count:
        os.environ["SPLITCAST_SERVERS"] = str(server_count)
        available = available | SERVER_SCENARIOS
    if fields["checks_values"]:
        # Opening a store on a frozen volume blocks with the GIL held, so nothing would thaw it.
        # The recomputation also knows only the last manifest.
        excluded = ("stall", "change-layout")
        available = {x: each for x, each in available.items() if not x.startswith(excluded)}
    scenarios = scenarios or [parse_scenario(name) for name in available]
    if unsupported := {name for name, _ in scenarios} - available.keys():
        raise click.UsageError(f"{min(unsupported)} is not one of {', '.join(available)}")
    needs_own_processes = (
        fields["source"]
        or fields["is_replicated"]
        or not all(name.startswith(("no-fault", "pause-", "kill-")) for name, _ in scenarios)
    )
    if fields["is_supervised"] and needs_own_processes:
        raise click.UsageError(
            "--supervised takes only no-fault, pause-* and kill-*; no --source or --replicas"
        )
    has_namespaces = not fields["is_supervised"] and enter_namespaces()
    skipped = [name for name, _ in scenarios if available[name].needs_root and not has_namespaces]
    scenarios = [scenario for scenario in scenarios if scenario[0] not in skipped]
    for signal_number in (signal.SIGTERM, signal.SIGHUP):  # a frozen volume must be thawed
        signal.signal(signal_number, signal.default_int_handler)
    _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))

    result = run_harness(RunOptions(directory, scenarios, has_namespaces=has_namespaces, **fields))
    (directory / "result.json").write_text(json.dumps(result))
    for name, peaks in result["peak_bytes"].items():
        print(f"{name}: at most {peaks[1]:,} peer bytes in 1 s and {peaks[10]:,} in 10 s")
    for name, fractions in result["site_cpus"].items():
        print(
            "{}: the sites' CPUs had {idle:.1%} idle, {steal:.1%} steal".format(name, **fractions)
        )
    print(f"the generator submitted {result['generator']['late_fraction']:.2%} over 1 ms late")
    if result["wall_clock_step_s"]:
        print(f"the wall clock stepped by {result['wall_clock_step_s']} s during the run")
    print(format_result(result))
    if not has_namespaces:
        print(f"skipped: {', '.join(['the packet capture for P6 and P7', *skipped])}")
        print(f"they need root, {', '.join(REQUIRED_PROGRAMS)} and no --supervised")
    sys.exit(bool(result["violated_promises"]))


if __name__ == "__main__":
    main()
