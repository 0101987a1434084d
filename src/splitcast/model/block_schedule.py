"""Which blocks a step trains.

A live site uses a set of CYCLE_LENGTH batches for several cycles of steps. Each block trains in one
window of consecutive steps per set, which is at least one cycle long and so contains every batch.
One block trains in every step. Of many blocks, each trains once on each batch, at a higher rate.
"""

from typing import NamedTuple

from splitcast.protocol.batch_schedule import CYCLE_LENGTH


class BlockTurn(NamedTuple):
    block_index: int
    rate_factor: float  # the steps of a set, divided by those in which the block trains
    is_first_use: bool  # of this batch by this block
    is_last_use: bool  # of this batch by this block
    is_last_step: bool  # before the block rests, or before the quantity can change


class BlockSchedule:
    def __init__(self, block_count: int, cycle_count: int) -> None:
        self.set_length = set_length = CYCLE_LENGTH * cycle_count
        self._turns: list[list[BlockTurn]] = [[] for _ in range(set_length)]
        for index in range(block_count):
            start, stop = (item * set_length // block_count for item in (index, index + 1))
            length = max(stop - start, CYCLE_LENGTH)
            for offset in range(length):
                step = (start + offset) % set_length
                is_last_step = offset == length - 1 or step == set_length - 1
                self._turns[step].append(
                    BlockTurn(
                        index,
                        set_length / length,
                        offset < CYCLE_LENGTH,
                        offset >= length - CYCLE_LENGTH,
                        is_last_step and length < set_length,
                    )
                )
        # Each block makes enough consecutive updates to repay the compilation of its pass.
        self.has_long_windows = block_count < cycle_count or cycle_count == 1

    def get_turns(self, step: int) -> list[BlockTurn]:
        return self._turns[step % self.set_length]
