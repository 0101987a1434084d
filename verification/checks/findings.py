"""Counts of checked items and violations, per check."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass, field

import numpy as np

MAX_EXAMPLE_COUNT = 5


@dataclass
class Finding:
    promise: str
    description: str
    checked_count: int = 0
    violation_count: int = 0
    examples: list[str] = field(default_factory=list)

    def add_results(
        self, site_id: str, items: Sequence, violated: Sequence[bool], describe: Callable = str
    ) -> None:
        """Count items, of which those marked in violated break the promise."""
        indexes = np.flatnonzero(violated)
        self.checked_count += len(violated)
        self.violation_count += len(indexes)
        if len(indexes) and len(self.examples) < MAX_EXAMPLE_COUNT:
            self.examples.append(f"{site_id}: {describe(items[indexes[0]])}")
