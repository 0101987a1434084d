"""Tells a closed road from dead detectors: a closure stops the linked detectors too."""

from collections import defaultdict
from collections.abc import Iterable, Sequence

import numpy as np

from splitcast.history.arrays import Booleans, Integers
from splitcast.region.manifest import Link

MAX_NEARBY_DETECTORS = 16
BLOCKED_OCCUPANCY = 0.5  # as a fraction: vehicles stand on the loop


def find_nearby_detectors(detector_ids: Sequence[str], links: Iterable[Link]) -> Integers:
    """Return [D, K]: the own detectors within two links of each, nearest first, padded with D."""
    adjacent: defaultdict[str, set[str]] = defaultdict(set)
    for link in links:
        adjacent[link.from_detector].add(link.to_detector)
        adjacent[link.to_detector].add(link.from_detector)
    columns = {detector_id: column for column, detector_id in enumerate(detector_ids)}
    nearby = np.full((len(columns), MAX_NEARBY_DETECTORS), len(columns))
    for detector_id, column in columns.items():
        first = sorted(adjacent[detector_id])
        second = sorted({other for linked in first for other in adjacent[linked]} - {*first})
        found = [columns[name] for name in first + second if columns.get(name, column) != column]
        nearby[column, : len(found)] = found[:MAX_NEARBY_DETECTORS]
    return nearby[:, (nearby < len(columns)).any(axis=0)]


def find_closures(
    is_stopped: Booleans,
    is_reduced: Booleans,
    is_flowing: Booleans,
    is_blocked: Booleans,
    nearby: Integers,
) -> Booleans:
    """Return which stopped detectors [row, D] are on a closed road.

    A nearby detector with reduced or no traffic is one vote, and so is a blocked loop. Two votes
    prove a closure unless most nearby detectors flow; one does if none flows. A closure extends to
    the stopped detectors nearby.
    """
    rows, columns = np.nonzero(is_stopped)

    def count_nearby(mask: Booleans) -> Integers:
        padded = np.hstack([mask, np.zeros((len(mask), 1), np.bool_)])
        counts: Integers = padded[rows[:, None], nearby[columns]].sum(axis=1)
        return counts

    votes, flowing = count_nearby(is_reduced) + is_blocked[rows, columns], count_nearby(is_flowing)
    is_closed = np.zeros_like(is_stopped)
    is_closed[rows, columns] = np.where(flowing > 0, votes >= np.maximum(2, flowing / 2), votes > 0)
    is_closed[rows, columns] |= count_nearby(is_closed) > 0
    return is_closed
