"""The production model, with a record of its inputs.

The checks compare these inputs with the wire traffic, so they do not depend on the engine's tags,
counters or audit log being right.
"""

from collections import deque
from collections.abc import Sequence
from dataclasses import replace
from typing import Any, NamedTuple

import xxhash
from numpy.typing import NDArray

from splitcast.history.history import History
from splitcast.history.site_history import SiteHistory
from splitcast.model.config import ModelConfig
from splitcast.model.forecaster import Forecaster, LiveEncoding, Prediction
from splitcast.model.pool_ledger import POOL_STATE_NAME
from splitcast.model.site_model import EncodedBatch, ReturnedGradient, SiteModel, TrainResult
from splitcast.protocol.batch_schedule import get_batch_origins
from splitcast.region.blocks import Partition
from splitcast.region.manifest import Manifest
from splitcast.schema.arrays import Booleans, Floats, Integers

RECORD_LIMIT = 12
BATCH_RECORD_LIMIT = 256  # a shared batch is encoded up to two sets before its gradient


class PredictionRecord(NamedTuple):
    values: Floats
    state_digest: int  # of the model that the forecaster was copied from
    neighbor_embeddings: Floats
    neighbor_mask: Booleans


class BatchRecord(NamedTuple):
    batch: EncodedBatch
    step: int
    origins: Integers


class TrainingInputs(NamedTuple):
    batch: BatchRecord
    neighbor_mask: Booleans
    gradients: list[tuple[int, Floats, int]]  # (batch step, [neighbor, row, value], weight)


def compute_state_digest(state: dict[str, NDArray[Any]]) -> int:
    """Omit the pool ledger, which a forecast or a batch may extend between two steps."""
    digest = xxhash.xxh3_64()
    for name in sorted(state):
        if not name.startswith(POOL_STATE_NAME):
            digest.update(state[name].tobytes())
    return digest.intdigest()


class ObservedForecaster(Forecaster):
    def __init__(self, source: Forecaster, digest: int, model: "ObservedModel") -> None:
        self._source = source
        self._state_digest = digest
        self._model = model

    def encode_live(
        self, history: SiteHistory | History, origin: int, block_limit: int | None = None
    ) -> LiveEncoding:
        encoding = self._source.encode_live(history, origin, block_limit)
        self._model.live_embeddings = encoding.embeddings
        return encoding

    def prepare_origin(self, encoding: LiveEncoding, origin: int, block_limit: int) -> None:
        self._source.prepare_origin(encoding, origin, block_limit)

    def predict(
        self, encoding: LiveEncoding, neighbor_embeddings: Floats, neighbor_mask: Booleans
    ) -> Prediction:
        prediction = self._source.predict(encoding, neighbor_embeddings, neighbor_mask)
        prediction = replace(prediction, values=prediction.values.copy())  # identifies this call
        self._model.predictions.appendleft(
            PredictionRecord(
                prediction.values, self._state_digest, neighbor_embeddings, neighbor_mask
            )
        )
        return prediction


class ObservedModel(SiteModel):
    def __init__(
        self, manifest: Manifest, site_id: str, config: ModelConfig, partition: Partition = ()
    ) -> None:
        super().__init__(manifest, site_id, config, partition)
        self._reset_records()

    def reconfigure(
        self, manifest: Manifest, config: ModelConfig, partition: Partition = ()
    ) -> SiteModel:
        model = object.__new__(type(self))
        vars(model).update(vars(super().reconfigure(manifest, config, partition)))
        model._reset_records()
        return model

    def _reset_records(self) -> None:
        self.batches: deque[BatchRecord] = deque(maxlen=BATCH_RECORD_LIMIT)  # newest first
        self.predictions: deque[PredictionRecord] = deque(maxlen=RECORD_LIMIT)  # newest first
        self.training_inputs: list[TrainingInputs] = []  # emptied by the reader
        self.new_batches: list[BatchRecord] = []  # emptied by the reader
        self.live_embeddings: Floats | None = None  # the newest, [neighbor, row, value]

    def encode_batch(
        self, history: SiteHistory | History, batch_step: int, origin: int
    ) -> EncodedBatch:
        batch = super().encode_batch(history, batch_step, origin)
        origins = get_batch_origins(history.parameters, batch_step, origin)
        self.batches.appendleft(BatchRecord(batch, batch_step, origins))
        self.new_batches.append(self.batches[0])
        return batch

    def train_batch(
        self,
        batch: EncodedBatch,
        neighbor_embeddings: Floats,
        neighbor_mask: Booleans,
        returned_gradients: Sequence[ReturnedGradient],
    ) -> TrainResult:
        gradients = [
            (self._find_record(item[0]).step, item[1], item[2] if len(item) > 2 else 1)
            for item in returned_gradients
        ]
        self.training_inputs.append(
            TrainingInputs(self._find_record(batch), neighbor_mask, gradients)
        )
        return super().train_batch(batch, neighbor_embeddings, neighbor_mask, returned_gradients)

    def create_forecaster(self) -> Forecaster:
        digest = compute_state_digest(self.get_state())
        return ObservedForecaster(super().create_forecaster(), digest, self)

    def _find_record(self, batch: EncodedBatch) -> BatchRecord:
        return next(record for record in self.batches if record.batch is batch)
