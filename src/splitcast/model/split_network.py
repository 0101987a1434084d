"""The network as one site runs it: its layout, the pretrained weights and the disclosure rules."""

import numpy as np

from splitcast.model import network
from splitcast.model.config import ModelConfig
from splitcast.model.correlations import build_pairs, create_sums
from splitcast.model.disclosure import DisclosureRules, Pooling
from splitcast.model.features import Inputs
from splitcast.model.network import CHANNEL_COUNT, CHANNEL_LIMIT, LIVE_CHANNEL_COUNT, MemberInputs
from splitcast.model.parameters import load_pretrained_weights, select_member
from splitcast.model.site_layout import SLOT_COUNT, SiteLayout
from splitcast.model.window import ReadingSource
from splitcast.protocol.messages import EMBEDDING_SIZE
from splitcast.region.manifest import Manifest
from splitcast.schema.arrays import Booleans, Floats
from splitcast.schema.quantities import Quantity

MAX_VALID_CHANNEL = 1.02 * CHANNEL_LIMIT  # allows for quantization
_LEVEL_OFFSET = np.float32(0.08)  # in levels, so that only a withheld channel is zero
_FLAG_START = SLOT_COUNT * CHANNEL_COUNT


class SplitNetwork:
    def __init__(self, manifest: Manifest, site_id: str, config: ModelConfig) -> None:
        target = manifest.parameters.target
        # In the order of a live embedding's rows
        self.quantities: tuple[Quantity, ...] = (
            (target,) if target == "speed" else (target, "speed")
        )
        self.layout = layout = SiteLayout(manifest, site_id, config.group_size)
        self.pretrained = load_pretrained_weights(config.weights)
        self.frozen_weights = select_member(self.pretrained, "frozen")
        self.disclosure = DisclosureRules(layout.membership, config)
        self.empty_sums = create_sums(layout.block_count, layout.block_size, len(layout.slot_ids))
        self.road_pairs = build_pairs(layout.closeness, self.empty_sums)
        self._level_step = CHANNEL_LIMIT / config.level_count
        self._trunk_weights = select_member(self.pretrained, "trunk")
        self._trunk_attention = network.compute_own_attention(self._trunk_weights, self.road_pairs)

    def list_quantities(self, source: ReadingSource) -> tuple[Quantity, ...]:
        """Return `quantities`, without a second one that `source` lacks."""
        return self.quantities if source.has_quantity("speed") else self.quantities[:1]

    def run_trunk(self, inputs: Inputs) -> MemberInputs:
        return network.run_trunk(self._trunk_weights, inputs, self._trunk_attention)

    def compute_pooling(self, inputs: Inputs, mean_counts: Floats) -> Pooling:
        """Return the pooling of the own detectors into the slots of all neighbors."""
        groups = self.disclosure.compute_pooling(inputs, mean_counts)
        return Pooling(*(item @ self.layout.slot_selection for item in groups))

    def pack_embeddings(self, live: Floats, expectations: Floats, quantity: Quantity) -> Floats:
        """[B, channel, S] twice -> [neighbor, B, EMBEDDING_SIZE], as it leaves the site."""
        levels = np.rint(live / self._level_step) + (live != 0) * _LEVEL_OFFSET
        embeddings = pack_live_channels(levels * self._level_step)
        _get_slots(embeddings)[:, LIVE_CHANNEL_COUNT:] = _split_neighbors(expectations)
        embeddings[:, :, _FLAG_START + self.quantities.index(quantity)] = 1
        return embeddings


def pack_live_channels(live: Floats) -> Floats:
    """[B, LIVE_CHANNEL_COUNT, S] -> [neighbor, B, EMBEDDING_SIZE], whose other values are zero."""
    shape = (live.shape[2] // SLOT_COUNT, len(live), EMBEDDING_SIZE)
    embeddings = np.zeros(shape, np.float32, like=live)
    _get_slots(embeddings)[:, :LIVE_CHANNEL_COUNT] = _split_neighbors(live)
    return embeddings


def unpack_live_channels(embeddings: Floats) -> Floats:
    """[neighbor, B, EMBEDDING_SIZE] -> [B, LIVE_CHANNEL_COUNT, S]"""
    live = _get_slots(embeddings)[:, :LIVE_CHANNEL_COUNT]
    return live.reshape(len(live), LIVE_CHANNEL_COUNT, -1)


def arrange_slots(embeddings: Floats, mask: Booleans | np.bool_, quantity_index: int) -> Floats:
    """[neighbor, B, EMBEDDING_SIZE], [neighbor, B] -> [B, S, C], with zeros where `mask` is false.

    An embedding of another quantity counts as missing, and so does one that no encoder can produce.
    """
    is_valid = mask & (embeddings[:, :, _FLAG_START + quantity_index] != 0)
    is_valid &= np.abs(embeddings).max(axis=2) <= MAX_VALID_CHANNEL
    screened = np.where(is_valid[:, :, None], embeddings[:, :, :_FLAG_START], np.float32(0))
    return screened.transpose(1, 0, 2).reshape(embeddings.shape[1], -1, CHANNEL_COUNT)


def _get_slots(embeddings: Floats) -> Floats:
    """Return the view [B, C, neighbor, SLOT_COUNT] of [neighbor, B, EMBEDDING_SIZE]."""
    shape = (*embeddings.shape[:2], SLOT_COUNT, CHANNEL_COUNT)
    return embeddings[:, :, :_FLAG_START].reshape(shape).transpose(1, 3, 0, 2)


def _split_neighbors(channels: Floats) -> Floats:
    return channels.reshape(*channels.shape[:2], -1, SLOT_COUNT)
