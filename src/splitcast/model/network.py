"""One site's share of the split network, without its weights.

own features -> encoder -> embeddings for the neighbors
neighbors' embeddings -> fusion -> offsets
own features, offsets -> head -> correction to the baseline
"""

from typing import NamedTuple

import numpy as np

from splitcast.history.arrays import Booleans, Floats
from splitcast.model import layers
from splitcast.model.config import ModelConfig
from splitcast.model.disclosure import DisclosureRules
from splitcast.model.encoder import EMBEDDING_LIMIT, Encoder
from splitcast.model.fusion import Fusion, FusionActivations
from splitcast.model.head import Head, HeadActivations
from splitcast.model.parameters import ParameterLayout, Tensors
from splitcast.model.road_graph import RoadGraph
from splitcast.protocol.messages import EMBEDDING_SIZE
from splitcast.region.manifest import Manifest


class Attention(NamedTuple):
    detectors: Floats
    slots: Floats

    def clear_values(self) -> None:
        self.detectors.fill(0)
        self.slots.fill(0)


class Prediction(NamedTuple):
    corrections: Floats  # [3, B, D] to the baseline
    head_activations: HeadActivations
    fusion_activations: FusionActivations


def screen_embeddings(embeddings: Floats, mask: Booleans) -> tuple[Floats, Booleans]:
    """Mask and zero the rows of embeddings [N, B, E] that are empty or that no encoder can emit."""
    magnitudes = np.abs(embeddings).max(axis=2)
    mask = mask & (magnitudes > 0) & (magnitudes < 1.05 * EMBEDDING_LIMIT)  # quantization margin
    if np.count_nonzero(mask) < mask.size:
        embeddings = embeddings.copy()
        embeddings[~mask] = 0
    return embeddings, mask


class Network:
    """Immutable, so the trainer and every forecaster share one instance."""

    def __init__(self, manifest: Manifest, site_id: str, config: ModelConfig) -> None:
        site = manifest.sites[site_id]
        slot_count = EMBEDDING_SIZE // config.slot_channels
        graph = RoadGraph(manifest, site_id, config.group_size, slot_count)
        membership = graph.build_group_membership()
        self.disclosure = DisclosureRules(membership, manifest.parameters.target, config)
        self.is_count = manifest.parameters.target == "flow"
        self.encoder = Encoder(graph, config)
        own_prior, slot_prior = graph.build_attention_priors()
        self.head = Head(own_prior, config)
        self.fusion = Fusion(slot_prior, config)
        self.layout = ParameterLayout(
            self.head.specs | self.encoder.specs | self.fusion.specs,
            {"detector": site.detectors, "neighbor": site.neighbors},
        )

    def compute_attention(self, weights: Tensors) -> Attention:
        return Attention(
            self.head.compute_attention(weights), self.fusion.compute_attention(weights)
        )

    def forward(
        self,
        weights: Tensors,
        attention: Attention,
        features: Floats,
        embeddings: Floats,
        presence: Floats,
        scales: Floats | None = None,
    ) -> Prediction:
        """presence [N, B] weights each neighbor's embedding, from 0 (masked) to 1.

        scales [B, D] is the random factor by which training has multiplied each sample.
        """
        offsets, fused = self.fusion.forward(weights, attention.slots, embeddings, presence, scales)
        corrections, activations = self.head.forward(
            weights, attention.detectors, features, offsets
        )
        corrections += layers.apply_linear(weights["fusion_output"], activations.final) * fused.gate
        return Prediction(corrections, activations, fused)

    def backward(
        self,
        gradient: Floats,
        weights: Tensors,
        saved: Prediction,
        gradients: Tensors,
        attention_gradient: Attention,
    ) -> Floats:
        """Store the parameter gradients and add to attention_gradient.

        Return the input of fusion.backpropagate_embeddings.
        """
        _, activations, fused = saved
        gradients["fusion_output"][:], final_gradient = layers.backpropagate_linear(
            gradient * fused.gate, weights["fusion_output"], activations.final
        )
        offset_gradient, detector_gradient = self.head.backward(
            gradient, final_gradient, weights, activations, gradients
        )
        slot_gradient, context_gradient = self.fusion.backward(
            offset_gradient, weights, fused, gradients
        )
        detector_total, slot_total = attention_gradient
        detector_total += detector_gradient
        slot_total += slot_gradient
        return context_gradient

    def backpropagate_attention(
        self, gradient: Attention, weights: Tensors, attention: Attention, gradients: Tensors
    ) -> None:
        """Store the gradients of the keys and queries, and set gradient to 0."""
        self.head.backpropagate_attention(
            gradient.detectors, weights, attention.detectors, gradients
        )
        self.fusion.backpropagate_attention(gradient.slots, weights, attention.slots, gradients)
        gradient.clear_values()
