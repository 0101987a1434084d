"""The one parser behind every command and POST /v1/readings. It tells formats apart by content.

A format reads its input into a SampleSet, and all later rules are the same for every format. The
XML, .npz and workbook modules are imported on first use, since most running sites never need them.
"""

import codecs
from collections.abc import Mapping
from typing import IO, TYPE_CHECKING

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from splitcast.errors import InputError
from splitcast.ingest import aggregation, validation
from splitcast.ingest.csv_format import read_csv
from splitcast.ingest.detector_index import DetectorIndex
from splitcast.ingest.json_format import read_json
from splitcast.ingest.periods import Spacing
from splitcast.ingest.report import ParsedReadings
from splitcast.ingest.sample_set import ReadContext, SampleSet
from splitcast.ingest.samples import Samples
from splitcast.ingest.source import SourceDescription, format_option
from splitcast.ingest.spool import Spool
from splitcast.ingest.timestamps import format_timestamp
from splitcast.region.manifest import Quantity
from splitcast.region.readings import ReadingParts, sum_parts
from splitcast.region.site_configuration import SiteConfiguration

if TYPE_CHECKING:
    from splitcast.ingest.datex_site_table import SiteTable

HEAD_SIZE = 8192
WORKBOOK_SIGNATURES = (b"PK\x03\x04", b"\xd0\xcf\x11\xe0")


class ReadingsParser:
    """Parses the inputs of one import or request. Call sum_remaining_parts after the last.

    In a request, finer readings whose period is stated are left for the store to sum with those
    of other requests.
    """

    def __init__(
        self,
        context: ReadContext,
        stored_units: Mapping[Quantity, str],
    ) -> None:
        self._context = context
        self._stored_units = stored_units
        self._site_table: SiteTable = {}
        self._spool = Spool()
        self._incomplete: list[tuple[ParsedReadings, Samples]] = []

    def load_site_table(self, stream: IO[bytes], source: str) -> bool:
        """If `stream` is a DATEX II site table, keep it for later inputs and return True."""
        head = _peek_head(stream)
        if not head.startswith(b"<") or not (
            b"MeasurementSiteTablePublication" in head or b"measurementSiteRecord" in head
        ):
            return False
        from splitcast.ingest.datex_site_table import read_site_table

        self._site_table |= read_site_table(stream, source, self._context.max_cell_count)
        return True

    def parse_stream(self, stream: IO[bytes], source: str, is_json: bool = False) -> ParsedReadings:
        """Parse a seekable stream. Raises InputError if it is unusable as a whole."""
        head, context = _peek_head(stream), self._context
        if is_json or head.startswith((b"{", b"[{")):
            sample_set = read_json(stream, source, context)
        elif source.lower().endswith((".npz", ".npz.gz")):
            from splitcast.ingest.npz_format import read_npz

            sample_set = read_npz(stream, source, context)
        elif head.startswith(b"<"):
            from splitcast.ingest.xml_formats import read_xml

            sample_set = read_xml(stream, source, context, self._site_table)
        elif head.startswith(WORKBOOK_SIGNATURES):
            if context.max_cell_count:
                raise InputError(
                    f"{source} is a workbook or a ZIP archive; save it as CSV, or use "
                    "`splitcast site import`"
                )
            from splitcast.ingest.workbook_format import read_workbook

            sample_set = read_workbook(stream, source, context)
        else:
            sample_set = read_csv(stream, source, context)
        return self._convert_samples(sample_set, source)

    def sum_remaining_parts(self) -> None:
        """Sum the finer readings that span several inputs, and reject the incomplete rest."""
        incomplete, self._incomplete = self._incomplete, []
        if not incomplete:
            return
        last_result = incomplete[-1][0]
        samples = np.concatenate([samples for _, samples in incomplete])
        samples["row"] = np.arange(len(samples))
        merged = aggregation.Duplicates(last_result.target).merge_samples(samples)
        self._add_blocks(last_result, merged, False)
        is_rejected = np.zeros(len(samples), np.bool_)
        for _, remaining in self._incomplete:
            is_rejected[remaining["row"]] = True
        self._incomplete, position = [], 0
        for result, samples in incomplete:
            _reject_incomplete(result, samples, is_rejected[position : position + len(samples)])
            position += len(samples)

    def _convert_samples(self, sample_set: SampleSet, source: str) -> ParsedReadings:
        description, detectors = self._context.description, self._context.detectors
        facts, findings = sample_set.facts, sample_set.findings
        quantity = description.quantity
        target = quantity if quantity and quantity in facts.quantities else facts.quantities[0]
        stated_period_s = description.source_interval or facts.period_s
        interval_s = self._context.interval_s or stated_period_s
        periods = np.full(len(detectors.detector_ids), stated_period_s or interval_s or 0, np.int32)
        if not interval_s or (facts.is_spacing_meaningful and not stated_period_s):
            spacing = Spacing(sample_set.iterate_windows(), len(periods))
            interval_s = interval_s or spacing.infer_interval()
            periods = spacing.infer_periods(interval_s, sample_set.is_end_time)
        result = ParsedReadings(
            source=source,
            target=target,
            interval_s=interval_s,
            expected_detectors=detectors.known_ids,
            findings=findings,
        )
        duplicates, interval_count = aggregation.Duplicates(target), 0

        for samples in sample_set.iterate_windows():
            row_periods = samples["period_s"]
            is_stated = bool(stated_period_s or row_periods.all())
            if row_periods.any():
                row_periods = validation.round_inclusive_periods(row_periods, interval_s)
            samples["period_s"] = np.where(row_periods, row_periods, periods[samples["detector"]])
            samples = validation.align_samples(
                samples, findings, interval_s, sample_set.is_end_time, description.source_interval
            )
            samples = validation.reject_unfinished(samples, findings, self._context.now, interval_s)
            samples = validation.clean_values(
                samples, findings, facts, target, description, self._stored_units
            )
            result.accepted_count += len(samples)
            interval_count += int(np.maximum(samples["period_s"] // interval_s, 1).sum())
            if interval_count > (self._context.max_cell_count or interval_count):
                raise InputError(
                    f"{source} covers more than {self._context.max_cell_count:,} intervals; "
                    "split it or use `splitcast site import`"
                )
            if len(samples):
                samples = duplicates.merge_samples(samples)
                self._add_blocks(result, samples, is_stated and bool(self._context.max_cell_count))
        duplicates.check_conflicts(facts, result.accepted_count, source)
        result.duplicate_count = duplicates.count
        return result

    def _add_blocks(self, result: ParsedReadings, samples: Samples, returns_parts: bool) -> None:
        interval_s, periods = result.interval_s, samples["period_s"]
        detector_ids = self._context.detectors.detector_ids
        is_uniform = (periods == periods[0]).all()
        for period_s in (periods[:1] if is_uniform else np.unique(periods)).tolist():
            selected = samples if is_uniform else samples[periods == period_s]
            for parts, block, cells in aggregation.build_blocks(
                selected, detector_ids, interval_s, period_s
            ):
                if period_s > interval_s:
                    block = aggregation.spread_block(block, period_s, interval_s)
                if period_s < interval_s and returns_parts:
                    result.parts.append(ReadingParts(period_s, block))
                    continue
                if period_s < interval_s:
                    block = sum_parts(ReadingParts(period_s, block), interval_s)
                    rows = np.searchsorted(block.timestamps, parts["timestamp"], "right") - 1
                    is_incomplete = np.ones(len(parts), np.bool_)
                    if result.target in block.values:
                        is_incomplete = np.isnan(block.values[result.target][rows, cells[1]])
                    if is_incomplete.any():
                        self._incomplete.append((result, parts[is_incomplete]))
                        for values in block.values.values():
                            values[rows[is_incomplete], cells[1][is_incomplete]] = np.nan
                    block = aggregation.remove_empty_cells(block)
                if block.values:
                    result.blocks.append_block(self._spool, block)


def create_site_parser(
    description: SourceDescription,
    configuration: SiteConfiguration,
    now: float,
    max_cell_count: int | None = None,
) -> ReadingsParser:
    """Return a parser for the readings of one site. `max_cell_count` marks a request."""
    parameters, site_id = configuration.manifest.parameters, configuration.site_id
    context = ReadContext(
        replace(description, quantity=description.quantity or parameters.target),
        parameters.time_zone,
        DetectorIndex(configuration.manifest.sites[site_id].detectors, site_id),
        now,
        parameters.interval_s,
        max_cell_count,
    )
    return ReadingsParser(context, {parameters.target: parameters.unit})


def _reject_incomplete(result: ParsedReadings, samples: Samples, mask: NDArray[np.bool_]) -> None:
    result.accepted_count -= int(np.count_nonzero(mask))
    result.findings.add_rejections(
        samples,
        mask,
        "incomplete",
        lambda index: (
            f"the {samples['period_s'][index]} s reading at "
            f"{format_timestamp(samples['timestamp'][index])} lacks the rest of its "
            f"{result.interval_s} s interval; a feed that sends it in another request must set "
            f"{format_option('source_interval')}"
        ),
    )


def _peek_head(stream: IO[bytes]) -> bytes:
    head = stream.read(HEAD_SIZE)
    stream.seek(0)
    return head.removeprefix(codecs.BOM_UTF8).lstrip()
