"""A site's history, which consists of one independent `History` per block of its detectors."""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import contextmanager

import numpy as np
from numpy.typing import NDArray

from splitcast.history.history import History
from splitcast.history.reports import ScreeningReport
from splitcast.history.screening.closures import select_block_links
from splitcast.region.manifest import Link
from splitcast.schema.arrays import Booleans, Floats, Integers
from splitcast.schema.quantities import Quantity
from splitcast.schema.readings import ReadingBlock
from splitcast.schema.region_parameters import RegionParameters
from splitcast.schema.time_grid import TimeGrid
from splitcast.settings.annotations import Annotation


class SiteHistory:
    """Gives each reading to its block, and combines the blocks' results. Thread-safe.

    A column is an index of detector_ids. A method without a docstring is that of `History`.
    """

    def __init__(
        self,
        parameters: RegionParameters,
        detector_ids: Sequence[str],
        links: Iterable[Link] = (),
        aliases: dict[str, str] | None = None,
        partition: Sequence[tuple[str, ...]] | None = None,
        reusable_blocks: Iterable[History] = (),
    ) -> None:
        """partition has the detector ids of each block. By default there is one block.

        Each of reusable_blocks that has a block's parameters, detectors and aliases becomes that
        block, with its own links and annotations.
        """
        self.parameters, self.detector_ids = parameters, tuple(detector_ids)
        self.grid = TimeGrid(parameters)
        self.annotations: Sequence[Annotation] = ()
        self._write_start: tuple[int, int | None] | None = None  # see `group_writes`
        self._timestamp_limit: int | None = None
        self._limit_change_count = 0
        aliases, partition = aliases or {}, partition or [self.detector_ids]
        self._columns = {key: column for column, key in enumerate(self.detector_ids)}
        self._columns |= {alias: self._columns[key] for alias, key in aliases.items()}
        self.block_columns: tuple[Integers, ...] = tuple(
            np.array(self.get_columns(keys), np.int64) for keys in partition
        )
        # By column: its block, and its column in that block.
        self._block_indexes, self._inner_columns = np.zeros((2, len(detector_ids)), np.int64)
        for index, columns in enumerate(self.block_columns):
            self._block_indexes[columns] = index
            self._inner_columns[columns] = np.arange(len(columns))
        block_aliases: list[dict[str, str]] = [{} for _ in partition]
        for alias, key in aliases.items():
            block_aliases[self._block_indexes[self._columns[key]]][alias] = key
        reusable = {x.detector_ids: x for x in reusable_blocks if x.parameters == parameters}
        self.blocks: tuple[History, ...] = tuple(
            block
            if (block := reusable.get(keys)) and block.aliases == own_aliases
            else History(parameters, keys, own_links, own_aliases)
            for keys, own_links, own_aliases in zip(
                partition, select_block_links(partition, links), block_aliases, strict=True
            )
        )

    @property
    def version(self) -> int:
        """Unlike that of a block, it also changes with each deferred write."""
        version = sum([block.version + block.deferral_count for block in self.blocks])
        version += self._limit_change_count
        return start[0] if (start := self._write_start) else version

    @property
    def latest_timestamp(self) -> int | None:
        timestamps = [block.latest_timestamp for block in self.blocks]
        return max([item for item in timestamps if item is not None], default=None)

    @property
    def complete_timestamp(self) -> int | None:
        """The `latest_timestamp` without a write that has not reached all of its blocks."""
        limit, timestamp = self._timestamp_limit, self.latest_timestamp
        timestamp = start[1] if (start := self._write_start) else timestamp
        limits = [item for item in (limit, self._timestamp_limit) if item is not None]
        return min([timestamp or 0, *limits]) or None

    @property
    def has_unfinished_interval(self) -> bool:
        """Whether `group_writes` has given a new interval to only some of the blocks so far."""
        return (start := self._write_start) is not None and start[1] != self.latest_timestamp

    def limit_timestamp(self, limit: int | None) -> None:
        """Keep `complete_timestamp` at most at `limit`, since some blocks await later readings."""
        if limit != self._timestamp_limit:
            self._timestamp_limit = limit
            self._limit_change_count += 1

    @contextmanager
    def group_writes(self) -> Iterator[None]:
        """Keep `version` and `complete_timestamp` while one thread gives each block its part."""
        self._write_start = self.version, self.latest_timestamp
        try:
            yield
        finally:
            self._write_start = None

    def get_block(self, detector_id: str) -> History:
        """Return the block of an own detector, or of an alias of one."""
        return self.blocks[self._block_indexes.item(self._columns[detector_id])]

    def split_readings(self, readings: ReadingBlock) -> Iterator[tuple[History, ReadingBlock]]:
        """Yield each block that has a detector of readings, with its part of them."""
        if len(self.blocks) == 1:
            yield self.blocks[0], readings
            return
        keys = readings.detector_ids
        columns = np.array([self._columns.get(key, -1) for key in keys], np.int64)
        known = np.flatnonzero(columns >= 0)
        block_indexes = self._block_indexes[columns[known]]
        sources = known[np.lexsort((self._inner_columns[columns[known]], block_indexes))]
        ordered_ids, stop = tuple(map(keys.__getitem__, sources.tolist())), 0
        arrays = readings.values.items()
        # One row, as of a live post, is ordered at once, since its slices are contiguous.
        is_row = len(readings.timestamps) == 1
        rows = {name: array.take(sources, axis=1) for name, array in arrays if is_row}
        for block, count in zip(self.blocks, np.bincount(block_indexes).tolist(), strict=False):
            if count:
                span = slice(stop, stop := stop + count)
                values = {
                    name: rows[name][:, span] if is_row else array.take(sources[span], axis=1)
                    for name, array in arrays
                }
                yield block, ReadingBlock(readings.timestamps, ordered_ids[span], values)

    def add_readings(self, readings: ReadingBlock) -> None:
        with self.group_writes():
            for block, part in self.split_readings(readings):
                block.add_readings(part)

    def set_annotations(self, annotations: Sequence[Annotation]) -> None:
        self.annotations = annotations
        for block in self.blocks:
            block.set_annotations(annotations)

    def set_links(self, links: Iterable[Link]) -> None:
        partition = [block.detector_ids for block in self.blocks]
        for block, own_links in zip(self.blocks, select_block_links(partition, links), strict=True):
            block.set_links(own_links)

    def has_detector(self, detector_id: str) -> bool:
        return detector_id in self._columns

    def get_columns(self, detector_ids: Iterable[str]) -> list[int]:
        return [self._columns[key] for key in detector_ids if key in self._columns]

    def has_quantity(self, quantity: Quantity) -> bool:
        return any(block.has_quantity(quantity) for block in self.blocks)

    def get_observed_days(self) -> float:
        return max(block.get_observed_days() for block in self.blocks)

    def find_readings(self, rows: Integers | range, columns: int | Integers) -> Booleans:
        if len(self.blocks) == 1:
            return self.blocks[0].find_readings(rows, self._inner_columns[columns])
        if np.ndim(rows) == 1 and np.shape(columns)[1:] == (1,):  # only the columns are grouped
            columns = np.asarray(columns)
            is_present: Booleans = np.zeros((len(columns), len(rows)), np.bool_)
            for block, indexes in self._group_by_block(columns[:, 0]):
                inner_columns = self._inner_columns[columns[indexes]]
                is_present[indexes] = block.find_readings(np.asarray(rows), inner_columns)
            return is_present
        all_rows, all_columns = np.broadcast_arrays(np.asarray(rows, np.int64), columns)
        is_present = np.zeros(all_rows.shape, np.bool_)
        all_rows, all_columns = all_rows.ravel(), all_columns.ravel()
        for block, indexes in self._group_by_block(all_columns):
            inner_columns = self._inner_columns[all_columns[indexes]]
            is_present.flat[indexes] = block.find_readings(all_rows[indexes], inner_columns)
        return is_present

    def join_columns(self, read_block: Callable[[History], Floats], axis: int = -1) -> Floats:
        """Return the arrays of all blocks, whose detectors are on axis, in the site's order."""
        joined = np.concatenate([read_block(block) for block in self.blocks], axis)
        return joined.take(np.concatenate(self.block_columns).argsort(), axis)

    def read_means(self, end_times: Integers, quantity: Quantity | None = None) -> Floats:
        return self.join_columns(lambda block: block.read_means(end_times, quantity))

    def read_actuals(self, end_times: Integers, detector_id: str | None = None) -> Floats:
        if detector_id is not None:
            return self.get_block(detector_id).read_actuals(end_times, detector_id)
        return self.join_columns(lambda block: block.read_actuals(end_times))

    def find_level_starts(self) -> Integers:
        return self.join_columns(History.find_level_starts)

    def get_detector_flags(self, origin: int, is_shared: bool = False) -> dict[str, list[str]]:
        flags: defaultdict[str, list[str]] = defaultdict(list)
        for block in self.blocks:
            for flag, keys in block.get_detector_flags(origin, is_shared).items():
                flags[flag] += keys
        return {flag: sorted(keys, key=self._columns.__getitem__) for flag, keys in flags.items()}

    def find_flag_starts(
        self, origin: int, served_flags: dict[str, list[str]]
    ) -> dict[str, dict[str, int]]:
        starts: defaultdict[str, dict[str, int]] = defaultdict(dict)
        for block in self.blocks:
            for flag, times in block.find_flag_starts(origin, served_flags).items():
                starts[flag] |= times
        return dict(starts)

    def get_screening_report(self, origin: int) -> ScreeningReport:
        """A wrong scale of any block is reported, with the factor of the last such block."""
        reports = [block.get_screening_report(origin) for block in self.blocks]
        counts: Counter[str] = Counter()
        for report in reports:
            counts.update(report.masked_counts)
        return ScreeningReport(
            dict(counts),
            {key: factor for item in reports for key, factor in item.scale_factors.items()},
            max(filter(None, (item.last_wrong_scale_time for item in reports)), default=None),
        )

    def _group_by_block(self, columns: Integers) -> Iterator[tuple[History, NDArray[np.intp]]]:
        """Yield each block that has any of columns, with their ascending indexes in that array."""
        block_indexes = self._block_indexes[columns]
        order, counts = block_indexes.argsort(kind="stable"), np.bincount(block_indexes)
        stops = counts.cumsum()
        for index in counts.nonzero()[0].tolist():
            yield self.blocks[index], order[stops[index] - counts[index] : stops[index]]
