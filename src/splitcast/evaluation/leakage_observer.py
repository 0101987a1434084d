"""Collects the embeddings and gradients that a curious neighbor receives."""

from collections.abc import Generator, Sequence
from typing import Any, NamedTuple

import numpy as np

from splitcast.evaluation.dataset import Dataset
from splitcast.evaluation.feeds import Feed
from splitcast.evaluation.leakage_cases import LeakageCase
from splitcast.evaluation.metrics import Float64s
from splitcast.evaluation.parallel import Frames
from splitcast.evaluation.pool_attack import PooledRows
from splitcast.evaluation.schedule import BacktestSchedule
from splitcast.evaluation.site_runner import BacktestSite, RunOptions
from splitcast.model.features import FEATURES
from splitcast.model.forecaster import Forecaster
from splitcast.model.network import LIVE_CHANNEL_COUNT, encode_groups
from splitcast.model.site_model import SiteModel
from splitcast.model.split_network import unpack_live_channels
from splitcast.protocol.batch_schedule import get_batch_origins, get_quantity_index
from splitcast.protocol.messages import (
    EMBEDDING_SIZE,
    LIVE_ROW_COUNT,
    PIPELINE_DEPTH,
    MessageKind,
)
from splitcast.protocol.quantization import (
    dequantize_message,
    dequantize_payloads,
    quantize_payloads,
)
from splitcast.region.manifest import Manifest
from splitcast.schema.arrays import Floats
from splitcast.schema.readings import ReadingBlock

BATCH_OFFSETS = {MessageKind.TRAINING_EMBEDDING: PIPELINE_DEPTH, MessageKind.GRADIENT: 0}


class Versions(NamedTuple):
    """A neighbor gets each row once live, and again for training."""

    replayed: Float64s  # [row, value] with all readings that ever arrive
    # [row, detector, column] The values that differ most if the detector was late: their difference
    # and their live version. Zero in its other rows, which the observer is granted to know.
    late_columns: Float64s
    # If the case's members change: each version, and `PooledRows.channels` without any fault.
    pooled_rows: Sequence[PooledRows] = ()
    intact_channels: Floats | None = None


class Observations(NamedTuple):
    """Each array is [row, value], for the sample whose newest input is that row.

    The values are a payload of the target and then one of speed, which also describes the traffic.
    """

    received: dict[MessageKind, Float64s]  # the mean payloads of the training messages
    sent_live: Versions | None  # the site's own embeddings, if it is scored


def observe_neighbor(
    case: LeakageCase,
    intact: Dataset | None,
    manifest: Manifest,
    site_id: str,
    dataset: Dataset,
    schedule: BacktestSchedule,
    options: RunOptions,
) -> Generator[Frames, Frames, Observations]:
    """Run a site, and average what it receives per sample over the second half of the updates."""
    shape = (dataset.row_count, LIVE_ROW_COUNT)
    sums = {kind: np.zeros((*shape, EMBEDDING_SIZE)) for kind in BATCH_OFFSETS}
    counts = {kind: np.zeros((*shape, 1)) for kind in BATCH_OFFSETS}
    origin = dataset.get_time(dataset.row_count)
    history = Feed(dataset).advance_to(dataset.row_count)
    site = BacktestSite(manifest, site_id, history, options)
    site.set_origin(origin)
    quantity_count = len({manifest.parameters.target, *{"speed"} & dataset.values.keys()})
    for round_index in range(schedule.initial_updates):
        frames = yield from site.run_round(is_paused=False)
        if round_index < schedule.initial_updates // 2:
            continue
        for message in (item for frame in frames for item in frame.messages):
            if message.kind not in BATCH_OFFSETS:
                continue
            batch_step = message.step + BATCH_OFFSETS[message.kind]
            origins = get_batch_origins(manifest.parameters, batch_step, origin)
            rows = (origins - dataset.start) // dataset.parameters.interval_s - 1
            values = dequantize_message(message)
            is_informative = (rows >= 0) & values[:, :-LIVE_ROW_COUNT].any(axis=1)
            quantity_index = get_quantity_index(manifest.parameters, batch_step, quantity_count)
            cells: Any = rows[is_informative], quantity_index
            np.add.at(sums[message.kind], cells, values[is_informative])
            np.add.at(counts[message.kind], cells, 1)
    return Observations(
        {kind: _join_payloads(sums[kind] / np.maximum(counts[kind], 1)) for kind in BATCH_OFFSETS},
        compute_versions(site, dataset, case, intact) if options.is_scored else None,
    )


def compute_versions(
    site: BacktestSite, dataset: Dataset, case: LeakageCase, intact: Dataset | None = None
) -> Versions:
    """`intact` has the readings that `dataset` lacks, if the case's members change."""
    no_delays, delays = np.zeros(dataset.target_values.shape), case.draw_delays(dataset)
    late_columns = np.zeros((*dataset.target_values.shape, 2 * LIVE_CHANNEL_COUNT))
    forecaster = _create_forecaster(site)  # whose first version of a row decides its pools
    live, live_rows = _compute_embeddings(
        forecaster, dataset, no_delays if delays is None else delays
    )
    if delays is None:
        if intact is None:
            return Versions(live, late_columns)
        _, intact_rows = _compute_embeddings(_create_forecaster(site), intact, no_delays)
        return Versions(live, late_columns, [live_rows], intact_rows.channels)
    replayed, replayed_rows = _compute_embeddings(forecaster, dataset, no_delays)
    differences = (replayed - live) * (live != 0)
    for column, is_late in enumerate((delays > 0).T):
        scores = (is_late - is_late.mean()) @ np.abs(differences)
        selected = np.argsort(-scores)[:LIVE_CHANNEL_COUNT]
        values = np.hstack([differences[:, selected], live[:, selected]])
        late_columns[:, column] = values * is_late[:, None]
    return Versions(replayed, late_columns, [live_rows, replayed_rows], replayed_rows.channels)


def _create_forecaster(site: BacktestSite) -> Forecaster:
    """Return one with the site's trained weights, which has recorded no pool."""
    engine = site.engine
    partition = tuple(block.detector_ids for block in engine.history.blocks)
    model = SiteModel(engine.manifest, engine.site_id, engine.options.model, partition)
    model.load_weights(engine.model.get_state())
    return model.create_forecaster()


def _compute_embeddings(
    forecaster: Forecaster, dataset: Dataset, delays: Floats
) -> tuple[Float64s, PooledRows]:
    """Return what the trained encoder sends to the only neighbor as each row arrives.

    `delays` [row, detector] are 0, 1 or infinite.
    """
    history, target = Feed(dataset).history, dataset.parameters.target
    payloads: list[bytes | None] = []
    channels, weights, late_masks = [], [], []
    for stop in range(1, dataset.row_count + 1):
        start = max(stop - 1 - (delays[stop - 2] == 1).any(), 0)
        block = dataset.get_block(start, stop)
        is_pending = np.arange(start, stop)[:, None] + delays[start:stop] >= stop
        values = {x: np.where(is_pending, np.float32(np.nan), y) for x, y in block.values.items()}
        history.add_readings(ReadingBlock(block.timestamps, block.detector_ids, values))
        encoding = forecaster.encode_unsent(history, dataset.get_time(stop))
        payloads += quantize_payloads(encoding.embeddings)
        [chunk] = encoding.live.chunks[target]
        assert chunk is not None
        identity = np.eye(chunk.features.shape[2], dtype=np.float32)
        channels.append(encode_groups(forecaster.parts[target].encoder, chunk.features, identity))
        weights.append(chunk.live_weights)
        late_masks.append(chunk.features[:, FEATURES["missing"].start] > 0.5)
    embeddings = dequantize_payloads(payloads, LIVE_ROW_COUNT)
    slots, [layout] = unpack_live_channels(embeddings[None, :, 0]), encoding.live.site.layout.chunks
    group_values = slots[:, :, layout.slot_indexes] @ layout.slot_membership
    rows = PooledRows(
        np.concatenate(channels), np.concatenate(weights), group_values, np.concatenate(late_masks)
    )
    return _join_payloads(embeddings.astype(float)), rows


def _join_payloads(values: Float64s) -> Float64s:
    """[row, quantity, EMBEDDING_SIZE] -> [row, value], without flags and unused quantities."""
    quantity_count = LIVE_ROW_COUNT if values[:, 1:].any() else 1
    return values[:, :quantity_count, :-LIVE_ROW_COUNT].reshape(len(values), -1)
