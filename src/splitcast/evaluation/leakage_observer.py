"""Collects the embeddings and gradients that a curious neighbor receives."""

from collections.abc import Generator
from typing import Any

import numpy as np

from splitcast.evaluation.dataset import Dataset
from splitcast.evaluation.metrics import Float64s
from splitcast.evaluation.parallel import Frames
from splitcast.evaluation.schedule import Schedule
from splitcast.evaluation.site_runner import RunOptions, run_site
from splitcast.protocol.batch_schedule import get_batch_origins
from splitcast.protocol.messages import (
    BATCH_SIZE,
    EMBEDDING_SIZE,
    PIPELINE_DEPTH,
    MessageKind,
    decode_frames,
)
from splitcast.protocol.quantization import dequantize_payloads
from splitcast.region.manifest import Manifest

BATCH_OFFSETS = {MessageKind.TRAINING_EMBEDDING: PIPELINE_DEPTH, MessageKind.GRADIENT: 0}

# Per kind, [row, EMBEDDING_SIZE]: the mean payload of the sample whose newest input is that row.
Observations = dict[MessageKind, Float64s]


def observe_neighbor(
    manifest: Manifest, site_id: str, dataset: Dataset, schedule: Schedule, options: RunOptions
) -> Generator[Frames, Frames, Observations]:
    """Run a site, and average what it receives per sample over the second half of the updates."""
    sums = {kind: np.zeros((dataset.row_count, EMBEDDING_SIZE)) for kind in BATCH_OFFSETS}
    counts = {kind: np.zeros((dataset.row_count, 1)) for kind in BATCH_OFFSETS}
    origin = dataset.get_time(dataset.row_count)
    site = run_site(manifest, site_id, dataset, schedule, options)
    received: Any = None
    for round_index in range(schedule.initial_updates):
        received = yield site.send(received)
        if round_index < schedule.initial_updates // 2:
            continue
        frames, _ = decode_frames(b"".join(received.values()))
        for message in (item for frame in frames for item in frame.messages):
            if message.kind not in BATCH_OFFSETS:
                continue
            batch_step = message.step + BATCH_OFFSETS[message.kind]
            origins = get_batch_origins(manifest.parameters, batch_step, origin)
            rows = (origins - dataset.start) // dataset.parameters.interval_s - 1
            values = dequantize_payloads([message.payload], BATCH_SIZE)[0]
            is_informative = (rows >= 0) & values.any(axis=1)
            np.add.at(sums[message.kind], rows[is_informative], values[is_informative])
            np.add.at(counts[message.kind], rows[is_informative], 1)
    return {kind: sums[kind] / np.maximum(counts[kind], 1) for kind in BATCH_OFFSETS}
