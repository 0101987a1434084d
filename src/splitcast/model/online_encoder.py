"""The trained encoder, and the gradients of its weights from those that neighbors return."""

import math
from functools import partial

import numpy as np

from splitcast.model import network
from splitcast.model.batches import Batch
from splitcast.model.compiler.autodiff import Tape, compute_gradients
from splitcast.model.compiler.executor import CompiledFunction, Workspace
from splitcast.model.compiler.trace import Trace
from splitcast.model.edge_layout import SLOT_COUNT
from splitcast.model.features import ENCODER_FEATURE_COUNT
from splitcast.model.network import LIVE_CHANNEL_COUNT
from splitcast.model.parameters import Tensors
from splitcast.model.site_layout import ChunkLayout
from splitcast.model.split_network import SplitNetwork, unpack_live_channels
from splitcast.protocol.messages import BATCH_SIZE, EMBEDDING_SIZE
from splitcast.schema.arrays import Floats
from splitcast.schema.quantities import Quantity


class OnlineEncoder:
    def __init__(
        self,
        split_network: SplitNetwork,
        quantity: Quantity,
        weights: Tensors,
        gradients: Tensors,
        workspace: Workspace,
    ) -> None:
        """`weights` and `gradients` are views of the optimizer's vectors."""
        self._network, self._chunks = split_network, split_network.layout.chunks
        self._weights = {x: weights[x] for x in weights if x.startswith("encoder.")}
        self._gradients = gradients
        self._forward_pass = CompiledFunction(partial(self._encode_chunks, quantity), workspace)
        self._backward_passes = [
            CompiledFunction(partial(self._backpropagate_slots, chunk), workspace)
            for chunk in self._chunks
        ]
        # Per chunk: the flat indexes in an embedding gradient of [B, LIVE_CHANNEL_COUNT, its slot].
        shape = len(split_network.layout.slot_groups) // SLOT_COUNT, BATCH_SIZE, EMBEDDING_SIZE
        indexes = unpack_live_channels(np.arange(math.prod(shape), dtype=np.float32).reshape(shape))
        self._gradient_indexes = [
            indexes.take(chunk.slot_indexes, axis=2).astype(np.intp) for chunk in self._chunks
        ]

    def compute_embeddings(self, batch: Batch) -> Floats:
        arrays: list[Floats] = []
        for chunk, inputs in zip(self._chunks, batch.chunks, strict=True):
            arrays += inputs[:2] if inputs else _create_withheld_inputs(chunk)
        return self._forward_pass.run(batch.expectations, *arrays)[0]

    def add_gradients(self, batch: Batch, embedding_gradient: Floats) -> None:
        """The forward pass is repeated, with weights that are up to 5 updates newer."""
        for index, inputs in enumerate(batch.chunks):
            gradient = embedding_gradient.take(self._gradient_indexes[index])
            if inputs and np.count_nonzero(gradient):
                self._backward_passes[index].run(inputs.features, inputs.live_weights, gradient)

    def _encode_chunks(
        self, quantity: Quantity, trace: Trace, expectations: Floats, *arrays: Floats
    ) -> list[Floats]:
        """`arrays` has the features and the pooling of each chunk in turn."""
        weights, site = self._bind_weights(trace), self._network
        groups = list(map(partial(network.encode_groups, weights), arrays[::2], arrays[1::2]))
        zeros = trace.bind_array(np.zeros((BATCH_SIZE, LIVE_CHANNEL_COUNT, 1), np.float32))
        return [site.pack_embeddings(site.select_slots(groups, zeros), expectations, quantity)]

    def _backpropagate_slots(
        self, chunk: ChunkLayout, trace: Trace, features: Floats, pooling: Floats, gradient: Floats
    ) -> list[Floats]:
        weights = Tape().watch_tensors(self._bind_weights(trace))
        live = network.encode_groups(weights, features, pooling)
        seeds = [(live, gradient @ chunk.slot_membership)]
        for name, term in zip(weights, compute_gradients(seeds, [*weights.values()]), strict=True):
            total = trace.bind_array(self._gradients[name])
            total += term
        return []

    def _bind_weights(self, trace: Trace) -> Tensors:
        return {name: trace.bind_array(tensor) for name, tensor in self._weights.items()}


def _create_withheld_inputs(chunk: ChunkLayout) -> list[Floats]:
    """Return features and a pooling of zeros."""
    shapes = (ENCODER_FEATURE_COUNT, len(chunk.membership)), chunk.membership.shape
    return [np.zeros((BATCH_SIZE, *shape), np.float32) for shape in shapes]
