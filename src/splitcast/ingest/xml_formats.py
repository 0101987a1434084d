"""DATEX II measured data (versions 2 and 3), and SUMO induction loop (E1) output."""

import math
from collections.abc import Iterator
from itertools import islice
from typing import IO, NamedTuple
from xml.etree.ElementTree import Element

import numpy as np

from splitcast.errors import InputError
from splitcast.history.time_grid import DAY_S
from splitcast.ingest.cells import encode_column, quote_text
from splitcast.ingest.datex_site_table import SiteTable
from splitcast.ingest.sample_set import ReadContext, SampleSet
from splitcast.ingest.samples import QUANTITIES, InputFacts, create_samples
from splitcast.ingest.source import MAX_PERIOD_S, format_option
from splitcast.ingest.timestamps import TimeParser
from splitcast.ingest.xml_elements import iterate_records, join_text, parse_float
from splitcast.region.manifest import Quantity

BATCH_RECORD_COUNT = 5000
FAULT_TAGS = ("measurementEquipmentFault", "physicalQuantityFault")
TIME_POSITIONS = {"middleTime": 0.5, "endTime": 1}  # DATEX II 3: the share of the period before it
UNITS: dict[Quantity, str] = {"flow": "veh/interval", "speed": "km/h", "occupancy": "fraction"}


class Record(NamedTuple):
    """One measurement in the stored units: vehicles per period, km/h and a fraction."""

    detector_id: str = ""
    timestamp: str = ""
    period_s: int = 1
    flow: float = math.nan
    speed: float = math.nan
    occupancy: float = math.nan
    error: str = ""


def read_xml(stream: IO[bytes], context: ReadContext, site_table: SiteTable) -> SampleSet:
    facts = InputFacts(quantities=QUANTITIES, units=UNITS, is_spacing_meaningful=False)
    records = _iterate_records(stream, sample_set := SampleSet(context, facts), site_table)
    record_count = 0
    while batch := list(islice(records, BATCH_RECORD_COUNT)):
        _add_records(sample_set, batch, record_count + 1)
        record_count += len(batch)
    if not record_count:
        raise InputError(f"{context.source} has no DATEX II <siteMeasurements> or SUMO <interval>")
    return sample_set


def _add_records(sample_set: SampleSet, records: list[Record], first_row: int) -> None:
    samples = create_samples(np.arange(first_row, first_row + len(records)))
    for name in ("period_s", *QUANTITIES):
        samples[name] = [getattr(record, name) for record in records]
    has_error = np.array([bool(record.error) for record in records])
    samples = sample_set.findings.reject_samples(
        samples, has_error, "malformed", lambda index: records[index].error
    )
    detectors = encode_column([record.detector_id for record in records if not record.error])
    times = encode_column([record.timestamp for record in records if not record.error])
    sample_set.add_samples(samples, detectors, times)


def _iterate_records(
    stream: IO[bytes], sample_set: SampleSet, table: SiteTable
) -> Iterator[Record]:
    context, parser = sample_set.context, sample_set.time_parser
    source, start = context.source, None
    for element in iterate_records(stream, {"siteMeasurements", "interval"}, context):
        try:
            if element.tag == "interval":
                start = start or _parse_start(source, context.description.start, parser)
                yield _parse_sumo_interval(element, start)
            elif table:
                record = _parse_site_measurements(element, table)
                share = TIME_POSITIONS.get(element.findtext(".//timeMeaning", "").strip())
                if share and not context.description.time_position:
                    start_s = parser.parse_text(record.timestamp).first - share * record.period_s
                    record = record._replace(timestamp=f"{round(start_s):010}")
                yield record
            else:
                raise InputError(
                    f"{source} is DATEX II measured data, which needs its measurement site table; "
                    "pass the table as another file, or as another part of a multipart request"
                )
        except (ValueError, OverflowError) as error:
            yield Record(error=str(error))


def _parse_site_measurements(element: Element, site_table: SiteTable) -> Record:
    reference = next((item.attrib for item in element.iter("measurementSiteReference")), {})
    detector_id = reference.get("id", "")
    name, site = f"measurement site {quote_text(detector_id)}", site_table.get(detector_id)
    if site is None or not site.flow_periods:
        raise ValueError(
            f"the site table has no flow of anyVehicle, or of length classes that cover every "
            f"vehicle, for {name}"
        )
    # Another record version may give the indexes another meaning. The table's version may differ.
    if site.version and (version := reference.get("version", site.version)) != site.version:
        raise ValueError(
            f"{name} has version {quote_text(version)}, but the site table describes version "
            f"{quote_text(site.version)}"
        )
    measured = {value.get("index"): value for value in element if "index" in value.attrib}
    others = (value for index, value in measured.items() if index not in site.flow_indexes)
    if any(value.find(".//vehicleFlowRate") is not None for value in others):
        raise ValueError(f"{name} has a flow at an index that is no trafficFlow in the site table")
    default_time = _get_time(element.find("measurementTimeDefault"))
    spans = set()
    for index, period in site.flow_periods.items():
        if (value := measured.get(index)) is not None:
            time = _get_time(value.find(".//measurementOrCalculationTime")) or default_time
            period = value.findtext(".//measurementOrCalculationPeriod") or period
            spans.add((time, parse_float(period, f"the period of {name}")))
    if len(spans) > 1:
        raise ValueError(
            f"the lanes of {name} have different times or periods, so they cannot be summed"
        )
    timestamp, period_s = spans.pop() if spans else (default_time, 1)
    flow = sum(
        _get_measured_value(measured.get(index), "vehicleFlowRate") for index in site.flow_periods
    )
    weighted_speeds = [
        (weight, speed)
        for flow_index, speed_index in (site.lane_speeds if flow > 0 else ())
        if (weight := _get_measured_value(measured.get(flow_index), "vehicleFlowRate")) > 0
        and (speed := _get_measured_value(measured.get(speed_index), "speed")) >= 0
    ]
    total_weight = sum(weight for weight, _ in weighted_speeds) or math.nan
    return Record(
        detector_id,
        timestamp,
        _check_period(period_s),
        flow=flow * period_s / 3600,
        speed=sum(weight * speed for weight, speed in weighted_speeds) / total_weight,
    )


def _get_time(element: Element | None) -> str:
    if element is None:
        return ""
    return join_text(element.find("timeValue")) or (element.text or "").strip()


def _get_measured_value(element: Element | None, tag: str) -> float:
    """Return NaN for an absent value, a negative code, and a dataError or fault (which have 0)."""
    if element is None or element.findtext(".//dataError", "").strip() in ("true", "1"):
        return math.nan
    if any(item.tag in FAULT_TAGS for item in element.iter()):
        return math.nan
    value = parse_float(element.findtext(f".//{tag}", "-1"), tag)
    return value if value >= 0 else math.nan


def _parse_start(source: str, text: str | None, parser: TimeParser) -> int:
    if text is None:
        raise InputError(
            f"{source} is SUMO output, whose times are simulation seconds; set "
            f"{format_option('start')} to the date and time of second 0"
        )
    first, second, _ = parser.parse_texts([text])[:, 0].tolist()
    if first != second or first < 0:
        raise InputError(f"start: {parser.describe_error(text)}")
    return int(first)


def _parse_sumo_interval(element: Element, start: int) -> Record:
    begin, end = (_parse_sumo_time(element.get(name, ""), name) for name in ("begin", "end"))
    speed, occupancy = (
        parse_float(element.get(name, "-1"), name) for name in ("speed", "occupancy")
    )
    return Record(
        element.get("id", ""),
        f"{start + round(begin):010}",
        _check_period(end - begin),
        flow=parse_float(element.get("nVehContrib"), "nVehContrib"),
        speed=speed * 3.6 if speed >= 0 else math.nan,
        occupancy=occupancy / 100 if occupancy >= 0 else math.nan,
    )


def _parse_sumo_time(text: str, name: str) -> float:
    """Parse seconds, or the [D:]HH:MM:SS of --human-readable-time."""
    fields = reversed(text.split(":", 3))
    return sum(
        parse_float(field, name) * unit_s
        for field, unit_s in zip(fields, (1, 60, 3600, DAY_S), strict=False)
    )


def _check_period(seconds: float) -> int:
    if not 1 <= seconds <= MAX_PERIOD_S:
        raise ValueError(f"the period of {seconds:g} s is not between 1 and {MAX_PERIOD_S} s")
    return round(seconds)
