"""Training batches: everything about a step's rows that does not depend on trained weights.

A NumPy call on two rows costs more than its arithmetic, so several steps are prepared at once.
"""

from collections import deque
from dataclasses import dataclass

import numpy as np
import xxhash

from splitcast.model.config import ModelConfig
from splitcast.model.correlations import get_detector_signals
from splitcast.model.disclosure import Pooling
from splitcast.model.features import ENCODER_FEATURE_COUNT, RELATIVE_UNIT
from splitcast.model.network import MemberInputs, split_blocks
from splitcast.model.samples import SampleReader
from splitcast.model.split_network import SplitNetwork
from splitcast.protocol.batch_schedule import (
    CYCLE_LENGTH,
    get_batch_number,
    get_batch_origins,
    get_cycle_count,
    get_quantity_index,
)
from splitcast.protocol.messages import BATCH_SIZE
from splitcast.schema.arrays import Booleans, Floats, Integers
from splitcast.schema.quantities import Quantity
from splitcast.schema.time_grid import HOUR_S

PREPARED_SAMPLE_COUNT = 800  # rows times detectors; more no longer fit the processor's cache
OUTAGE_RANGE_S = (1200, 12 * HOUR_S)


@dataclass(slots=True)
class Batch:
    quantity: Quantity
    origins: Integers  # [B]
    live_origin: int  # the last one for which the schedule gave `origins`
    features: Floats  # [B, ENCODER_FEATURE_COUNT, D]
    pooling: Pooling
    member_inputs: MemberInputs
    targets: Floats  # [P, 1, 3, N]
    units: Floats  # [P, 1, 3, N] of a deviation; 0 without a label
    loss_scale: Floats  # [] which makes the loss about 1 for any unit and number of detectors
    # For speed, [P, 3, N] twice: the label, and the weight of its cross entropy in the loss
    congestion: list[Floats]
    label_count: int
    gradient_sources: Floats  # [P, 1, N]
    uses_neighbors: Booleans  # [1, B, 1]
    signals: tuple[Floats, Floats]  # for the correlations


class BatchCache:
    def __init__(self, split_network: SplitNetwork, seed: int, config: ModelConfig) -> None:
        self._network, self._seed, self._config = split_network, seed, config
        sample_count = BATCH_SIZE * len(split_network.layout.detector_indices)
        self._step_count = max(PREPARED_SAMPLE_COUNT // sample_count, 1)
        self._batches: dict[int, Batch] = {}  # of this set and the next, by batch number
        # In the cycle. A site that sheds most updates uses only some, and prepares only those.
        self._recent_positions = deque(range(CYCLE_LENGTH), maxlen=2 * CYCLE_LENGTH)

    def get_batch(self, reader: SampleReader, step: int, origin: int) -> Batch:
        """The batch may lack the corrections of the last two sets of cycles."""
        parameters = reader.history.parameters
        number, position = get_batch_number(parameters, step), step % CYCLE_LENGTH
        self._recent_positions.append(position)
        if (batch := self._batches.get(number)) is None:
            self._add_batches(reader, self._list_missing_steps(step, number), origin)
        elif (
            batch.live_origin != origin
            and (batch.origins != get_batch_origins(parameters, step, origin)).any()
        ):
            self._add_batches(reader, [step], origin)
        elif (set_length := CYCLE_LENGTH * get_cycle_count(parameters)) > CYCLE_LENGTH:
            # All sites change sets in the same step, so each prepares the next at its own time.
            is_due = step % set_length >= self._seed % (set_length - CYCLE_LENGTH)
            next_set = step - step % set_length + set_length, number - position + CYCLE_LENGTH
            if is_due and (steps := self._list_missing_steps(*next_set)):
                self._add_batches(reader, steps, origin)
        if min(self._batches) < number - position:
            self._batches = {x: y for x, y in self._batches.items() if x >= number - position}
        batch = self._batches[number]
        batch.live_origin = origin
        return batch

    def _list_missing_steps(self, step: int, number: int) -> list[int]:
        """Return those of `step`, which uses batch `number`, and of the rest of its cycle."""
        return [
            step + offset
            for offset, position in enumerate(range(step % CYCLE_LENGTH, CYCLE_LENGTH))
            if number + offset not in self._batches and position in self._recent_positions
        ]

    def _add_batches(self, reader: SampleReader, steps: list[int], origin: int) -> None:
        """Prepare as many of `steps`, which lie in one cycle, as fit the processor's cache."""
        parameters, steps = reader.history.parameters, steps[: self._step_count]
        origins = np.concatenate([get_batch_origins(parameters, step, origin) for step in steps])
        numbers = [get_batch_number(parameters, step) for step in steps]
        quantities = self._network.list_quantities(reader)
        quantity = quantities[get_quantity_index(parameters, steps[0], len(quantities))]
        batches = self._prepare_batches(reader, quantity, numbers, origins, origin)
        self._batches.update(zip(numbers, batches, strict=True))

    def _prepare_batches(
        self,
        reader: SampleReader,
        quantity: Quantity,
        numbers: list[int],
        origins: Integers,
        live_origin: int,
    ) -> list[Batch]:
        site, config = self._network, self._config
        means, mean_counts = reader.get_levels(quantity).means, reader.get_mean_counts()
        block_count, block_size = site.layout.block_count, site.layout.block_size
        # Some rows simulate a late or stopped feed, which the neighbors see as they would live.
        rows = [number * BATCH_SIZE + row for number in numbers for row in range(BATCH_SIZE)]
        digests = b"".join(xxhash.xxh3_64_digest(b"%d" % row, self._seed) for row in rows)
        fault, length, link, _ = np.frombuffer(digests, "<u2").reshape(-1, 4).T / 2**16
        shortest_s, longest_s = OUTAGE_RANGE_S
        hidden_s = np.where(
            fault < config.outage_fraction,
            (shortest_s * (longest_s / shortest_s) ** length).astype(np.int64),
            (fault > 1 - config.late_fraction) * (1 + (length > 0.5)) * reader.grid.bin_s,
        )
        inputs = reader.read_training_inputs(origins, quantity, hidden_s)

        pooling = site.compute_pooling(inputs, mean_counts)
        member_inputs = site.run_trunk(inputs)
        targets, units = (
            split_blocks(item, block_count)[:, None]
            for item in (inputs.targets, inputs.has_label * inputs.unit)
        )
        label_weight = np.float32(config.congestion_weight / (len(means) * BATCH_SIZE * 3))
        congestion = [
            split_blocks(item, block_count)
            for item in (inputs.is_congested.astype(np.float32), inputs.has_label * label_weight)
            if quantity == "speed"
        ]
        is_source = site.disclosure.select_gradient_sources(inputs, mean_counts)
        sources = split_blocks(is_source[:, None], block_count)
        receivers, own = get_detector_signals(inputs, means)
        label_counts = inputs.has_label.reshape(len(numbers), -1).sum(axis=1).tolist()
        uses_neighbors = (link >= config.local_fraction)[None, :, None]
        loss_scale = 1 / (RELATIVE_UNIT * float(means.sum()) * BATCH_SIZE * 3)

        def select_batch(index: int) -> Batch:
            rows = slice(index * BATCH_SIZE, (index + 1) * BATCH_SIZE)
            columns = np.s_[..., rows.start * block_size : rows.stop * block_size]
            return Batch(
                quantity=quantity,
                origins=origins[rows],
                live_origin=live_origin,
                features=inputs.features[rows, :ENCODER_FEATURE_COUNT].copy(),
                pooling=Pooling(*(item[rows] for item in pooling)),
                member_inputs=MemberInputs(*(item[columns].copy() for item in member_inputs)),
                targets=targets[columns],
                units=units[columns],
                loss_scale=np.array(loss_scale, np.float32),
                congestion=[item[columns] for item in congestion],
                label_count=label_counts[index],
                gradient_sources=sources[columns],
                uses_neighbors=uses_neighbors[:, rows],
                signals=(receivers[rows], own[rows]),
            )

        return list(map(select_batch, range(len(numbers))))
