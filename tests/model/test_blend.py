import numpy as np
import pytest

from splitcast.model.blend import Blend, MemberForecasts
from tests.history.support import DAY_S, Road


def score_day(frozen_bias, online_bias, side):
    """Return the weights after two days of forecasts that are off by these biases and by noise."""
    road, blend, generator = Road(interval_s=300, day_count=3), Blend(), np.random.default_rng(0)
    for origin in range(road.now - 2 * DAY_S, road.now - 3600, 300):
        labels = road.history.read_means(origin + road.history.grid.label_ends_s)
        biases = np.array([frozen_bias, online_bias])[:, None, None]
        values = labels + generator.standard_normal(labels.shape) + biases
        sides = np.full((2, *labels.shape), side) * blend.get_weights().interval_scales
        blend.add_forecasts(MemberForecasts(origin, values, sides))
        blend.score_forecasts(road.history)
    return blend.get_weights()


@pytest.mark.parametrize(
    ("frozen_bias", "online_bias", "expected"), [(0, 0, 0.5), (5, 0, 1), (0, 5, 0), (3, -7, 0.3)]
)
def test_share_minimizes_the_error_of_the_blend(frozen_bias, online_bias, expected):
    assert score_day(frozen_bias, online_bias, 1).online_share == pytest.approx(expected)


@pytest.mark.parametrize("side", [0.5, 2.5])
def test_interval_converges_to_the_80_percent_quantiles(side):
    assert score_day(0, 0, side).interval_scales * side == pytest.approx(1.28, rel=0.1)


def test_forecast_is_not_scored_before_its_labels_arrive():
    road, blend = Road(interval_s=300, day_count=1), Blend()
    blend.add_forecasts(MemberForecasts(road.now - 3300, *np.ones((2, 2, 3, 16))))
    blend.score_forecasts(road.history)
    assert blend.pending and not blend.state.any()
