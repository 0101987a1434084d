import numpy as np
import pytest

from splitcast.model.blend import Blend, MemberForecasts
from tests.history.support import DAY_S, Road

IS_CONGESTED = np.arange(16) < 6


def score_day(frozen_bias, online_bias, side, noise=1):
    """Return the weights after two days of forecasts that are off by these biases and by noise."""
    road, blend, generator = Road(interval_s=300, day_count=3), Blend(), np.random.default_rng(0)
    for origin in range(road.now - 2 * DAY_S, road.now - 3600, 300):
        labels = road.history.read_means(origin + road.history.grid.label_ends_s)
        biases = np.array([frozen_bias, online_bias])[:, None, None]
        values = labels + generator.standard_normal(labels.shape) * noise + biases
        sides = np.full((2, 3, 1), side) * blend.get_weights().get_interval_scales(IS_CONGESTED)
        blend.add_forecasts(MemberForecasts(origin, values, sides, IS_CONGESTED))
        blend.score_forecasts(road.history, "flow")
    return blend.get_weights()


@pytest.mark.parametrize(
    ("frozen_bias", "online_bias", "expected"), [(0, 0, 0.5), (5, 0, 1), (0, 5, 0), (3, -7, 0.3)]
)
def test_share_minimizes_the_error_of_the_blend(frozen_bias, online_bias, expected):
    assert score_day(frozen_bias, online_bias, 1).online_share == pytest.approx(expected)


@pytest.mark.parametrize("side", [0.5, 2.5])
def test_interval_converges_to_the_80_percent_quantiles(side):
    assert score_day(0, 0, side).interval_scales * side == pytest.approx(1.28, rel=0.1)


def test_congested_detectors_calibrate_an_interval_of_their_own():
    scales = score_day(0, 0, 1, noise=1 + 2 * IS_CONGESTED).interval_scales
    assert scales.mean(axis=1) == pytest.approx([1.28, 3 * 1.28], rel=0.1)


@pytest.mark.parametrize(("signs", "expected"), [((1, -1), 0), ((-1, 1), 1)])
def test_congestion_follows_the_member_with_the_lower_cross_entropy(signs, expected):
    road, blend = Road(interval_s=300, day_count=3), Blend()
    for origin in range(road.now - DAY_S, road.now - 3600, 300):
        labels = road.history.read_means(origin + road.history.grid.label_ends_s)
        limits, values = np.median(labels, axis=0), np.array([labels, labels])
        logits = np.multiply.outer(signs, np.where(labels < limits, 3, -3))
        blend.add_forecasts(MemberForecasts(origin, values, values, IS_CONGESTED, logits, limits))
        blend.score_forecasts(road.history, "flow")
    assert blend.get_weights()[:2] == (0.5, expected)


def test_forecast_is_not_scored_before_its_labels_arrive():
    road, blend = Road(interval_s=300, day_count=1), Blend()
    blend.add_forecasts(MemberForecasts(road.now - 3300, *np.ones((2, 2, 3, 16)), IS_CONGESTED))
    blend.score_forecasts(road.history, "flow")
    assert blend.pending and not blend.state.any()
