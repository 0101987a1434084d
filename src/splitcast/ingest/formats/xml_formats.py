"""DATEX II measured data (versions 2 and 3), and SUMO induction loop (E1) output."""

import math
from collections.abc import Iterator
from itertools import islice
from typing import IO

import numpy as np

from splitcast.errors import InputError
from splitcast.ingest.formats.datex_measurements import TableMismatchError, parse_site_measurements
from splitcast.ingest.formats.datex_site_table import SiteTable
from splitcast.ingest.formats.xml_elements import (
    Record,
    check_period,
    convert_record,
    encode_record,
    iterate_records,
    join_text,
    parse_float,
)
from splitcast.ingest.formats.xml_stream import Element, get_name
from splitcast.ingest.samples.cells import encode_column
from splitcast.ingest.samples.sample_set import ReadContext, SampleSet
from splitcast.ingest.samples.samples import ERROR_CODES, QUANTITIES, InputFacts, create_samples
from splitcast.ingest.samples.source import format_option, split_list
from splitcast.ingest.samples.timestamps import ANY_TIME, TimeParser
from splitcast.schema.quantities import Quantity
from splitcast.schema.time_grid import DAY_S

BATCH_RECORD_COUNT = 5000
RECORD_TAGS = {"informationStatus", "siteMeasurements", "interval"}
UNREAL_STATUSES = ("test", "technicalExercise", "securityExercise")
UNITS: dict[Quantity, str] = {"flow": "veh/interval", "speed": "km/h", "occupancy": "fraction"}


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
    for element in iterate_records(stream, RECORD_TAGS, context):
        try:
            if (name := get_name(element)) == "informationStatus":
                _check_information_status(join_text(element), context)
            elif name == "interval":
                start = start or _parse_start(source, context.description.start, parser)
                yield _parse_sumo_interval(element, start, error_codes)
            elif table or context.is_pulled:
                yield _parse_own_site(element, table, sample_set, error_codes)
            else:
                raise InputError(
                    f"{source} is DATEX II measured data, which needs its measurement site table; "
                    "pass the table as another file, as another part of a multipart request or as "
                    "--table-url, or use a mapping"
                )
        except (ValueError, OverflowError) as error:
            if context.is_pulled and isinstance(error, TableMismatchError):
                sample_set.findings.unmatched_records.append(encode_record(element))
            yield Record(error=str(error))


def _parse_own_site(
    element: Element, table: SiteTable, sample_set: SampleSet, error_codes: set[float]
) -> Record:
    """Of another operator's measurement site, only the id is read."""
    reference = next(element.iter("{*}measurementSiteReference"), None)
    site_id = "" if reference is None else reference.get("id", "")
    if site_id and not sample_set.context.detectors.accepts_id(site_id):
        return Record(site_id, ANY_TIME)
    record = convert_record(element, sample_set.context)
    return parse_site_measurements(record, table, sample_set, error_codes)


def _check_information_status(status: str, context: ReadContext) -> None:
    if status in UNREAL_STATUSES and status not in split_list(context.description.valid_quality):
        raise InputError(
            f"{context.source} has the informationStatus {status}, so nothing was stored; if its "
            f"readings are real, set {format_option('valid_quality', status)}"
        )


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
        check_period(end - begin),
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
