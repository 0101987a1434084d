"""The horizons at which a route may not pass a detector."""

import numpy as np
import pytest

from splitcast.history.history import History
from splitcast.schema.readings import ReadingBlock
from tests.history.support import DAY_S, HOUR_S, NOON, Road, adjust_constant, create_parameters


def list_closed_horizons(history, column):
    closed = adjust_constant(history, NOON, 0.1).closed
    return [False] * 3 if closed is None else (closed[column] == 1).tolist()


@pytest.mark.parametrize(
    ("interval_s", "start_s", "end_s", "expected"),
    [
        (300, -HOUR_S, 300, [False, False, False]),
        (300, -HOUR_S, 1200, [True, False, False]),
        (300, 2700, DAY_S, [False, False, True]),
        (3600, 2400, DAY_S, [True, True, True]),  # it covers a third of the label
    ],
)
def test_declared_closure_counts_at_each_label_that_it_overlaps(
    interval_s, start_s, end_s, expected
):
    road = Road(interval_s)
    road.annotate("closure", [3], NOON + start_s, NOON + end_s)
    assert list_closed_horizons(road.history, 3) == expected
    assert list_closed_horizons(road.history, 4) == [False] * 3


@pytest.mark.parametrize(
    ("start_s", "end_s", "is_closed"), [(-HOUR_S, 300, False), (300, DAY_S, True)]
)
def test_closure_of_a_detector_without_readings_follows_its_period(start_s, end_s, is_closed):
    road = Road(300, day_count=1)
    road.history = History(create_parameters(target="speed"), road.ids, road.links)
    road.annotate("closure", [3], NOON + start_s, NOON + end_s)
    assert list_closed_horizons(road.history, 3) == [is_closed] * 3


def test_standstill_at_an_occupancy_site_counts_as_closed():
    times, ids = np.arange(NOON - 3 * DAY_S, NOON, 60), tuple("abcdefgh")
    generator, shape = np.random.default_rng(0), (len(times), len(ids))
    occupancy, speed = generator.uniform(0.06, 0.1, shape), generator.uniform(93, 107, shape)
    flow = generator.poisson(20, shape).astype(float)
    occupancy[-15:, 1:4] = generator.uniform(0.96, 1, (15, 3))
    flow[-15:, 1:4], speed[-15:, 1:4] = 0, np.nan
    history = History(create_parameters(target="occupancy", unit="fraction", interval_s=60), ids)
    values = {"flow": flow, "speed": speed, "occupancy": occupancy}
    history.add_readings(ReadingBlock(times, ids, {x: np.float32(y) for x, y in values.items()}))
    assert [list_closed_horizons(history, column)[0] for column in (0, 2)] == [False, True]
