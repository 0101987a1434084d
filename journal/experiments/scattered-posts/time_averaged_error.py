"""Print the error of a scattered feed's forecasts over a whole minute, against exact ones.

    PYTHONPATH=. python time_averaged_error.py DATA/AMSTERDAM [--dirty]

All detectors form one site with the pretrained weights. A row arrives in POST_COUNT posts within a
minute. A block's turn comes after every ROUND_POST_COUNT posts, which is the 12.5 s of a site of
20,000 detectors. Forecasts are scored between a post and the turn that follows it. A second site
screens each post at once. After each minute, the two must have equal forecasts and embeddings.
"""

import sys
from pathlib import Path

import numpy as np

from benchmarks.dirty_feed.faults import create_dirty_feed
from splitcast.evaluation.backtest import load_inputs
from splitcast.history.site_history import SiteHistory
from splitcast.model.config import ModelConfig
from splitcast.model.site_model import SiteModel
from splitcast.protocol.messages import EMBEDDING_SIZE, LIVE_ROW_COUNT
from splitcast.region.blocks import partition_blocks
from splitcast.region.manifest import Manifest, SiteEntry
from splitcast.schema.readings import ReadingBlock

POST_COUNT, ROUND_POST_COUNT, SCORED_POST_PERIOD, SCORED_ROW_COUNT = 24, 5, 4, 720
EMBEDDINGS = np.zeros((0, LIVE_ROW_COUNT, EMBEDDING_SIZE), np.float32)


class Site:
    def __init__(self, manifest, readings):
        keys = readings.detector_ids
        partition = partition_blocks(keys, manifest.links)
        self.history = SiteHistory(manifest.parameters, keys, manifest.links, None, partition)
        self.history.add_readings(readings)
        self.forecaster = SiteModel(manifest, "all", ModelConfig(), partition).create_forecaster()

    def predict(self, origin):
        encoding = self.forecaster.encode_live(self.history, origin)
        return self.forecaster.predict(encoding, EMBEDDINGS, np.zeros(0, bool))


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
    sites = {"all": SiteEntry(detectors=keys, neighbors=())}
    manifest = Manifest(parameters=manifest.parameters, sites=sites, links=manifest.links)
    large, exact = (Site(manifest, sent.get_block(0, first_row)) for _ in range(2))
    generator, next_row = np.random.default_rng(0), first_row
    totals, is_deferred, excesses = [], [], []
    for number, row in enumerate(
        range(first_row, first_row + day_rows, max(day_rows // SCORED_ROW_COUNT, 1))
    ):
        for site in (large, exact):
            site.history.add_readings(sent.get_block(next_row, row))
        block, origin, next_row = sent.get_block(row, row + 1), sent.get_time(row + 1), row + 1
        ends = (origin + large.history.grid.label_ends_s - truth.start) // interval_s
        bins = [truth.target_values[x - truth.label_row_count : x].mean(axis=0) for x in ends]
        is_wrong = np.abs(sent.target_values[row] - truth.target_values[row]) > 0
        order, total = generator.permutation(len(keys)), np.zeros(2)
        before = large.predict(origin).values
        for index in range(POST_COUNT):
            columns = order[index::POST_COUNT]
            values = {name: array[:, columns] for name, array in block.values.items()}
            post = ReadingBlock(block.timestamps, tuple(keys[x] for x in columns), values)
            for owner, part in large.history.split_readings(post):
                owner.try_add_readings(part, may_defer=True)
                if (part.values[target] >= 0).any():
                    is_deferred.append(owner.deferred is not None)
            exact.history.add_readings(post)
            served = large.predict(origin)
            if (index + number) % SCORED_POST_PERIOD == 0:
                expected = exact.predict(origin)
                errors = np.abs(np.array([expected.values, served.values]) - np.transpose(bins))
                total += errors[:, np.isfinite(errors).all(axis=0)].sum(axis=1)
                moves = np.abs(np.array([expected.values, served.values]) - before)
                excess = (moves[1] - moves[0]) / (expected.upper - expected.lower + 1e-9)
                excesses += [x for x in excess[is_wrong].max(axis=1) if np.isfinite(x)]
            for block_index, owner in enumerate(large.history.blocks):
                if (index + block_index + number) % ROUND_POST_COUNT == 0:
                    owner.screen_deferred_readings()
        for owner in large.history.blocks:
            owner.screen_deferred_readings()
        served, expected = large.predict(origin), exact.predict(origin)
        for name in ("values", "lower", "upper", "speed", "congestion", "detector_flags"):
            np.testing.assert_equal(getattr(served, name), getattr(expected, name))
        totals.append(total)
    exact_errors, served_errors = np.transpose(totals)
    differences = (served_errors - exact_errors) / exact_errors.mean()
    print(
        f"{' '.join(sys.argv[1:])}: {np.mean(is_deferred):.0%} of the posts' parts deferred; MAE "
        f"{differences.mean():+.3%} +- {differences.std() / np.sqrt(len(differences)):.3%}; "
        f"a wrong reading's extra move is at most {max(excesses, default=0):.2f} of the interval "
        f"({len(excesses)} forecasts)"
    )
