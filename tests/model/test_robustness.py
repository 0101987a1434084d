"""What pretraining teaches about the neighbors, at a site that has trained on normal days."""

import numpy as np
import pytest

from splitcast.model.config import ModelConfig
from tests.model.support import DAY_S, NOON, LockstepRegion, add_flows

CONFIG = ModelConfig(annealing_updates=100, average_interval=16)
SITES = {"a": 18, "b": 18, "c": 18}
HOURS = np.arange(0, 15 * DAY_S, 300) / 3600
RATES = 200 * (1 + 0.5 * np.cos(2 * np.pi * HOURS / 24))
START = 14 * 288  # the row at NOON


def generate_counts(site_id, rows, factor=1):
    random = np.random.default_rng([ord(site_id), rows.start])
    return random.poisson(factor * RATES[rows, None], (rows.stop - rows.start, 18))


def create_region(states=()):
    region = LockstepRegion(SITES, CONFIG)
    for site_id in SITES:
        add_flows(region.clear_history(site_id), NOON, generate_counts(site_id, slice(0, START)))
    for model, state in zip(region.models.values(), states, strict=False):
        model.load_state(state)
    return region


@pytest.fixture(scope="module")
def states():
    region = create_region()
    region.train_steps(600)
    return [model.get_state() for model in region.models.values()]


@pytest.mark.parametrize("factor", [0.5, 0.8, 1.25, 2])
def test_neighbors_at_a_wrong_scale_leave_the_error_within_2_percent_of_the_fallback(
    states, factor
):
    region, rows = create_region(states), slice(START, START + 144)
    own = generate_counts("a", rows)
    for site_id in SITES:
        counts = own if site_id == "a" else generate_counts(site_id, rows) * factor
        add_flows(region.histories[site_id], NOON + 144 * 300, counts)
    origins = np.arange(2, 132, 4)
    labels = own[origins[:, None] + [2, 5, 11]]
    joint, fallback = (
        np.abs([region.predict_site("a", NOON + 300 * row, x).T for row in origins] - labels).mean()
        for x in (True, False)
    )
    assert joint < 1.02 * fallback


def test_site_without_a_feed_follows_a_drop_at_its_neighbors_within_15_minutes(states):
    region, onset = create_region(states), START + 24
    for site_id in "bc":
        counts = [
            generate_counts(site_id, slice(START, onset)),
            generate_counts(site_id, slice(onset, onset + 24), 0.65),
        ]
        add_flows(region.histories[site_id], NOON + 48 * 300, np.concatenate(counts))
    for row in (onset + 3, onset + 12, onset + 24):
        forecast = region.predict_site("a", NOON + 300 * (row - START))[:, 0].mean()
        assert forecast / RATES[row + 2] == pytest.approx(0.65, abs=0.1)
