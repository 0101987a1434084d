import numpy as np

from tests.history.support import DAY_S, HOUR_S, Road


def test_first_readings_of_a_masked_run_are_no_actuals():
    road = Road(interval_s=300)
    start = road.now
    road.feed(3 * HOUR_S, 3, value=200)
    (span,) = road.history.get_suspect_spans("d3", start - HOUR_S, road.now)
    assert span.start == start
    times = np.array([start + 300, start - 3 * DAY_S, start, start + 600])
    for values in (road.history.read_actuals(times)[:, 3], road.history.read_actuals(times, "d3")):
        assert np.isnan(values).ravel().tolist() == [True, False, False, True]
