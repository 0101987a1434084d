"""The live inputs of all blocks, which are refreshed where the readings or the origin change.

One call refreshes a bounded number of blocks, so that a large change cannot stall the steps. Until
their turn, the other blocks keep the inputs of earlier readings. All have one origin: the previous
one stays until every block has inputs for the next. Readings whose screening is deferred refresh no
block. The `ColumnPass` follows them until the block's next refresh, which screens them.

A block's inputs are of one version of its readings. A block that another thread is changing keeps
its earlier inputs, like one that has not had its turn.
"""

from collections.abc import Sequence
from dataclasses import dataclass
from functools import cached_property, partial, reduce
from itertools import compress
from operator import is_not

import numpy as np

from splitcast.history.history import History
from splitcast.history.site_history import SiteHistory
from splitcast.model.block_network import BlockInputs, list_quantities
from splitcast.model.column_pass import ColumnPass
from splitcast.model.encoder_inputs import ChunkInputs
from splitcast.model.split_network import SplitNetwork
from splitcast.schema.arrays import Floats, Integers
from splitcast.schema.quantities import HORIZONS_MIN, Quantity

WRITE_TIMEOUT_S = 0.05  # for the thread that is changing a block; a post usually needs a few ms
MAX_PATCHED_SHARE = 0.25  # of the blocks; if more have changed, joining all of them is quicker
_NO_TIMEOUT = -1


@dataclass(frozen=True, eq=False)
class LiveInputs:
    site: SplitNetwork
    history: SiteHistory | History
    origin: int
    blocks: tuple[BlockInputs | None, ...]  # None until the block is loaded and has had its turn
    chunks: dict[Quantity, list[ChunkInputs | None]]  # of the quantities that any block has
    latest_reading: int | None  # of a version of the history that all blocks have reached
    is_complete: bool  # it has the requested origin, and the newest readings
    corrections: tuple[Floats | None, ...]  # by block, from `ColumnPass.get_correction`
    typical: Floats  # [detector, horizon]

    @cached_property
    def joined_corrections(self) -> tuple[Integers, Floats] | None:
        """The ascending rows of the detectors that have any, and [quantity, those, horizon]"""
        pairs = zip(self.corrections, self.site.layout.block_columns, strict=True)
        if not (items := [(item, columns) for item, columns in pairs if item is not None]):
            return None
        corrections = np.concatenate([item for item, _ in items], 1)
        is_corrected = np.logical_or.reduce(corrections != 0)
        indexes = np.flatnonzero(reduce(np.logical_or, is_corrected.T))
        rows = np.concatenate([columns for _, columns in items])[indexes]
        order = rows.argsort()
        return (rows[order], corrections.take(indexes[order], axis=1)) if len(rows) else None

    @cached_property
    def provisional_ids(self) -> list[str]:
        """The detectors that have a correction"""
        rows = self.joined_corrections[0].tolist() if self.joined_corrections else []
        return list(map(self.history.detector_ids.__getitem__, rows))


def join_blocks(
    site: SplitNetwork,
    blocks: Sequence[object],
    name: str,
    previous: Floats | None = None,
    changed_indexes: Sequence[int] = (),
) -> Floats:
    """Return [detector, horizon] in the site's order: each block's attribute `name`, or NaN.

    `previous` is the result for blocks that differ only at `changed_indexes`.
    """
    all_columns = site.layout.block_columns
    if previous is not None and len(changed_indexes) <= MAX_PATCHED_SHARE * len(blocks):
        joined = previous.copy() if changed_indexes else previous
        for index in changed_indexes:
            array = getattr(blocks[index], name, None)
            joined[all_columns[index]] = np.nan if array is None else array
        return joined
    filled = [
        np.full((len(columns), len(HORIZONS_MIN)), np.nan, np.float32)
        if (array := getattr(block, name, None)) is None
        else array
        for block, columns in zip(blocks, all_columns, strict=True)
    ]
    return np.concatenate(filled).take(site.layout.joined_indexes, axis=0)


def list_changed_indexes(old: Sequence[object], new: Sequence[object]) -> list[int]:
    return list(compress(range(len(new)), map(is_not, old, new)))


class LiveInputCache:
    """The newest live inputs, which outlast many forecasters."""

    def __init__(self, split_network: SplitNetwork, previous: "LiveInputCache | None") -> None:
        """The blocks of `split_network` may have inputs from `previous`, of another model."""
        self._network = split_network
        self._served_origin: int | None = previous._served_origin if previous else None
        self._entry: LiveInputs | None = None
        # A round ends once every block that was outdated at its start has been refreshed.
        self._round: set[int] = set()
        self._round_reading: int | None = None
        self._latest_reading: int | None = previous._latest_reading if previous else None
        self._column_pass: ColumnPass = ColumnPass(
            split_network, previous._column_pass if previous else None
        )

    def get_inputs(
        self,
        history: SiteHistory | History,
        origin: int,
        block_limit: int | None,
        is_sent: bool = True,
    ) -> LiveInputs:
        """Refresh at most block_limit blocks. The result has an earlier origin if they are more."""
        latest_reading = history.complete_timestamp  # before the blocks, which then have it
        if self._entry is None and self._served_origin is not None:
            # A changed block of a new model has no earlier inputs to serve until its turn.
            for index, inputs in enumerate(self._list_inputs(history, self._served_origin)):
                if inputs is None and history.blocks[index].is_loaded:
                    self._refresh_block(history, index, self._served_origin, _NO_TIMEOUT)
        outdated = self._list_outdated_blocks(history, origin)
        if not self._round or origin != self._served_origin:
            self._round, self._round_reading = set(outdated), latest_reading
        refreshed, remaining = outdated[:block_limit], outdated[block_limit or len(outdated) :]
        timeout_s = WRITE_TIMEOUT_S if self._served_origin is not None else _NO_TIMEOUT
        for index in refreshed:
            if self._refresh_block(history, index, origin, timeout_s) is None:
                remaining.append(index)
        self._round.intersection_update(remaining)
        served = blocks = self._list_inputs(history, origin)
        if origin != self._served_origin:
            served = self._list_inputs(history, self._served_origin)
        is_lacking = any(old and not new for old, new in zip(served, blocks, strict=True))
        is_corrected = not is_lacking and self._correct_forecasts(blocks, remaining, block_limit)
        if is_lacking or not (is_corrected or self._served_origin in (origin, None)):
            assert self._served_origin is not None
            origin, blocks = self._served_origin, served
            self._correct_forecasts(blocks, [], block_limit)
        elif is_corrected and not self._round:
            self._latest_reading = self._round_reading if remaining else latest_reading
        if origin != self._served_origin:
            self._served_origin = origin
            for block, inputs in zip(self._network.blocks, blocks, strict=True):
                block.live_inputs = {origin: inputs} if inputs else {}
        entry, corrections = self._entry, tuple(map(self._column_pass.get_correction, blocks))
        state = origin, blocks, self._latest_reading, is_corrected and not remaining
        if (
            not entry
            or state != (entry.origin, entry.blocks, entry.latest_reading, entry.is_complete)
            or any(map(is_not, corrections, entry.corrections))
        ):
            chunks = self._gather_chunks(history, origin, blocks, is_sent)
            changed_indexes = list_changed_indexes(entry.blocks, blocks) if entry else []
            previous = entry.typical if entry else None
            typical = join_blocks(self._network, blocks, "typical", previous, changed_indexes)
            entry = LiveInputs(
                self._network, history, origin, blocks, chunks, *state[2:], corrections, typical
            )
        self._entry = entry
        return entry

    def prepare_origin(self, history: SiteHistory | History, origin: int, block_limit: int) -> bool:
        """Refresh blocks for an origin that is not served yet. Return whether there were any."""
        outdated = self._list_outdated_blocks(history, origin)
        inputs = [self._refresh_block(history, x, origin, 0) for x in outdated[:block_limit]]
        self._correct_forecasts(self._list_inputs(history, origin), outdated, block_limit)
        return any(inputs)

    def _correct_forecasts(
        self, blocks: tuple[BlockInputs | None, ...], omitted: list[int], block_limit: int | None
    ) -> bool:
        """Return whether all `blocks` but the omitted indexes follow their deferred readings."""
        indexes = sorted({*range(len(blocks))}.difference(omitted))
        selected = [inputs for index in indexes if (inputs := blocks[index])]
        return self._column_pass.correct_forecasts(selected, is_limited=block_limit is not None)

    def _list_inputs(
        self, history: SiteHistory | History, origin: int | None
    ) -> tuple[BlockInputs | None, ...]:
        return tuple(
            inputs
            if origin is not None
            and (inputs := block.live_inputs.get(origin))
            and inputs.reader.history is block_history
            else None
            for block, block_history in zip(self._network.blocks, history.blocks, strict=True)
        )

    def _list_outdated_blocks(self, history: SiteHistory | History, origin: int) -> list[int]:
        """Those with a new interval go first, so that no correction or import delays the feed."""
        outdated = []
        all_inputs = self._list_inputs(history, origin)
        for index, (inputs, block) in enumerate(zip(all_inputs, history.blocks, strict=True)):
            if block.is_loaded and (inputs is None or self._column_pass.needs_block_pass(inputs)):
                is_past = inputs and inputs.reader.latest_timestamp == block.latest_timestamp
                outdated.append((bool(is_past), index not in self._round, index))
        return [index for *_, index in sorted(outdated)]

    def _refresh_block(
        self, history: SiteHistory | History, index: int, origin: int, timeout_s: float
    ) -> BlockInputs | None:
        """Return None if a write of the block outlasts `timeout_s`."""
        read_inputs = partial(self._read_inputs, history.blocks[index], index, origin)
        return history.blocks[index].read_one_version(read_inputs, timeout_s)

    def _read_inputs(self, history: History, index: int, origin: int) -> BlockInputs:
        block = self._network.blocks[index]
        served = {x: y for x, y in block.live_inputs.items() if x == self._served_origin}
        if screened := history.screen_deferred_readings():
            for inputs in served.values():
                self._column_pass.keep_inputs(inputs, screened)
        inputs = block.read_live_inputs(history, origin)
        _ = inputs.typical, inputs.unexplained_quantities  # they are cached, with the flags
        block.live_inputs = served | {origin: inputs}
        return inputs

    def _gather_chunks(
        self,
        history: SiteHistory | History,
        origin: int,
        blocks: tuple[BlockInputs | None, ...],
        is_sent: bool,
    ) -> dict[Quantity, list[ChunkInputs | None]]:
        """A chunk is withheld until all of its blocks have inputs, as in a training batch."""
        site, previous = self._network, self._entry
        has_speed = any(block and "speed" in block.quantities for block in blocks)
        quantities = list_quantities(history.parameters.target, has_speed)
        chunks: dict[Quantity, list[ChunkInputs | None]] = {name: [] for name in quantities}
        if previous and previous.blocks == blocks:
            return previous.chunks
        for chunk_index, chunk in enumerate(site.layout.chunks):
            sources = {item.block_index: blocks[item.block_index] for item in chunk.sources}
            is_unchanged = previous and all(previous.blocks[x] is y for x, y in sources.items())
            for quantity, results in chunks.items():
                if previous and is_unchanged and quantity in previous.chunks:
                    results.append(previous.chunks[quantity][chunk_index])
                elif all(sources.values()):
                    packed = {
                        index: block.quantities[quantity].encoder_inputs
                        for index, block in sources.items()
                        if block and quantity in block.quantities
                    }
                    arguments = packed, np.array([origin]), origin, history if is_sent else None
                    results.append(site.gather_chunk(chunk_index, quantity, *arguments))
                else:
                    results.append(None)
        return chunks
