"""`site import` and `site export`."""

import json
import sys
import time
from contextlib import closing
from pathlib import Path
from typing import IO, get_args

import click

from splitcast.cli.changes import describe_counts, open_editor, require_consent
from splitcast.cli.options import EXISTING_FILE, directory_argument
from splitcast.cli.progress import create_progress
from splitcast.errors import InputError
from splitcast.ingest import options
from splitcast.ingest.csv_export import write_csv
from splitcast.ingest.files import parse_files
from splitcast.ingest.parser import ReadingsParser
from splitcast.ingest.report import ParsedReadings
from splitcast.ingest.samples import quote_text
from splitcast.region.manifest import Quantity
from splitcast.region.site_configuration import load_site_configuration
from splitcast.storage.readings import ReadingStore

MAX_LISTED_DETECTORS = 10


def _create_choice(literal: object) -> click.Choice[str]:
    return click.Choice(get_args(literal))


@click.command()
@directory_argument
@click.argument("files", nargs=-1, required=True, type=EXISTING_FILE)
@click.option("--dry-run", is_flag=True, help="Print the report and store nothing.")
@click.option("--overwrite", is_flag=True, help="Agree to changing stored values.")
@click.option("--json", "as_json", is_flag=True, help="Print the report as a JSON line per file.")
@click.option("--timestamp-column", metavar="NAME", help="Column with the start of the interval.")
@click.option("--date-column", metavar="NAME", help="Column with the date, if it is separate.")
@click.option("--detector-column", metavar="NAME", help="Column with the detector id.")
@click.option("--flow-column", metavar="NAME", help="Column with the flow.")
@click.option("--speed-column", metavar="NAME", help="Column with the speed.")
@click.option("--occupancy-column", metavar="NAME", help="Column with the occupancy.")
@click.option("--detector", metavar="ID", help="Detector of a file without a detector column.")
@click.option(
    "--quantity",
    type=_create_choice(Quantity),
    help="What the cells of a wide CSV hold.  [default: the region's target]",
)
@click.option(
    "--time-zone",
    metavar="ZONE",
    help="IANA zone of times without a UTC offset.  [default: the region's]",
)
@click.option(
    "--date-order", type=_create_choice(options.DateOrder), help="For dates such as 04/03/2016."
)
@click.option("--start", metavar="TIME", help="Date and time of second 0 of SUMO output.")
@click.option(
    "--source-interval",
    type=int,
    metavar="SECONDS",
    help="Period of one row.  [default: the spacing of the rows]",
)
@click.option("--flow-unit", type=_create_choice(options.FlowUnit), help="Stored per interval.")
@click.option(
    "--speed-unit",
    type=_create_choice(options.SpeedUnit),
    help="Stored in the region's unit, by default km/h.",
)
@click.option(
    "--occupancy-unit",
    type=_create_choice(options.OccupancyUnit),
    help="Stored in the region's unit, by default a fraction.",
)
@click.option(
    "--decimal-mark", type=_create_choice(options.DecimalMark), help="For numbers such as 1,200."
)
@click.option("--error-codes", metavar="A,B", help="Values that mean missing, such as 255,999.")
def import_readings(
    directory: Path, files: tuple[Path, ...], as_json: bool, overwrite: bool, **fields: object
) -> None:
    """Load readings, whether or not the site is running.

    FILES are long or wide CSV, JSON, .npz, SUMO loop output, or DATEX II measured data together
    with its site table. If one file is unusable, nothing is stored. Imported readings never expire.
    """
    configuration = load_site_configuration(directory)
    parameters = configuration.manifest.parameters
    detector_ids = configuration.manifest.sites[configuration.site_id].detectors
    parse_options = options.parse_options(fields)
    parser = ReadingsParser(parse_options, time.time(), parameters, detector_ids)
    with create_progress() as progress:
        task = progress.add_task("")

        def open_file(path: Path) -> IO[bytes]:
            progress.update(task, completed=0, description=f"Reading {path.name}")
            return progress.open(path, "rb", task_id=task)

        results = list(parse_files(parser, files, open_file))

    with open_editor(configuration) as editor:
        counts = [editor.count_import([result.block]) for result in results]
    for result, count in zip(results, counts, strict=True):
        if as_json:
            changes = {"added": count.added, "overwritten": count.overwritten}
            report = {**result.get_reply(), **changes, "coverage": result.compute_coverage()}
            click.echo(json.dumps({"file": result.source, **report}))
        else:
            click.echo(f"{_format_report(result)}\n  effect on the store: {describe_counts(count)}")
    for result in results:
        # A file that reports only failed detectors is valid, as long as another one has readings.
        is_outage = "missing" in result.rejection_counts and any(
            other.accepted_count for other in results
        )
        if not result.accepted_count and not is_outage:
            problem = f"nothing was stored, because {result.source} has no usable readings"
            raise InputError("; ".join([problem, *result.describe_rejections()]))
    if parse_options.dry_run:
        click.echo("Dry run: nothing was stored.", err=True)
        return
    if overwritten_count := sum(count.overwritten for count in counts):
        action = f"overwrite {overwritten_count:,} stored readings with other values"
        require_consent(action, "--overwrite", overwrite)
    with open_editor(configuration) as editor:
        description = ", ".join(path.name for path in files)
        editor.store_import((result.block for result in results), description)


@click.command()
@directory_argument
def export_readings(directory: Path) -> None:
    """Print the site's stored readings as CSV, which `site import` reads back exactly."""
    configuration = load_site_configuration(directory)
    interval_s = configuration.manifest.parameters.interval_s
    with closing(ReadingStore(configuration.state_directory, interval_s)) as store:
        write_csv(store.read_blocks(), sys.stdout.buffer)


def _format_report(result: ParsedReadings) -> str:
    rejected_count = sum(result.rejection_counts.values())
    lines = [f"{result.source}: {result.accepted_count:,} accepted, {rejected_count:,} rejected"]
    if coverage := result.compute_coverage():
        shares = coverage["detectors"]
        lines.append(
            f"coverage: {sum(shares.values()) / len(shares):.1%} of {len(shares)} detectors x "
            f"{coverage['interval_count']:,} intervals, {coverage['first']} to {coverage['last']}"
        )
        if absent := [detector_id for detector_id, share in shares.items() if not share]:
            lines.append(f"detectors without readings: {_format_detectors(absent)}")
    if result.unknown_detectors:
        lines.append(f"unknown detectors: {_format_detectors(result.unknown_detectors)}")
    if result.duplicate_count:
        lines.append(f"{result.duplicate_count:,} duplicates; the last value of each is used")
    for quantity, count in result.ignored_counts.items():
        lines.append(f"{count:,} invalid {quantity} values in accepted rows are left missing")
    return "\n  ".join(lines + result.describe_rejections())


def _format_detectors(detector_ids: list[str]) -> str:
    listed = ", ".join(map(quote_text, detector_ids[:MAX_LISTED_DETECTORS]))
    omitted_count = len(detector_ids) - MAX_LISTED_DETECTORS
    return f"{listed} and {omitted_count:,} more" if omitted_count > 0 else listed
