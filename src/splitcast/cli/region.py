"""`splitcast region create`, `init` and `generate-history`: start a region."""

import shlex
from collections.abc import Sequence
from contextlib import closing
from pathlib import Path
from typing import Any, get_args

import click

from splitcast.cli.options import (
    EXISTING_DIRECTORY,
    EXISTING_FILE,
    NEW_DIRECTORY,
    PORT,
    SETTINGS_OPTIONS,
    directory_argument,
    select_https_mode,
)
from splitcast.cli.progress import create_progress
from splitcast.cli.signals import interrupt_on_termination
from splitcast.cli.source import add_source_options, pop_description
from splitcast.cluster.history import (
    find_unknown_detectors,
    generate_histories,
    import_site_history,
)
from splitcast.cluster.inventory import SITES_DIRECTORY, select_sites
from splitcast.cluster.provisioning import (
    DEFAULT_BASE_PORT,
    Deployment,
    create_region_directory,
    provision_replicas,
    provision_sites,
)
from splitcast.errors import InputError
from splitcast.ingest.files import read_readings_file
from splitcast.ingest.samples.source import Source
from splitcast.region.detector_details import write_detector_details
from splitcast.region.manifest import Manifest
from splitcast.region.manifest_file import write_manifest
from splitcast.region.membership import get_detector_owners
from splitcast.region.parameters import create_parameters, list_public_holidays
from splitcast.region.topology import build_manifest, read_topology
from splitcast.registrar.state import get_state_path
from splitcast.schema.quantities import UNITS, UNSPECIFIED_UNIT, Quantity
from splitcast.schema.readings import ReadingBlock
from splitcast.simulation.topology import generate_topology

MISSING_TIME_ZONE_MESSAGE = (
    "pass --time-zone, such as Europe/Amsterdam: "
    "traffic follows local time, so in another zone forecasts are an hour off after a clock change"
)
UNUSED_OPTIONS_MESSAGE = (
    "import options, such as --speed-unit, describe only the file of --readings; for a feed use "
    "`splitcast site source`, and for the unit of stored speeds use --unit with --target speed, "
    "or else speed_unit in each site's region.toml"
)
REPLICA_COUNT = click.IntRange(1, 32)
PARAMETER_OPTIONS = (
    click.Option(["--seed"], default=0, help="Seed of weights, batches and synthetic data."),
    click.Option(
        ["--interval", "interval_s"],
        type=int,
        help="Seconds per reading.  [default: 60, or that of the readings]",
    ),
    click.Option(["--time-zone"], help="IANA name of the roads' local time: Europe/Amsterdam."),
    click.Option(
        ["--holidays"],
        type=list_public_holidays,
        metavar="CODE",
        help="Public holidays of a country or subdivision, such as NL or US-CA.",
    ),
    click.Option(
        ["--target"],
        type=click.Choice(get_args(Quantity)),
        help="Quantity to forecast.  [default: flow]",
    ),
    click.Option(
        ["--unit"],
        help="Unit of a speed or occupancy target: km/h, mph, m/s, fraction or percent.  "
        "[default: km/h or fraction; unspecified with --readings]",
    ),
    click.Option(
        ["--history-days"],
        type=int,
        help="Training window in days.  [default: 28; 56 for intervals of 300 s or more]",
    ),
    click.Option(
        ["--step-period", "step_period_s"], type=float, help="Seconds per step.  [default: 0.5]"
    ),
    click.Option(
        ["--replay"], is_flag=True, help="Forecast from the newest reading, not the wall clock."
    ),
)


@click.command(
    params=[
        *PARAMETER_OPTIONS,
        *SETTINGS_OPTIONS,
    ]
)
@click.argument("directory", type=NEW_DIRECTORY)
@click.option("--sites", type=click.IntRange(1, 30_000), help="Generate this many synthetic sites.")
@click.option(
    "--detectors-per-site", type=click.IntRange(1, 5000), default=50, help="With --sites."
)
@click.option("--uneven", is_flag=True, help="With --sites: hubs, leaves and unequal site sizes.")
@click.option("--no-history", is_flag=True, help="With --sites: leave history to generate-history.")
@click.option("--topology", type=EXISTING_DIRECTORY, help="Directory of topology CSV files.")
@click.option("--readings", type=EXISTING_FILE, help="History to import, in any format.")
@click.option("--hosts", default="127.0.0.1", help="Comma-separated hosts, assigned round-robin.")
@click.option(
    "--base-port",
    type=PORT,
    default=DEFAULT_BASE_PORT,
    show_default=True,
    help="First port; each site takes two, and each further replica three or four.",
)
@click.option("--replicas", type=REPLICA_COUNT, default=1, help="Replicas per site.")
@click.option(
    "--site-replicas",
    type=(str, REPLICA_COUNT),
    multiple=True,
    metavar="SITE_ID N",
    help="Replicas of one site, instead of --replicas. Repeatable.",
)
@add_source_options(["time_zone"], hidden=True)
def create_region(directory: Path, **options: Any) -> None:
    """Create a region with all of its site directories."""
    if (options["sites"] is None) == (options["topology"] is None):
        raise click.UsageError("pass exactly one of --sites and --topology")
    description = pop_description(options)
    if description != Source() and not options["readings"]:
        raise click.UsageError(UNUSED_OPTIONS_MESSAGE)
    deployment = Deployment(
        hosts=tuple(host.strip() for host in options["hosts"].split(",")),
        base_port=options["base_port"],
        https=select_https_mode(options["https"], options["plain_http"]),
        fallback=options["fallback"],
        peer_budget_bytes_per_s=options["peer_budget"],
        replica_count=options["replicas"],
        site_replica_counts=dict(options["site_replicas"]),
    )
    fields = {option.name: options[option.name] for option in PARAMETER_OPTIONS if option.name}
    fields["synthetic"] = not (options["topology"] or options["readings"])
    if fields["synthetic"] and fields["target"] not in (None, "flow"):
        raise click.UsageError("--sites generates only flow; another --target needs --topology")
    if fields["time_zone"] is None and not fields["synthetic"]:
        raise click.UsageError(MISSING_TIME_ZONE_MESSAGE)
    if options["readings"] and UNSPECIFIED_UNIT in UNITS[fields["target"] or "flow"]:
        fields["unit"] = (
            fields["unit"] or getattr(description, f"{fields['target']}_unit") or UNSPECIFIED_UNIT
        )
    parameters = create_parameters(**fields)
    if options["topology"]:
        topology = read_topology(options["topology"])
    else:
        topology = generate_topology(
            options["sites"], parameters.seed, options["detectors_per_site"], options["uneven"]
        )
    block = None
    if options["readings"]:
        stated_units: dict[Quantity, str] = {}
        block, interval_s = read_readings_file(
            options["readings"],
            parameters.time_zone,
            parameters.target,
            parameters.unit,
            description,
            topology.list_detectors(),
            options["interval_s"],
            report_units=stated_units.update,
        )
        if "speed" in block.values and not (description.speed_unit or "speed" in stated_units):
            fields["speed_unit"] = UNSPECIFIED_UNIT
        parameters = create_parameters(**fields | {"interval_s": interval_s})
    manifest = build_manifest(topology, parameters)
    if block is not None:
        _report_history_gaps(manifest, block)
    with interrupt_on_termination(), create_region_directory(directory) as staging_directory:
        site_directories = [staging_directory / SITES_DIRECTORY / key for key in manifest.sites]
        provision_sites(staging_directory, manifest, deployment)
        for site_directory, site in zip(site_directories, manifest.sites.values(), strict=True):
            write_detector_details(site_directory, topology.details, site.detectors)
        provision_replicas(staging_directory, manifest, deployment)
        if block is not None:
            for site_directory in site_directories:
                import_site_history(site_directory, block)
        elif parameters.synthetic and not options["no_history"]:
            _generate_with_progress(site_directories)
    start_command = f"splitcast cluster up {shlex.quote(str(directory))}"
    click.echo(f"Created {len(manifest.sites)} sites. Start them: {start_command}")


@click.command()
@directory_argument
@click.option("--host", help="Only the sites that the manifest assigns to this host.")
def generate_history(directory: Path, host: str | None) -> None:
    """Generate a synthetic region's history up to now. Stored readings stay."""
    _generate_with_progress(list(select_sites(directory, host)))


@click.command(params=[*PARAMETER_OPTIONS])
@click.argument("manifest_path", metavar="MANIFEST", type=click.Path(path_type=Path))
def initialize_region(manifest_path: Path, **fields: Any) -> None:
    """Write an empty manifest for independent operators to join."""
    if manifest_path.exists():
        raise InputError(f"{manifest_path} already exists; choose a new file")
    if (state_path := get_state_path(manifest_path)).exists():
        raise InputError(
            f"{state_path} belongs to an earlier manifest; move it, or choose a new name"
        )
    if fields["time_zone"] is None:
        raise click.UsageError(MISSING_TIME_ZONE_MESSAGE)
    manifest = Manifest(parameters=create_parameters(**fields), sites={}, links=())
    manifest_path.parent.mkdir(parents=True, exist_ok=True)
    write_manifest(manifest_path, manifest)
    click.echo(
        f"Add each operator's card: splitcast region add {shlex.quote(str(manifest_path))} CARD"
    )


def _report_history_gaps(manifest: Manifest, block: ReadingBlock) -> None:
    unknown_ids = find_unknown_detectors(manifest, block)
    absent_ids = sorted(get_detector_owners(manifest).keys() - set(block.detector_ids))
    for detector_ids, problem in (
        (unknown_ids, "are not in the topology and are skipped"),
        (absent_ids, "of the topology have no readings"),
    ):
        if detector_ids:
            click.echo(f"{len(detector_ids)} detectors {problem}: {detector_ids[:5]}", err=True)
    parameters = manifest.parameters
    age_days = (parameters.created_at - int(block.timestamps[-1])) // 86_400
    if age_days >= parameters.history_days and not parameters.replay:
        click.echo(
            f"The newest reading is {age_days} days old, and forecasts are for the present. "
            "To forecast from the newest reading, create the region with --replay.",
            err=True,
        )


def _generate_with_progress(site_directories: Sequence[Path]) -> None:
    with (
        closing(generate_histories(site_directories)) as completions,
        create_progress() as progress,
    ):
        list(progress.track(completions, len(site_directories), description="Generating history"))
