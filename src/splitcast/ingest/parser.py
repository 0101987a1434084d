"""The one parser behind every command and POST /v1/readings. It tells formats apart by content.

A format reads its input into a SampleSet, and all later rules are the same for every format. The
modules of formats other than CSV and JSON are imported on first use, since few sites need them.
"""

import codecs
import re
import threading
from collections.abc import Iterable, Sequence
from dataclasses import replace
from typing import IO, TYPE_CHECKING

import numpy as np
from msgspec import structs

from splitcast.errors import InputError
from splitcast.ingest.formats.csv_format import read_csv
from splitcast.ingest.formats.json_format import read_json
from splitcast.ingest.formats.native_format import read_native
from splitcast.ingest.samples import aggregation, periods, validation
from splitcast.ingest.samples.detector_index import DetectorIndex
from splitcast.ingest.samples.doubts import check_doubt
from splitcast.ingest.samples.gaps import encode_keys
from splitcast.ingest.samples.lane_history import LaneHistory
from splitcast.ingest.samples.report import ParsedReadings
from splitcast.ingest.samples.sample_set import ReadContext, SampleSet
from splitcast.ingest.samples.samples import REJECTED, Samples, get_keys
from splitcast.ingest.samples.source import Source, SourceDescription, format_option
from splitcast.ingest.samples.spool import Spool, SpooledBlocks
from splitcast.schema.quantities import UNSPECIFIED_UNIT, Quantity
from splitcast.schema.readings import ReadingParts, sum_parts
from splitcast.settings.site_configuration import SiteConfiguration
from splitcast.system.caches import LastResultCache

if TYPE_CHECKING:
    from splitcast.ingest.formats.datex_site_table import SiteTable

HEAD_SIZE = 8192
SITE_TABLE_PATTERN = re.compile(
    b"MeasurementSiteTablePublication|measurementSiteRecord|messageContainer"
)
INCOMPLETE_MESSAGE = (
    "the {period} s reading at {time} lacks the rest of its interval; if that is in "
    f"another input, set {format_option('source_interval')}"
)
WORKBOOK_SIGNATURES = (b"PK\x03\x04", b"\xd0\xcf\x11\xe0")


class ReadingsParser:
    """Parses the inputs of one import or request. Call sum_remaining_parts after the last.

    In a request, finer readings whose period is stated are left for the store to sum with those
    of other requests.
    """

    def __init__(self, context: ReadContext) -> None:
        self.context = context
        self.has_store = False  # whether a store can keep the parts of incomplete intervals
        self.site_table: SiteTable = {}
        description = context.description
        self.mapping = description.mapping if isinstance(description, Source) else None
        self._spool = Spool()
        self._short_files = periods.ShortFiles()
        self._incomplete: list[tuple[ParsedReadings, Samples]] = []

    def load_site_table(self, stream: IO[bytes], source: str) -> bool:
        """Keep a DATEX II site table for later inputs. Return whether `stream` has nothing else."""
        head = _peek_head(stream)
        if self.mapping or not head.startswith(b"<") or not SITE_TABLE_PATTERN.search(head):
            return False
        from splitcast.ingest.formats.datex_site_table import read_site_table

        table, has_measurements = read_site_table(stream, replace(self.context, source=source))
        self.site_table |= table
        stream.seek(0)
        return not has_measurements

    def parse_stream(self, stream: IO[bytes], source: str, is_json: bool = False) -> ParsedReadings:
        """Parse a seekable stream. Raises InputError if it is unusable as a whole."""
        if self.mapping:
            return self.parse_pages([stream], source)
        head, context = _peek_head(stream), replace(self.context, source=source)
        is_json |= head.startswith((b"{", b"[{"))
        if native_samples := read_native(stream, context, is_json):
            sample_set = native_samples
        elif is_json:
            sample_set = read_json(stream, context)
        elif source.lower().endswith((".npz", ".npz.gz")):
            from splitcast.ingest.formats.npz_format import read_npz

            sample_set = read_npz(stream, context)
        elif head.startswith(b"<"):
            from splitcast.ingest.formats.xml_formats import read_xml

            sample_set = read_xml(stream, context, self.site_table)
        elif head.startswith(WORKBOOK_SIGNATURES):
            if context.max_cell_count:
                raise InputError(
                    f"{source} is a workbook or a ZIP archive; save it as CSV, or use "
                    "`splitcast site import`"
                )
            from splitcast.ingest.formats.workbook_format import read_workbook

            sample_set = read_workbook(stream, context)
        else:
            sample_set = read_csv(stream, context)
        return check_doubt(self._convert_samples(sample_set), context)

    def parse_pages(self, streams: Iterable[IO[bytes]], source: str) -> ParsedReadings:
        """Parse the documents in `streams` as one input, by the source's mapping."""
        from splitcast.ingest.formats.mapped_format import read_mapped

        assert self.mapping
        context = replace(self.context, source=source)
        return self._convert_samples(read_mapped(streams, self.mapping, context))

    def check_file_spacing(self) -> None:
        """Raise InputError if the files together show a period that none of them shows alone."""
        self._short_files.check_period()

    def sum_remaining_parts(self) -> None:
        """Sum the finer readings that span several inputs, and reject the incomplete rest.

        With `has_store` and source_interval, that rest is left for the store to sum.
        """
        incomplete, self._incomplete = self._incomplete, []
        if not incomplete:
            return
        last_result = incomplete[-1][0]
        samples = np.concatenate([samples for _, samples in incomplete])
        samples["row"] = np.arange(len(samples))
        merged = aggregation.Duplicates().merge_samples(samples)
        # The inputs are stored in order, so a sum belongs to the input of its last part.
        owners = np.repeat(np.arange(len(incomplete)), [len(item) for _, item in incomplete])
        keys = encode_keys(merged["detector"], merged["timestamp"] // last_result.interval_s)
        groups, last_owners = np.unique(keys, return_inverse=True)[1], np.zeros(len(keys), np.intp)
        np.maximum.at(last_owners, groups, owners[merged["row"]])
        last_owners = last_owners[groups]
        for index in np.unique(last_owners):
            self._add_blocks(incomplete[index][0], merged[last_owners == index], False)
        is_rejected = np.zeros(len(samples), np.bool_)
        for _, remaining in self._incomplete:
            is_rejected[remaining["row"]] = True
        is_pending = self.has_store and (self.context.description.source_interval or self.mapping)
        self._incomplete, position = [], 0
        for result, samples in incomplete:
            mask, position = is_rejected[position:][: len(samples)], position + len(samples)
            if is_pending and mask.any():
                self._add_blocks(result, samples[mask], True)
                result.unsummed_part_count += int(np.count_nonzero(mask))
                continue
            result.accepted_count -= int(np.count_nonzero(mask))
            result.findings.add_rejections(samples, mask, "incomplete", INCOMPLETE_MESSAGE)

    def _convert_samples(self, sample_set: SampleSet) -> ParsedReadings:
        context, facts = sample_set.context, sample_set.facts
        quantity, max_cell_count = context.description.quantity, context.max_cell_count
        target = quantity if quantity and quantity in facts.quantities else facts.quantities[0]
        stated_period_s = context.description.source_interval or facts.period_s
        sample_set.resolve_clock_changes()
        interval_s = context.interval_s or stated_period_s or periods.infer_interval(sample_set)
        period_s, contradictions = stated_period_s or interval_s, {}
        if sample_set.has_several_times and not context.description.source_interval:
            if stated_period_s:
                periods.check_labeled_period(sample_set, stated_period_s, interval_s)
            elif max_cell_count:
                contradictions = periods.find_contradictions(sample_set, interval_s, target)
            else:
                period_s = periods.find_file_period(sample_set, interval_s, target)
        validation.infer_occupancy_unit(sample_set, period_s)
        detectors, lanes = context.detectors, sample_set.lanes
        result = ParsedReadings(
            context.source, target, interval_s, detectors.known_ids, facts, sample_set.findings
        )
        duplicates, interval_count = aggregation.Duplicates(), 0
        # The same options may also read a table of another quantity, which may have fewer lanes.
        lane_history = context.lane_history if self.mapping or target == quantity else None
        if period_s == context.interval_s and not (max_cell_count or stated_period_s):
            self._short_files.add_file(sample_set, target)
        for samples in sample_set.iterate_windows():
            if contradictions:
                samples = periods.reject_contradictions(samples, sample_set, contradictions)
            if stated_count := np.count_nonzero(samples["period_s"]):
                samples = samples[samples["period_s"] != REJECTED]
                stated_count = np.count_nonzero(samples["period_s"])
            returns_parts = max_cell_count and (stated_period_s or stated_count == len(samples))
            is_guarded = max_cell_count or (
                context.is_pulled and (stated_period_s or period_s == interval_s)
            )
            posted = lanes.restore_detectors(samples) if lanes and is_guarded else samples
            if is_guarded and not stated_period_s:
                result.posted_rows.add_unstated(posted, interval_s, sample_set.is_end_time)
            if is_guarded and (stated_period_s or stated_count):
                is_stated = samples["period_s"] >= (not stated_period_s)
                result.posted_rows.stated_detectors.append(posted["detector"][is_stated])
            samples["period_s"] = np.where(samples["period_s"], samples["period_s"], period_s)
            samples = validation.align_samples(samples, sample_set, interval_s)
            unchecked_keys = get_keys(samples if lanes else samples[:0])
            if lanes:
                lanes.record_unreadable_speeds(samples)
            samples = validation.clean_values(samples, sample_set, target)
            result.accepted_count += len(samples)
            interval_count += int(np.maximum(samples["period_s"] // interval_s, 1).sum())
            if interval_count > (max_cell_count or interval_count):
                raise InputError(
                    f"{context.source} covers more than {max_cell_count:,} intervals; "
                    "split it or use `splitcast site import`"
                )
            samples = duplicates.merge_samples(samples)
            if lanes and len(samples):
                samples, rejected_count = lanes.sum_lanes(
                    samples, unchecked_keys, result.findings, target, lane_history
                )
                result.accepted_count -= rejected_count
            if len(samples):
                self._add_blocks(result, samples, bool(returns_parts))
        duplicates.check_conflicts(sample_set)
        result.duplicate_count = duplicates.count
        result.has_unconverted_speeds = (
            context.stored_units.get("speed") == UNSPECIFIED_UNIT
            and sample_set.get_unit("speed") not in (None, "km/h")
            and "speed" in sample_set.findings.ignored_counts
        )
        return result

    def _remove_superseded_parts(self, result: ParsedReadings, complete: Samples) -> None:
        """Forget the parts of earlier inputs in the intervals of the sorted `complete` ones."""
        times = complete["timestamp"]
        for index, (other, parts) in enumerate(self._incomplete if len(times) else ()):
            if (
                other is result
                or not len(parts)
                or parts["timestamp"][-1] < times[0]
                or parts["timestamp"][0] > times[-1]
            ):
                continue
            old, new = (
                encode_keys(item["detector"], item["timestamp"] // result.interval_s)
                for item in (parts, complete)
            )
            self._incomplete[index] = other, parts[~np.isin(old, new)]

    def _add_blocks(self, result: ParsedReadings, samples: Samples, returns_parts: bool) -> None:
        """Add sorted `samples` to `result`. Finer ones are summed, unless `returns_parts`."""
        interval_s, periods_s = result.interval_s, samples["period_s"]
        detector_ids = self.context.detectors.detector_ids
        is_uniform = not np.count_nonzero(periods_s != periods_s[0])
        for period_s in (periods_s[:1] if is_uniform else np.unique(periods_s)).tolist():
            selected = samples if is_uniform else samples[periods_s == period_s]
            for parts, block, cells in aggregation.build_blocks(
                selected, detector_ids, interval_s, period_s
            ):
                if period_s == interval_s and self._incomplete:
                    self._remove_superseded_parts(result, parts[~np.isnan(parts[result.target])])
                if period_s > interval_s:
                    block = aggregation.spread_block(block, period_s, interval_s)
                if period_s < interval_s and returns_parts:
                    result.parts.append(ReadingParts(period_s, block))
                    continue
                if period_s < interval_s:
                    part_block, block = block, sum_parts(ReadingParts(period_s, block), interval_s)
                    rows = np.searchsorted(block.timestamps, parts["timestamp"], "right") - 1
                    is_incomplete = np.ones(len(parts), np.bool_)
                    if result.target in block.values:
                        is_incomplete = np.isnan(block.values[result.target][rows, cells[1]])
                    self._remove_superseded_parts(result, parts[~is_incomplete])
                    if is_incomplete.any():
                        self._incomplete.append((result, parts[is_incomplete]))
                        for values in block.values.values():
                            values[rows[is_incomplete], cells[1][is_incomplete]] = np.nan
                        for values in part_block.values.values():
                            values[cells[0][is_incomplete], cells[1][is_incomplete]] = np.nan
                    block = aggregation.remove_empty_cells(block)
                    if block.values:
                        result.summed_parts.setdefault(period_s, SpooledBlocks()).append_block(
                            self._spool, aggregation.remove_empty_cells(part_block)
                        )
                if block.values:
                    result.blocks.append_block(self._spool, block)


def create_site_parser(
    description: SourceDescription,
    configuration: SiteConfiguration,
    now: float,
    max_cell_count: int | None = None,
    lane_history: LaneHistory | None = None,
) -> ReadingsParser:
    """Return a parser for the readings of one site. `max_cell_count` marks a request."""
    parameters, site_id = configuration.manifest.parameters, configuration.site_id
    is_default = not description.quantity
    description = structs.replace(description, quantity=description.quantity or parameters.target)
    with _index_lock:  # the first posts of a large site would each build it
        detectors = _index_cache.get_result(
            (configuration.manifest.sites[site_id].detectors, site_id)
        )
    zone = parameters.time_zone
    units: dict[Quantity, str] = {
        "speed": parameters.speed_unit,
        parameters.target: parameters.unit,
    }
    context = ReadContext(
        description,
        zone,
        detectors,
        now,
        units,
        parameters.interval_s,
        max_cell_count,
        lane_history=lane_history,
        is_quantity_default=is_default,
    )
    return ReadingsParser(context)


# Requests can share a DetectorIndex, since only one with accepts_any changes.
_index_cache = LastResultCache[tuple[Sequence[str], str], DetectorIndex](
    lambda key: DetectorIndex(*key)
)
_index_lock = threading.Lock()


def _peek_head(stream: IO[bytes]) -> bytes:
    head = stream.read(HEAD_SIZE)
    stream.seek(0)
    return head.removeprefix(codecs.BOM_UTF8).lstrip()
