"""What the pretrained weights forecast for a site that has only just begun to get readings."""

import numpy as np
import pytest

from splitcast.history.history import History
from splitcast.model.config import ModelConfig
from splitcast.model.site_model import SiteModel
from splitcast.protocol.messages import EMBEDDING_SIZE, LIVE_ROW_COUNT
from splitcast.schema.readings import ReadingBlock
from tests.model.support import NOON, create_manifest


def forecast_flat_speed(speed, start, reading_count):
    """Return the 3 horizons of the first of 2 linked detectors. The second has no reading."""
    manifest = create_manifest({"a": 2}, interval_s=60, target="speed")
    detector_ids = manifest.sites["a"].detectors
    history = History(manifest.parameters, detector_ids, manifest.links)
    values = {"speed": np.full((reading_count, 1), speed, np.float32)}
    times = start + 60 * np.arange(reading_count)
    history.add_readings(ReadingBlock(times, detector_ids[:1], values))
    forecaster = SiteModel(manifest, "a", ModelConfig()).create_forecaster()
    encoding = forecaster.encode_live(history, start + 60 * reading_count)
    embeddings = np.zeros((0, LIVE_ROW_COUNT, EMBEDDING_SIZE), np.float32)
    return forecaster.predict(encoding, embeddings, np.zeros(0, np.bool_)).values[0].tolist()


@pytest.mark.parametrize("hour", range(0, 24, 3))
def test_an_hour_of_one_speed_is_forecast_to_continue(hour):
    assert forecast_flat_speed(65, NOON + 3600 * hour, 60) == pytest.approx([65] * 3, rel=0.015)
