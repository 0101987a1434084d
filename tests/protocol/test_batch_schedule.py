import numpy as np
import pytest

from splitcast.protocol.batch_schedule import get_batch_origins
from tests.model.support import DAY_S, NOON, create_parameters


def draw_origins(origin=NOON, **fields):
    parameters = create_parameters(history_days=28, **fields)
    return np.concatenate([get_batch_origins(parameters, step, origin) for step in range(3200)])


@pytest.mark.parametrize("interval_s", [60, 300, 900])
def test_samples_are_aligned_labeled_and_cover_the_window(interval_s):
    ages = NOON - 3600 - draw_origins(interval_s=interval_s)
    assert not (ages % interval_s).any()
    assert set(ages // DAY_S) == set(range(28))
    assert (ages < 2 * DAY_S).mean() > 2 * 2 / 28


def test_sites_one_interval_apart_agree_on_almost_every_row():
    assert (draw_origins(NOON) == draw_origins(NOON + 300)).mean() > 0.99


def test_region_seed_changes_the_samples():
    assert (draw_origins(seed=1) == draw_origins(seed=2)).mean() < 0.01


@pytest.mark.parametrize(("replay", "expected_count"), [(True, 64), (False, 8)])
def test_only_a_live_region_reuses_its_batches(replay, expected_count):
    batches = draw_origins(replay=replay).reshape(3200, -1)[:64]
    assert len(np.unique(batches, axis=0)) == expected_count
