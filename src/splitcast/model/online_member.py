"""The gradients of the online member's absolute error: for its weights, and for the neighbors."""

import numpy as np

from splitcast.history.arrays import Floats
from splitcast.model import network
from splitcast.model.autodiff import Tape, compute_gradients, get_value
from splitcast.model.batches import Batch
from splitcast.model.network import LIVE_CHANNEL_COUNT, Attention, Pairs, Slots
from splitcast.model.parameters import Tensors
from splitcast.model.split_network import pack_embeddings

# Attention does not depend on the batch, and costs as much as the rest. So this many updates share
# one forward and one backward pass of it.
ATTENTION_INTERVAL = 16


class OnlineMember:
    def __init__(self, weights: Tensors, gradients: Tensors, pairs: Pairs) -> None:
        """`weights` and `gradients` are views of the optimizer's vectors."""
        self._attention_weights = {
            x: weights[x] for x in weights if x.startswith(("own_", "slot_"))
        }
        self._other_weights = {x: weights[x] for x in weights if x not in self._attention_weights}
        self._gradients = gradients
        self.reset_attention(pairs)

    def reset_attention(self, pairs: Pairs) -> None:
        self.pairs = pairs
        self._attention: tuple[Attention, Tensors] | None = None  # with the weights on its tape

    def backpropagate_labels(self, batch: Batch, embeddings: Floats) -> tuple[float, Floats]:
        """Write the weights' gradients. Return the mean error, and the embeddings' gradients."""
        if self._attention is None:
            watched = Tape().watch_tensors(self._attention_weights)
            self._attention = network.compute_attention(watched, self.pairs), watched
            self._attention_gradients = [
                np.zeros(x.shape, np.float32) for x in self._attention[0][:2]
            ]
            self._batch_count = 0
        attention, attention_weights = self._attention

        tape = Tape()
        weights = tape.watch_tensors(self._other_weights)
        channels = network.mask_slots(embeddings, batch.uses_neighbors)
        own, slots, watched_channels = (
            tape.watch(get_value(x)) for x in (*attention[:2], channels)
        )
        deviations, _ = network.forecast_values(
            weights,
            batch.member_inputs,
            Attention(own, slots, None),
            Slots(watched_channels, batch.gradient_sources) if channels.any() else None,
        )
        errors = get_value(deviations) - batch.targets
        error_gradient = np.copysign(batch.units, errors)
        own_gradient, slot_gradient, channel_gradient, *gradients = compute_gradients(
            [(deviations, error_gradient * batch.loss_scale)],
            [own, slots, watched_channels, *weights.values()],
        )
        self._write_gradients(weights, gradients)
        for total, term in zip(
            self._attention_gradients, (own_gradient, slot_gradient), strict=True
        ):
            if term is not None:
                total += term
        self._batch_count += 1
        if self._batch_count == ATTENTION_INTERVAL:
            seeds = list(zip(attention[:2], self._attention_gradients, strict=True))
            gradients = compute_gradients(seeds, list(attention_weights.values()))
            self._write_gradients(attention_weights, gradients)
            self._attention = None

        # The expectations have no weights, so only the live channels of present slots get any.
        returned = np.zeros_like(embeddings.mT)
        if channel_gradient is not None:
            live = channel_gradient[0, :LIVE_CHANNEL_COUNT] * channels[0, -1]
            returned[:, :LIVE_CHANNEL_COUNT] = live.swapaxes(0, 1)
        mean_error = float(np.vdot(error_gradient, errors) / np.count_nonzero(batch.units))
        return mean_error, pack_embeddings(returned)

    def _write_gradients(self, weights: Tensors, gradients: list[Floats | None]) -> None:
        for name, gradient in zip(weights, gradients, strict=True):
            if gradient is not None:
                self._gradients[name][:] = gradient
