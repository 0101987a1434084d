"""`site import`."""

import json
import time
from itertools import chain
from pathlib import Path
from typing import IO, Any

import click

from splitcast.admin.site_directory import yield_to_site
from splitcast.cli.changes import (
    describe_counts,
    load_current_configuration,
    open_editor,
    require_consent,
)
from splitcast.cli.ingest_report import format_report
from splitcast.cli.options import EXISTING_FILE, directory_argument
from splitcast.cli.progress import create_progress
from splitcast.cli.source import add_source_options, pop_description
from splitcast.errors import InputError
from splitcast.ingest.files import parse_files
from splitcast.ingest.parser import create_site_parser
from splitcast.ingest.stored_lanes import StoredLanes


@click.command()
@directory_argument
@click.argument("files", nargs=-1, required=True, type=EXISTING_FILE)
@click.option("--dry-run", is_flag=True, help="Print the report and store nothing.")
@click.option("--overwrite", is_flag=True, help="Agree to changing stored values.")
@click.option("--json", "as_json", is_flag=True, help="Print the report as a JSON line per file.")
@add_source_options()
def import_readings(
    directory: Path,
    files: tuple[Path, ...],
    as_json: bool,
    overwrite: bool,
    dry_run: bool,
    **options: Any,
) -> None:
    """Load readings, whether or not the site is running.

    FILES are CSV, workbooks, JSON, .npz, SUMO loop output, or DATEX II measured data together
    with its site table. Other XML and JSON need --mapping. If one file is unusable, nothing is
    stored. Imported readings never expire.
    """
    yield_to_site(directory)
    configuration = load_current_configuration(directory)
    source, lanes = pop_description(options, directory), StoredLanes(configuration)
    lane_history = None
    if source.has_all_lanes():
        with open_editor(configuration) as editor:
            lane_history = lanes.load_history(editor.store, source)
    if lane_history:  # an import changes stored values only with consent
        lane_history.accepts_corrections = True
    parser = create_site_parser(source, configuration, time.time(), None, lane_history)
    parser.has_store = True
    with create_progress() as progress:
        task = progress.add_task("")

        def open_file(path: Path) -> IO[bytes]:
            progress.update(task, completed=0, description=f"Reading {path.name}")
            return progress.open(path, "rb", task_id=task)

        results = parse_files(parser, files, open_file)

    with open_editor(configuration) as editor:
        counts = [
            editor.count_import(chain(result.blocks.load_blocks(), result.parts))
            for result in results
        ]
    for result, count in zip(results, counts, strict=True):
        if as_json:
            changes = {"added": count.added, "overwritten": count.overwritten}
            report = {
                **result.get_reply(),
                **changes,
                "unsummed_parts": result.unsummed_part_count,
                "dry_run": dry_run,
                "coverage": result.compute_coverage(),
            }
            click.echo(json.dumps({"file": result.source, **report}))
        else:
            click.echo(f"{format_report(result)}\n  effect on the store: {describe_counts(count)}")
    for result in results:
        # A file that reports only failed detectors or a part of an interval is valid among others.
        is_outage = result.rejection_counts.keys() & {"missing", "incomplete"} and any(
            other.accepted_count for other in results
        )
        if not result.accepted_count and not is_outage:
            problem = f"nothing was stored, because {result.source} has no usable readings"
            raise InputError("; ".join([problem, *result.describe_rejections()]))
    if dry_run:
        click.echo("Dry run: nothing was stored.", err=True)
        return
    if overwritten_count := sum(count.overwritten for count in counts):
        action = f"overwrite {overwritten_count:,} stored readings with other values"
        require_consent(action, "--overwrite", overwrite)
    with open_editor(configuration) as editor:
        description = ", ".join(path.name for path in files)
        contents = (content for result in results for content in result.load_contents())
        editor.store_import(contents, description, overwrite or bool(overwritten_count))
        lanes.save_history(editor.store, editor.writer)
