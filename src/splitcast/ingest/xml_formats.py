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
from splitcast.ingest.samples import ERROR_CODES, QUANTITIES, InputFacts, create_samples
from splitcast.ingest.source import MAX_PERIOD_S, format_option
from splitcast.ingest.timestamps import TimeParser
from splitcast.ingest.validation import MAXIMUM_VALUES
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
    cause: str = "malformed"  # of `error`


def read_xml(stream: IO[bytes], context: ReadContext, site_table: SiteTable) -> SampleSet:
    facts = InputFacts(quantities=QUANTITIES, units=UNITS, has_combined_lanes=True)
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
    for cause in sorted({record.cause for record in records if record.error}):
        mask = has_error & [record.cause == cause for record in records]
        sample_set.findings.add_rejections(samples, mask, cause, lambda index: records[index].error)
    samples = samples[~has_error]
    detectors = encode_column([record.detector_id for record in records if not record.error])
    times = encode_column([record.timestamp for record in records if not record.error])
    sample_set.add_samples(samples, detectors, times)


def _iterate_records(
    stream: IO[bytes], sample_set: SampleSet, table: SiteTable
) -> Iterator[Record]:
    context, parser = sample_set.context, sample_set.time_parser
    source, start = context.source, None
    error_codes = {*ERROR_CODES, *context.description.get_error_codes()}
    for element in iterate_records(stream, {"siteMeasurements", "interval"}, context):
        try:
            if element.tag == "interval":
                start = start or _parse_start(source, context.description.start, parser)
                yield _parse_sumo_interval(element, start, error_codes)
            elif table:
                yield _parse_site_measurements(element, table, sample_set, error_codes)
            else:
                raise InputError(
                    f"{source} is DATEX II measured data, which needs its measurement site table; "
                    "pass the table as another file, or as another part of a multipart request"
                )
        except (ValueError, OverflowError) as error:
            yield Record(error=str(error))


def _parse_site_measurements(
    element: Element, site_table: SiteTable, sample_set: SampleSet, error_codes: set[float]
) -> Record:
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
    default_time = element.find("measurementTimeDefault")
    spans = {
        _parse_span(measured[index], default_time, period, name, sample_set)
        for index, period in site.flow_periods.items()
        if index in measured
    }
    if len(spans) > 1:
        raise ValueError(
            f"the lanes of {name} have different times or periods, so they cannot be summed"
        )
    timestamp, period_s = spans.pop() if spans else (_get_time(default_time), 1)
    rates = [_get_measured_value(measured.get(key), "vehicleFlowRate") for key in site.flow_periods]
    if error_codes.intersection(rates):
        error = f"the flow of a lane of {name} is an error code"
        return Record(error=error, cause="error_code")
    flow = sum(rates)
    weighted_speeds = [
        (weight, speed)
        for flow_index, speed_index in (site.lane_speeds if flow > 0 else ())
        if (weight := _get_measured_value(measured.get(flow_index), "vehicleFlowRate")) > 0
        and (speed := _get_measured_value(measured.get(speed_index), "speed")) >= 0
        and speed <= MAXIMUM_VALUES["speed"]
        and error_codes.isdisjoint((weight, speed))
    ]
    total_weight = sum(weight for weight, _ in weighted_speeds) or math.nan
    return Record(
        detector_id,
        timestamp,
        _check_period(period_s),
        flow=flow * period_s / 3600,
        speed=sum(weight * speed for weight, speed in weighted_speeds) / total_weight,
    )


def _parse_span(
    value: Element, default: Element | None, period: str | None, name: str, sample_set: SampleSet
) -> tuple[str, float]:
    """Return the time and the period of a measured value. A timeMeaning describes only its time."""
    parser, own = sample_set.time_parser, value.find(".//measurementOrCalculationTime")
    elements = [item for item in (own, None if _get_time(own) else default) if item is not None]
    for element in elements:
        bounds = [join_text(element.find(f"period/{key}OfPeriod")) for key in ("start", "end")]
        if all(bounds):
            start, end = (parser.parse_text(text).first for text in bounds)
            return bounds[sample_set.is_end_time], end - start
    period = value.findtext(".//measurementOrCalculationPeriod") or period
    time, period_s = (
        _get_time(own) or _get_time(default),
        parse_float(period, f"the period of {name}"),
    )
    meanings = filter(None, (join_text(element.find("timeMeaning")) for element in elements))
    share = TIME_POSITIONS.get(next(meanings, ""))
    if share and not sample_set.context.description.time_position:
        time = f"{round(parser.parse_text(time).first - share * period_s):010}"
    return time, period_s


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


def _parse_sumo_interval(element: Element, start: int, error_codes: set[float]) -> Record:
    begin, end = (_parse_sumo_time(element.get(name, ""), name) for name in ("begin", "end"))
    speed, occupancy = (
        parse_float(element.get(name, "-1"), name) for name in ("speed", "occupancy")
    )
    if (flow := parse_float(element.get("nVehContrib"), "nVehContrib")) in error_codes:
        return Record(error=f"nVehContrib {flow:g} is an error code", cause="error_code")
    speed, occupancy = (-1 if value in error_codes else value for value in (speed, occupancy))
    return Record(
        element.get("id", ""),
        f"{start + round(begin):010}",
        _check_period(end - begin),
        flow=flow,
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
