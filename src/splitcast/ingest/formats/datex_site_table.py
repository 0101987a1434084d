"""DATEX II (versions 2 and 3) measurement site tables, which say what each `index` measures."""

import math
from collections import defaultdict
from itertools import chain, combinations, pairwise
from typing import IO, NamedTuple
from xml.etree.ElementTree import Element

from splitcast.errors import InputError
from splitcast.ingest.formats.xml_elements import (
    convert_record,
    iterate_records,
    join_text,
    parse_float,
)
from splitcast.ingest.formats.xml_stream import get_name
from splitcast.ingest.samples.sample_set import ReadContext

ALL_LANES = "allLanesCompleteCarriageway"
PERIOD_AVERAGE = "arithmeticAverageOfSamplesInATimePeriod"
MEDIAN = "medianOfSamplesInATimePeriod"
ANY_LENGTH = (0.0, math.inf)
MAX_LANE_COUNT = 200
MAX_CLASS_GAP_M = 0.11  # classes such as "up to 5.6" and "from 5.7" are adjacent


class MeasurementSite(NamedTuple):
    version: str | None
    # The period of each flow index, which together count every vehicle once. May be empty.
    flow_periods: dict[str, str | None]
    lane_speeds: list[tuple[str, str]]  # flow and speed indexes that the mean speed weighs
    flow_indexes: set[str]  # including those that are not counted
    lane_occupancies: list[list[str]]  # the trafficConcentration indexes of each averaged lane
    lengths: dict[str, tuple[float, float] | None]  # of the indexes that are for a vehicle class
    methods: dict[str, str]  # of the indexes whose computationMethod is not PERIOD_AVERAGE


SiteKey = str | tuple[str, str]  # an id stands for its newest version; a pair adds the version
SiteTable = dict[SiteKey, MeasurementSite | None]  # None for another operator's measurement site
_Lanes = frozenset[str]  # those that an index covers; empty if the table does not name them


class _Entry(NamedTuple):
    position: str  # the `index` attribute
    lengths: tuple[float, float] | None  # None for a class that is not defined by length alone
    period: str | None
    method: str  # the computationMethod


def read_site_table(stream: IO[bytes], context: ReadContext) -> tuple[SiteTable, bool]:
    """Return the table, and whether the document has measured data too."""
    table: SiteTable = {}
    has_measurements = False
    tags = {"measurementSiteRecord", "measurementSite", "siteMeasurements"}
    try:
        for record in iterate_records(stream, tags, context):
            if get_name(record) == "siteMeasurements":
                has_measurements = True
            elif context.detectors.accepts_id(site_id := record.get("id", "")):
                table[site_id] = site = _parse_site(convert_record(record, context))
                if site.version:
                    table[site_id, site.version] = site
            else:
                table[site_id] = None
        return table, has_measurements
    except ValueError as error:
        raise InputError(f"{context.source}: {error}") from error


def _parse_site(record: Element) -> MeasurementSite:
    entries: dict[tuple[str, _Lanes], list[_Entry]] = defaultdict(list)  # by value type and lanes
    all_lanes = frozenset([ALL_LANES])
    default_method = join_text(record.find("computationMethod")) or PERIOD_AVERAGE  # version 2
    for element in record.findall("measurementSpecificCharacteristics"):
        lane = frozenset(filter(None, map(join_text, element.iterfind(".//specificLane"))))
        lane = all_lanes if any(ALL_LANES in name for name in lane) else lane
        entry = _Entry(
            element.get("index", ""),
            parse_lengths(element.find(".//specificVehicleCharacteristics")),
            element.findtext(".//period"),
            join_text(element.find(".//computationMethod")) or default_method,
        )
        entries[join_text(element.find(".//specificMeasurementValueType")), lane].append(entry)
    lanes = [lane for value_type, lane in entries if value_type == "trafficFlow"]
    if len(lanes) > MAX_LANE_COUNT:
        raise ValueError(f"a measurement site has more than {MAX_LANE_COUNT} lanes")
    flows = {lane: _select_all_vehicles(entries["trafficFlow", lane]) for lane in lanes}
    # Lanes are subsets of the carriageway: adding them would double the count.
    widest = [lane for lane in lanes if not any(lane < other for other in lanes if flows[other])]
    is_disjoint = all(left.isdisjoint(right) for left, right in combinations(widest, 2))
    total = flows.get(all_lanes) or flows.get(frozenset())
    counted = [total] if total else [flows[lane] for lane in widest if is_disjoint]
    periods = {entry.position: entry.period for lane in counted for entry in lane}
    lane_speeds = []
    for lane in lanes:
        speeds = _select_all_vehicles(entries["trafficSpeed", lane])
        if len(speeds) == 1:
            speeds *= len(flows[lane])
        if len(speeds) == len(flows[lane]):
            lane_speeds += [
                (flow.position, speed.position)
                for flow, speed in zip(flows[lane], speeds, strict=True)
            ]
    indexes = {entry.position for lane in lanes for entry in entries["trafficFlow", lane]}
    periods = periods if all(counted) else {}
    occupancies = {
        lane: [entry.position for entry in group if entry.lengths == ANY_LENGTH]
        for (value_type, lane), group in entries.items()
        if value_type == "trafficConcentration"
    }
    total_occupancy = occupancies.get(all_lanes) or occupancies.get(frozenset())
    all_entries = list(chain.from_iterable(entries.values()))
    return MeasurementSite(
        record.get("version"),
        periods,
        lane_speeds,
        indexes,
        [total_occupancy] if total_occupancy else list(occupancies.values()),
        {entry.position: entry.lengths for entry in all_entries if entry.lengths != ANY_LENGTH},
        {entry.position: entry.method for entry in all_entries if entry.method != PERIOD_AVERAGE},
    )


def _select_all_vehicles(entries: list[_Entry]) -> list[_Entry]:
    """Return the entries for any vehicle, or else length classes that are disjoint and complete.

    A table that omits specificLane has several entries for any vehicle, one per lane. Entries
    with another method or period count the same vehicles again.
    """
    best_rank = min(map(_rank_entry, entries), default=None)
    entries = [entry for entry in entries if _rank_entry(entry) == best_rank]
    if totals := [entry for entry in entries if entry.lengths == ANY_LENGTH]:
        return totals
    classes = sorted((entry.lengths, entry) for entry in entries if entry.lengths)
    lengths = [(0.0, 0.0), *(bounds for bounds, _ in classes), (math.inf, math.inf)]
    is_partition = all(
        low[1] <= high[0] <= low[1] + MAX_CLASS_GAP_M for low, high in pairwise(lengths)
    )
    return [entry for _, entry in classes] if is_partition else []


def _rank_entry(entry: _Entry) -> tuple[bool, bool, str, float]:
    period_s = parse_float(entry.period, "period") if entry.period else math.inf
    return entry.lengths != ANY_LENGTH, entry.method != PERIOD_AVERAGE, entry.method, period_s


def parse_lengths(vehicles: Element | None) -> tuple[float, float] | None:
    """Return the bounds of a VehicleCharacteristics, or None if it is not a length class."""
    minimum, maximum = ANY_LENGTH
    for item in () if vehicles is None else vehicles:
        operator = join_text(item.find("comparisonOperator"))
        if item.tag == "lengthCharacteristic" and operator.startswith(("less", "greater")):
            length = parse_float(item.findtext("vehicleLength"), "vehicleLength")
            minimum, maximum = (
                (minimum, length) if operator.startswith("less") else (length, maximum)
            )
        elif join_text(item) != "anyVehicle":
            return None
    return minimum, maximum
