"""The trained encoder, and the gradients of its weights from those that neighbors return."""

import math
from functools import partial

import numpy as np

from splitcast.compiler.autodiff import Tape, add_gradients
from splitcast.compiler.executor import CompiledFunction
from splitcast.model import network
from splitcast.model.batches import Batch
from splitcast.model.edge_layout import SLOT_COUNT
from splitcast.model.features import ENCODER_FEATURE_COUNT
from splitcast.model.network import LIVE_CHANNEL_COUNT
from splitcast.model.parameters import ParameterLayout
from splitcast.model.site_layout import ChunkLayout, SiteLayout
from splitcast.model.split_network import SplitNetwork, unpack_live_channels
from splitcast.protocol.messages import BATCH_SIZE, EMBEDDING_SIZE
from splitcast.schema.arrays import Floats
from splitcast.schema.quantities import Quantity


class OnlineEncoder:
    def __init__(
        self,
        split_network: SplitNetwork,
        quantity: Quantity,
        layout: ParameterLayout,
        previous: "OnlineEncoder | None" = None,
    ) -> None:
        """`layout` is that of the vectors of weights and gradients that the methods take.

        `previous` must have the same quantity and configuration. Its programs are reused.
        """
        self._site_layout: SiteLayout = split_network.layout
        self._chunks = split_network.layout.chunks
        self._encoding: CompiledFunction = CompiledFunction(
            partial(_encode_chunks, split_network, quantity, layout)
        )
        self._backpropagation: CompiledFunction = (
            previous._backpropagation
            if previous
            else CompiledFunction(partial(_backpropagate_slots, layout))
        )
        if previous and self._site_layout.has_same_slots(previous._site_layout):
            # The previous function itself would keep the replaced blocks in memory.
            for key, program in previous._encoding.get_programs().items():
                self._encoding.add_program(key, program)
        # Per chunk: the flat indexes in an embedding gradient of [B, LIVE_CHANNEL_COUNT, its slot].
        shape = len(split_network.layout.slot_groups) // SLOT_COUNT, BATCH_SIZE, EMBEDDING_SIZE
        indexes = unpack_live_channels(np.arange(math.prod(shape), dtype=np.float32).reshape(shape))
        self._gradient_indexes = [
            indexes.take(chunk.slot_indexes, axis=2).astype(np.intp) for chunk in self._chunks
        ]

    def compute_embeddings(self, weights: Floats, batch: Batch) -> Floats:
        arrays: list[Floats] = []
        for chunk, inputs in zip(self._chunks, batch.chunks, strict=True):
            arrays += inputs[:2] if inputs else _create_withheld_inputs(chunk)
        return self._encoding.run(weights, batch.expectations, *arrays)[0]

    def add_gradients(
        self, weights: Floats, total: Floats, batch: Batch, embedding_gradient: Floats
    ) -> None:
        """The forward pass is repeated, with weights that are up to 5 updates newer."""
        for index, inputs in enumerate(batch.chunks):
            gradient = embedding_gradient.take(self._gradient_indexes[index])
            if inputs and np.count_nonzero(gradient):
                membership = self._chunks[index].slot_membership
                self._backpropagation.run(weights, total, *inputs[:2], membership, gradient)


def _encode_chunks(
    site: SplitNetwork,
    quantity: Quantity,
    layout: ParameterLayout,
    weights: Floats,
    expectations: Floats,
    *arrays: Floats,
) -> list[Floats]:
    """`arrays` has the features and the pooling of each chunk in turn."""
    encode_groups = partial(network.encode_groups, layout.create_views(weights))
    groups = list(map(encode_groups, arrays[::2], arrays[1::2]))
    zeros = np.zeros((BATCH_SIZE, LIVE_CHANNEL_COUNT, 1), np.float32, like=weights)
    return [site.pack_embeddings(site.select_slots(groups, zeros), expectations, quantity)]


def _backpropagate_slots(
    layout: ParameterLayout,
    weights: Floats,
    total: Floats,
    features: Floats,
    pooling: Floats,
    slot_membership: Floats,
    gradient: Floats,
) -> list[Floats]:
    watched = Tape().watch_tensors(layout.create_views(weights))
    seeds = [(network.encode_groups(watched, features, pooling), gradient @ slot_membership)]
    add_gradients(seeds, [*watched.values()], [*layout.create_views(total).values()])
    return []


def _create_withheld_inputs(chunk: ChunkLayout) -> list[Floats]:
    """Return features and a pooling of zeros."""
    shapes = (ENCODER_FEATURE_COUNT, len(chunk.membership)), chunk.membership.shape
    return [np.zeros((BATCH_SIZE, *shape), np.float32) for shape in shapes]
