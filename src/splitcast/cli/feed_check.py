"""`site check-feeds`: the options that a site's feeds need, found without changing the site."""

import sys
import time
from collections.abc import Iterator, Sequence
from contextlib import closing
from dataclasses import replace
from datetime import datetime
from pathlib import Path
from typing import Any, NamedTuple
from zoneinfo import ZoneInfo

import click
import numpy as np
from msgspec import structs

from splitcast.cli.options import EXISTING_FILE, directory_argument
from splitcast.cli.source import add_source_options, pop_description
from splitcast.errors import InputError
from splitcast.ingest.files import load_site_tables, parse_files
from splitcast.ingest.parser import create_site_parser
from splitcast.ingest.request import MAX_CELL_COUNT
from splitcast.ingest.samples.cells import TextIndex
from splitcast.ingest.samples.gaps import MAX_FEED_CHANCE, Spacing
from splitcast.ingest.samples.report import ParsedReadings
from splitcast.ingest.samples.samples import convert_block
from splitcast.ingest.samples.source import SourceDescription, find_options, read_saved_descriptions
from splitcast.schema.quantities import UNSPECIFIED_UNIT
from splitcast.schema.readings import ReadingParts
from splitcast.schema.time_grid import DAY_S
from splitcast.settings.site_configuration import SiteConfiguration, load_site_configuration
from splitcast.storage.common.environment import has_store
from splitcast.storage.readings.store import ReadingStore

STORED_SPAN_S = 7 * DAY_S  # before the newest reading
PROBE_ZONE = "Etc/GMT-14"  # moves local times into the past, so that none is rejected as future
MAX_DELAY_REMEDY = (
    "write UTC offsets, or set max_delay to the most seconds by which a row is late; otherwise the "
    "second pass of the repeated autumn hour is rejected"
)
SPEED_UNIT_REMEDY = "set speed_unit in region.toml to the unit of the stored speeds"


class FeedFinding(NamedTuple):
    is_certain: bool  # otherwise it depends on what the feed sends, which a sample would show
    subject: str
    text: str


@click.command()
@directory_argument
@click.argument("samples", nargs=-1, type=EXISTING_FILE)
@add_source_options()
def check_feeds(directory: Path, samples: tuple[Path, ...], **options: Any) -> None:
    """List the options that this site's feeds need. Run it before an upgrade.

    It changes nothing, and the previous release may be running. SAMPLES are bodies that a feed has
    posted, or files that it has imported; pass the feed's --source and options with them. NEEDS
    marks what will lose readings, and gives exit status 1. CHECK marks what only a sample can show.
    """
    configuration = load_site_configuration(directory)
    description = pop_description(options, directory)
    findings = [*_check_settings(configuration), *_check_store(configuration)]
    tables = [path for path in samples if _is_site_table(configuration, path)]
    for path in samples:
        if path not in tables:
            findings += _check_sample(configuration, description, [*tables, path])
    for is_certain, subject, text in findings:
        click.echo(f"{'NEEDS' if is_certain else 'CHECK'}  {subject}: {text}")
    if not findings:
        click.echo("No feed needs another option.")
    if not samples:
        click.echo("Pass a sample of each feed to check its notes, units and times too.")
    sys.exit(any(finding.is_certain for finding in findings))


def _check_settings(configuration: SiteConfiguration) -> Iterator[FeedFinding]:
    parameters = configuration.manifest.parameters
    sources = read_saved_descriptions(configuration.directory)
    feeds = {"feeds without a source": SourceDescription()}
    feeds |= {f"source {name}": description for name, description in sources.items()}
    for subject, description in feeds.items():
        zone = description.time_zone or parameters.time_zone
        if description.max_delay is None and _has_clock_change(zone):
            text = f"{zone} has daylight saving. If a live feed sends local times, "
            yield FeedFinding(False, subject, text + MAX_DELAY_REMEDY)
    if parameters.speed_unit == UNSPECIFIED_UNIT and parameters.target != "speed":
        names = [name for name, item in sources.items() if item.speed_unit not in (None, "km/h")]
        subject = f"source {', '.join(names)}" if names else "region.toml"
        text = "speed_unit is unspecified, so speeds that are stated in mph or m/s are not stored; "
        yield FeedFinding(bool(names), subject, text + SPEED_UNIT_REMEDY)


def _check_store(configuration: SiteConfiguration) -> Iterator[FeedFinding]:
    """Report finer or coarser stored rows. Whether their feed states its period is unknown."""
    parameters = configuration.manifest.parameters
    if not has_store(configuration.state_directory / "readings"):
        return
    columns = TextIndex()
    store = ReadingStore(
        configuration.state_directory, parameters.interval_s, allows_read_only=True
    )
    with closing(store):
        end = (store.get_latest_timestamp(int(time.time())) or 0) + 1
        periods = _find_part_periods(store, max(end - STORED_SPAN_S, 0))
        windows = []
        for block in store.read_blocks(max(end - DAY_S, 0), end=end):
            samples = convert_block(block, [columns[key] for key in block.detector_ids])
            windows.append(samples[samples[parameters.target] >= 0])
    for period_s in sorted(periods):
        yield FeedFinding(
            False,
            "stored readings",
            f"a feed sends rows of {period_s} s. A post is no longer summed by its spacing: unless "
            f"the feed states that period, set source_interval={period_s} in its query or source",
        )
    runs = Spacing(windows, len(columns)).find_coarse_runs(parameters.interval_s, MAX_FEED_CHANCE)
    for gap_s in np.unique(runs["seconds"]).tolist():
        detector_id = list(columns)[runs["detector"][runs["seconds"] == gap_s][0]]
        yield FeedFinding(
            False,
            "stored readings",
            f"detectors such as {detector_id!r} have a reading only every {gap_s} s. Forecasts "
            f"will not use them unless the feed states source_interval: {gap_s} for totals, or "
            f"{parameters.interval_s} for single intervals",
        )


def _find_part_periods(store: ReadingStore, start: int) -> set[int]:
    with store.open_records() as records:
        indexes = records.list_chunk_indexes(start)
    periods: set[int] = set()
    for index in indexes:
        with store.open_records() as records:
            layers = records.read_layers(index, records.read_chunk(index))
            periods.update(layer.period_s for layer in layers if layer.period_s > 0)
    return periods


def _check_sample(
    configuration: SiteConfiguration, description: SourceDescription, paths: Sequence[Path]
) -> Iterator[FeedFinding]:
    """Parse the last of `paths` as a post and as an import. The others are DATEX II site tables."""
    imported, posted = (_parse_sample(configuration, description, paths, x) for x in (False, True))
    texts = {"as a post": _list_losses(posted), "as an import": _list_losses(imported)}
    if isinstance(posted, ParsedReadings):
        # A short post of a finer feed shows only as misaligned rows beside the accepted ones.
        lines = [line for line in posted.describe_rejections() if " as misaligned" in line]
        texts["as a post"] += lines
    elif isinstance(imported, ParsedReadings) and not find_options(str(posted)):
        texts["as a post"] = []  # a workbook or a large file, which is only imported
    for text in dict.fromkeys(texts["as a post"] + texts["as an import"]):
        uses = " and ".join(use for use, lines in texts.items() if text in lines)
        yield FeedFinding(True, f"{paths[-1]} {uses}", text)
    zone = description.time_zone or configuration.manifest.parameters.time_zone
    is_undeclared = description.max_delay is None and _has_clock_change(zone)
    if is_undeclared and isinstance(posted, ParsedReadings):
        parameters = structs.replace(configuration.manifest.parameters, time_zone=PROBE_ZONE)
        manifest = structs.replace(configuration.manifest, parameters=parameters)
        moved = structs.replace(description, time_zone=description.time_zone and PROBE_ZONE)
        probe = _parse_sample(replace(configuration, manifest=manifest), moved, paths, True)
        if isinstance(probe, InputError) or _list_first_times(probe) != _list_first_times(posted):
            text = f"its times are local times of {zone}; {MAX_DELAY_REMEDY}"
            yield FeedFinding(True, f"{paths[-1]} as a live feed", text)


def _parse_sample(
    configuration: SiteConfiguration,
    description: SourceDescription,
    paths: Sequence[Path],
    is_post: bool,
) -> ParsedReadings | InputError:
    max_cell_count = MAX_CELL_COUNT if is_post else None
    parser = create_site_parser(description, configuration, time.time(), max_cell_count)
    parser.has_store = True
    try:
        return parse_files(parser, paths)[0]
    except InputError as error:
        return error


def _list_losses(result: ParsedReadings | InputError) -> list[str]:
    if isinstance(result, InputError):
        return [f"refused: {result}"]
    required = set(result.list_required_options())
    lines = result.describe_rejections()
    if result.accepted_count:
        lines = [line for line in lines if required.intersection(find_options(line))]
    if result.has_unconverted_speeds:
        lines.append(f"its speeds are ignored; {SPEED_UNIT_REMEDY}")
    return lines


def _list_first_times(result: ParsedReadings) -> list[int]:
    blocks = (x.block if isinstance(x, ReadingParts) else x for x in result.load_contents())
    return [int(block.timestamps[0]) for block in blocks]


def _is_site_table(configuration: SiteConfiguration, path: Path) -> bool:
    parser = create_site_parser(SourceDescription(), configuration, time.time())
    try:
        return not load_site_tables(parser, [path])
    except InputError:  # _check_sample reports it
        return False


def _has_clock_change(zone_name: str) -> bool:
    """Return whether the zone's UTC offset changes within the next year."""
    times = (time.time() + day * DAY_S for day in range(0, 370, 7))
    return len({datetime.fromtimestamp(x, ZoneInfo(zone_name)).utcoffset() for x in times}) > 1
