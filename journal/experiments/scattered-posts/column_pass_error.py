"""Print the error of forecasts that the column pass has corrected, against exact and stale ones.

    PYTHONPATH=. python column_pass_error.py DATA/PEMS04 [--dirty]

All detectors form one site with the pretrained weights. Each row arrives in POST_COUNT posts, each
with every POST_COUNT-th detector. The forecasts are scored after the last post, which is the worst
moment: every detector then has a deferred reading.
"""

import sys
from pathlib import Path

import numpy as np

from benchmarks.dirty_feed.faults import create_dirty_feed
from splitcast.evaluation.backtest import load_inputs
from splitcast.history.deferral import start_deferral
from splitcast.history.site_history import SiteHistory
from splitcast.model.config import ModelConfig
from splitcast.model.site_model import SiteModel
from splitcast.protocol.messages import EMBEDDING_SIZE, LIVE_ROW_COUNT
from splitcast.region.blocks import partition_blocks
from splitcast.region.manifest import Manifest, SiteEntry
from splitcast.schema.readings import ReadingBlock

POST_COUNT, SCORED_ROW_COUNT = 4, 300


def is_ordinary(state, owner, part):
    if state is None:
        return False
    values = np.array([part.values[x].item() for x in state.quantities])
    low, high = state.limits[:, :, owner.get_columns(part.detector_ids)[0]]
    return not ((values >= 0) & ~((low <= values) & (values <= high))).any()


if __name__ == "__main__":
    directory = Path(sys.argv[1])
    target = "speed" if directory.name == "METR-LA" else "flow"
    manifest, truth = load_inputs(directory / "contiguous", directory / "readings.npz", target, 0)
    interval_s = manifest.parameters.interval_s
    day_rows = 86400 // interval_s
    start = truth.row_count * 3 // 5 // day_rows * day_rows
    first_row = min(21 * day_rows, start)
    truth = sent = truth.select_rows(start - first_row, start + 2 * day_rows)
    if "--dirty" in sys.argv:
        scenario = create_dirty_feed(manifest, truth, range(first_row, first_row + day_rows))
        truth, sent = scenario.truth, scenario.sent
    keys = truth.detector_ids
    site = Manifest(
        parameters=manifest.parameters,
        sites={"all": SiteEntry(detectors=keys, neighbors=())},
        links=manifest.links,
    )
    partition = partition_blocks(keys, site.links)
    history = SiteHistory(site.parameters, keys, site.links, None, partition)
    history.add_readings(sent.get_block(0, first_row))
    forecaster = SiteModel(site, "all", ModelConfig(), partition).create_forecaster()
    embeddings = np.zeros((0, LIVE_ROW_COUNT, EMBEDDING_SIZE), np.float32)

    def predict_values(origin):
        encoding = forecaster.encode_live(history, origin)
        return forecaster.predict(encoding, embeddings, np.zeros(0, bool)).values

    # A small site would screen a block at once for one unusual reading among all of these. So the
    # deferred share is measured by detector, and a row's unusual readings are posted first.
    errors, deferred_shares, next_row = [], [], first_row
    for row in range(first_row, first_row + day_rows, max(day_rows // SCORED_ROW_COUNT, 1)):
        history.add_readings(sent.get_block(next_row, row))
        block, origin, next_row = sent.get_block(row, row + 1), sent.get_time(row + 1), row + 1
        stale, ordinary = predict_values(origin), []
        for column, key in enumerate(keys):
            values = {name: array[:, column, None] for name, array in block.values.items()}
            part, owner = ReadingBlock(block.timestamps, (key,), values), history.get_block(key)
            if np.isfinite(values[target]).any():
                ordinary.append((owner, part))
        limits = {x: start_deferral(x._readings, 0) for x in history.blocks}

        marks = [is_ordinary(limits[owner], owner, part) for owner, part in ordinary]
        deferred_shares += marks
        for (owner, part), mark in zip(ordinary, marks, strict=True):
            if not mark:
                owner._readings.write_rows(*owner._align_block(part), is_deferred=True)
        for owner in history.blocks:
            owner.screen_readings()
        for index in range(POST_COUNT):
            predict_values(origin)
            for (owner, part), mark in [*zip(ordinary, marks, strict=True)][index::POST_COUNT]:
                if mark:
                    owner.try_add_readings(part, may_defer=True)
        corrected = predict_values(origin)
        for owner in history.blocks:
            owner.screen_deferred_readings()
        ends = (origin + history.grid.label_ends_s - truth.start) // interval_s
        bins = [truth.target_values[x - truth.label_row_count : x].mean(axis=0) for x in ends]
        errors.append(
            np.abs(np.array([predict_values(origin), corrected, stale]) - np.transpose(bins))
        )
    errors = np.array(errors).swapaxes(0, 1)
    exact, corrected, stale = errors[:, np.isfinite(errors).all(axis=0)].mean(axis=1)
    print(
        f"{' '.join(sys.argv[1:])}: {np.mean(deferred_shares):.2%} ordinary; MAE {exact:.4f}; "
        f"corrected {corrected / exact - 1:+.2%}; stale {stale / exact - 1:+.2%}"
    )
