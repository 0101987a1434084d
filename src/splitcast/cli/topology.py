"""`region list-detectors` and `region propose-links`, which print topology files to review."""

import csv
import io
from collections.abc import Sequence
from pathlib import Path

import click

from splitcast.admin.detector_lists import ListedDetector, read_detector_list
from splitcast.admin.link_proposals import propose_links
from splitcast.admin.road_networks import read_osm_graph, read_sumo_graph
from splitcast.cli.options import EXISTING_FILE
from splitcast.region.table import escape_formula

POSITIVE_NUMBER = click.FloatRange(0, min_open=True)
DIRECTION_NOTE = "check the direction: a detector on a two-way road has no bearing"


@click.command()
@click.argument("file", type=EXISTING_FILE)
@click.option(
    "--id-property", help="The GeoJSON property with the id; by default the feature's id."
)
def print_detector_list(file: Path, id_property: str | None) -> None:
    """Print a detectors.csv from FILE, which is GeoJSON or a DATEX II site table."""
    detectors = read_detector_list(file, id_property)
    rows: list[Sequence[object]] = [ListedDetector._fields]
    for detector_id, latitude, longitude, name, bearing in detectors:
        point = (cell and _format_coordinate(cell) for cell in (latitude, longitude))
        rows.append(
            [escape_formula(detector_id), *point, escape_formula(name), escape_formula(bearing)]
        )
    _print_table(rows)


@click.command()
@click.argument("network", type=EXISTING_FILE)
@click.argument("detectors", type=EXISTING_FILE)
@click.option(
    "--max-distance",
    type=POSITIVE_NUMBER,
    default=3000,
    show_default=True,
    help="The longest link, in meters.",
)
@click.option(
    "--max-offset",
    type=POSITIVE_NUMBER,
    default=30,
    show_default=True,
    help="How many meters a detector may be from its OpenStreetMap road.",
)
def print_link_proposals(
    network: Path, detectors: Path, max_distance: float, max_offset: float
) -> None:
    """Print a links.csv for the detectors that follow each other in NETWORK.

    If NETWORK is a SUMO network (NAME.net.xml), DETECTORS is an additional file with its induction
    loops. Otherwise it is OpenStreetMap XML, and DETECTORS is a detectors.csv with coordinates.
    """
    if network.name.lower().removesuffix(".gz").endswith(".net.xml"):
        graph = read_sumo_graph(network, detectors)
    else:
        graph = read_osm_graph(network, detectors, max_offset)
    rows: list[Sequence[object]] = [["from_detector", "to_detector", "distance_m", "note"]]
    for link in propose_links(graph, max_distance):
        ends = link.from_detector, link.to_detector
        note = DIRECTION_NOTE * any(len(graph.positions[end]) > 1 for end in ends)
        rows.append([*map(escape_formula, ends), link.distance_m, note])
    _print_table(rows)
    if unmatched := [key for key, positions in graph.positions.items() if not positions]:
        names = ", ".join(map(repr, unmatched))
        click.echo(f"No road is within {max_offset:g} m of {names}.", err=True)


def _print_table(rows: list[Sequence[object]]) -> None:
    """A topology file is UTF-8, whatever the locale is."""
    text = io.StringIO()
    csv.writer(text, lineterminator="\n").writerows(rows)
    click.echo(text.getvalue().encode(), nl=False)


def _format_coordinate(text: str) -> str:
    """A negative number is no formula."""
    return text if text.removeprefix("-").replace(".", "", 1).isdecimal() else escape_formula(text)
