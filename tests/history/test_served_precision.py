"""A served value that depends on one reading is the same for several possible readings."""

from itertools import pairwise, product

import numpy as np
import pytest

from splitcast.history.adjustments import Estimates, adjust_forecasts
from splitcast.history.baselines import get_reading_grid, read_rounded_means, round_readings
from splitcast.history.history import History
from splitcast.region.manifest import Link
from tests.history.support import DAY_S, HOUR_S, NOON, add_flows, create_parameters
from tests.history.test_disruptions import Region


@pytest.mark.parametrize(
    ("target", "readings"),
    [("flow", range(100, 112)), ("speed", range(90, 102)), ("occupancy", np.arange(5, 17) / 100)],
)
@pytest.mark.parametrize("row_count", [1, 2, 4])
def test_forecast_of_a_new_detector_does_not_identify_its_reading(target, readings, row_count):
    region, forecasts = Region(target), set()
    site = region.site
    block = site.generate_readings(300 * row_count)
    site.now += 300 * row_count
    for reading in readings:
        block.values[target][-1, 0] = reading
        site.history = History(site.history.parameters, site.ids)
        site.history.add_readings(block)
        served = region.predict(uses_neighbor=False)
        forecasts.add(np.array([served.values, served.lower, served.upper]).tobytes())
    assert 2 <= len(forecasts) <= 5


@pytest.mark.parametrize("target", ["flow", "speed", "occupancy"])
def test_followed_speed_does_not_identify_its_reading(target):
    site, readings = Region(target).site, np.arange(10, 25)
    site.declare("event", slice(None), NOON, NOON + DAY_S)
    block, speeds = site.generate_readings(300), []
    model = Estimates(*np.ones((4, len(site.ids), 3), np.float32))
    for reading in readings:
        block.values["speed"][0, 0] = reading
        site.history.add_readings(block)
        speeds.append(adjust_forecasts(site.history, NOON + 300, model, False).estimates.speed[0])
    assert np.abs(speeds - readings[:, None]).max() < 2
    assert len(np.unique(speeds, axis=0)) <= 6


def test_bound_of_a_closure_does_not_identify_the_only_earlier_reading():
    site, readings, bounds = Region(interval_s=HOUR_S, mean=1).site, range(8, 20), set()
    site.now -= DAY_S + 4 * HOUR_S
    block = site.generate_readings(DAY_S + 4 * HOUR_S)
    links = [Link(*pair, 500.0) for pair in pairwise(site.ids)]
    block.values["flow"][-2:, :4] = 0
    for reading in readings:
        block.values["flow"][4, 1] = reading
        history = History(site.history.parameters, site.ids, links)
        history.add_readings(block)
        model = Estimates(*np.ones((4, len(site.ids), 3), np.float32))
        served = adjust_forecasts(history, NOON, model, False)
        assert "a1" in served.detector_flags["closed"]
        bounds.add(served.estimates.upper[1, 0])
    assert 2 <= len(bounds) <= 6


def test_forecasts_of_a_new_detector_do_not_identify_a_small_count():
    region, forecasts = Region(interval_s=60), set()
    site = region.site
    block = site.generate_readings(60)
    for reading in range(1, 13):
        block.values["flow"][0, 0], answers = reading, []
        site.history = History(site.history.parameters, site.ids)
        site.history.add_readings(block)
        for site.now in (NOON + 60, NOON + 120):
            answers.append(region.predict(uses_neighbor=False).values.tobytes())
        forecasts.add(tuple(answers))
    assert len(forecasts) <= 6


@pytest.mark.parametrize(
    ("target", "readings"),
    [
        ("flow", range(1, 13)),
        ("flow", range(100, 112)),
        ("speed", range(90, 102)),
        ("occupancy", np.arange(1, 13) / 100),
    ],
)
@pytest.mark.parametrize(("interval_s", "row_count"), [(60, 1), (60, 7), (300, 1), (HOUR_S, 2)])
def test_no_later_forecast_identifies_a_first_reading(target, readings, interval_s, row_count):
    region, sequences = Region(target, interval_s), set()
    site = region.site
    block = site.generate_readings(interval_s * row_count)
    ages_s = [*range(0, 5 * interval_s, interval_s), HOUR_S, 10 * HOUR_S, DAY_S - HOUR_S, DAY_S]
    for reading in readings:
        block.values[target][-1, 0], answers = reading, []
        site.history = History(site.history.parameters, site.ids)
        site.history.add_readings(block)
        for age_s in ages_s:
            site.now = NOON + interval_s * row_count + age_s
            served = region.predict(uses_neighbor=False)
            answers.append([served.values, served.lower, served.upper])
        assert np.isfinite(answers).all()
        sequences.add(np.array(answers).tobytes())
    assert 2 <= len(sequences) <= 5


@pytest.mark.parametrize("mean", [0.2, 1, 5, 100])
def test_rounding_keeps_the_mean_of_small_counts(mean):
    history = History(create_parameters(interval_s=60), "a")
    add_flows(history, NOON, np.random.default_rng(0).poisson(mean, 5000))
    end_times = NOON - 300 * np.arange(1000)
    expected = np.nanmean(history.read_means(end_times))
    rounded = read_rounded_means(history, end_times, "flow")
    assert np.nanmean(rounded) == pytest.approx(expected, abs=0.04, rel=0.01)


@pytest.mark.parametrize("interval_s", [60, 300])
def test_followed_occupancy_does_not_identify_its_reading(interval_s):
    site, readings = Region("occupancy", interval_s).site, np.arange(12, 24) / 100
    site.declare("event", slice(None), NOON, NOON + DAY_S)
    block, answers = site.generate_readings(interval_s), set()
    model = Estimates(*np.ones((4, len(site.ids), 3), np.float32))
    for reading in readings:
        block.values["occupancy"][0, 0] = reading
        site.history.add_readings(block)
        served = adjust_forecasts(site.history, NOON + interval_s, model, False).estimates
        assert served.lower[0, 0] < reading < served.upper[0, 0] < reading + 0.08
        answers.add(np.array(served[:3]).tobytes())
    assert len(answers) <= 5


@pytest.mark.parametrize(
    ("target", "interval_s", "row_count"),
    list(product(["flow", "occupancy"], [60, 300], [1, 3])),
)
def test_followed_event_identifies_no_small_reading(target, interval_s, row_count):
    resolution = 1 if target == "flow" else 0.01
    site, answers = Region(target, interval_s, mean=90).site, []
    site.declare("event", slice(None), NOON, NOON + DAY_S)
    block = site.generate_readings(interval_s * row_count)
    model = Estimates(*np.ones((4, len(site.ids), 3), np.float32))
    for reading in range(15):
        block.values[target][:, 0] = resolution * np.array([*range(1, row_count), reading])
        site.history.add_readings(block)
        served = adjust_forecasts(site.history, NOON + interval_s * row_count, model, False)
        answers.append(np.array(served.estimates[:3]).tobytes())
    assert len(set(answers)) >= 4
    assert min(map(answers.count, answers[1:13])) >= 2


@pytest.mark.parametrize(("quantity", "resolution"), [("flow", 1), ("occupancy", 0.01)])
def test_rounding_merges_3_whole_readings_and_errs_by_half_a_step(quantity, resolution):
    history = History(create_parameters(target=quantity), "a")
    readings = np.float32(np.arange(120) * resolution)
    step, _ = get_reading_grid(history, quantity)
    for offset in np.random.default_rng(0).random(300):
        rounded = round_readings(history, readings, quantity, offset)
        assert np.unique(rounded, return_counts=True)[1][1:-1].min() >= 3
        is_large = step * np.sqrt(readings) > 2 * resolution
        assert np.abs(np.sqrt(rounded) - np.sqrt(readings))[is_large].max() < 0.501 * step
