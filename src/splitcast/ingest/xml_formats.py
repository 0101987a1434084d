"""DATEX II version 2 measured data with its site table, and SUMO induction loop (E1) output."""

import math
from array import array
from collections.abc import Collection, Iterator
from dataclasses import dataclass
from typing import IO, NamedTuple
from xml.etree.ElementTree import Element, ParseError

import numpy as np
from defusedxml.ElementTree import iterparse

from splitcast.errors import InputError
from splitcast.ingest.options import MAX_PERIOD_S, ParseOptions, format_option
from splitcast.ingest.samples import Samples, TextIndex, quote_text
from splitcast.ingest.size_limit import BYTES_PER_SAMPLE, check_stream_size
from splitcast.ingest.timestamps import (
    format_timestamp,
    load_time_zone,
    parse_timestamp,
    resolve_timestamps,
)

ALL_LANES = "allLanesCompleteCarriageway"
RECORD_MARKERS = (b"measurementSiteReference ", b"nVehContrib")


class Record(NamedTuple):
    """One measurement in the stored units: vehicles per period, km/h and a fraction."""

    timestamp: str
    period_s: int = 1
    flow: float = math.nan
    speed: float = math.nan
    occupancy: float = math.nan


@dataclass(frozen=True)
class MeasurementSite:
    """A site table record: which `index` of the measured data covers all vehicles of a lane."""

    version: str | None
    period: str | None
    flow_indexes: dict[str, str]  # by lane
    speed_indexes: dict[str, str]


SiteTable = dict[str, MeasurementSite]


def parse_site_table(stream: IO[bytes], source: str) -> SiteTable:
    table = {}
    for record in _iterate_elements(stream, source, {"measurementSiteRecord"}):
        indexes: dict[str, dict[str, str]] = {"trafficFlow": {}, "trafficSpeed": {}}
        periods = set()
        for entry in record.findall("measurementSpecificCharacteristics"):
            value_type = entry.findtext(".//specificMeasurementValueType", "").strip()
            filters = entry.findall(".//specificVehicleCharacteristics/*")
            # Vehicle classes are subsets of anyVehicle: adding them would double the count.
            if value_type in indexes and all("anyVehicle" in (item.text or "") for item in filters):
                lane = entry.findtext(".//specificLane", ALL_LANES).strip()
                indexes[value_type][lane] = entry.get("index", "")
                if value_type == "trafficFlow":
                    periods.add(entry.findtext(".//period"))
        period = periods.pop() if len(periods) == 1 else None
        table[record.get("id", "")] = MeasurementSite(
            record.get("version"), period, indexes["trafficFlow"], indexes["trafficSpeed"]
        )
    return table


def parse_xml(
    stream: IO[bytes],
    source: str,
    options: ParseOptions,
    site_table: SiteTable,
    available_bytes: float = math.inf,
) -> Samples:
    check_stream_size(stream, source, RECORD_MARKERS, BYTES_PER_SAMPLE, available_bytes)
    timestamp_texts, detector_ids, errors = TextIndex(), TextIndex(), TextIndex({"": 0})
    integers, numbers = array("i"), array("f")
    start = None
    for element in _iterate_elements(stream, source, {"siteMeasurements", "interval"}):
        error_message = ""
        reference = element.find("measurementSiteReference")
        attributes = element.attrib if reference is None else reference.attrib
        try:
            if element.tag == "interval":
                start = _parse_start(source, options) if start is None else start
                record = _parse_sumo_interval(element, start)
            elif site_table:
                record = _parse_site_measurements(element, attributes, site_table)
            else:
                raise InputError(
                    f"{source} is DATEX II measured data, which needs its measurement site table; "
                    "pass the table as another file, or as another part of a multipart request"
                )
        except ValueError as error:
            record, error_message = Record(""), str(error)
        detector_index = detector_ids[attributes.get("id", "")]
        text_index = timestamp_texts[record.timestamp]
        integers.fromlist([text_index, detector_index, record.period_s, errors[error_message]])
        numbers.fromlist([record.flow, record.speed, record.occupancy])
    if not integers:
        raise InputError(f"{source} has no DATEX II <siteMeasurements> or SUMO <interval> elements")

    text_indexes, detector_indexes, periods, error_indexes = np.asarray(integers).reshape(-1, 4).T
    flow, speed, occupancy = np.asarray(numbers).reshape(-1, 3).T
    samples = Samples(
        rows=np.arange(1, len(flow) + 1, dtype=np.int32),
        timestamps=text_indexes,
        detector_indexes=detector_indexes,
        detector_ids=tuple(detector_ids),
        values={"flow": flow, "speed": speed, "occupancy": occupancy},
        periods=periods,
        units={"flow": "veh/interval", "speed": "km/h", "occupancy": "fraction"},
    )
    messages = list(errors)
    samples.reject(error_indexes > 0, "malformed", lambda index: messages[error_indexes[index]])
    resolve_timestamps(samples, list(timestamp_texts), options)
    return samples


def _iterate_elements(stream: IO[bytes], source: str, tags: Collection[str]) -> Iterator[Element]:
    """Yield the complete elements named in `tags`, without namespaces, and then free them."""
    ancestors: list[Element] = []
    try:
        for event, element in iterparse(stream, events=("start", "end")):
            if event == "start":
                ancestors.append(element)
                continue
            ancestors.pop()
            element.tag = element.tag.rpartition("}")[2]
            if element.tag in tags:
                yield element
                if ancestors:
                    ancestors[-1].clear()
    except (ParseError, ValueError, LookupError) as error:
        raise InputError(f"{source} is not valid XML: {error}") from error


def _parse_site_measurements(
    element: Element, reference: dict[str, str], site_table: SiteTable
) -> Record:
    name = f"measurement site {quote_text(reference.get('id', ''))}"
    site = site_table.get(reference.get("id", ""))
    if site is None or not site.flow_indexes:
        raise ValueError(f"the site table has no flow of anyVehicle for {name}")
    # Another record version may give the indexes another meaning. The table's version may differ.
    if site.version and (version := reference.get("version", site.version)) != site.version:
        raise ValueError(
            f"{name} has version {quote_text(version)}, but the site table describes version "
            f"{quote_text(site.version)}"
        )
    measured = {value.get("index"): value for value in element.findall("measuredValue")}
    flows = {
        lane: _get_measured_value(measured.get(index), "vehicleFlowRate")
        for lane, index in site.flow_indexes.items()
    }
    flows.setdefault(ALL_LANES, sum(flows.values()))  # NaN if a lane is missing
    weighted_speeds = [
        (flows[lane], speed)
        for lane, index in site.speed_indexes.items()
        if flows[ALL_LANES] > 0
        and flows.get(lane, 0) > 0
        and (speed := _get_measured_value(measured.get(index), "speed")) >= 0
    ]
    total_weight = sum(weight for weight, _ in weighted_speeds) or math.nan
    period_s = _check_period(_parse_float(site.period, f"the period of {name}"))
    return Record(
        element.findtext("measurementTimeDefault", "").strip(),
        period_s,
        flow=flows[ALL_LANES] * period_s / 3600,
        speed=sum(weight * speed for weight, speed in weighted_speeds) / total_weight,
    )


def _get_measured_value(element: Element | None, tag: str) -> float:
    """Return NaN for an absent value, a dataError (which comes with 0) and a negative code."""
    if element is None or element.findtext(".//dataError", "").strip() in ("true", "1"):
        return math.nan
    value = _parse_float(element.findtext(f".//{tag}", "-1"), tag)
    return value if value >= 0 else math.nan


def _parse_start(source: str, options: ParseOptions) -> int:
    if options.start is None:
        raise InputError(
            f"{source} is SUMO output, whose times are simulation seconds; set "
            f"{format_option('start')} to the date and time of second 0"
        )
    try:
        return parse_timestamp(options.start, load_time_zone(options.time_zone), options.date_order)
    except (ValueError, OverflowError) as error:
        raise InputError(f"start {quote_text(options.start)}: {error}") from error


def _parse_sumo_interval(element: Element, start: int) -> Record:
    begin, end, count = (
        _parse_float(element.get(name), name) for name in ("begin", "end", "nVehContrib")
    )
    speed, occupancy = (
        _parse_float(element.get(name, "-1"), name) for name in ("speed", "occupancy")
    )
    return Record(
        format_timestamp(start + round(begin)),
        _check_period(end - begin),
        flow=count,
        speed=speed * 3.6 if speed >= 0 else math.nan,
        occupancy=occupancy / 100 if occupancy >= 0 else math.nan,
    )


def _parse_float(text: str | None, name: str) -> float:
    try:
        if abs(number := float(text or "")) < 1e10:
            return number
    except ValueError:
        pass
    raise ValueError(f"{name} is {quote_text(text) if text else 'missing'}; expected a number")


def _check_period(seconds: float) -> int:
    if not 1 <= seconds <= MAX_PERIOD_S:
        raise ValueError(f"the period of {seconds:g} s is not between 1 and {MAX_PERIOD_S} s")
    return round(seconds)
