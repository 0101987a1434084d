"""`splitcast site gain`."""

import time
from contextlib import closing
from datetime import datetime
from pathlib import Path
from typing import TextIO
from zoneinfo import ZoneInfo

import click
import msgspec

from splitcast.archive.gain import build_gain_report, format_gain_report
from splitcast.archive.store import ArchiveStore
from splitcast.cli.options import directory_argument
from splitcast.settings.site_configuration import load_site_configuration


@click.command()
@directory_argument
@click.option("--json", "as_json", is_flag=True, help="Write JSON instead of Markdown.")
@click.option(
    "--end",
    type=click.DateTime(),
    help="End of the periods, in the region's time zone.  [default: now]",
)
@click.option("--output", type=click.File("w", "utf-8"), default="-", help="The file to write.")
def report_gain(directory: Path, as_json: bool, end: datetime | None, output: TextIO) -> None:
    """Compare the served forecasts with those without neighbors. The report has no readings."""
    configuration = load_site_configuration(directory)
    parameters = configuration.manifest.parameters
    end_time = (
        end.replace(tzinfo=ZoneInfo(parameters.time_zone)).timestamp() if end else time.time()
    )
    with closing(ArchiveStore(configuration.state_directory, parameters.unit)) as store:
        report = build_gain_report(store, configuration, int(end_time))
    if as_json:
        output.write(msgspec.json.encode(report).decode() + "\n")
    else:
        output.write(format_gain_report(report, parameters))
