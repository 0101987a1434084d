"""Archived forecasts and a detector's series as CSV, for spreadsheets."""

import csv
import io
import math
from collections.abc import Iterable, Iterator, Mapping, Sequence
from datetime import datetime
from zoneinfo import ZoneInfo

from splitcast.archive.queries import ArchivedForecast
from splitcast.errors import InputError
from splitcast.history.reports import Span
from splitcast.http.limits import MAX_BUFFERED_BYTES
from splitcast.http.responses import encode_response
from splitcast.ingest.samples.timestamps import format_timestamp
from splitcast.region.detector_details import read_detector_details
from splitcast.region.display_unit import get_display_unit
from splitcast.region.table import escape_formula
from splitcast.schema.quantities import HORIZONS_MIN
from splitcast.settings.annotations import read_annotations
from splitcast.settings.site_configuration import SiteConfiguration

MAX_ARCHIVE_ROW_COUNT = 100_000  # a day of minutes at 50 detectors has 72,000
MAX_FILE_BYTES = MAX_BUFFERED_BYTES * 7 // 8  # the server would abort a larger response
TARGET_FIELDS = ("forecasts", "typical", "lower", "upper")  # in the unit of the target


class CsvEncoder:
    """Formats one response with the site's unit, time zone and detector names."""

    def __init__(self, configuration: SiteConfiguration, uses_display_unit: bool) -> None:
        parameters = configuration.manifest.parameters
        unit = get_display_unit(parameters)
        self._unit, self._factor = (
            (unit.name, unit.factor) if uses_display_unit else (parameters.unit, 1.0)
        )
        self._configuration = configuration
        self._time_zone = ZoneInfo(parameters.time_zone)
        self._names = {
            detector_id: escape_formula(details.name or "")
            for detector_id, details in configuration.read_document(read_detector_details).items()
        }

    def encode_archive(
        self, entries: Iterable[ArchivedForecast], field_names: Sequence[str]
    ) -> bytes:
        """Return a row per origin and detector. A file has no next page, so it is never cut."""
        field_names = list(dict.fromkeys(["forecasts", *field_names]))
        speed_unit = self._configuration.manifest.parameters.get_speed_unit()
        units = {"unit": self._unit} | (
            {"speed_unit": speed_unit} if "speed" in field_names else {}
        )
        header = ["origin", "local_time", "detector_id", "name", "flags"]
        header += [f"{name.removesuffix('s')}_{h}" for name in field_names for h in HORIZONS_MIN]
        header += [*units, "step", "mode", "neighbor_steps"]

        def list_rows() -> Iterator[list[str]]:
            row_count = 0
            for entry in entries:
                times = self._format_times(int(entry.origin.timestamp()))
                if (row_count := row_count + len(entry.forecasts)) > MAX_ARCHIVE_ROW_COUNT:
                    raise InputError(
                        f"the range has more than {MAX_ARCHIVE_ROW_COUNT:,} rows; select fewer "
                        f"detectors, or set end={times[0]} and request the rest separately"
                    )
                steps = " ".join(f"{key}={step}" for key, step in entry.neighbor_steps.items())
                tags = [*units.values(), str(entry.step), entry.mode, escape_formula(steps)]
                for cells in self._format_detectors(entry, field_names):
                    yield [*times, *cells, *tags]

        return _encode_table(header, list_rows())

    def encode_series(
        self,
        detector_id: str,
        columns: Mapping[str, Mapping[int, float]],
        spans: Sequence[Span],
        unscreened_until: int | None,
    ) -> bytes:
        """Return a row per time. `columns` has each column's values by the time they are for."""
        annotations = [
            (item.start.timestamp(), item.end.timestamp() if item.end else math.inf, item)
            for item in read_annotations(
                self._configuration.directory, self._configuration.detector_aliases
            )
            if item.kind != "confirmed_level" and detector_id in item.detectors
        ]
        header = ["timestamp", "local_time", "detector_id", "name", *columns, "unit"]
        header += ["suspect", "annotation", "note", "unscreened"]

        def format_row(time: int) -> list[str]:
            applying = [item for start, end, item in annotations if start < time <= end]
            return [
                *self._format_times(time),
                escape_formula(detector_id),
                self._names.get(detector_id, ""),
                *(_format_number(values.get(time), self._factor) for values in columns.values()),
                self._unit,
                " ".join(span.cause for span in spans if span.start < time <= span.end),
                " ".join(item.kind for item in applying),
                escape_formula("; ".join(item.note for item in applying if item.note)),
                "true" if time in columns["actual"] and time <= (unscreened_until or 0) else "",
            ]

        return _encode_table(header, map(format_row, sorted(set().union(*columns.values()))))

    def _format_detectors(
        self, entry: ArchivedForecast, field_names: Sequence[str]
    ) -> Iterator[list[str]]:
        flags: dict[str, list[str]] = {}
        for flag, detector_ids in entry.detector_flags.items():
            for detector_id in detector_ids:
                flags.setdefault(detector_id, []).append(flag)
        fields = [
            (getattr(entry, name) or {}, self._factor if name in TARGET_FIELDS else 1.0)
            for name in field_names
        ]
        unknown = [None] * len(HORIZONS_MIN)
        for key in entry.forecasts:
            yield [escape_formula(key), self._names.get(key, ""), " ".join(flags.get(key, ()))] + [
                _format_number(value, factor)
                for values, factor in fields
                for value in values.get(key, unknown)
            ]

    def _format_times(self, time: int) -> list[str]:
        """Return the UTC time, and the local time in a form that spreadsheets parse."""
        return [format_timestamp(time), f"{datetime.fromtimestamp(time, self._time_zone):%F %T}"]


def _format_number(value: float | None, factor: float) -> str:
    return "" if value is None or math.isnan(value) else f"{value * factor:.8g}"


def _encode_table(header: Sequence[str], rows: Iterable[Sequence[str]]) -> bytes:
    output = io.StringIO()
    writer = csv.writer(output)
    writer.writerow(header)
    writer.writerows(rows)
    if len(content := output.getvalue().encode()) > MAX_FILE_BYTES:
        raise InputError(
            f"the file would have {len(content):,} bytes, and the limit is {MAX_FILE_BYTES:,}; "
            "select fewer detectors or fields, or request the range in parts"
        )
    return encode_response(content, content_type=b"text/csv; charset=utf-8")
