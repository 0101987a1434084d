"""Which blocks a step trains.

A live site uses a set of CYCLE_LENGTH batches for several cycles of steps. Each block trains in one
window of consecutive steps per set, which is at least one cycle long and so contains every batch.
One block trains in every step. Of many blocks, each trains once on each batch, at a higher rate.

A site with a lower `use_limit` trains only in the last cycles of a set, and is idle in the others.
"""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

from splitcast.protocol.batch_schedule import CYCLE_LENGTH


class BlockTurn(NamedTuple):
    block_index: int
    rate_factor: float  # the steps in which the site trains, divided by those of the block
    is_first_use: bool  # of this batch by this block
    is_last_use: bool  # of this batch by this block
    is_last_step: bool  # before the block rests, or before the quantity can change


class BlockSchedule:
    def __init__(self, block_count: int, cycle_count: int, use_limit: int | None = None) -> None:
        """`use_limit` is a power of two. It is raised until each block has a cycle of its own."""
        lowest_count = 1 << (block_count - 1).bit_length()
        self.use_count = min(cycle_count, max(use_limit or cycle_count, lowest_count))  # per batch
        self.set_length = set_length = CYCLE_LENGTH * cycle_count
        active_length = CYCLE_LENGTH * self.use_count
        self.idle_length = set_length - active_length  # steps at the start of each set
        self._turns: list[list[BlockTurn]] = [[] for _ in range(set_length)]
        for index in range(block_count):
            start, stop = (item * active_length // block_count for item in (index, index + 1))
            length = max(stop - start, CYCLE_LENGTH)
            for offset in range(length):
                step = self.idle_length + (start + offset) % active_length
                is_last_step = offset == length - 1 or step == set_length - 1
                self._turns[step].append(
                    BlockTurn(
                        index,
                        active_length / length,
                        offset < CYCLE_LENGTH,
                        offset >= length - CYCLE_LENGTH,
                        is_last_step and length < set_length,
                    )
                )
        # By block: the offset of its last step in a set.
        self.last_offsets = {x.block_index: y for y, turns in enumerate(self._turns) for x in turns}
        # Each block trains so often that it keeps its batches and its attention in memory.
        self.has_long_windows = block_count < cycle_count or cycle_count == 1
        self._inherited_turns: dict[int, list[BlockTurn]] = {}  # by step

    def get_turns(self, step: int) -> list[BlockTurn]:
        return self._inherited_turns.get(step, self._turns[step % self.set_length])

    def inherit_turns(
        self, previous: "BlockSchedule", step: int, successors: Mapping[int, Sequence[int]]
    ) -> None:
        """Keep the windows of `previous` until the set of `step` ends, after a new partition.

        A window depends on the block's index, so a block could otherwise miss the whole set.
        `successors` has, by previous index, the indexes of the blocks that have its detectors.
        """
        inheriting = {index for indexes in successors.values() for index in indexes}
        for later_step in range(step, step - step % self.set_length + self.set_length):
            turns = {
                index: turn._replace(block_index=index)
                for turn in previous.get_turns(later_step)
                for index in successors[turn.block_index]
            }
            others = [x for x in self.get_turns(later_step) if x.block_index not in inheriting]
            self._inherited_turns[later_step] = [*turns.values(), *others]
