"""What a history keeps about its past must equal what it would compute again."""

import copy

import numpy as np
import pytest
from numpy.testing import assert_allclose

from splitcast.history.baselines import (
    compute_typical,
    predict_profile,
    predict_typical,
    prepare_typical,
)
from splitcast.history.congestion import compute_free_flow_speeds
from splitcast.history.history import History
from splitcast.model.levels import summarize_window
from splitcast.schema.arrays import average_present
from splitcast.schema.readings import ReadingBlock
from tests.history.support import DAY_S, HOUR_S, add_flows, create_parameters

SPRING_CHANGE, AUTUMN_CHANGE = 1_711_846_800, 1_729_990_800  # of Europe/Berlin, in 2024


def copy_without_results(history):
    other = copy.copy(history)
    other.past_results = {}
    return other


def change_randomly(history, now, random):
    """Add the next reading, and sometimes a late one, an old correction or a gap. Return now."""
    interval_s, width = history.grid.interval_s, len(history.detector_ids)
    now += interval_s * random.choice([1, 7, 12 * HOUR_S // interval_s], p=[0.9, 0.08, 0.02])
    if random.random() < 0.9:
        add_flows(history, now, random.poisson(40, (1, width)))
    if (kind := random.random()) < 0.15:
        age_s = random.choice([600, DAY_S - HOUR_S, 2 * DAY_S - HOUR_S, 2 * DAY_S])
        times = now - age_s + interval_s * np.arange(-2 * HOUR_S // interval_s, 0)
        flows = random.poisson(50, (len(times), width)).astype(np.float32)
        add_blocks = history.add_old_blocks if kind < 0.05 else history.add_blocks
        add_blocks([ReadingBlock(times, history.detector_ids, {"flow": flows})])
    return int(now)


@pytest.mark.parametrize("interval_s", [60, 900])
@pytest.mark.parametrize("start", [SPRING_CHANGE, AUTUMN_CHANGE])
def test_kept_typical_values_follow_every_change(interval_s, start):
    random, now = np.random.default_rng(interval_s), start + DAY_S // 2
    parameters = create_parameters(interval_s=interval_s, history_days=3, time_zone="Europe/Berlin")
    history = History(parameters, "abc")
    add_flows(history, now, random.poisson(40, (4 * DAY_S // interval_s, 3)))
    for _ in range(100):
        prepare_typical(history, now + interval_s)
        now = change_randomly(history, now, random)
        expected = compute_typical(history, now + history.grid.label_ends_s).T
        assert_allclose(predict_profile(history, now)[expected >= 0], expected[expected >= 0], 1e-5)
        expected = predict_typical(copy_without_results(history), now)
        assert_allclose(predict_typical(history, now), expected, 1e-5)
    assert history.past_results


@pytest.mark.parametrize("interval_s", [60, 900])
def test_kept_levels_follow_every_change(interval_s):
    random, now = np.random.default_rng(interval_s), SPRING_CHANGE
    history = History(create_parameters(interval_s=interval_s, history_days=3), "abc")
    flows = random.poisson(40, (4 * DAY_S // interval_s, 3)).astype(np.float32)
    flows[:-2, 1] = flows[:, 2] = np.nan  # a sparse detector, and one without a reading
    add_flows(history, now, flows)
    for _ in range(100):
        summary, samples = summarize_window(history, "flow"), history.sample_window("flow")
        assert_allclose(summary.compute_means(), average_present(samples), 1e-5)
        means, highs = summary.compute_levels()
        assert np.array_equal(highs, np.fmax(compute_free_flow_speeds(samples), means))
        now = change_randomly(history, now, random)
