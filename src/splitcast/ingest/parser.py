"""The one parser behind `site import` and POST /v1/readings. It tells formats apart by content.

The XML and .npz modules are imported on first use, since most running sites never need them.
"""

import codecs
import math
from collections.abc import Mapping, Sequence
from typing import IO, TYPE_CHECKING

import msgspec
import numpy as np
from numpy.typing import NDArray

from splitcast.errors import InputError
from splitcast.ingest import aggregation, validation
from splitcast.ingest.csv_format import parse_csv
from splitcast.ingest.json_format import parse_json
from splitcast.ingest.options import MAX_PERIOD_S, ParseOptions
from splitcast.ingest.report import ParsedReadings
from splitcast.ingest.samples import Samples
from splitcast.region.manifest import Quantity, RegionParameters

if TYPE_CHECKING:
    from splitcast.ingest.xml_formats import SiteTable

HEAD_SIZE = 8192
DEFAULT_INTERVAL_S = 60
ZIP_SIGNATURE = b"PK\x03\x04"


class ReadingsParser:
    """Without `parameters` and `detector_ids`, the input decides the interval and the detectors.

    `stored_units` then replaces the unit of `parameters`.
    """

    def __init__(
        self,
        options: ParseOptions,
        now: float,
        parameters: RegionParameters | None = None,
        detector_ids: Sequence[str] | None = None,
        max_cell_count: float = math.inf,
        stored_units: Mapping[Quantity, str] | None = None,
    ) -> None:
        self._options = msgspec.structs.replace(
            options,
            time_zone=options.time_zone or (parameters.time_zone if parameters else None),
            quantity=options.quantity or (parameters.target if parameters else None),
        )
        self._now = now
        self._max_cell_count = max_cell_count
        self._interval_s = parameters.interval_s if parameters else None
        self._stored_units = (
            {parameters.target: parameters.unit} if parameters else stored_units or {}
        )
        self._detector_ids = detector_ids
        self._site_table: SiteTable = {}

    def load_site_table(self, stream: IO[bytes], source: str) -> bool:
        """If `stream` is a DATEX II site table, keep it for later inputs and return True."""
        head = _peek_head(stream)
        if not (head.startswith(b"<") and b"measurementSiteRecord " in b" ".join(head.split())):
            return False
        from splitcast.ingest.xml_formats import parse_site_table

        self._site_table |= parse_site_table(stream, source)
        return True

    def parse_stream(
        self,
        stream: IO[bytes],
        source: str,
        is_json: bool = False,
        available_bytes: float = math.inf,
    ) -> ParsedReadings:
        """Parse a seekable stream. Raises InputError if it is unusable as a whole."""
        head = _peek_head(stream)
        if is_json := is_json or head.startswith((b"{", b"[{")):
            samples = parse_json(
                stream, source, self._options, self._max_cell_count, available_bytes
            )
            samples.periods = self._interval_s
        elif source.lower().endswith((".npz", ".npz.gz")):
            from splitcast.ingest.npz_format import parse_npz

            samples = parse_npz(stream, source, available_bytes)
        elif head.startswith(b"<"):
            from splitcast.ingest.xml_formats import parse_xml

            samples = parse_xml(stream, source, self._options, self._site_table, available_bytes)
        elif head.startswith(ZIP_SIGNATURE):
            raise InputError(f"{source} is a workbook or a ZIP archive; save it as CSV in UTF-8")
        else:
            samples = parse_csv(
                stream,
                source,
                self._options,
                self._detector_ids,
                self._max_cell_count,
                available_bytes,
            )
        return self._convert_samples(samples, source, is_json)

    def _convert_samples(self, samples: Samples, source: str, is_json: bool) -> ParsedReadings:
        quantity = self._options.quantity
        target = quantity if quantity and quantity in samples.values else next(iter(samples.values))
        detector_ids = samples.detector_ids if self._detector_ids is None else self._detector_ids
        detector_ids = tuple(filter(None, detector_ids))
        unknown_detectors = validation.reject_unknown_detectors(samples, detector_ids)
        validation.reject_times_out_of_range(samples, self._now)

        order = aggregation.sort_samples(samples)
        interval_s = self._interval_s or infer_spacing(samples.timestamps[order])
        if isinstance(samples.periods, np.ndarray):
            periods = samples.periods
        elif period_s := self._options.source_interval or samples.periods:
            periods = np.full(len(samples.rows), period_s, np.int32)
        else:
            periods = aggregation.infer_periods(samples, order, interval_s)
        validation.reject_misaligned(samples, periods, interval_s)
        ignored_counts = validation.clean_values(
            samples, periods, target, self._options, self._stored_units
        )

        order = order[samples.is_valid[order]]
        valid_count = len(order)
        if not is_json:
            aggregation.check_conflicts(samples, order, target, source)
        order = aggregation.merge_duplicates(samples, order)
        block = aggregation.aggregate_samples(samples, order, periods, target, interval_s)
        return ParsedReadings(
            source=source,
            block=block,
            dry_run=self._options.dry_run,
            target=target,
            interval_s=interval_s,
            expected_detectors=detector_ids,
            unknown_detectors=unknown_detectors,
            accepted_count=int(np.count_nonzero(samples.is_valid)),
            duplicate_count=valid_count - len(order),
            rejections=samples.rejections,
            rejection_counts=dict(samples.rejection_counts),
            ignored_counts=ignored_counts,
        )


def infer_spacing(timestamps: NDArray[np.int64]) -> int:
    """Return the most frequent increase between consecutive `timestamps`; the smallest on a tie."""
    gaps = np.diff(timestamps)
    gaps = gaps[(gaps > 0) & (gaps <= MAX_PERIOD_S)]
    return int(np.bincount(gaps).argmax()) if len(gaps) else DEFAULT_INTERVAL_S


def _peek_head(stream: IO[bytes]) -> bytes:
    head = stream.read(HEAD_SIZE)
    stream.seek(0)
    return head.removeprefix(codecs.BOM_UTF8).lstrip()
