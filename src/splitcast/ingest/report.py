"""The result of parsing one input: its readings, and what was left out and why."""

from dataclasses import dataclass
from typing import Any

import numpy as np

from splitcast.ingest.samples import MAX_EXAMPLES_PER_CAUSE, MAX_QUOTED_LENGTH, Rejection
from splitcast.ingest.timestamps import format_timestamp
from splitcast.region.manifest import Quantity
from splitcast.region.readings import ReadingBlock


@dataclass(frozen=True, kw_only=True)
class ParsedReadings:
    source: str
    block: ReadingBlock
    dry_run: bool
    target: Quantity
    interval_s: int
    expected_detectors: tuple[str, ...]
    unknown_detectors: list[str]
    accepted_count: int
    duplicate_count: int
    rejections: list[Rejection]
    rejection_counts: dict[str, int]
    ignored_counts: dict[Quantity, int]

    def get_reply(self) -> dict[str, Any]:
        """Return the JSON reply. Its size does not grow with the input."""
        reply = {
            "accepted": self.accepted_count,
            "rejected": [rejection._asdict() for rejection in sorted(self.rejections)],
            "rejected_count": sum(self.rejection_counts.values()),
            "rejected_by_cause": self.rejection_counts,
            "unknown_detectors": [
                # JSON input may contain lone surrogates, which UTF-8 cannot encode.
                name[:MAX_QUOTED_LENGTH].encode(errors="replace").decode()
                for name in self.unknown_detectors[:MAX_EXAMPLES_PER_CAUSE]
            ],
            "duplicates": self.duplicate_count,
            "ignored_values": self.ignored_counts,
            "dry_run": self.dry_run,
        }
        return {**reply, "coverage": self.compute_coverage()} if self.dry_run else reply

    def compute_coverage(self) -> dict[str, Any] | None:
        """Return the time span and, per detector, the share of its intervals that have a value."""
        if self.target not in self.block.values:
            return None
        first, last = self.block.timestamps[[0, -1]].tolist()
        interval_count = (last - first) // self.interval_s + 1
        value_counts = np.count_nonzero(~np.isnan(self.block.values[self.target]), axis=0)
        shares = zip(self.block.detector_ids, (value_counts / interval_count).tolist(), strict=True)
        return {
            "first": format_timestamp(first),
            "last": format_timestamp(last),
            "interval_count": interval_count,
            "detectors": dict.fromkeys(self.expected_detectors, 0.0) | dict(shares),
        }

    def describe_rejections(self) -> list[str]:
        """Return a line per cause with its count and first example."""
        examples = {rejection.cause: rejection for rejection in reversed(self.rejections)}
        return [
            f"{count:,} rejected as {cause}, such as row {examples[cause].row}: "
            f"{examples[cause].message}"
            for cause, count in self.rejection_counts.items()
        ]
