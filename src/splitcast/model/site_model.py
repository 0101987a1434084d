"""A site's trainable model: batches in, gradients for the neighbors out."""

from dataclasses import replace

import numpy as np
import xxhash

from splitcast.history.history import History
from splitcast.model.batches import BatchCache
from splitcast.model.compiler.executor import Workspace
from splitcast.model.config import ModelConfig
from splitcast.model.forecaster import Forecaster, Prediction
from splitcast.model.live_inputs import LiveInputCache
from splitcast.model.parameters import select_member
from splitcast.model.quantity_model import EncodedBatch, QuantityModel, TrainResult
from splitcast.model.split_network import SplitNetwork
from splitcast.model.trainable import TrainableWeights
from splitcast.protocol.batch_schedule import CYCLE_LENGTH, get_cycle_count
from splitcast.region.manifest import Manifest
from splitcast.schema.arrays import Booleans, Floats

__all__ = ["EncodedBatch", "SiteModel", "TrainResult"]


class SiteModel:
    """One `QuantityModel` for the target, and one for speed if that is another quantity.

    A batch trains one of them. Deterministic: the same calls give the same weights. Used by one
    thread.
    """

    has_discarded_state = False  # the last `load_state` could not use the saved weights

    def __init__(self, manifest: Manifest, site_id: str, config: ModelConfig) -> None:
        # A batch that is used several times counts once, in the rate, the average and correlations.
        self._cycle_count = get_cycle_count(manifest.parameters)
        config = replace(
            config,
            average_decay=config.average_decay ** (1 / self._cycle_count),
            average_interval=config.average_interval * self._cycle_count,
        )
        seed = xxhash.xxh3_64_intdigest(f"{manifest.parameters.seed}:{site_id}".encode())
        self._network = site = SplitNetwork(manifest, site_id, config)
        trainable, workspace = TrainableWeights(site), Workspace()
        self._models = {
            quantity: QuantityModel(
                site, trainable, quantity, config, self._cycle_count, seed >> 32, workspace
            )
            for quantity in site.quantities
        }
        self._batches = BatchCache(site, seed, config)
        self._live_inputs = LiveInputCache(site)
        self._history: History | None = None
        self._forecaster: Forecaster | None = None
        self._loss = 0.0

    def encode_batch(self, history: History, batch_step: int, origin: int) -> EncodedBatch:
        """Embed the samples that `get_batch_origins` gives for batch_step and origin."""
        self._history = history
        samples = self._batches.get_batch(self._live_inputs.get_reader(history), batch_step, origin)
        is_first_use = batch_step // CYCLE_LENGTH % self._cycle_count == 0
        return self._models[samples.quantity].encode_batch(samples, is_first_use)

    def train_batch(
        self,
        batch: EncodedBatch,
        neighbor_embeddings: Floats,
        neighbor_mask: Booleans,
        returned_gradients: list[tuple[EncodedBatch, Floats]],
    ) -> TrainResult:
        """Update the online member from batch, and the encoders from returned_gradients.

        The loss is that of the target's last batch.
        """
        assert self._history is not None, "encode_batch has not been called"
        result, labeled = None, (batch, neighbor_embeddings, neighbor_mask)
        for row, (quantity, model) in enumerate(self._models.items()):
            returned = [item for item in returned_gradients if item[0].samples.quantity == quantity]
            if batch.samples.quantity == quantity:
                result = model.train_batch(self._history, labeled, returned)
                if row == 0:
                    self._loss = 0.0 if result is None else result.loss
            elif returned:
                model.train_batch(self._history, None, returned)
        gradients = np.zeros_like(neighbor_embeddings) if result is None else result.gradients
        return TrainResult(self._loss, gradients)

    def observe_prediction(self, prediction: Prediction) -> None:
        """Keep one served forecast per bin until its labels can weigh the members."""
        for quantity, members in prediction.members.items():
            if self._history and members.origin % self._history.grid.bin_s == 0:
                self._models[quantity].blend.add_forecasts(members)

    def create_forecaster(self) -> Forecaster:
        """Return the same object until the serving weights change."""
        parts = {quantity: model.create_forecaster() for quantity, model in self._models.items()}
        if self._forecaster is None or self._forecaster.parts != parts:
            self._forecaster = Forecaster(parts, self._live_inputs)
        return self._forecaster

    def get_state(self) -> dict[str, Floats]:
        """Return arrays for a checkpoint. The next update overwrites them.

        Those of the speed beside the target have a prefix, and are omitted until it has trained.
        """
        target, *others = self._models.values()
        state = target.get_state()
        for model in others:
            if model.has_trained:
                state |= {f"{model.quantity}.{x}": y for x, y in model.get_state().items()}
        return state

    def load_state(self, state: dict[str, Floats]) -> None:
        """Copy state. If it started from other pretrained weights, training starts again."""
        target, *others = self._models.values()
        self.has_discarded_state = not target.load_state(state)
        for model in others:
            model.load_state(select_member(state, model.quantity))
