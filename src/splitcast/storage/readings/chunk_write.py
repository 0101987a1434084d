"""What one operation does to one chunk."""

from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence

import numpy as np
from msgspec.structs import replace

from splitcast.schema.readings import ReadingBlock, ReadingParts
from splitcast.storage.readings.chunks import (
    Chunk,
    count_differences,
    count_readings,
    create_chunk,
    find_readings,
    split_block,
)
from splitcast.storage.readings.layers import (
    RETAINED,
    REVISIONS_ID,
    WHOLE_INTERVALS,
    Layer,
    combine_layers,
    compute_readings,
    compute_sums,
    exempt_later_sums,
    find_valid_parts,
    mark_layers,
    rename_layers,
)
from splitcast.storage.readings.operations import OperationResult
from splitcast.storage.readings.parts import mark_intervals
from splitcast.storage.readings.records import (
    EXPIRY_PREFIX,
    Records,
    Revision,
    get_key,
    is_revision_id,
)
from splitcast.storage.readings.repetitions import select_covered_cells
from splitcast.storage.readings.retention import create_retained_layer
from splitcast.storage.readings.selection import is_superseded, select_layers, split_unchanged_cells
from splitcast.storage.readings.stamps import (
    decode_chunk,
    encode_chunk,
    find_newest_stamp,
    has_tombstones,
    list_stamps,
    rename_detectors,
    set_stamp,
)


class ChunkWrite:
    """Reads a chunk under its current detector ids, and then changes it in one of two ways.

    A write calls `set_new_layers`, may count its effect, and calls `commit_layers`. It reads no
    revision. An undo, a redo and a finalization call `transform_layers`, which reads all of them.
    """

    def __init__(
        self,
        records: Records,
        index: int,
        aliases: dict[str, str],
        covered_layers: list[Layer] | None = None,
    ) -> None:
        """`covered_layers` stand for the chunk in a post that is to become an appendix."""
        self._records, self._index, self._is_appendix = records, index, covered_layers is not None
        if covered_layers is None:
            self._stored = records.read_chunk(index)
            stored_layers = records.read_layers(index, self._stored)
        else:
            self._stored = compute_readings(covered_layers, records.interval_s)
            stored_layers = covered_layers
        self.previous = self.merged = self._stored and rename_detectors(self._stored, aliases)
        self.layers = rename_layers(stored_layers, aliases)
        self.new_layers: list[Layer] = []
        self._addition: Chunk | None = None  # the new content, if it affects no stored cell
        self._aliases = aliases
        pairs = zip(stored_layers, self.layers, strict=True)
        self._is_renamed = any(old.content is not new.content for old, new in pairs)

    def exempt_layers(self, new_layers: list[Layer], stamp: int) -> list[Layer]:
        """Return `new_layers` such that their readings, and no others, never expire."""
        if not self._records.has_key(get_key(EXPIRY_PREFIX, self._index)):  # absent, or exempt
            return [replace(x, content=replace(x.content, imported=True)) for x in new_layers]
        return [*new_layers, create_retained_layer(new_layers, stamp, self._records.interval_s)]

    def set_new_layers(self, new_layers: Sequence[Layer], stamp: int) -> None:
        interval_s, self.new_layers = self._records.interval_s, list(new_layers)
        layers = [*self.layers, *new_layers]
        self.new_layers += exempt_later_sums(layers, self.previous, stamp, interval_s)
        self.merged = compute_readings([*self.layers, *self.new_layers], interval_s)
        self._addition = self._find_addition()

    def commit_layers(self, change_id: str, is_post: bool = False) -> None:
        """Store the new layers. A post's change gets only the cells that it changes."""
        interval_s = self._records.interval_s
        is_plain = self._has_plain_layers() and not any(x.period_s for x in self.new_layers)
        if is_plain and self.merged and not (change_id or self._is_appendix):  # one merge suffices
            self._write_chunk(self.merged, [Layer("", self.merged)])
            return
        own, final = (self.new_layers, []) if change_id else ([], self.new_layers)
        if own and is_post:
            own, final = self._split_post(own)
        own = _set_change_id(own, change_id)
        if not self._addition:
            self._keep_covered_cells([_select_final_layers(self.layers)], final, self.layers)
        if is_revision_id(change_id):
            self._write_revision(Revision(self._index, change_id, own))
            own = _set_change_id(own, REVISIONS_ID)
        if self._is_appendix:
            layers = [*own, *final] if own or any(x.period_s == RETAINED for x in final) else []
            self._records.write_appendix(self._index, self.new_layers[0].content, layers)
        else:
            self._write_chunk(self.merged, combine_layers([*self.layers, *own, *final], interval_s))

    def is_superseded(self) -> bool:
        """Return whether a write with a later stamp hides a cell of the new layers."""
        layers, interval_s = [*self.layers, *self.new_layers], self._records.interval_s
        return any(
            is_superseded(layer, layers, self.merged, interval_s)
            for layer in self.new_layers
            if layer.period_s >= 0
        )

    def has_change(self, change_ids: set[str]) -> bool:
        names = self._records.list_revision_names(self._index)
        return not change_ids.isdisjoint([*names, *(layer.change_id for layer in self.layers)])

    def read_all_layers(self) -> list[Layer]:
        """Return the layers with those of each revision, and without their merge."""
        revisions = self._read_revisions()
        revision_layers = [layer for revision in revisions for layer in revision.layers]
        return self._separate_revisions(revisions) + revision_layers

    def transform_layers(self, transform: Callable[[list[Layer]], list[Layer]]) -> OperationResult:
        """Apply `transform` to the layers of the chunk, and to those of each revision."""
        records, old_revisions = self._records, self._read_revisions()
        old_layers = self._separate_revisions(old_revisions)
        revisions = [replace(item, layers=transform(item.layers)) for item in old_revisions]
        layers = transform(old_layers) + [
            replace(layer, change_id=layer.change_id and REVISIONS_ID)
            for revision in revisions
            for layer in revision.layers
        ]
        has_change = any(layer.change_id for layer in layers)
        for old, revision in zip(old_revisions, revisions, strict=True):
            if not has_change or revision != old:
                self._write_revision(revision if has_change else replace(revision, layers=[]))
        finalized = _select_final_layers(transform([item for item in old_layers if item.change_id]))
        older = [finalized, _select_final_layers(old_layers)]
        self._keep_covered_cells(older, _select_final_layers(layers), layers)
        layers = combine_layers(layers, records.interval_s)
        self._write_chunk(merged := compute_readings(layers, records.interval_s), layers)
        return count_differences(self.previous, merged)

    def count_readings(self) -> OperationResult:
        if self._addition:
            return OperationResult(added=count_readings(self._addition))
        return count_differences(self.previous, self.merged)

    def count_posted_readings(self) -> OperationResult:
        """Like `count_readings`, with the counts that only a post's reply has."""
        result, interval_s = self.count_readings(), self._records.interval_s
        if self._addition:
            return result
        marks = mark_layers(self.new_layers, interval_s)
        had_reading, has_reading = (
            find_readings(decode_chunk(each).align_cells(marks))
            for each in (self.previous, self.merged)
        )
        return result + OperationResult(
            pending_intervals=self._count_pending_intervals(),
            existing=int(np.count_nonzero(find_readings(marks) & had_reading)),
            incomplete=int(np.count_nonzero(find_readings(marks) & ~has_reading)),
        )

    def _count_pending_intervals(self) -> int:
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
        if self._addition:
            return self._addition
        marks = mark_layers(self.new_layers, self._records.interval_s)
        block = decode_chunk(self.merged).align_cells(marks)
        return encode_chunk(block.select_cells(dict.fromkeys(block.values, find_readings(marks))))

    def get_span(self) -> tuple[int, int]:
        interval_s = self._records.interval_s
        first = min(layer.content.get_first_timestamp() for layer in self.new_layers)
        last = max(layer.content.get_last_timestamp() for layer in self.new_layers)
        return first - first % interval_s, last - last % interval_s + interval_s

    def _split_post(self, layers: list[Layer]) -> tuple[list[Layer], list[Layer]]:
        """Return the cells that a post changes and the others, each with their RETAINED layer."""
        interval_s, values = self._records.interval_s, [x for x in layers if x.period_s != RETAINED]
        groups = split_unchanged_cells(values, self.layers, self.previous, interval_s)
        for marks in (layer.content for layer in layers if layer.period_s == RETAINED):
            for group in filter(None, groups):
                group.append(create_retained_layer(group, find_newest_stamp(marks), interval_s))
        return groups

    def _read_revisions(self) -> list[Revision]:
        return [
            replace(revision, layers=rename_layers(revision.layers, self._aliases))
            for revision in self._records.read_revisions(self._index)
        ]

    def _separate_revisions(self, revisions: list[Revision]) -> list[Layer]:
        """Return the layers without the merge of `revisions`.

        A salvage may have lost a revision. Its merged cells then stay, and cannot be undone.
        """
        posted = (layer for revision in revisions for layer in revision.layers if layer.change_id)
        known = list({stamp for layer in posted for stamp in list_stamps(layer.content).tolist()})
        orphans = select_layers(
            [item for item in self.layers if item.change_id == REVISIONS_ID and not item.is_undone],
            lambda block, _: {key: ~np.isin(each, known) for key, each in block.stamps.items()},
        )
        others = [layer for layer in self.layers if layer.change_id != REVISIONS_ID]
        return others + _set_change_id(orphans, "")

    def _keep_covered_cells(
        self, older: list[list[Layer]], newer: list[Layer], layers: list[Layer]
    ) -> None:
        """Save what the changes of `layers` have replaced, before a merge discards it."""
        changes = [layer for layer in layers if layer.change_id]
        interval_s = self._records.interval_s
        if covered := [
            layer
            for each in older
            for layer in select_covered_cells(each, newer, changes, interval_s)
        ]:
            name = f"{self._records.metadata.stamp:x}"
            self._write_revision(Revision(self._index, name, covered))

    def _write_revision(self, revision: Revision) -> None:
        self._records.write_revision(replace(revision, stamp=self._records.metadata.stamp))

    def _write_chunk(self, chunk: Chunk | None, layers: list[Layer]) -> None:
        for revision in self._read_revisions() if self._is_renamed else ():
            self._write_revision(revision)  # a later operation may not have these aliases
        self._records.write_chunk(self._index, self._stored, chunk, layers)

    def _has_plain_layers(self) -> bool:
        """Return whether the layers hold nothing but the readings."""
        return all(layer.content is self.previous for layer in self.layers)

    def _find_addition(self) -> Chunk | None:
        """Return the new content if it is whole intervals in empty cells, as from a live feed."""
        if len(self.new_layers) != 1 or self.new_layers[0].period_s != WHOLE_INTERVALS:
            return None
        content = self.new_layers[0].content
        first = content.get_first_timestamp()
        if all(layer.content.get_last_timestamp() < first for layer in self.layers):
            return content
        if not self._has_plain_layers() or has_tombstones(content):
            return None
        if not self.merged or self.merged.get_last_timestamp() < content.get_last_timestamp():
            return None  # its last row is empty
        added_count = count_readings(self.merged) - count_readings(self.previous)
        return content if added_count == count_readings(content) else None


def split_into_layers(
    block: ReadingBlock, parts: Iterable[ReadingParts], stamp: int, span_s: int
) -> dict[int, list[Layer]]:
    """Return the layers of a write by chunk index, in ascending order."""
    layers: dict[int, list[Layer]] = defaultdict(list)
    for item in (ReadingParts(WHOLE_INTERVALS, block), *parts):
        for rows in split_block(item.block, span_s):
            content = set_stamp(create_chunk(rows), stamp)
            layers[rows.timestamps.item(0) // span_s].append(
                Layer("", content, period_s=item.period_s)
            )
    return dict(sorted(layers.items()))


def _set_change_id(layers: Iterable[Layer], change_id: str) -> list[Layer]:
    return [replace(layer, change_id=change_id) for layer in layers]


def _select_final_layers(layers: Iterable[Layer]) -> list[Layer]:
    return [layer for layer in layers if not layer.change_id]
