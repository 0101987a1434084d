"""A step's training: aligns neighbor embeddings, applies gradients, and encodes ahead."""

from typing import NamedTuple

import numpy as np

from splitcast.engine.neighbor import Neighbor
from splitcast.engine.shedding import UpdateShedder
from splitcast.engine.stash import Stash, StashEntry
from splitcast.history.arrays import Booleans, Floats
from splitcast.history.history import History
from splitcast.model.site_model import SiteModel, TrainResult
from splitcast.protocol.batch_schedule import get_batch_origins
from splitcast.protocol.messages import (
    BATCH_SIZE,
    EMBEDDING_SIZE,
    PIPELINE_DEPTH,
    Message,
    MessageKind,
)
from splitcast.protocol.quantization import dequantize_payloads, quantize_payloads
from splitcast.region.manifest import RegionParameters


class TrainingStep(NamedTuple):
    loss: float | None  # None if the update was shed
    gradients_applied: list[tuple[str, int]]  # (neighbor_id, batch step)
    messages: list[tuple[str, Message]]  # (recipient, message)


class SplitTrainer:
    def __init__(
        self,
        parameters: RegionParameters,
        model: SiteModel,
        history: History,
        neighbors: dict[str, Neighbor],
        stash: Stash,
    ) -> None:
        self._parameters = parameters
        self._model = model
        self._history = history
        self._neighbors = neighbors
        self._stash = stash

    def run_step(self, step: int, origin: int, shedder: UpdateShedder) -> TrainingStep:
        received = [
            neighbor.training_messages.pop(step, None) for neighbor in self._neighbors.values()
        ]
        loss = None
        gradients_applied: list[tuple[str, int]] = []
        rows: list[Floats] = []
        if shedder.keeps_batch(step):
            result, gradients_applied = self._train_batch(step, origin, received)
            loss = result.loss
            rows.append(result.gradients)
        if shedder.keeps_batch(step + PIPELINE_DEPTH):
            entry = self._encode_batch(step + PIPELINE_DEPTH, origin)
            self._stash.entries[step + PIPELINE_DEPTH] = entry
            rows.append(entry.batch.embeddings)
        # One conversion per direction, because a NumPy call costs more than its arithmetic.
        payloads = iter(quantize_payloads(np.concatenate(rows)) if rows else ())
        messages = []
        if loss is not None:
            messages += [
                (key, Message(MessageKind.GRADIENT, step, 0, message.incarnation, payload))
                for key, message, payload in zip(self._neighbors, received, payloads, strict=False)
                if message is not None
            ]
        kind, incarnation = MessageKind.TRAINING_EMBEDDING, self._stash.incarnation
        messages += [
            (key, Message(kind, step, origin, incarnation, payload))
            for key, payload in zip(self._neighbors, payloads, strict=False)
        ]
        return TrainingStep(loss, gradients_applied, messages)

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
        shape = (1 + len(batches), len(received), BATCH_SIZE, EMBEDDING_SIZE)
        values = dequantize_payloads(payloads, BATCH_SIZE).reshape(shape)
        result = self._model.train_batch(
            entry.batch,
            values[0],
            self._align_rows(step, entry, received),
            [(batch, values[index]) for index, batch in enumerate(batches, 1)],
        )
        return result, gradients_applied

    def _align_rows(self, step: int, entry: StashEntry, received: list[Message | None]) -> Booleans:
        """Return [neighbor, row]: whether the neighbor embedded the sample of `entry`."""
        mask = np.zeros((len(received), BATCH_SIZE), np.bool_)
        for index, message in enumerate(received):
            if message is not None:
                mask[index] = message.origin == entry.origin or (
                    get_batch_origins(self._parameters, step, message.origin)
                    == entry.sample_origins
                )
        return mask

    def _encode_batch(self, batch_step: int, origin: int) -> StashEntry:
        sample_origins = get_batch_origins(self._parameters, batch_step, origin)
        batch = self._model.encode_batch(self._history, batch_step, origin)
        return StashEntry(origin, sample_origins, batch)
