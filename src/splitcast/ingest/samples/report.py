"""The result of parsing one input: its readings, and what was left out and why."""

from collections import Counter
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from itertools import islice
from typing import Any

import numpy as np

from splitcast.ingest.samples.cells import MAX_QUOTED_LENGTH, TextIndex
from splitcast.ingest.samples.posted_rows import PostedRows
from splitcast.ingest.samples.samples import (
    MAX_EXAMPLES_PER_CAUSE,
    QUANTITIES,
    Findings,
    InputFacts,
)
from splitcast.ingest.samples.source import find_options
from splitcast.ingest.samples.spool import SpooledBlocks
from splitcast.ingest.samples.timestamps import format_timestamp
from splitcast.schema.quantities import Quantity
from splitcast.schema.readings import ReadingBlock, ReadingParts

BAD_ROW_CAUSES = ("misaligned", "unknown_detector", "invalid_timestamp")


@dataclass
class ParsedReadings:
    """The readings of one input that are to be stored, and the report on all of its rows."""

    source: str
    target: Quantity
    interval_s: int
    expected_detectors: tuple[str, ...]
    facts: InputFacts
    findings: Findings
    blocks: SpooledBlocks = field(default_factory=SpooledBlocks)
    parts: list[ReadingParts] = field(default_factory=list)  # for the store to sum
    # By period_s, the parts that `blocks` has the sums of. A later post may correct one of them.
    summed_parts: dict[int, SpooledBlocks] = field(default_factory=dict)
    posted_rows: PostedRows = field(default_factory=PostedRows)  # of a request
    accepted_count: int = 0
    unsummed_part_count: int = 0  # accepted rows of an import whose intervals lack other parts
    duplicate_count: int = 0
    has_unconverted_speeds: bool = False  # ignored, since the region's speed_unit is unspecified
    dry_run: bool = False

    @property
    def rejection_counts(self) -> dict[str, int]:
        return dict(self.findings.rejection_counts)

    def list_unknown_ids(self) -> list[str]:
        return _limit_texts(self.findings.unknown_detectors)

    def list_required_options(self) -> list[str]:
        """Return the options without which rows were rejected, other than as single bad rows."""
        options = (
            option
            for _, cause, message in self.findings.rejections
            for option in find_options(message)
            if cause not in BAD_ROW_CAUSES or option == "max_delay"
        )
        return list(dict.fromkeys(options))

    def list_periods(self) -> set[int]:
        """Return the period_s of each of `load_contents`. Whole intervals have 0."""
        periods = {item.period_s for item in self.parts} | self.summed_parts.keys()
        return periods | {0} if len(self.blocks) else periods

    def load_contents(self) -> Iterator[ReadingBlock | ReadingParts]:
        """Yield all that is to be stored."""
        yield from self.blocks.load_blocks()
        yield from self.parts
        for period_s, blocks in self.summed_parts.items():
            yield from (ReadingParts(period_s, block) for block in blocks.load_blocks())

    def merge_blocks(self) -> ReadingBlock:
        """Return all readings in one matrix."""
        if len(self.blocks) == 1:
            return self.blocks[0].load_block()
        times = [block.timestamps for block in self.blocks.load_blocks()]
        timestamps = np.unique(np.concatenate([np.empty(0, np.int64), *times]))
        index = TextIndex()
        columns = [[index[key] for key in entry.detector_ids] for entry in self.blocks]
        values = {
            quantity: np.full((len(timestamps), len(index)), np.nan, np.float32)
            for quantity in QUANTITIES
            if any(quantity in entry.quantities for entry in self.blocks)
        }
        for block, block_columns in zip(self.blocks.load_blocks(), columns, strict=True):
            cells = np.ix_(np.searchsorted(timestamps, block.timestamps), np.array(block_columns))
            for quantity, array in block.values.items():
                values[quantity][cells] = np.where(np.isnan(array), values[quantity][cells], array)
        return ReadingBlock(timestamps, tuple(index), values)

    def get_reply(self) -> dict[str, Any]:
        """Return the JSON reply. Its size does not grow with the input."""
        findings = self.findings
        reply = {
            "accepted": self.accepted_count,
            "rejected": [rejection._asdict() for rejection in sorted(findings.rejections)],
            "rejected_count": findings.rejection_counts.total(),
            "rejected_by_cause": self.rejection_counts,
            "unknown_detectors": self.list_unknown_ids(),
            "read_columns": {
                role: _limit_texts(labels) for role, labels in self.facts.read_columns.items()
            },
            "ignored_columns": _limit_texts(self.facts.ignored_columns),
            "notes": _limit_texts(self.facts.notes),
            "units": self.facts.units,
            "duplicates": self.duplicate_count,
            "ignored_values": dict(findings.ignored_counts),
            "dry_run": self.dry_run,
        }
        return {**reply, "coverage": self.compute_coverage()} if self.dry_run else reply

    def compute_coverage(self) -> dict[str, Any] | None:
        """Return the time span and, per detector, the share of its intervals that have a value."""
        entries = [entry for entry in self.blocks if self.target in entry.quantities]
        if not entries:
            return None
        first = min(entry.first_timestamp for entry in entries)
        last = max(entry.last_timestamp for entry in entries)
        interval_count = (last - first) // self.interval_s + 1
        value_counts = Counter(dict.fromkeys(self.expected_detectors, 0))
        for entry in entries:
            counts = np.count_nonzero(~np.isnan(entry.load_block().values[self.target]), axis=0)
            value_counts.update(dict(zip(entry.detector_ids, counts.tolist(), strict=True)))
        return {
            "first": format_timestamp(first),
            "last": format_timestamp(last),
            "interval_count": interval_count,
            "detectors": {key: count / interval_count for key, count in value_counts.items()},
        }

    def describe_rejections(self) -> list[str]:
        """Return a line per cause with its count and first example."""
        if self.facts.is_mapped and not (self.accepted_count or self.rejection_counts):
            return ["the mapping selects no record; check its records and where"]
        examples = {item.cause: item for item in sorted(self.findings.rejections, reverse=True)}
        return [
            f"{count:,} rejected as {cause}, such as row {examples[cause].row}: "
            f"{examples[cause].message}"
            for cause, count in self.rejection_counts.items()
        ]


def _limit_texts(texts: Iterable[str]) -> list[str]:
    """JSON input may contain lone surrogates, which UTF-8 cannot encode."""
    selected = islice(texts, MAX_EXAMPLES_PER_CAUSE)
    return [text[:MAX_QUOTED_LENGTH].encode(errors="replace").decode() for text in selected]
