"""The trained encoder, and the gradients of its weights from those that neighbors return."""

from splitcast.model import network
from splitcast.model.batches import Batch
from splitcast.model.compiler.autodiff import Tape, compute_gradients
from splitcast.model.compiler.executor import CompiledFunction, Workspace
from splitcast.model.compiler.trace import Trace
from splitcast.model.parameters import Tensors
from splitcast.model.split_network import SplitNetwork, unpack_live_channels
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
        self._network, self._quantity = split_network, quantity
        self._weights = {x: weights[x] for x in weights if x.startswith("encoder.")}
        self._gradients = gradients
        self._forward_pass = CompiledFunction(self._encode_features, workspace)
        self._backward_pass = CompiledFunction(self._backpropagate_embeddings, workspace)

    def compute_embeddings(self, batch: Batch) -> Floats:
        return self._forward_pass.run(batch.features, *batch.pooling)[0]

    def add_gradients(self, batch: Batch, embedding_gradient: Floats) -> None:
        """The forward pass is repeated, with weights that are up to 5 updates newer."""
        self._backward_pass.run(batch.features, batch.pooling.live_weights, embedding_gradient)

    def _encode_features(
        self, trace: Trace, features: Floats, pooling: Floats, expectations: Floats
    ) -> list[Floats]:
        live = network.encode_groups(self._bind_weights(trace), features, pooling)
        return [self._network.pack_embeddings(live, expectations, self._quantity)]

    def _backpropagate_embeddings(
        self, trace: Trace, features: Floats, pooling: Floats, embedding_gradient: Floats
    ) -> list[Floats]:
        weights = Tape().watch_tensors(self._bind_weights(trace))
        live = network.encode_groups(weights, features, pooling)
        seeds = [(live, unpack_live_channels(embedding_gradient))]
        for name, term in zip(weights, compute_gradients(seeds, [*weights.values()]), strict=True):
            total = trace.bind_array(self._gradients[name])
            total += term
        return []

    def _bind_weights(self, trace: Trace) -> Tensors:
        return {name: trace.bind_array(tensor) for name, tensor in self._weights.items()}
