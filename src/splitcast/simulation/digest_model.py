"""A model whose only weight is a hash of every input that it was trained on.

It takes the arithmetic out of a simulation, and any change to an input changes all later bits.
"""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import cast

import numpy as np
import xxhash

from splitcast.history.history import History
from splitcast.history.site_history import SiteHistory
from splitcast.model.config import ModelConfig
from splitcast.model.forecaster import Forecaster, LiveEncoding, Prediction
from splitcast.model.site_model import EncodedBatch, ReturnedGradient, SiteModel, TrainResult
from splitcast.protocol.messages import BATCH_SIZE, EMBEDDING_SIZE, SLOT_COUNT
from splitcast.region.blocks import Partition
from splitcast.region.manifest import Manifest, SiteEntry
from splitcast.schema.arrays import Booleans, Floats, Integers
from splitcast.schema.quantities import HORIZONS_MIN
from splitcast.simulation.observed_model import ObservedModel

SERVING_INTERVAL = 6  # mean updates between two changes of the live embeddings
_NO_POOLS: dict[str, Integers] = {}
_VALUE_TABLE = np.random.default_rng(0).standard_normal(1 << 17, np.float32)


@dataclass(frozen=True, eq=False)
class _Encoding:
    """The parts of a batch or a live encoding that the engine reads."""

    embeddings: Floats
    origin: int = 0
    latest_reading: int | None = None
    is_complete: bool = True
    lacks_loaded_block: bool = False
    typical: None = None


def _derive_values(digest: int, neighbor_count: int, row_count: int) -> Floats:
    size = neighbor_count * row_count * EMBEDDING_SIZE
    start = digest % (len(_VALUE_TABLE) - size)
    return _VALUE_TABLE[start : start + size].reshape(neighbor_count, row_count, EMBEDDING_SIZE)


class DigestForecaster(Forecaster):
    def __init__(self, site: SiteEntry, digest: int) -> None:
        self._site = site
        self._digest = digest

    def encode_live(
        self, history: SiteHistory | History, origin: int, block_limit: int | None = None
    ) -> LiveEncoding:
        values = _derive_values(self._digest + origin, len(self._site.neighbors), 1)
        return cast(LiveEncoding, _Encoding(values, origin, history.latest_timestamp))

    def prepare_origin(self, encoding: LiveEncoding, origin: int, block_limit: int) -> None:
        """It has nothing to compute."""

    def predict(
        self, encoding: LiveEncoding, neighbor_embeddings: Floats, neighbor_mask: Booleans
    ) -> Prediction:
        values = np.zeros((len(self._site.detectors), len(HORIZONS_MIN)), np.float32)
        return Prediction(values, values, values, None, {})


class DigestModel(SiteModel):
    def __init__(
        self, manifest: Manifest, site_id: str, config: ModelConfig, partition: Partition = ()
    ) -> None:
        self._site = manifest.sites[site_id]
        self._site_id, self._revision = site_id, manifest.revision
        self._digest = self._serving_digest = xxhash.xxh3_64_intdigest(site_id.encode())

    def reconfigure(
        self, manifest: Manifest, config: ModelConfig, partition: Partition = ()
    ) -> SiteModel:
        model = DigestModel(manifest, self._site_id, config, partition)
        model.load_state(self.get_state())
        return model

    def get_slot_digests(self, neighbor_id: str) -> tuple[tuple[int, ...], tuple[int, ...]]:
        """Each revision of the manifest puts other detectors into every second slot."""
        digests = tuple(1 + slot % 2 * self._revision for slot in range(SLOT_COUNT))
        return digests, digests

    def encode_batch(
        self, history: SiteHistory | History, batch_step: int, origin: int
    ) -> EncodedBatch:
        values = _derive_values(self._digest + batch_step, len(self._site.neighbors), BATCH_SIZE)
        return cast(EncodedBatch, _Encoding(values))

    def train_batch(
        self,
        batch: EncodedBatch,
        neighbor_embeddings: Floats,
        neighbor_mask: Booleans,
        returned_gradients: Sequence[ReturnedGradient],
    ) -> TrainResult:
        gradients = (item[1] for item in returned_gradients)
        for array in (batch.embeddings, neighbor_embeddings, neighbor_mask, *gradients):
            self._digest = xxhash.xxh3_64_intdigest(array.tobytes(), self._digest)
        if self._digest % SERVING_INTERVAL == 0:
            self._serving_digest = self._digest
        values = _derive_values(self._digest, len(self._site.neighbors), BATCH_SIZE)
        return TrainResult(0.0, values, np.ones(len(values), np.bool_))

    def observe_prediction(self, prediction: Prediction) -> None:
        """It has no members to weigh."""

    def withhold_unrecorded_pools(self, last_origin: int) -> None:
        """It has no pools."""

    def discard_pools(self, first_origin: int) -> None:
        """It has no pools."""

    def get_pool_state(self) -> dict[str, Integers]:
        return _NO_POOLS

    def create_forecaster(self) -> Forecaster:
        """Its live embeddings change every few updates, so that the others are renewals."""
        return DigestForecaster(self._site, self._serving_digest)

    def get_state(self) -> dict[str, Floats]:
        return {"digest": np.array([self._digest, self._serving_digest], np.uint64)}

    def load_state(self, state: dict[str, Floats]) -> None:
        self.load_weights(state)

    def load_weights(self, state: dict[str, Floats]) -> None:
        self._digest, self._serving_digest = state["digest"].tolist()


class ObservedDigestModel(ObservedModel, DigestModel):
    """A DigestModel with a record of its inputs."""
