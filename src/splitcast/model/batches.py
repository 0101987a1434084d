"""Training batches: everything about a step's rows that does not depend on trained weights.

A batch is prepared block by block, during the previous set of batches. A NumPy call on two rows
costs more than its arithmetic, so a block prepares several batches at once.
"""

from collections import deque
from dataclasses import dataclass, field, replace
from functools import lru_cache
from itertools import islice

import numpy as np
import xxhash

from splitcast.history.history import History
from splitcast.history.site_history import SiteHistory
from splitcast.model.block_network import list_quantities
from splitcast.model.block_schedule import BlockSchedule
from splitcast.model.config import ModelConfig
from splitcast.model.correlations import get_detector_signals
from splitcast.model.disclosure import select_gradient_sources
from splitcast.model.encoder_inputs import ChunkInputs, pack_encoder_inputs
from splitcast.model.features import EXPECTATION_COUNT, RELATIVE_UNIT
from splitcast.model.network import MemberInputs, split_blocks
from splitcast.model.split_network import SplitNetwork
from splitcast.protocol.batch_schedule import (
    CYCLE_LENGTH,
    get_batch_number,
    get_batch_origins,
    get_quantity_index,
)
from splitcast.protocol.messages import BATCH_SIZE
from splitcast.schema.arrays import Booleans, Floats, Integers
from splitcast.schema.quantities import Quantity
from splitcast.schema.time_grid import HOUR_S

# Rows times detectors. More at once would save little time, and need more memory and a longer step.
PREPARED_SAMPLE_COUNT, MIN_PREPARED_BATCH_COUNT = 400, 2
OUTAGE_RANGE_S = (1200, 12 * HOUR_S)
# A step of a live site prepares at most this many blocks that it lacks. It trains no others.
MAX_UNPREPARED_COUNT = 4
MAX_CACHED_DISTANCE = 3 * CYCLE_LENGTH  # between the numbers of cached batches


@dataclass(slots=True)
class BlockBatch:
    member_inputs: MemberInputs
    targets: Floats  # [1, 1, 3, N]
    units: Floats  # [1, 1, 3, N] of a deviation; 0 without a label
    loss_scale: Floats  # [] which makes the loss about 1 for any unit and number of detectors
    # For speed, [1, 3, N] twice: the label, and the weight of its cross entropy in the loss
    congestion: list[Floats]
    label_count: int
    gradient_sources: Floats  # [1, 1, N]
    uses_neighbors: Booleans  # [1, B, 1]
    signals: tuple[Floats, Floats]  # for the correlations


@dataclass(slots=True, eq=False)
class Batch:
    number: int
    quantity: Quantity
    origins: Integers  # [B]
    live_origin: int  # the last one for which the schedule gave `origins`
    # None until all blocks of the chunk are prepared. Otherwise it would first pool a part of a
    # group and then all of it, and the difference of the two would be a few detectors' readings.
    chunks: list[ChunkInputs | None]
    expectations: Floats  # [B, EXPECTATION_COUNT, S]
    unprepared: set[int]  # block indexes
    blocks: dict[int, BlockBatch] = field(default_factory=dict)  # a large site drops used ones
    encoder_inputs: dict[int, Floats] = field(default_factory=dict)  # while a chunk needs them


@lru_cache(maxsize=4)  # all blocks prepare the same batches
def _draw_faults(
    seed: int, batch_numbers: tuple[int, ...], config: ModelConfig, bin_s: int
) -> tuple[Integers, Booleans, Booleans]:
    """Return `hidden_s` and `hides_dead` of the batches' rows, and `BlockBatch.uses_neighbors`.

    Some rows simulate a late or stopped feed, which the neighbors see as they would live.
    """
    rows = [number * BATCH_SIZE + row for number in batch_numbers for row in range(BATCH_SIZE)]
    digests = b"".join(xxhash.xxh3_64_digest(b"%d" % row, seed) for row in rows)
    fault, length, link, dead = np.frombuffer(digests, "<u2").reshape(-1, 4).T / 2**16
    shortest_s, longest_s = OUTAGE_RANGE_S
    hidden_s = np.where(
        fault < config.outage_fraction,
        (shortest_s * (longest_s / shortest_s) ** length).astype(np.int64),
        (fault > 1 - config.late_fraction) * (1 + (length > 0.5)) * bin_s,
    )
    hides_dead = (dead < config.dead_fraction) & (fault >= config.outage_fraction)
    return hidden_s, hides_dead, (link >= config.local_fraction)[None, :, None]


class BatchCache:
    """Prepares each block of each batch once, and a bounded number of them per call."""

    def __init__(
        self, split_network: SplitNetwork, schedule: BlockSchedule, seed: int, config: ModelConfig
    ) -> None:
        self._network, self._schedule = split_network, schedule
        self._seed, self._config = seed, config
        layout = split_network.layout
        sample_count = BATCH_SIZE * max(len(block.detector_ids) for block in layout.blocks)
        # The batches that a block prepares at once: a divisor of CYCLE_LENGTH.
        fitting_count = max(PREPARED_SAMPLE_COUNT // sample_count, MIN_PREPARED_BATCH_COUNT)
        self._span = min(1 << fitting_count.bit_length() - 1, CYCLE_LENGTH)
        self._chunk_blocks = [{item.block_index for item in x.sources} for x in layout.chunks]
        self._block_chunks = [
            [chunk for chunk, indexes in enumerate(self._chunk_blocks) if index in indexes]
            for index in range(len(layout.blocks))
        ]
        self._batches: dict[int, Batch] = {}  # by number
        self._last_step: int | None = None  # of `schedule_next_set`
        self.tasks: deque[tuple[int, int]] = deque()  # a block's index, and its first batch's step
        # In the cycle. A site that sheds most updates uses only some, and prepares only those.
        self._recent_positions = deque(range(CYCLE_LENGTH), maxlen=2 * CYCLE_LENGTH)

    def adopt_batches(self, other: "BatchCache") -> None:
        """Keep the batches of a previous model with the same groups, except for changed blocks."""
        site, previous = self._network, other._network
        if not site.layout.has_same_slots(previous.layout):
            return
        indexes = {block: index for index, block in enumerate(site.blocks)}
        moves = {old: indexes[x] for old, x in enumerate(previous.blocks) if x in indexes}
        for number, batch in other._batches.items():
            prepared = {new for old, new in moves.items() if old not in batch.unprepared}
            self._batches[number] = replace(
                batch,
                chunks=batch.chunks.copy(),
                expectations=batch.expectations.copy(),
                unprepared=set(indexes.values()) - prepared,
                blocks={moves[x]: y for x, y in batch.blocks.items() if x in moves},
                encoder_inputs={moves[x]: y for x, y in batch.encoder_inputs.items() if x in moves},
            )
        self._last_step = other._last_step
        self.tasks.extend((moves[old], step) for old, step in other.tasks if old in moves)

    def discard_batches(self) -> None:
        self._batches = {}

    def get_batch(self, history: SiteHistory | History, step: int, origin: int) -> Batch:
        """The batch may lack the corrections of the last two sets of cycles."""
        self._recent_positions.append(step % CYCLE_LENGTH)
        batch = self._get_entry(history, step, origin)
        if batch.unprepared:
            indexes = batch.unprepared.intersection(
                turn.block_index for turn in self._schedule.get_turns(step)
            )
            others = (index for index in batch.unprepared - indexes if self._block_chunks[index])
            steps = range(step, min(step + self._span, step - step % CYCLE_LENGTH + CYCLE_LENGTH))
            selected = [*indexes, *islice(others, MAX_UNPREPARED_COUNT)]
            is_limited = not self._schedule.has_long_windows
            for index in selected[: MAX_UNPREPARED_COUNT if is_limited else None]:
                self._prepare_block(history, index, steps, origin)
        return batch

    def schedule_next_set(self, history: SiteHistory | History, step: int) -> None:
        """Drop the sets before that of `step`, and add the step's share of the next set to `tasks`.

        Each block has its own step in a period, and each period completes the next `_span` batches.
        With several blocks, batch i is complete before cycle i, when its embeddings may be needed.
        """
        set_length, block_count = self._schedule.set_length, len(self._block_chunks)
        first_number = get_batch_number(history.parameters, step) - step % CYCLE_LENGTH
        if min(self._batches, default=first_number) < first_number:
            self._batches = {x: y for x, y in self._batches.items() if x >= first_number}
        last_step, self._last_step = self._last_step, step
        if set_length == CYCLE_LENGTH or (last_step is None and self._schedule.has_long_windows):
            return
        period = set_length // CYCLE_LENGTH * self._span
        lead = period + CYCLE_LENGTH if block_count > 1 else 0  # a cycle of slack for `run_tasks`
        first_due = step - step % set_length if last_step is None else last_step + lead + 1
        # With those of skipped steps, and of the steps before the start
        for due in range(max(first_due, step - set_length), step + lead + 1):
            offset = due % set_length
            for index in range((due - self._seed) % period, block_count, period):
                self.tasks.append(
                    (index, due - offset + set_length + offset // period * self._span)
                )
        if self.tasks:
            self.tasks = deque(task for task in self.tasks if self._get_deadline(*task) > step)

    def run_tasks(self, history: SiteHistory | History, origin: int, limit: int | None) -> None:
        """Prepare the oldest `tasks`. A site that lacks the time trains fewer blocks instead."""
        for _ in range(len(self.tasks) if limit is None else min(limit, len(self.tasks))):
            index, first_step = self.tasks.popleft()
            self._prepare_block(history, index, range(first_step, first_step + self._span), origin)

    def _get_deadline(self, block_index: int, first_step: int) -> int:
        """Return the step after which a task is of no use. A large site may still catch up."""
        if self._schedule.has_long_windows:
            return first_step
        set_start = first_step - first_step % self._schedule.set_length
        return set_start + self._schedule.last_offsets[block_index]

    def _get_entry(self, history: SiteHistory | History, step: int, origin: int) -> Batch:
        parameters, layout = history.parameters, self._network.layout
        number = get_batch_number(parameters, step)
        batch = self._batches.get(number)
        if batch and batch.live_origin == origin:
            return batch
        origins = get_batch_origins(parameters, step, origin)
        if batch is None or batch.origins.tobytes() != origins.tobytes():
            quantities = list_quantities(parameters.target, history.has_quantity("speed"))
            batch = Batch(
                number,
                quantities[get_quantity_index(parameters, step, len(quantities))],
                origins,
                origin,
                [None] * len(layout.chunks),
                np.zeros((BATCH_SIZE, EXPECTATION_COUNT, len(layout.slot_groups)), np.float32),
                set(range(len(layout.blocks))),
            )
            self._batches = {
                x: y for x, y in self._batches.items() if abs(x - number) < MAX_CACHED_DISTANCE
            } | {number: batch}
        batch.live_origin = origin
        return batch

    def _prepare_block(
        self, history: SiteHistory | History, index: int, steps: range, origin: int
    ) -> None:
        """Prepare one block for the batches of `steps`, which lie in one cycle."""
        if not history.blocks[index].is_loaded:
            return
        used_steps = [step for step in steps if step % CYCLE_LENGTH in self._recent_positions]
        batches = [self._get_entry(history, step, origin) for step in used_steps]
        if batches := [batch for batch in batches if index in batch.unprepared]:
            batches = [batch for batch in batches if batch.quantity == batches[0].quantity]
            self._prepare_batches(history.blocks[index], index, batches)
        for batch in batches:
            batch.unprepared.remove(index)
            self._complete_chunks(history, batch, index)

    def _complete_chunks(
        self, history: SiteHistory | History, batch: Batch, block_index: int
    ) -> None:
        site = self._network
        for chunk_index in self._block_chunks[block_index]:
            block_indexes = self._chunk_blocks[chunk_index]
            if batch.chunks[chunk_index] is None and batch.unprepared.isdisjoint(block_indexes):
                inputs = site.gather_chunk(
                    chunk_index,
                    batch.quantity,
                    batch.encoder_inputs,
                    batch.origins,
                    batch.live_origin,
                    history,
                )
                chunk, batch.chunks[chunk_index] = site.layout.chunks[chunk_index], inputs
                expectations = inputs.expectations @ chunk.slot_membership.T
                batch.expectations[:, :, chunk.slot_indexes] = expectations
                for index in block_indexes:
                    if all(batch.chunks[other] for other in self._block_chunks[index]):
                        del batch.encoder_inputs[index]

    def _prepare_batches(self, history: History, block_index: int, batches: list[Batch]) -> None:
        block, config = self._network.blocks[block_index], self._config
        reader, quantity = block.get_reader(history), batches[0].quantity
        means, mean_counts = reader.get_levels(quantity).means, reader.get_mean_counts()
        numbers = tuple(batch.number for batch in batches)
        hidden_s, hides_dead, uses_neighbors = _draw_faults(
            self._seed, numbers, config, reader.grid.bin_s
        )
        origins = np.concatenate([batch.origins for batch in batches])
        sent, inputs = reader.read_training_inputs(origins, quantity, hidden_s, hides_dead)

        encoder_inputs = pack_encoder_inputs(sent, mean_counts)
        targets, units = (
            split_blocks(item, 1)[:, None]
            for item in (inputs.targets, inputs.has_label * inputs.unit)
        )
        label_weight = np.float32(config.congestion_weight / (len(means) * BATCH_SIZE * 3))
        congestion = [
            split_blocks(item, 1)
            for item in (inputs.is_congested.astype(np.float32), inputs.has_label * label_weight)
            if quantity == "speed"
        ]
        is_source = select_gradient_sources(inputs, mean_counts, config)
        sources = split_blocks(is_source[:, None], 1)
        receivers, own = get_detector_signals(sent, means)
        label_counts = inputs.has_label.reshape(len(batches), -1).sum(axis=1).tolist()
        loss_scale = np.array(1 / (RELATIVE_UNIT * float(means.sum()) * BATCH_SIZE * 3), np.float32)
        for index, batch in enumerate(batches):
            own_rows = slice(index * BATCH_SIZE, (index + 1) * BATCH_SIZE)
            columns = np.s_[..., own_rows.start * len(means) : own_rows.stop * len(means)]
            if self._block_chunks[block_index]:
                batch.encoder_inputs[block_index] = encoder_inputs[own_rows]
            batch.blocks[block_index] = BlockBatch(
                member_inputs=block.run_trunk(inputs, own_rows),
                targets=targets[columns].copy(),
                units=units[columns].copy(),
                loss_scale=loss_scale,
                congestion=[item[columns].copy() for item in congestion],
                label_count=label_counts[index],
                gradient_sources=sources[columns],
                uses_neighbors=uses_neighbors[:, own_rows],
                signals=(receivers[own_rows], own[own_rows]),
            )
