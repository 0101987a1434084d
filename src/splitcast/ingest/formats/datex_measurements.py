"""DATEX II (versions 2 and 3) measured data. A value is read only at its path in the schema."""

import math
from itertools import starmap
from statistics import fmean
from xml.etree.ElementTree import Element

from splitcast.ingest.formats.datex_site_table import (
    ANY_LENGTH,
    MEDIAN,
    MeasurementSite,
    SiteTable,
    parse_lengths,
)
from splitcast.ingest.formats.xml_elements import Record, check_period, join_text, parse_float
from splitcast.ingest.samples.cells import quote_text
from splitcast.ingest.samples.sample_set import SampleSet
from splitcast.ingest.samples.samples import QUANTITIES
from splitcast.ingest.samples.validation import MAXIMUM_VALUES
from splitcast.schema.quantities import Quantity

# The children of <basicData> that are measured means, each with its quantity and its number's tag.
MEASURED_MEANS: dict[str, tuple[Quantity, str]] = {
    "vehicleFlow": ("flow", "vehicleFlowRate"),
    "averageVehicleSpeed": ("speed", "speed"),
    "occupancy": ("occupancy", "percentage"),
}
CLASS_TAG = "forVehiclesWithCharacteristicsOf"
METADATA_TAGS = ("measurementOrCalculationPeriod", "measurementOrCalculationTime", CLASS_TAG)
FAULT_TAGS = ("measurementEquipmentFault", "physicalQuantityFault")
TRUE_TEXTS = ("true", "1")
TIME_POSITIONS = {"middleTime": 0.5, "endTime": 1}  # DATEX II 3: the share of the period before it
MAX_SKIPPED_NAME_COUNT = 100


class TableMismatchError(ValueError):
    """A record is unusable, but another site table may describe it."""


def parse_site_measurements(
    element: Element, site_table: SiteTable, sample_set: SampleSet, error_codes: set[float]
) -> Record:
    """Combine the lanes of a <siteMeasurements>. Raise ValueError if the record is unusable."""
    reference = next((item.attrib for item in element.iter("measurementSiteReference")), {})
    detector_id = reference.get("id", "")
    name = f"measurement site {quote_text(detector_id)}"
    site = site_table.get((detector_id, reference.get("version", ""))) or site_table.get(
        detector_id
    )
    if not site_table:
        raise TableMismatchError(f"{name} needs its site table, such as from --table-url")
    if site is None or not site.flow_periods:
        is_described = site and reference.get("version", site.version) == site.version
        raise (ValueError if is_described or not detector_id else TableMismatchError)(
            f"the site table has no flow of anyVehicle, or of length classes that cover every "
            f"vehicle, for {name}"
        )
    # Another record version may give the indexes another meaning. The table's version may differ.
    if site.version and (version := reference.get("version", site.version)) != site.version:
        raise TableMismatchError(
            f"{name} has version {quote_text(version)}, but the site table describes version "
            f"{quote_text(site.version)}"
        )
    measured = _MeasuredValues(element, site, sample_set, name)
    if not measured.values["flow"].keys() <= site.flow_indexes:
        raise TableMismatchError(
            f"{name} has a flow at an index that is no trafficFlow in the site table"
        )
    timestamp, period_s = measured.select_flow_span()
    rates = [measured.values["flow"].get(index, math.nan) for index in site.flow_periods]
    if error_codes.intersection(rates):
        return Record(error=f"the flow of a lane of {name} is an error code", cause="error_code")
    measured.remove_invalid_values(error_codes)
    flow, occupancy = sum(rates) * period_s / 3600, measured.compute_occupancy()
    if math.isnan(flow) and not math.isnan(occupancy):
        sample_set.findings.ignored_counts["flow"] += 1
    elif math.isnan(flow) and measured.skipped_names:
        skipped = quote_text(min(measured.skipped_names))
        error = f"a lane of {name} has no measured flow; {skipped} is not read"
        return Record(error=error, cause="missing")
    speed = measured.compute_speed() if flow > 0 else math.nan
    return Record(detector_id, timestamp, check_period(period_s), flow, speed, occupancy)


class _MeasuredValues:
    """The measured means of one record. Other content is listed in the input's ignored_columns."""

    def __init__(
        self, element: Element, site: MeasurementSite, sample_set: SampleSet, name: str
    ) -> None:
        self._site, self._sample_set, self._name = site, sample_set, name
        self._default_time = element.find("measurementTimeDefault")
        self._basic_data: dict[str, Element] = {}  # by index
        # By index. NaN is a negative code, a dataError or a fault, which may all have a number.
        self.values: dict[Quantity, dict[str, float]] = {quantity: {} for quantity in QUANTITIES}
        self._timed_indexes: set[str] = set()  # whose <basicData> has METADATA_TAGS
        self.skipped_names: set[str] = set()
        for item in element:
            if (index := item.get("index")) is not None:
                inner = item.find(item.tag)
                self._read_value(index, item if inner is None else inner)

    def select_flow_span(self) -> tuple[str, float]:
        """Return the time and period of the flows, and remove the values that have another time."""
        statements = {  # lanes that state neither a time nor a period share one span
            (index if index in self._timed_indexes else "", period)
            for index, period in self._site.flow_periods.items()
            if index in self._basic_data
        }
        spans = set(starmap(self._parse_span, statements))
        if len(spans) > 1:
            raise ValueError(
                f"the lanes of {self._name} have different times or periods, so they cannot be "
                "summed"
            )
        period = next(iter(self._site.flow_periods.values()))
        time, period_s = spans.pop() if spans else self._parse_span("", period or "1")
        parse_time = self._sample_set.time_parser.parse_text
        for index, basic_data in self._basic_data.items():
            if basic_data.find("measurementOrCalculationTime") is None:
                continue
            own_time = self._parse_span(index, str(period_s))[0]
            if own_time != time and parse_time(own_time).first != parse_time(time).first:
                for quantity, values in self.values.items():
                    if values.pop(index, None) is not None:
                        self._report_skipped(f"{quantity} of another time")
        return time, period_s

    def remove_invalid_values(self, error_codes: set[float]) -> None:
        for quantity, values in self.values.items():
            maximum = math.inf if quantity == "flow" else MAXIMUM_VALUES[quantity]
            for index, value in values.items():
                if value in error_codes or value > maximum:
                    values[index] = math.nan

    def compute_speed(self) -> float:
        """Return the mean of the lanes that have a speed, weighted by flow."""
        pairs = [
            (flow, speed)
            for flow_index, speed_index in self._site.lane_speeds
            if (flow := self.values["flow"].get(flow_index, 0)) > 0
            and (speed := self.values["speed"].get(speed_index, -1)) >= 0
        ]
        total_flow = sum(flow for flow, _ in pairs) or math.nan
        return sum(flow * speed for flow, speed in pairs) / total_flow

    def compute_occupancy(self) -> float:
        """Return the mean of the lanes as a fraction, or NaN unless each has an occupancy."""
        values = self.values["occupancy"]
        lanes = [
            [values[index] for index in indexes if index in values]
            for indexes in self._site.lane_occupancies
        ]
        return fmean(map(fmean, lanes)) / 100 if lanes and all(lanes) else math.nan

    def _read_value(self, index: str, value: Element) -> None:
        contents = value.findall("basicData")
        if value.findtext("forecast", "").strip() in TRUE_TEXTS:
            self._report_skipped("forecast")
        elif len(value) > len(contents) and any(item.tag in FAULT_TAGS for item in value):
            self.values["occupancy"][index] = math.nan  # so that the mean of the lanes is missing
        elif len(contents) > 1:
            self._report_skipped("TimeProfiledPhysicalQuantity")
        elif contents:
            self._read_basic_data(index, contents[0])
        else:
            for item in value:
                self._report_skipped(item.tag)

    def _read_basic_data(self, index: str, basic_data: Element) -> None:
        vehicles = basic_data.find(CLASS_TAG)  # it overrides the class in the site table
        lengths = self._site.lengths.get(index, ANY_LENGTH)
        if vehicles is not None and parse_lengths(vehicles) != lengths:
            self._report_skipped(CLASS_TAG)
            return
        self._basic_data[index] = basic_data
        for item in basic_data:
            if item.tag not in MEASURED_MEANS:
                if item.tag in METADATA_TAGS:
                    self._timed_indexes.add(index)
                else:
                    self._report_skipped(item.tag)
                continue
            quantity, tag = MEASURED_MEANS[item.tag]
            method = item.get("computationalMethod") or self._site.methods.get(index)
            if quantity == "speed" and method == MEDIAN:
                self._report_skipped(MEDIAN)
                continue
            has_error = item.findtext("dataError", "").strip() in TRUE_TEXTS
            number = -1 if has_error else parse_float(item.findtext(tag, "-1"), tag)
            self.values[quantity][index] = number if number >= 0 else math.nan
            self._sample_set.facts.read_columns.setdefault(quantity, [item.tag])

    def _report_skipped(self, name: str) -> None:
        self.skipped_names.add(name)
        names = self._sample_set.facts.ignored_columns
        if name not in names and len(names) < MAX_SKIPPED_NAME_COUNT:
            names.append(name)

    def _parse_span(self, index: str, period: str | None) -> tuple[str, float]:
        """Return the time and the period at `index`. A timeMeaning describes only its own time."""
        sample_set, basic_data = self._sample_set, self._basic_data.get(index, Element(""))
        parser, own = sample_set.time_parser, basic_data.find("measurementOrCalculationTime")
        default = None if _get_time(own) else self._default_time
        elements = [item for item in (own, default) if item is not None]
        for element in elements:
            bounds = [join_text(element.find(f"period/{key}OfPeriod")) for key in ("start", "end")]
            if all(bounds):
                start, end = (parser.parse_text(text).first for text in bounds)
                return bounds[sample_set.is_end_time], end - start
        period = basic_data.findtext("measurementOrCalculationPeriod") or period
        period_s = parse_float(period, f"the period of {self._name}")
        time = _get_time(own) or _get_time(default)
        meanings = filter(None, (join_text(element.find("timeMeaning")) for element in elements))
        share = TIME_POSITIONS.get(next(meanings, ""))
        if share and not sample_set.context.description.time_position:
            time = f"{round(parser.parse_text(time).first - share * period_s):010}"
        return time, period_s


def _get_time(element: Element | None) -> str:
    if element is None:
        return ""
    return join_text(element.find("timeValue")) or (element.text or "").strip()
