"""What one operation does to one chunk."""

from collections import defaultdict
from collections.abc import Iterable, Sequence

import numpy as np
from msgspec.structs import replace

from splitcast.region.readings import ReadingBlock, ReadingParts
from splitcast.storage.chunks import (
    Chunk,
    count_differences,
    create_chunk,
    find_readings,
    merge_blocks,
    split_block,
)
from splitcast.storage.layers import (
    WHOLE_INTERVALS,
    Layer,
    combine_layers,
    compute_readings,
    compute_sums,
    exempt_later_sums,
    find_valid_parts,
    has_imported_content,
    rename_layers,
)
from splitcast.storage.operations import OperationResult
from splitcast.storage.parts import mark_intervals
from splitcast.storage.records import Records
from splitcast.storage.selection import split_repeated_cells
from splitcast.storage.stamps import (
    decode_chunk,
    encode_chunk,
    rename_detectors,
    set_stamp,
)


class ChunkWrite:
    def __init__(self, records: Records, index: int, aliases: dict[str, str]) -> None:
        self._records, self._index, self._stored = records, index, records.read_chunk(index)
        self.previous = self.merged = self._stored and rename_detectors(self._stored, aliases)
        self.layers = rename_layers(records.read_layers(index, self._stored), aliases)
        self.new_layers: list[Layer] = []  # `commit_layers` sets each empty change_id

    def merge_complete_posts(self) -> None:
        """Otherwise each repetition of a large post would add a layer that slows every write."""

        def is_complete(layer: Layer) -> bool:
            change = self._records.read_change(layer.change_id)
            return bool(change and change.is_complete)

        self.layers = combine_layers(
            (replace(item, change_id="") if is_complete(item) else item for item in self.layers),
            self._records.interval_s,
        )

    def set_new_layers(self, new_layers: Sequence[Layer], stamp: int) -> None:
        interval_s, self.new_layers = self._records.interval_s, list(new_layers)
        layers = [*self.layers, *new_layers]
        self.new_layers += exempt_later_sums(layers, self.previous, stamp, interval_s)
        self.merged = compute_readings([*self.layers, *self.new_layers], interval_s)

    def reopen_layers(self, change_id: str) -> None:
        """Make the layers of `change_id` the new ones again."""
        own = (layer for layer in self.layers if layer.change_id == change_id)
        self.new_layers = [replace(layer, change_id="") for layer in own]
        self.layers = [layer for layer in self.layers if layer.change_id != change_id]

    def assign_repeated_cells(self, change_ids: list[str]) -> list[str]:
        """Apply `split_repeated_cells` to the new layers. Return the changes that get cells."""
        if change_ids:
            self.new_layers = split_repeated_cells(
                self.new_layers, self.layers, change_ids, self._records.interval_s
            )
        return [layer.change_id for layer in self.new_layers if layer.change_id]

    def commit_layers(self, change_id: str) -> None:
        is_plain = all(layer.content is self.previous for layer in self.layers) and not any(
            layer.period_s for layer in self.new_layers
        )
        if is_plain and self.merged and not change_id:  # the live feed's case needs one merge only
            layers = [Layer("", self.merged)]
        else:
            own = (replace(item, change_id=item.change_id or change_id) for item in self.new_layers)
            layers = combine_layers([*self.layers, *own], self._records.interval_s)
        self._records.write_chunk(self._index, self._stored, self.merged, layers)

    def replace_layers(self, layers: Iterable[Layer]) -> OperationResult:
        combined = combine_layers(layers, self._records.interval_s)
        merged = compute_readings(combined, self._records.interval_s)
        self._records.write_chunk(self._index, self._stored, merged, combined)
        return count_differences(self.previous, merged)

    def exempt_from_retention(self) -> None:
        if self.layers and not has_imported_content(self.layers):
            self.replace_layers(
                replace(item, content=replace(item.content, imported=True)) for item in self.layers
            )

    def count_readings(self) -> OperationResult:
        if appended := self._get_appended_rows():
            return count_differences(None, appended)
        return count_differences(self.previous, self.merged)

    def changes_readings_before(self, end: int) -> bool:
        if self.get_span()[0] >= end:
            return False
        new = decode_chunk(self.merged)
        old, rows = decode_chunk(self.previous).align_cells(new), new.timestamps < end
        return not all(
            np.array_equal(values[rows], old.get_values(quantity)[rows], equal_nan=True)
            for quantity, values in new.values.items()
        )

    def count_pending_intervals(self) -> int:
        """Count the readings that get a part, and lack another."""
        if not (part_layers := [layer for layer in self.new_layers if layer.period_s > 0]):
            return 0
        count, interval_s = 0, self._records.interval_s
        sums = compute_sums([*self.layers, *self.new_layers], interval_s)
        for layer in part_layers:
            marks = mark_intervals(layer.content.get_block(), interval_s)
            is_complete = find_readings(sums[layer.period_s].align_cells(marks))
            count += int(np.count_nonzero(find_readings(marks) & ~is_complete))
        return count

    def count_unsummed_intervals(self, block: ReadingBlock) -> int:
        """Count the cells of `block` that have a valid part, and no reading."""
        has_part = find_valid_parts(self.layers, block, self._records.interval_s)
        has_reading = find_readings(decode_chunk(self.previous).align_cells(block))
        return int(np.count_nonzero(has_part & ~has_reading))

    def select_written_readings(self) -> Chunk | None:
        """Return the resulting readings of the intervals and detectors that get a value."""
        if appended := self._get_appended_rows():
            return appended
        marks = mark_layers(self.new_layers, self._records.interval_s)
        block = decode_chunk(self.merged).align_cells(marks)
        return encode_chunk(block.select_cells(dict.fromkeys(block.values, find_readings(marks))))

    def get_span(self) -> tuple[int, int]:
        interval_s = self._records.interval_s
        first = min(layer.content.get_first_timestamp() for layer in self.new_layers)
        last = max(layer.content.get_last_timestamp() for layer in self.new_layers)
        return first - first % interval_s, last - last % interval_s + interval_s

    def _get_appended_rows(self) -> Chunk | None:
        """Return the new content if it is whole intervals after all others, as from a live feed."""
        if len(self.new_layers) != 1 or self.new_layers[0].period_s != WHOLE_INTERVALS:
            return None
        content = self.new_layers[0].content
        first = content.get_first_timestamp()
        is_appended = all(layer.content.get_last_timestamp() < first for layer in self.layers)
        return content if is_appended else None


def split_into_layers(
    block: ReadingBlock, parts: Iterable[ReadingParts], imported: bool, stamp: int, span_s: int
) -> dict[int, list[Layer]]:
    """Return the layers of a write by chunk index, in ascending order."""
    layers: dict[int, list[Layer]] = defaultdict(list)
    for item in (ReadingParts(WHOLE_INTERVALS, block), *parts):
        for rows in split_block(item.block, span_s):
            content = set_stamp(create_chunk(rows, 0, imported), stamp)
            layers[rows.timestamps.item(0) // span_s].append(
                Layer("", content, period_s=item.period_s)
            )
    return dict(sorted(layers.items()))


def mark_layers(layers: Iterable[Layer], interval_s: int) -> ReadingBlock:
    """Return the union of `mark_intervals`, whose axes cover all cells of `layers`."""
    return merge_blocks([mark_intervals(item.content.get_block(), interval_s) for item in layers])
