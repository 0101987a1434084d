"""The network as one site runs it: its layout, the pretrained weights and the disclosure rules."""

import numpy as np

from splitcast.history.arrays import Booleans, Floats
from splitcast.model import network
from splitcast.model.config import ModelConfig
from splitcast.model.correlations import build_pairs, create_sums
from splitcast.model.disclosure import DisclosureRules, Pooling
from splitcast.model.features import Inputs
from splitcast.model.network import CHANNEL_COUNT, CHANNEL_LIMIT, LIVE_CHANNEL_COUNT
from splitcast.model.parameters import load_pretrained_weights, select_member
from splitcast.model.site_layout import SLOT_COUNT, SiteLayout
from splitcast.protocol.messages import EMBEDDING_SIZE
from splitcast.region.manifest import Manifest

MAX_VALID_CHANNEL = 1.02 * CHANNEL_LIMIT  # allows for quantization


class SplitNetwork:
    def __init__(self, manifest: Manifest, site_id: str, config: ModelConfig) -> None:
        self.target = manifest.parameters.target
        self.layout = layout = SiteLayout(manifest, site_id, config.group_size)
        self.pretrained = load_pretrained_weights(config.weights)
        self.frozen_weights = select_member(self.pretrained, "frozen")
        self.disclosure = DisclosureRules(layout.membership, self.target, config)
        self.empty_sums = create_sums(layout.block_count, layout.block_size, len(layout.slot_ids))
        self.road_pairs = build_pairs(layout.closeness, self.empty_sums)
        self.road_attention = network.compute_attention(self.frozen_weights, self.road_pairs)

    def compute_pooling(self, inputs: Inputs, means: Floats) -> Pooling:
        """Return the pooling of the own detectors into the slots of all neighbors."""
        groups = self.disclosure.compute_pooling(inputs, means)
        return Pooling(*(item @ self.layout.slot_selection for item in groups))


def pack_embeddings(*channels: Floats) -> Floats:
    """[B, C, S], in parts -> [neighbor, B, EMBEDDING_SIZE], which is how it leaves the site."""
    row_count = len(channels[0])
    slots = np.concatenate(channels, 1).reshape(row_count, CHANNEL_COUNT, -1, SLOT_COUNT)
    return slots.transpose(2, 0, 3, 1).reshape(-1, row_count, EMBEDDING_SIZE)


def unpack_live_channels(embeddings: Floats) -> Floats:
    """[neighbor, B, EMBEDDING_SIZE] -> [B, LIVE_CHANNEL_COUNT, S]"""
    row_count = embeddings.shape[1]
    slots = embeddings.reshape(-1, row_count, SLOT_COUNT, CHANNEL_COUNT)[..., :LIVE_CHANNEL_COUNT]
    return slots.transpose(1, 3, 0, 2).reshape(row_count, LIVE_CHANNEL_COUNT, -1)


def arrange_slots(embeddings: Floats, mask: Booleans) -> Floats:
    """[neighbor, B, EMBEDDING_SIZE], [neighbor, B] -> [B, S, C], with zeros where `mask` is false.

    An embedding that no encoder can produce counts as missing.
    """
    is_valid = mask & (np.abs(embeddings).max(axis=2) <= MAX_VALID_CHANNEL)
    screened = np.where(is_valid[:, :, None], embeddings, np.float32(0))
    return screened.swapaxes(0, 1).reshape(mask.shape[1], len(mask) * SLOT_COUNT, CHANNEL_COUNT)
