"""Reads an OpenStreetMap or SUMO network as a RoadGraph, with the positions of detectors on it."""

import math
from collections import defaultdict
from itertools import pairwise
from pathlib import Path
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from splitcast.admin.detector_lists import iterate_elements
from splitcast.admin.link_proposals import Position, RoadGraph
from splitcast.errors import InputError
from splitcast.region.link_suggestions import EARTH_RADIUS_M
from splitcast.region.topology_files import DETECTOR_COLUMNS, TableRow, visit_rows

MAIN_ROAD_CLASSES = ("motorway", "trunk", "primary", "secondary", "tertiary")
ROAD_CLASSES = {"unclassified", "residential", *MAIN_ROAD_CLASSES}  # each also with "_link"
METERS_PER_DEGREE = EARTH_RADIUS_M * np.pi / 180
MIN_BEARING_COSINE = 0.5  # 60 degrees
MAX_INDEXED_REACH = 500 / METERS_PER_DEGREE  # in degrees of latitude
SUMO_DETECTOR_TAGS = ("inductionLoop", "e1Detector")


class _Location(NamedTuple):
    latitude: float
    longitude: float
    bearing: float | None


class _SegmentIndex:
    """Finds the segments whose start is within their reach of a location, both in degrees."""

    def __init__(self, starts: NDArray[np.float64], reaches: NDArray[np.float64]) -> None:
        is_long = reaches[:, 0] > MAX_INDEXED_REACH
        self._edges = np.lexsort((starts[:, 0], is_long))  # the short ones first, by latitude
        self._starts, self._reaches = starts[self._edges].T.copy(), reaches[self._edges].T.copy()
        self._short_count = len(starts) - np.count_nonzero(is_long)

    def find_segments(self, location: _Location) -> NDArray[np.intp]:
        latitudes = location.latitude - MAX_INDEXED_REACH, location.latitude + MAX_INDEXED_REACH
        band = slice(*self._starts[0, : self._short_count].searchsorted(latitudes))
        point, edges = np.array(location[:2])[:, None], []
        for part in (band, slice(self._short_count, None)):
            is_near = np.abs(self._starts[:, part] - point) <= self._reaches[:, part]
            edges.append(self._edges[part][is_near[0] & is_near[1]])
        return np.sort(np.concatenate(edges))


def read_sumo_graph(network_path: Path, detector_path: Path) -> RoadGraph:
    """`detector_path` is an additional file. An edge inside a junction is an ordinary edge."""
    graph, connections = RoadGraph(), []
    edges: dict[str, int] = {}
    lane_edges: dict[str, int] = {}
    try:
        for element in iterate_elements(network_path, "edge", "connection"):
            if element.tag == "connection":
                if element.get("dir") != "t":  # a U-turn
                    connections.append(dict(element.attrib))
            elif lanes := element.findall("lane"):
                edge = edges[element.attrib["id"]] = len(graph.lengths_m)
                is_footway = element.get("function") in ("walkingarea", "crossing")
                graph.lengths_m.append(math.inf if is_footway else float(lanes[0].attrib["length"]))
                lane_edges |= {lane.attrib["id"]: edge for lane in lanes}
        for item in connections:
            successor = lane_edges[item["via"]] if "via" in item else edges[item["to"]]
            graph.successors[edges[item["from"]]].append(successor)
        for element in iterate_elements(detector_path, *SUMO_DETECTOR_TAGS):
            edge, offset_m = lane_edges[element.attrib["lane"]], float(element.attrib["pos"])
            offset_m += graph.lengths_m[edge] * (offset_m < 0)  # it counts from the lane's end
            graph.positions[element.attrib["id"]] = [Position(edge, offset_m)]
    except (KeyError, ValueError) as error:
        raise InputError(f"a SUMO attribute, edge or lane is absent or invalid: {error}") from None
    if not graph.positions:
        raise InputError(f"{detector_path} has no SUMO <inductionLoop>")
    return graph


def read_osm_graph(network_path: Path, detector_path: Path, max_offset_m: float) -> RoadGraph:
    """`detector_path` is a detectors.csv. Each straight segment is an edge per direction."""
    locations = _read_locations(detector_path)
    try:
        nodes, segments = _read_segments(network_path)
    except (KeyError, ValueError) as error:
        raise InputError(f"{network_path}: an attribute is absent or invalid: {error}") from None
    if not segments:
        raise InputError(f"{network_path} has no OpenStreetMap road")
    starts, ends = np.array([(nodes[x], nodes[y]) for x, y in segments]).transpose(1, 0, 2)
    # The meters per degree to the north and the east, at each segment
    scales = METERS_PER_DEGREE * np.cos(np.radians(starts[:, :1] * [0, 1]))
    vectors = (ends - starts) * scales
    lengths_m = np.linalg.norm(vectors, axis=1)
    directions = vectors / lengths_m.clip(1e-6)[:, None]
    graph = RoadGraph(lengths_m.tolist())
    edges = {segment: edge for edge, segment in enumerate(segments)}
    outgoing = defaultdict(list)
    for (start, end), edge in edges.items():
        outgoing[start].append((end, edge))
    for (start, end), edge in edges.items():
        graph.successors[edge] = [other for node, other in outgoing[end] if node != start]
    index = _SegmentIndex(starts, (lengths_m + max_offset_m)[:, None] / scales)
    for detector_id, location in locations.items():
        graph.positions[detector_id] = []
        if location is None:
            continue
        near = index.find_segments(location)
        if location.bearing is not None:
            angle = np.radians(location.bearing)
            near = near[directions[near] @ (np.cos(angle), np.sin(angle)) >= MIN_BEARING_COSINE]
        points = (np.array(location[:2]) - starts[near]) * scales[near]
        offsets_m = (points * directions[near]).sum(axis=1).clip(0, lengths_m[near])
        gaps_m = np.linalg.norm(points - offsets_m[:, None] * directions[near], axis=1)
        if len(near) and gaps_m.min() <= max_offset_m:
            edge, offset_m = near.item(nearest := gaps_m.argmin()), offsets_m.item(nearest)
            graph.positions[detector_id].append(Position(edge, offset_m))
            start, end = segments[edge]
            if location.bearing is None and (end, start) in edges:
                opposite = Position(edges[end, start], lengths_m.item(edge) - offset_m)
                graph.positions[detector_id].append(opposite)
    return graph


def _read_locations(path: Path) -> dict[str, _Location | None]:
    locations: dict[str, _Location | None] = {}

    def add_location(row: TableRow) -> None:
        location = None
        if row.cells.keys() & {"latitude", "longitude"}:
            location = _Location(
                row.get_number("latitude", -90, 90),
                row.get_number("longitude", -180, 180),
                row.get_number("bearing", 0, 360) if "bearing" in row.cells else None,
            )
        locations[row.cells["detector_id"]] = location

    visit_rows(path, DETECTOR_COLUMNS | {"bearing": "heading"}, ("detector_id",), add_location)
    return locations


def _read_segments(path: Path) -> tuple[dict[int, tuple[float, float]], list[tuple[int, int]]]:
    """Return the coordinates of each node, and the pairs of nodes in driving direction."""
    nodes, segments = {}, set()
    for element in iterate_elements(path, "node", "way"):
        if element.tag == "node":
            attributes = element.attrib
            nodes[int(attributes["id"])] = float(attributes["lat"]), float(attributes["lon"])
            continue
        tags = {tag.get("k"): tag.get("v") for tag in element.iterfind("tag")}
        if tags.get("highway", "").removesuffix("_link") not in ROAD_CLASSES:
            continue
        is_implied = tags["highway"] == "motorway" or tags.get("junction") == "roundabout"
        oneway = tags.get("oneway", "yes" if is_implied else "no")
        for start, end in pairwise(int(item.attrib["ref"]) for item in element.iterfind("nd")):
            if oneway != "-1":
                segments.add((start, end))
            if oneway not in ("yes", "true", "1"):
                segments.add((end, start))
    # An extract may lack the nodes of a way that leaves its area.
    return nodes, sorted(item for item in segments if item[0] in nodes and item[1] in nodes)
