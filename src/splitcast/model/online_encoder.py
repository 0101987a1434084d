"""The trained encoder, and the gradients of its weights from those that neighbors return."""

from splitcast.history.arrays import Floats
from splitcast.model import network
from splitcast.model.autodiff import Tape, compute_gradients
from splitcast.model.batches import Batch
from splitcast.model.features import ENCODER_FEATURE_COUNT
from splitcast.model.parameters import Tensors
from splitcast.model.replay import Replay, Trace


class OnlineEncoder:
    def __init__(self, weights: Tensors, gradients: Tensors) -> None:
        """`weights` and `gradients` are views of the optimizer's vectors."""
        self._weights = {x: weights[x] for x in weights if x.startswith("encoder.")}
        self._gradients = gradients
        self._replay: Replay | None = None

    def encode_channels(self, batch: Batch) -> Floats:
        return network.encode_groups(self._weights, batch.features, batch.pooling.live_weights)

    def add_gradients(self, batch: Batch, channel_gradient: Floats) -> None:
        """The forward pass is repeated, with weights that are up to 5 updates newer."""
        features = batch.features[:, :ENCODER_FEATURE_COUNT]
        inputs = [features, batch.pooling.live_weights, channel_gradient]
        self._replay = self._replay or Replay(self._backpropagate_channels, inputs)
        self._replay.run(inputs)

    def _backpropagate_channels(
        self, trace: Trace, features: Floats, pooling: Floats, channel_gradient: Floats
    ) -> list[Floats]:
        weights = Tape().watch_tensors({x: trace.bind_array(y) for x, y in self._weights.items()})
        seeds = [(network.encode_groups(weights, features, pooling), channel_gradient)]
        for name, term in zip(weights, compute_gradients(seeds, [*weights.values()]), strict=True):
            total = trace.bind_array(self._gradients[name])
            total += term
        return []
