"""A step's training: aligns neighbor embeddings, applies gradients, and encodes ahead."""

from itertools import repeat

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from splitcast.compiler.shared_functions import compile_function
from splitcast.compiler.working_set import prefetch_section
from splitcast.engine.neighbor import Neighbor
from splitcast.engine.shedding import UpdateShedder
from splitcast.engine.stash import Stash, StashEntry
from splitcast.history.history import History
from splitcast.history.site_history import SiteHistory
from splitcast.model.site_model import SiteModel, TrainResult
from splitcast.protocol.batch_schedule import (
    SET_LENGTH,
    get_batch_number,
    get_batch_origins,
    get_lookahead_step,
)
from splitcast.protocol.messages import BATCH_SIZE, PIPELINE_DEPTH, ROW_SIZE, Message
from splitcast.protocol.quantization import (
    GRADIENT_COLUMNS,
    dequantize_rows,
    expand_gradients,
    join_gradients,
    quantize_rows,
)
from splitcast.schema.arrays import Booleans, Floats
from splitcast.schema.region_parameters import RegionParameters

_NO_ROWS, _ALL_ROWS = bytes([False] * BATCH_SIZE), bytes([True] * BATCH_SIZE)
_NO_PAYLOAD = bytes(BATCH_SIZE * ROW_SIZE)


class TrainingStep(Struct, frozen=True):
    loss: float | None = None  # None without an update
    gradients_applied: list[tuple[str, int]] = []  # (neighbor_id, batch step)
    # Per neighbor: the embedding that the update used, and whether it gave that one a gradient.
    embeddings: list[Message | None] = []
    has_gradient: list[bool] = []
    gradient_rows: bytes = b""  # the quantized gradients for all neighbors
    trained_blocks: tuple[int, ...] = ()
    is_idle: bool = False  # the settings, and not an overload, left it without an update


def _dequantize_batches(embeddings: NDArray[np.int8], gradients: NDArray[np.int8]) -> list[Floats]:
    return [dequantize_rows(embeddings), dequantize_rows(expand_gradients(gradients))]


def _quantize_batches(**batches: Floats) -> list[NDArray[np.int8]]:
    return [
        quantize_rows(values).take(GRADIENT_COLUMNS, -1)
        if name == "gradients"
        else quantize_rows(values)
        for name, values in batches.items()
    ]


# Each converts the rows of all neighbors at once.
_dequantize = compile_function(_dequantize_batches).run
_quantize = compile_function(_quantize_batches).run


class SplitTrainer:
    """Runs the model's side of split training. What is sent of it is the outbox's decision."""

    def __init__(
        self,
        parameters: RegionParameters,
        model: SiteModel,
        history: SiteHistory | History,
        neighbors: dict[str, Neighbor],
        stash: Stash,
    ) -> None:
        self._neighbors = neighbors
        self._stash = stash
        self._generation = 0
        self._answered_steps: dict[str, int] = {}  # see `_has_unrepeated_gradient`
        self.set_model(parameters, model, history)

    def set_model(
        self, parameters: RegionParameters, model: SiteModel, history: SiteHistory | History
    ) -> None:
        """A stashed batch of the previous model is encoded again when it is needed."""
        self._parameters, self._model, self._history = parameters, model, history
        self._generation += 1

    def run_step(
        self, step: int, origin: int, shedder: UpdateShedder, shares_batches: bool
    ) -> TrainingStep:
        """With `shares_batches`, also stash one embedding per batch of this set and the next."""
        prefetch_section("train")
        number, stash = get_batch_number(self._parameters, step), self._stash
        received = [
            neighbor.training_messages.pop(step, None) or neighbor.shared_messages.get(number)
            for neighbor in self._neighbors.values()
        ]
        result = entry = None
        gradients_applied: list[tuple[str, int]] = []
        values: dict[str, Floats] = {}
        # An idle step still sends its embeddings, so the neighbors train as they would otherwise.
        is_optional = self._model.is_idle_step(step)
        if is_idle := is_optional and not self._has_unrepeated_gradient(step):
            stash.take_gradients(step)  # other uses of their batches return further ones
        elif shedder.keeps_batch(step):
            result, gradients_applied = self._train_batch(step, origin, received)
            values["gradients"] = result.gradients
            if self._answered_steps and not is_optional:
                self._answered_steps |= {key: step for key, _ in gradients_applied}
        prefetch_section("select")
        stash.evict_entries(step)
        if shedder.keeps_batch(step + PIPELINE_DEPTH):
            entry = self._encode_batch(step + PIPELINE_DEPTH, origin)
            stash.entries[entry.step] = entry
            values["embeddings"] = entry.batch.embeddings
        if not values:
            return TrainingStep(is_idle=is_idle)
        rows = _quantize(**values)
        if entry:
            entry.rows = rows[-1].tobytes()
        if entry and shares_batches:
            self._share_batches(step, entry)
        if result is None:
            return TrainingStep(is_idle=is_idle)
        returned = received, result.has_gradient.tolist(), rows[0].tobytes()
        return TrainingStep(result.loss, gradients_applied, *returned, result.trained_blocks)

    def get_rows(self, entry: StashEntry) -> bytes:
        """Return the quantized embeddings of `entry` for all neighbors."""
        self._refresh_entry(entry)
        if not entry.rows:
            entry.rows = _quantize(embeddings=entry.batch.embeddings)[0].tobytes()
        return entry.rows

    def _has_unrepeated_gradient(self, step: int) -> bool:
        """Return whether a waiting gradient may be its neighbor's only one for a batch.

        A large site trains on an edge in few cycles, which may all be idle ones of this site. Then
        a whole set passes in which none of its gradients arrives in a step that is not idle.
        """
        senders, steps = self._stash.list_gradient_senders(), self._answered_steps
        is_overdue = any(steps.setdefault(key, step) < step - SET_LENGTH for key in senders)
        return is_overdue or self._stash.has_shared_gradient()

    def _share_batches(self, step: int, entry: StashEntry) -> None:
        """`entry` stands in for a batch of this set that was not encoded a set ahead."""
        shared, lookahead_step = self._stash.shared_entries, get_lookahead_step(step)
        entry.creation_step = step
        shared.setdefault(get_batch_number(self._parameters, entry.step), entry)
        if (number := get_batch_number(self._parameters, lookahead_step)) not in shared:
            shared[number] = self._encode_batch(lookahead_step, entry.origin)
            shared[number].creation_step = step

    def _train_batch(
        self, step: int, origin: int, received: list[Message | None]
    ) -> tuple[TrainResult, list[tuple[str, int]]]:
        entry = self._stash.entries.get(step) or self._encode_batch(step, origin)
        self._refresh_entry(entry)
        rows, mask = self._join_embeddings(step, entry.origin, received)
        returned = self._stash.take_gradients(step)
        gradients_applied: list[tuple[str, int]] = []
        payloads: list[bytes | None] = []
        for item in returned:
            self._refresh_entry(item.entry)
            gradients_applied += zip(item.payloads, repeat(item.step))
            payloads += map(item.payloads.get, self._neighbors)
        embeddings, gradients = _dequantize(rows, join_gradients(payloads))
        weighted, start = [], 0
        for item in returned:
            weighted.append((item.entry.batch, gradients[start : start + len(rows)], item.weight))
            start += len(rows)
        return self._model.train_batch(entry.batch, embeddings, mask, weighted), gradients_applied

    def _join_embeddings(
        self, step: int, origin: int, received: list[Message | None]
    ) -> tuple[NDArray[np.int8], Booleans]:
        """Return the rows by neighbor, and whether each has the sample that `origin` gives."""
        payloads, masks, masks_by_origin = [], [], {origin: _ALL_ROWS}
        for item in received:
            if item and item.origin not in masks_by_origin:
                sent = get_batch_origins(self._parameters, step, item.origin)
                is_equal = sent == get_batch_origins(self._parameters, step, origin)
                masks_by_origin[item.origin] = is_equal.tobytes()
            payloads.append(item.payload if item else _NO_PAYLOAD)
            masks.append(masks_by_origin[item.origin] if item else _NO_ROWS)
        # For `bytes`, NumPy would first raise and discard a BufferError.
        shape, join = (len(received), BATCH_SIZE), bytearray().join
        rows = np.ndarray((*shape, ROW_SIZE), np.int8, join(payloads))
        return rows, np.ndarray(shape, np.bool_, join(masks))

    def _encode_batch(self, batch_step: int, origin: int) -> StashEntry:
        batch = self._model.encode_batch(self._history, batch_step, origin)
        return StashEntry(batch_step, origin, batch, self._generation)

    def _refresh_entry(self, entry: StashEntry) -> None:
        if entry.generation != self._generation:
            entry.batch = self._model.encode_batch(self._history, entry.step, entry.origin)
            entry.generation, entry.rows = self._generation, b""
