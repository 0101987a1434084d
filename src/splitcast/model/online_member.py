"""The gradients of the online member's loss on one block, for its weights and the neighbors."""

from typing import NamedTuple

import numpy as np

from splitcast.compiler.autodiff import Tape, add_gradients, get_value
from splitcast.compiler.shared_functions import compile_function
from splitcast.model import network
from splitcast.model.batches import BlockBatch
from splitcast.model.network import LIVE_CHANNEL_COUNT, Attention, MemberInputs, Pairs, Slots
from splitcast.model.parameters import ParameterLayout, Tensors, select_member
from splitcast.model.split_network import arrange_slots, pack_live_channels
from splitcast.schema.arrays import Booleans, Floats

# Attention does not depend on the batch, and costs as much as the rest. So this many updates share
# one forward and one backward pass of it.
ATTENTION_INTERVAL = 16


class Vectors(NamedTuple):
    """The optimizers' weights, and the gradients to which a pass adds its own."""

    shared_weights: Floats
    terms: Floats
    shared_gradient: Floats
    term_gradient: Floats


class Received(NamedTuple):
    """From the neighbors to which a block attends."""

    embeddings: Floats  # [neighbor, B, EMBEDDING_SIZE]
    mask: Booleans  # [neighbor, B]
    gradient: Floats  # of `embeddings`, to which a pass adds its own


class OnlineMember:
    def __init__(
        self, shared_layout: ParameterLayout, term_layout: ParameterLayout, quantity_index: int
    ) -> None:
        passes = _Passes(shared_layout, term_layout, quantity_index)
        self._compute_attention = compile_function(_Passes.compute_attention, passes).run
        self._backpropagate_batch = compile_function(_Passes.backpropagate_batch, passes).run
        self._backpropagate_attention = compile_function(
            _Passes.backpropagate_attention, passes
        ).run
        self.reset_attention()

    def reset_attention(self) -> None:
        """Release the memory of the attention. The next batch needs new `pairs`."""
        self.pairs: Pairs | None = None
        self._attention: list[Floats] = []  # the result of `_compute_attention`

    def backpropagate_labels(
        self, vectors: Vectors, batch: BlockBatch, received: Received, is_last: bool
    ) -> tuple[float, Floats]:
        """Add the gradients. `is_last`: the block rests after this batch.

        Return the summed error, and the result of `arrange_slots`.
        """
        assert self.pairs is not None
        if not self._attention:
            self._attention, self._batch_count = self._compute_attention(*vectors, *self.pairs), 0
        error_sum, slots = self._backpropagate_batch(
            *vectors,
            *self._attention,
            *received,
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
            self._backpropagate_attention(*vectors, *self.pairs, *self._attention[2:])
            self._attention = []
        return float(error_sum), slots


class _Passes(NamedTuple):
    """The functions to compile. The arguments of each start with the `Vectors`."""

    shared_layout: ParameterLayout
    term_layout: ParameterLayout
    quantity_index: int

    def compute_attention(self, *arrays: Floats) -> list[Floats]:
        """Take the pairs. Return the own and the slots' scores, and zeros for their gradients."""
        *scores, _ = network.compute_attention(self._create_views(*arrays[:2]), Pairs(*arrays[4:]))
        return [*scores, *(np.zeros(item.shape, np.float32, like=item) for item in scores)]

    def backpropagate_attention(self, *arrays: Floats) -> list[Floats]:
        """Take the pairs, and the gradients of the scores. The forward pass is repeated."""
        weights = Tape().watch_tensors(self._create_views(*arrays[:2]))
        *scores, _ = network.compute_attention(weights, Pairs(*arrays[4:6]))
        seeds = list(zip(scores, arrays[6:], strict=True))
        totals = self._create_views(*arrays[2:4]).values()
        add_gradients(seeds, [*weights.values()], [*totals])
        return []

    def backpropagate_batch(
        self,
        shared_weights: Floats,
        terms: Floats,
        shared_gradient: Floats,
        term_gradient: Floats,
        own_scores: Floats,
        slot_scores: Floats,
        own_gradient: Floats,
        slot_gradient: Floats,
        embeddings: Floats,
        mask: Booleans,
        embedding_gradient: Floats,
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
        arranged = arrange_slots(embeddings, mask, self.quantity_index)
        channels = network.mask_slots(arranged, uses_neighbors)
        tape = Tape()
        weights = tape.watch_tensors(self._create_views(shared_weights, terms))
        own, slots, watched = map(tape.watch, (own_scores, slot_scores, channels))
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
        channel_gradient = np.zeros(channels.shape, np.float32, like=channels)
        totals = self._create_views(shared_gradient, term_gradient).values()
        add_gradients(
            seeds,
            [watched, own, slots, *weights.values()],
            [channel_gradient, own_gradient, slot_gradient, *totals],
        )
        # The expectations have no weights, so only the live channels of present slots get any.
        live_gradient = channel_gradient[0, :LIVE_CHANNEL_COUNT] * channels[0, -1]
        embedding_gradient += pack_live_channels(live_gradient.transpose(1, 0, 2))
        return [(error_gradient * errors).sum(), arranged]

    def _create_views(self, shared: Floats, terms: Floats) -> Tensors:
        online = select_member(self.shared_layout.create_views(shared), "online")
        return online | self.term_layout.create_views(terms)
