"""The trained encoder, and the gradients of its weights from those that neighbors return."""

from functools import partial

from splitcast.model import network
from splitcast.model.batches import Batch
from splitcast.model.compiler.autodiff import Tape, compute_gradients
from splitcast.model.compiler.executor import CompiledFunction, Workspace
from splitcast.model.compiler.trace import Trace
from splitcast.model.network import LIVE_CHANNEL_COUNT
from splitcast.model.parameters import Tensors
from splitcast.model.site_layout import ChunkLayout
from splitcast.model.split_network import SplitNetwork, unpack_live_channels
from splitcast.protocol.messages import BATCH_SIZE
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
        self._forward_passes = [
            CompiledFunction(self._encode_features, workspace) for _ in self._chunks
        ]
        self._backward_passes = [
            CompiledFunction(partial(self._backpropagate_slots, chunk), workspace)
            for chunk in self._chunks
        ]
        self._packing = CompiledFunction(
            lambda _, live, fixed: [split_network.pack_embeddings(live, fixed, quantity)], workspace
        )

    def compute_embeddings(self, batch: Batch) -> Floats:
        groups = [
            None if inputs is None else function.run(inputs.features, inputs.live_weights)[0]
            for function, inputs in zip(self._forward_passes, batch.chunks, strict=True)
        ]
        live = self._network.select_slots(groups, (BATCH_SIZE, LIVE_CHANNEL_COUNT))
        return self._packing.run(live, batch.expectations)[0]

    def add_gradients(self, batch: Batch, embedding_gradient: Floats) -> None:
        """The forward pass is repeated, with weights that are up to 5 updates newer."""
        all_slots = unpack_live_channels(embedding_gradient)
        for chunk, function, inputs in zip(
            self._chunks, self._backward_passes, batch.chunks, strict=True
        ):
            if inputs and (gradient := all_slots.take(chunk.slot_indexes, axis=2)).any():
                function.run(inputs.features, inputs.live_weights, gradient)

    def _encode_features(self, trace: Trace, features: Floats, pooling: Floats) -> list[Floats]:
        return [network.encode_groups(self._bind_weights(trace), features, pooling)]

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
