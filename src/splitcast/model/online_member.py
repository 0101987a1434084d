"""The gradients of the online member's loss: for its weights, and for the neighbors."""

import numpy as np

from splitcast.history.arrays import Floats
from splitcast.model import network
from splitcast.model.autodiff import Tape, compute_gradients, get_value
from splitcast.model.batches import Batch
from splitcast.model.network import LIVE_CHANNEL_COUNT, Attention, MemberInputs, Pairs, Slots
from splitcast.model.parameters import Tensors
from splitcast.model.replay import Replay, Trace
from splitcast.model.split_network import pack_live_channels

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
        shapes = [item.shape for item in network.compute_attention(weights, pairs)[:2]]
        self._scores, self._score_gradients = (
            [np.zeros(shape, np.float32) for shape in shapes] for _ in range(2)
        )
        self._replay: Replay | None = None
        self.reset_attention(pairs)

    def reset_attention(self, pairs: Pairs) -> None:
        self.pairs = pairs
        self._attention: tuple[Attention, Tensors] | None = None  # with the weights on its tape

    def backpropagate_labels(self, batch: Batch, embeddings: Floats) -> tuple[float, Floats]:
        """Write the weights' gradients. Return the mean error, and the embeddings' gradients."""
        if self._attention is None:
            watched = Tape().watch_tensors(self._attention_weights)
            self._attention = network.compute_attention(watched, self.pairs), watched
            for scores, total, item in zip(
                self._scores, self._score_gradients, self._attention[0][:2], strict=True
            ):
                scores[:], total[:] = get_value(item), 0
            self._batch_count = 0
        attention, attention_weights = self._attention

        channels = network.mask_slots(embeddings, batch.uses_neighbors)
        sources = batch.gradient_sources
        inputs = [
            channels,
            np.ones_like(batch.units[:, :, 0]) if sources is None else sources,
            batch.targets,
            batch.units,
            np.array(batch.loss_scale, np.float32),
            *batch.member_inputs,
            *batch.congestion,
        ]
        self._replay = self._replay or Replay(self._backpropagate_batch, inputs)
        errors, error_gradient, live_gradient = self._replay.run(inputs)
        self._batch_count += 1
        if self._batch_count == ATTENTION_INTERVAL:
            seeds = list(zip(attention[:2], self._score_gradients, strict=True))
            gradients = compute_gradients(seeds, list(attention_weights.values()))
            for name, gradient in zip(attention_weights, gradients, strict=True):
                self._gradients[name][:] = gradient
            self._attention = None

        mean_error = float(np.vdot(error_gradient, errors) / np.count_nonzero(batch.units))
        return mean_error, pack_live_channels(live_gradient.swapaxes(0, 1))

    def _backpropagate_batch(
        self,
        trace: Trace,
        channels: Floats,
        sources: Floats,
        targets: Floats,
        units: Floats,
        loss_scale: Floats,
        features: Floats,
        bases: Floats,
        baseline: Floats,
        *congestion: Floats,
    ) -> list[Floats]:
        """Return the errors, their gradient and that of the live channels. It is replayed."""
        tape = Tape()
        weights = {x: tape.watch(trace.bind_array(y)) for x, y in self._other_weights.items()}
        own, slots, watched = map(tape.watch, (*map(trace.bind_array, self._scores), channels))
        deviations, state = network.forecast_values(
            weights,
            MemberInputs(features, bases, baseline),
            Attention(own, slots, None),
            Slots(watched, sources) if channels.size else None,
        )
        errors = get_value(deviations) - targets
        error_gradient = np.copysign(units, errors)
        seeds = [(deviations, error_gradient * loss_scale)]
        if congestion:
            labels, label_weights = congestion
            logits = network.forecast_congestion(weights, state)
            residuals = network.compute_probabilities(get_value(logits)) - labels
            seeds.append((logits, residuals * label_weights))
        channel_gradient, *gradients = compute_gradients(
            seeds, [watched, own, slots, *weights.values()]
        )
        for total, term in zip(self._score_gradients, gradients, strict=False):
            if term is not None:
                np.add(total, term, out=trace.bind_array(total))
        for name, gradient in zip(weights, gradients[2:], strict=True):
            if gradient is not None:
                trace.bind_array(self._gradients[name])[...] = gradient
        # The expectations have no weights, so only the live channels of present slots get any.
        channel_gradient = channels if channel_gradient is None else channel_gradient  # no slots
        return [errors, error_gradient, channel_gradient[0, :LIVE_CHANNEL_COUNT] * channels[0, -1]]
