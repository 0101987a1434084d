"""A step's training: aligns neighbor embeddings, applies gradients, and encodes ahead."""

from collections import defaultdict

import numpy as np
from msgspec import Struct

from splitcast.engine.neighbor import Neighbor
from splitcast.engine.shedding import UpdateShedder
from splitcast.engine.stash import Stash, StashEntry
from splitcast.history.history import History
from splitcast.history.site_history import SiteHistory
from splitcast.model.compiler.executor import CompiledFunction, Workspace
from splitcast.model.site_model import SiteModel, TrainResult
from splitcast.protocol.batch_schedule import get_batch_origins
from splitcast.protocol.messages import (
    BATCH_SIZE,
    PIPELINE_DEPTH,
    ROW_SIZE,
    Message,
    MessageKind,
)
from splitcast.protocol.quantization import (
    dequantize_rows,
    join_payloads,
    quantize_rows,
    split_payloads,
)
from splitcast.schema.arrays import Booleans, Floats
from splitcast.schema.region_parameters import RegionParameters

_NO_ROWS, _ALL_ROWS = bytes([False] * BATCH_SIZE), bytes([True] * BATCH_SIZE)


class TrainingStep(Struct, frozen=True):
    loss: float | None  # None if the update was shed
    gradients_applied: list[tuple[str, int]]  # (neighbor_id, batch step)
    messages: list[tuple[str, Message]]  # (recipient, message)
    trained_blocks: tuple[int, ...] = ()


class SplitTrainer:
    def __init__(
        self,
        parameters: RegionParameters,
        model: SiteModel,
        history: SiteHistory | History,
        neighbors: dict[str, Neighbor],
        stash: Stash,
    ) -> None:
        self._parameters = parameters
        self._model = model
        self._history = history
        self._neighbors = neighbors
        self._stash = stash
        # Each converts the rows of all neighbors at once. The key is the number of batches.
        workspace = Workspace()
        self._quantizers = defaultdict[int, CompiledFunction](
            lambda: CompiledFunction(
                lambda _, *rows: [quantize_rows(np.concatenate(rows, 0))], workspace
            )
        )
        self._dequantizers = defaultdict[int, CompiledFunction](
            lambda: CompiledFunction(lambda _, rows: list(dequantize_rows(rows)), workspace)
        )

    def run_step(self, step: int, origin: int, shedder: UpdateShedder) -> TrainingStep:
        received = [
            neighbor.training_messages.pop(step, None) for neighbor in self._neighbors.values()
        ]
        loss, trained_blocks = None, tuple[int, ...]()
        gradients_applied: list[tuple[str, int]] = []
        rows: list[Floats] = []
        if shedder.keeps_batch(step):
            result, gradients_applied = self._train_batch(step, origin, received)
            loss, trained_blocks = result.loss, result.trained_blocks
            rows.append(result.gradients)
        if shedder.keeps_batch(step + PIPELINE_DEPTH):
            entry = self._encode_batch(step + PIPELINE_DEPTH, origin)
            self._stash.entries[step + PIPELINE_DEPTH] = entry
            rows.append(entry.batch.embeddings)
        if not rows:
            return TrainingStep(None, [], [])
        payloads = iter(split_payloads(*self._quantizers[len(rows)].run(*rows)))
        kind, messages = MessageKind.GRADIENT, []
        if loss is not None:
            for key, message, payload in zip(self._neighbors, received, payloads, strict=False):
                if message is not None:
                    messages.append((key, Message(kind, step, 0, message.incarnation, payload)))
        kind, incarnation = MessageKind.TRAINING_EMBEDDING, self._stash.incarnation
        for key, payload in zip(self._neighbors, payloads, strict=False):
            messages.append((key, Message(kind, step, origin, incarnation, payload)))
        return TrainingStep(loss, gradients_applied, messages, trained_blocks)

    def _train_batch(
        self, step: int, origin: int, received: list[Message | None]
    ) -> tuple[TrainResult, list[tuple[str, int]]]:
        entry = self._stash.entries.get(step) or self._encode_batch(step, origin)
        payloads = [None if message is None else message.payload for message in received]
        gradients_applied: list[tuple[str, int]] = []
        batches = []
        for batch_step, batch, gradients in self._stash.take_gradients(step):
            gradients_applied += [(neighbor_id, batch_step) for neighbor_id in gradients]
            payloads += map(gradients.get, self._neighbors)
            batches.append(batch)
        count = 1 + len(batches)
        rows = join_payloads(payloads, BATCH_SIZE).reshape(count, -1, BATCH_SIZE, ROW_SIZE)
        embeddings, *returned = self._dequantizers[count].run(rows)
        mask = self._align_rows(step, entry.origin, received)
        result = self._model.train_batch(
            entry.batch, embeddings, mask, list(zip(batches, returned, strict=True))
        )
        return result, gradients_applied

    def _align_rows(self, step: int, origin: int, received: list[Message | None]) -> Booleans:
        """Return [neighbor, row]: whether the neighbor embedded the sample that `origin` gives."""
        mask = b""
        for message in received:
            if message is None:
                mask += _NO_ROWS
            elif message.origin == origin:
                mask += _ALL_ROWS
            else:
                sent = get_batch_origins(self._parameters, step, message.origin)
                mask += (sent == get_batch_origins(self._parameters, step, origin)).tobytes()
        return np.ndarray((len(received), BATCH_SIZE), np.bool_, mask)

    def _encode_batch(self, batch_step: int, origin: int) -> StashEntry:
        return StashEntry(origin, self._model.encode_batch(self._history, batch_step, origin))
