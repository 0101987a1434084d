"""What each piece of a worker's job costs, and a model that charges for its calls."""

from collections import Counter
from collections.abc import Sequence

from splitcast.history.history import History
from splitcast.history.site_history import SiteHistory
from splitcast.model.config import ModelConfig
from splitcast.model.forecaster import Forecaster, LiveEncoding, Prediction
from splitcast.model.site_model import EncodedBatch, ReturnedGradient, TrainResult
from splitcast.protocol.batch_schedule import get_cycle_count
from splitcast.region.blocks import Partition
from splitcast.region.manifest import Manifest, SiteEntry
from splitcast.schema.arrays import Booleans, Floats
from splitcast.simulation.digest_model import DigestForecaster, DigestModel

# CPU milliseconds at 50 detectors and 6 neighbors; journal/overload-control.md has their source.
COSTS_MS = {
    "receive": 0.53,
    "step": 0.6,
    "encode": 0.36,
    "update": 1.8,
    "commit": 0.3,
    "send": 0.28,
    "forecast": 1.2,
    "features": 3.4,
    "post": 14.0,
}
DISK_WAIT_S = 0.003


class CountedForecaster(DigestForecaster):
    def __init__(self, site: SiteEntry, digest: int, calls: Counter[str]) -> None:
        super().__init__(site, digest)
        self._calls = calls

    def encode_live(
        self, history: SiteHistory | History, origin: int, block_limit: int | None = None
    ) -> LiveEncoding:
        self._calls["encode"] += 1
        return super().encode_live(history, origin)

    def predict(
        self, encoding: LiveEncoding, neighbor_embeddings: Floats, neighbor_mask: Booleans
    ) -> Prediction:
        self._calls["forecast"] += 1
        return super().predict(encoding, neighbor_embeddings, neighbor_mask)


class CountedModel(DigestModel):
    """Its serving weights change as often as the production model's."""

    def __init__(
        self, manifest: Manifest, site_id: str, config: ModelConfig, partition: Partition = ()
    ) -> None:
        super().__init__(manifest, site_id, config, partition)
        self.calls: Counter[str] = Counter()
        self._average_interval = config.average_interval * get_cycle_count(manifest.parameters)
        self._update_count = self._digest % self._average_interval
        self._forecaster = None

    def encode_batch(
        self, history: SiteHistory | History, batch_step: int, origin: int
    ) -> EncodedBatch:
        self.calls["encode"] += 1
        return super().encode_batch(history, batch_step, origin)

    def train_batch(
        self,
        batch: EncodedBatch,
        neighbor_embeddings: Floats,
        neighbor_mask: Booleans,
        returned_gradients: Sequence[ReturnedGradient],
    ) -> TrainResult:
        self.calls["update"] += 1
        self._update_count += 1
        if self._update_count % self._average_interval == 0:
            self._forecaster = None
        return super().train_batch(batch, neighbor_embeddings, neighbor_mask, returned_gradients)

    def create_forecaster(self) -> Forecaster:
        if self._forecaster is None:
            self._forecaster = CountedForecaster(self._site, self._digest, self.calls)
        return self._forecaster
