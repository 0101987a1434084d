from types import SimpleNamespace
from unittest.mock import Mock

import numpy as np
import pytest

from splitcast.engine.scoring import WINDOW_ORIGIN_COUNT, ForecastScorer
from splitcast.history.history import History
from splitcast.region.manifest import RegionParameters
from splitcast.region.readings import ReadingBlock

ORIGIN = 1_704_067_200 + 3600


@pytest.fixture
def history():
    history = History(RegionParameters(region_id="r", seed=0, created_at=0, interval_s=300), ["d"])
    add_reading(history, ORIGIN - 300, 10)
    return history


def add_reading(history, timestamp, flow):
    history.add_readings(
        ReadingBlock(np.array([timestamp]), ("d",), {"flow": np.float32([[flow]])})
    )


def record_forecast(scorer, origin):
    values = np.float32([[20, 21, 22]])
    forecast = SimpleNamespace(origin=origin, latest_reading=0, detector_ids=("d",), values=values)
    predict_fallback = Mock(return_value=values + 10)
    scorer.record(forecast, predict_fallback)
    return predict_fallback


def test_late_and_corrected_labels_are_scored_against_the_stored_predictions(history):
    scorer = ForecastScorer(history)
    assert scorer.get_errors()["served"] == [None] * 3
    record_forecast(scorer, ORIGIN)
    add_reading(history, ORIGIN + 1500, 0)
    assert scorer.get_errors()["served"] == [None, 21, None]
    add_reading(history, ORIGIN + 600, 17)
    add_reading(history, ORIGIN + 1500, 25)
    assert scorer.get_errors() == {
        "served": [3, 4, None],
        "fallback": [13, 6, None],
        "profile": [7, 15, None],
        "persistence": [7, 15, None],
    }


def test_unchanged_inputs_are_recorded_once(history):
    scorer = ForecastScorer(history)
    assert [record_forecast(scorer, ORIGIN).call_count for _ in range(2)] == [1, 0]
    add_reading(history, ORIGIN - 300, 11)
    assert record_forecast(scorer, ORIGIN).call_count == 1


def test_series_aligns_forecasts_with_actual_values_and_is_bounded(history):
    scorer = ForecastScorer(history)
    for index in range(-5, WINDOW_ORIGIN_COUNT):
        record_forecast(scorer, ORIGIN + 300 * index)
    add_reading(history, ORIGIN + 600, 17)
    series = scorer.get_series("d")
    assert series["actual"] == [[ORIGIN, 10], [ORIGIN + 900, 17]]
    assert series["forecasts"]["15"][0] == [ORIGIN + 900, 20]
    assert len(series["forecasts"]["60"]) == WINDOW_ORIGIN_COUNT
    assert scorer.get_series("unknown")["actual"] == []
