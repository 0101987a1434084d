"""`site export`."""

import sys
from collections.abc import Iterator
from contextlib import closing
from pathlib import Path

import click

from splitcast.admin.document_editing import update_replica_stores
from splitcast.admin.site_directory import yield_to_site
from splitcast.cli.changes import parse_detectors, parse_time_range
from splitcast.cli.options import allow_outdated_option, directory_argument
from splitcast.errors import InputError
from splitcast.ingest.formats.csv_export import find_required_columns, write_csv
from splitcast.ingest.samples.samples import QUANTITIES
from splitcast.ingest.samples.source import split_list
from splitcast.schema.readings import ReadingBlock, resolve_aliases, select_detectors
from splitcast.settings.site_configuration import load_site_configuration
from splitcast.storage.backup.known_version import require_readings
from splitcast.storage.readings.aliases import find_stored_aliases
from splitcast.storage.readings.store import ReadingStore


@click.command()
@directory_argument
@click.option("--start", metavar="TIME", help="First interval to print.  [default: the oldest]")
@click.option("--end", metavar="TIME", help="First interval to omit.  [default: none]")
@click.option("--detectors", metavar="A,B", help="Only these detectors.")
@click.option("--quantities", metavar="A,B", help="Only these of flow, speed and occupancy.")
@allow_outdated_option
def export_readings(
    directory: Path,
    start: str | None,
    end: str | None,
    detectors: str | None,
    quantities: str | None,
    allow_outdated: bool,
) -> None:
    """Print the site's stored readings as CSV, which `site import` reads back exactly.

    TIME is ISO 8601, such as 2027-01-08T07:30. Without a UTC offset it is in the region's zone.
    """
    yield_to_site(directory)
    if not allow_outdated:
        update_replica_stores(directory, is_read_only=True)
    configuration = load_site_configuration(directory)
    parameters = configuration.manifest.parameters
    first, last = parse_time_range(start, end, configuration)
    names = split_list(quantities) or QUANTITIES
    if unknown_names := sorted(set(names) - set(QUANTITIES)):
        raise InputError(
            f"--quantities has {unknown_names[0]!r:.100}; expected some of {QUANTITIES}"
        )
    require_readings(configuration.state_directory)
    store = ReadingStore(
        configuration.state_directory, parameters.interval_s, allows_read_only=True
    )
    with closing(store):
        expiry_end = store.compute_expiry_end(configuration.settings.retention_days)
        aliases = find_stored_aliases(configuration, store.read_blocks(first, end=last))
        selected_ids = set(parse_detectors(detectors, configuration) or ())

        def read_blocks() -> Iterator[ReadingBlock]:
            for block in store.read_blocks(first, end=last, expiry_end=expiry_end):
                block = resolve_aliases(block, aliases)
                yield select_detectors(block, selected_ids) if selected_ids else block

        selected = [name for name in QUANTITIES if name in names]
        columns = find_required_columns(read_blocks, selected, parameters)
        write_csv(read_blocks(), sys.stdout.buffer, selected, columns)
