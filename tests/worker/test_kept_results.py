"""After any change of the readings, a running site's forecast equals that of a fresh start."""

import time
from contextlib import closing
from datetime import UTC, datetime

import numpy as np
import pytest
from numpy.testing import assert_allclose

from splitcast.history.baselines import prepare_typical
from splitcast.history.site_history import SiteHistory
from splitcast.model.config import ModelConfig
from splitcast.model.site_model import SiteModel
from splitcast.protocol.messages import EMBEDDING_SIZE, LIVE_ROW_COUNT
from splitcast.schema.readings import ReadingBlock
from splitcast.settings.annotations import Annotation
from splitcast.storage.readings.changes import ChangePlanner, plan_post, run_operations
from splitcast.storage.readings.store import ReadingStore
from splitcast.worker.history_loader import HistoryLoader
from tests.history.support import DAY_S, HOUR_S
from tests.model.support import create_manifest

INTERVAL_S = 300
SPRING_CHANGE = 1_711_846_800  # of Europe/Berlin, an hour after midnight in UTC
MANIFEST = create_manifest({"a": 6}, interval_s=INTERVAL_S, time_zone="Europe/Berlin")
DETECTOR_IDS = MANIFEST.sites["a"].detectors
CHANGES = "late_post", "old_post", "undo", "deletion", "closure", "unknown_period"


def start_site(store, annotations):
    history = SiteHistory(MANIFEST.parameters, DETECTOR_IDS, MANIFEST.links)
    history.set_annotations(annotations)
    loader = HistoryLoader(store, history, is_read_only=True)
    loader.load_first_blocks()
    return loader, SiteModel(MANIFEST, "a", ModelConfig(), (DETECTOR_IDS,))


def compute_forecast(loader, model, origin):
    forecaster = model.create_forecaster()
    encoding = forecaster.encode_live(loader.history, origin)
    embeddings = np.zeros((0, LIVE_ROW_COUNT, EMBEDDING_SIZE), np.float32)
    prediction = forecaster.predict(encoding, embeddings, np.zeros(0, np.bool_))
    return prediction.values, prediction.lower, prediction.upper, encoding.typical


@pytest.mark.parametrize("seed", range(2))
def test_forecast_equals_that_of_a_fresh_start(tmp_path, monkeypatch, seed):
    random, now, annotations = np.random.default_rng(seed), SPRING_CHANGE - 70 * 60, []
    monkeypatch.setattr(time, "time", lambda: now + 1.0)

    def post_flows(start, end, mean_flow):
        timestamps = np.arange(start, end, INTERVAL_S)
        flows = random.poisson(mean_flow, (len(timestamps), len(DETECTOR_IDS))).astype(np.float32)
        store.apply_operation(plan_post(ReadingBlock(timestamps, DETECTOR_IDS, {"flow": flows})))

    with closing(ReadingStore(tmp_path, INTERVAL_S)) as store:
        planner = ChangePlanner(store, len(DETECTOR_IDS))
        post_flows(now - 4 * DAY_S, now, 100)
        loader, model = start_site(store, [])
        for index, change in enumerate(CHANGES * 3):
            now += INTERVAL_S
            prepare_typical(loader.history.blocks[0], now)
            # Readings of these times give the typical values, and are before or after a day's age.
            start = now - int(random.choice([DAY_S - 600, 2 * DAY_S, 3 * DAY_S]))
            if change == "late_post":
                post_flows(now - 4 * INTERVAL_S, now - INTERVAL_S, 110)
            elif change == "old_post":
                post_flows(start, start + HOUR_S, 125)
            elif change == "undo":
                operations = planner.plan_reversal(store.list_changes()[-1], is_undone=True)
                run_operations(store.apply_operation, operations)
            elif change == "deletion":
                operations = planner.plan_deletion(start, start + HOUR_S, DETECTOR_IDS[:2])
                run_operations(store.apply_operation, operations)
            else:
                times = (datetime.fromtimestamp(x, UTC) for x in (start, start + HOUR_S))
                fields = dict(zip(("start", "end"), times, strict=True), id=str(index), kind=change)
                annotations = [*annotations, Annotation(detectors=DETECTOR_IDS[3:], **fields)]
                loader.history.set_annotations(annotations)
            post_flows(now - INTERVAL_S, now, 100)
            loader.load_changes()
            loader.update_blocks()
            expected = compute_forecast(*start_site(store, annotations), now)
            assert_allclose(compute_forecast(loader, model, now), expected, 1e-4, err_msg=change)
