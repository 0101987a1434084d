"""The gradients of the online member's loss on one block, for its weights and the neighbors."""

import numpy as np

from splitcast.model import network
from splitcast.model.batches import BlockBatch
from splitcast.model.compiler.autodiff import Tape, compute_gradients, get_value
from splitcast.model.compiler.executor import CompiledFunction, InterpretedFunction, Workspace
from splitcast.model.compiler.trace import Trace
from splitcast.model.network import (
    HEAD_COUNT,
    LIVE_CHANNEL_COUNT,
    Attention,
    MemberInputs,
    Pairs,
    Slots,
)
from splitcast.model.parameters import Tensors
from splitcast.model.split_network import arrange_slots, pack_live_channels
from splitcast.schema.arrays import Booleans, Floats

# Attention does not depend on the batch, and costs as much as the rest. So this many updates share
# one forward and one backward pass of it.
ATTENTION_INTERVAL = 16


class OnlineMember:
    def __init__(
        self,
        weights: Tensors,
        gradients: Tensors,
        pairs: Pairs,
        quantity_index: int,
        workspace: Workspace | None,
    ) -> None:
        """`weights` and `gradients` are views of the optimizers' vectors.

        Without a workspace the pass is not compiled, which pays off only over many runs.
        """
        self._attention_weights = {
            x: weights[x] for x in weights if x.startswith(("own_", "slot_"))
        }
        self._other_weights = {x: weights[x] for x in weights if x not in self._attention_weights}
        self._gradients, self._quantity_index = gradients, quantity_index
        shapes = [(1, HEAD_COUNT, *item.shape[2:]) for item in pairs]
        self._scores, self._score_gradients = (
            [np.zeros(shape, np.float32) for shape in shapes] for _ in range(2)
        )
        self._compiled_pass = workspace and CompiledFunction(self._backpropagate_batch, workspace)
        self.reset_attention(pairs)

    def reset_attention(self, pairs: Pairs) -> None:
        self._pairs = pairs
        self._attention: tuple[Attention, Tensors] | None = None  # with the weights on its tape

    def backpropagate_labels(
        self, batch: BlockBatch, embeddings: Floats, mask: Booleans, is_last: bool
    ) -> tuple[float, Floats, Floats]:
        """Write the weights' gradients. `is_last`: the block rests after this batch.

        Return the summed error, the gradients of `embeddings`, and the result of `arrange_slots`.
        """
        if self._attention is None:
            watched = Tape().watch_tensors(self._attention_weights)
            self._attention = network.compute_attention(watched, self._pairs), watched
            for scores, total, item in zip(
                self._scores, self._score_gradients, self._attention[0][:2], strict=True
            ):
                scores[:], total[:] = get_value(item), 0
            self._batch_count = 0
        attention, attention_weights = self._attention

        training_pass = self._compiled_pass or InterpretedFunction(self._backpropagate_batch)
        error_sum, embedding_gradient, slots = training_pass.run(
            embeddings,
            mask,
            batch.uses_neighbors,
            batch.gradient_sources,
            batch.targets,
            batch.units,
            batch.loss_scale,
            *batch.member_inputs,
            *batch.congestion,
        )
        self._batch_count += 1
        if self._batch_count == ATTENTION_INTERVAL or is_last:
            seeds = list(zip(attention[:2], self._score_gradients, strict=True))
            gradients = compute_gradients(seeds, list(attention_weights.values()))
            for name, gradient in zip(attention_weights, gradients, strict=True):
                self._gradients[name][:] = gradient
            self._attention = None
        return float(error_sum), embedding_gradient, slots

    def _backpropagate_batch(
        self,
        trace: Trace,
        embeddings: Floats,
        mask: Booleans,
        uses_neighbors: Booleans,
        sources: Floats,
        targets: Floats,
        units: Floats,
        loss_scale: Floats,
        features: Floats,
        bases: Floats,
        baseline: Floats,
        *congestion: Floats,
    ) -> list[Floats]:
        arranged = arrange_slots(embeddings, mask, self._quantity_index)
        channels = network.mask_slots(arranged, uses_neighbors)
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
        live_gradient = channel_gradient[0, :LIVE_CHANNEL_COUNT] * channels[0, -1]
        embedding_gradient = pack_live_channels(live_gradient.transpose(1, 0, 2))
        return [(error_gradient * errors).sum(), embedding_gradient, arranged]
