"""The network as one site runs it: its layout, the pretrained weights and the disclosure rules."""

from collections.abc import Mapping, Sequence
from itertools import chain

import numpy as np

from splitcast.history.history import History
from splitcast.history.site_history import SiteHistory
from splitcast.model.block_network import BlockNetwork, list_quantities
from splitcast.model.config import ModelConfig
from splitcast.model.edge_layout import SLOT_COUNT
from splitcast.model.encoder_inputs import ChunkGatherer, ChunkInputs
from splitcast.model.network import CHANNEL_COUNT, CHANNEL_LIMIT, LIVE_CHANNEL_COUNT
from splitcast.model.parameters import load_pretrained_weights, select_member
from splitcast.model.pool_ledger import (
    PoolLedger,
    list_digest_tables,
    list_held_pools,
    list_live_versions,
)
from splitcast.model.sent_readings import (
    build_former_table,
    build_version_table,
    split_tables,
    split_versions,
)
from splitcast.model.site_layout import SiteLayout
from splitcast.protocol.messages import EMBEDDING_SIZE
from splitcast.schema.arrays import Booleans, Floats, Integers
from splitcast.schema.quantities import Quantity
from splitcast.schema.region_parameters import RegionParameters

MAX_VALID_CHANNEL = 1.02 * CHANNEL_LIMIT  # allows for quantization
_LEVEL_OFFSET = np.float32(0.08)  # in levels, so that only a withheld channel is zero
_FLAG_START = SLOT_COUNT * CHANNEL_COUNT


class SplitNetwork:
    """The parts of a site's network that training does not change."""

    def __init__(
        self,
        layout: SiteLayout,
        parameters: RegionParameters,
        config: ModelConfig,
        reusable_blocks: Sequence[BlockNetwork] = (),
    ) -> None:
        """`reusable_blocks` must have the pretrained weights of `config`."""
        self.quantities = list_quantities(parameters.target)
        self.layout = layout
        self.pretrained = load_pretrained_weights(config.weights)
        self.frozen_weights = select_member(self.pretrained, "frozen")
        trunk_weights = select_member(self.pretrained, "trunk")
        reusable = {block.layout.detector_ids: block for block in reusable_blocks}
        self.blocks = [
            block
            if (block := reusable.get(item.detector_ids)) and block.layout == item
            else BlockNetwork(item, trunk_weights)
            for item in layout.blocks
        ]
        chunk_ids = [[*chain(*chunk.groups)] for chunk in layout.chunks]
        self.ledger = PoolLedger(chunk_ids, self.quantities, parameters.history_days)
        self._gatherers = [
            ChunkGatherer(layout, index, self.ledger, config) for index in range(len(chunk_ids))
        ]
        self._level_step = CHANNEL_LIMIT / config.level_count

    def load_sent_state(self, state: Mapping[str, Integers]) -> None:
        self.ledger.load_state(state)
        tables = list_digest_tables(state)
        columns, versions = split_tables(tables), split_versions(list_live_versions(state), tables)
        held_tables = list_held_pools(state)
        for gatherer in self._gatherers:
            gatherer.sent_readings.load_table(columns)
            gatherer.sent_readings.load_versions(versions)
            gatherer.sent_readings.held_pools.load_tables(held_tables)
        sent_ids = (name for chunk in self.layout.chunks for name in chain(*chunk.groups))
        if (table := build_former_table(columns, sent_ids)) is not None:
            self.ledger.set_digests("former", table)
            if (version_table := build_version_table(versions, table[0])) is not None:
                self.ledger.set_versions("former", version_table)

    def adopt_live_versions(self, previous: "SplitNetwork") -> None:
        """Take over the unsaved record of each chunk that the replaced model also has."""
        pairs = zip(previous.layout.chunks, previous._gatherers, strict=True)
        records = {tuple(chunk.groups): gatherer.sent_readings for chunk, gatherer in pairs}
        for chunk, gatherer in zip(self.layout.chunks, self._gatherers, strict=True):
            if record := records.get(tuple(chunk.groups)):
                gatherer.sent_readings.adopt_versions(record)

    def gather_chunk(
        self,
        index: int,
        quantity: Quantity,
        blocks: Mapping[int, Floats],
        origins: Integers,
        live_origin: int,
        history: SiteHistory | History | None,
    ) -> ChunkInputs:
        """The last four arguments are those of `ChunkGatherer.gather_inputs`."""
        quantity_index = self.quantities.index(quantity)
        return self._gatherers[index].gather_inputs(
            blocks, quantity_index, origins, live_origin, history
        )

    def select_slots(self, chunks: Sequence[Floats], zeros: Floats) -> Floats:
        """[B, C, group] per chunk, and [B, C, 1] for unused slots -> [B, C, S] of all neighbors"""
        return np.concatenate([*chunks, zeros], 2).take(self.layout.slot_groups, axis=2)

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
