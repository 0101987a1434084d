"""One invented site with wrong readings, as the product's own screening describes it."""

import warnings
from typing import NamedTuple
from unittest import mock

import numpy as np

from pretraining import augmentation
from pretraining.augmentation import draw_log_uniform
from pretraining.networks import RoadNetwork
from pretraining.reliability import events
from pretraining.reliability.events import Values
from splitcast.history.congestion import CONGESTED_RATIO
from splitcast.history.screened_readings import ScreenedReadings
from splitcast.history.screening.closures import find_nearby_detectors
from splitcast.history.screening.reliability import checker
from splitcast.history.screening.reliability.doubts import Doubts
from splitcast.history.screening.reliability.features import Description
from splitcast.history.screening.reliability.judge import MAX_MASKED_S
from splitcast.model.road_graph import order_detectors
from splitcast.schema.arrays import Booleans, Floats, Integers, compute_quantiles
from splitcast.schema.quantities import Quantity
from splitcast.schema.region_parameters import RegionParameters
from splitcast.schema.time_grid import DAY_S, HOUR_S, TimeGrid

DAY_COUNT, REGION_SIZE = 28, 96
SITE_SIZES = (3, 6, 12, 24, 24, 36, 48, 48, 48)
MIN_PRESENT_SHARE = 0.25
# Only the kinds of `evaluate --case corrupt`. The factors keep away from those of `distorted`.
FAULT_KINDS = ("half", "double", "stuck", "zero", "swap")
FACTOR_RANGES = {"half": (0.3, 0.53), "double": (1.9, 3.2)}
ADJACENT_FAULT_PROBABILITY = 0.2
TRUE_EVENT_WEIGHT = 4.0  # of a true reading in a jam or an event
OLD_FAULT_WEIGHT = 0.3  # of a fault that has lasted too long to be masked


class Labels(NamedTuple):
    """They follow the features of a bin."""

    is_wrong: Floats
    fault_weight: Floats
    mask_weight: Floats  # what a wrong decision to mask or to follow the reading costs


class _Recorder:
    """Stands in for `judge_bins`. It keeps the network's inputs, and masks nothing."""

    def __init__(self) -> None:
        self.descriptions: list[tuple[Description, Integers]] = []

    def judge_bins(
        self, doubts: Doubts, description: Description, start_times: Integers, bin_s: int
    ) -> tuple[Booleans, Doubts]:
        self.descriptions.append((description, start_times))
        is_masked = np.zeros_like(description.is_judged)
        return is_masked, doubts._replace(averages=description.averages)


def build_episode(random: np.random.Generator, network: RoadNetwork, target: Quantity) -> Floats:
    """Return float16 [detector * bin, feature + label], ordered by detector."""
    with warnings.catch_warnings(action="ignore", category=RuntimeWarning):  # columns of NaN
        names, start, interval_s, truth = _cut_region(random, network, target)
        hour_rows = HOUR_S / interval_s
        _add_covariates(random, truth, target, hour_rows)
        is_event = events.add_traffic_events(random, truth, hour_rows)
        stretches = np.arange(len(names) // 3 * 3).reshape(-1, 3)
        if random.random() < 0.7:  # interleaved ownership
            stretches = random.permutation(stretches)
        own = stretches.ravel()[: random.choice(SITE_SIZES)]
        truth = {name: np.float32(array[:, own]) for name, array in truth.items()}
        _add_gaps(random, truth, target, interval_s)
        if np.isfinite(truth[target]).mean() < MIN_PRESENT_SHARE:
            return build_episode(random, network, target)
        sent, fault_ages = _add_faults(random, truth, target, hour_rows)
        nearby = find_nearby_detectors([names[index] for index in own], network.links)
        features, expected, is_judged, rows = _screen_readings(
            random, sent, target, start, interval_s, nearby
        )
        (high,) = compute_quantiles(truth[target][::5], (0.85,))
        is_protected = is_event[:, own]
        if "speed" in truth:
            (free_speeds,) = compute_quantiles(truth["speed"][::5], (0.85,))
            is_protected |= truth["speed"] < CONGESTED_RATIO * free_speeds
        # Following a wrong reading costs its error. Masking a true one costs what only it shows.
        is_wrong = fault_ages[rows] > 0
        costs = np.abs(sent[target][rows] - np.where(is_wrong, truth[target][rows], expected))
        weights = is_judged * np.where(is_protected[rows] & ~is_wrong, TRUE_EVENT_WEIGHT, 1)
        is_old = fault_ages[rows] * interval_s > MAX_MASKED_S
        labels = Labels(
            is_wrong,
            weights * np.where(is_old, OLD_FAULT_WEIGHT, 1),
            weights * ~is_old * (np.fmin(costs / (high + 1e-6), 1) + 0.02) / 0.1,
        )
    cells = np.concatenate([features, np.stack(labels, 1)], 1, dtype=np.float16)
    return cells.transpose(2, 0, 1).reshape(-1, cells.shape[1])


def _cut_region(
    random: np.random.Generator, network: RoadNetwork, target: Quantity
) -> tuple[list[str], int, int, Values]:
    """Return detector ids along the roads, the start time, the interval and varied readings."""
    row_count, detector_count = network.values[target].shape
    shuffled = random.permutation(detector_count).astype(str).tolist()
    names = order_detectors(shuffled, network.links)[:REGION_SIZE]
    day_rows = DAY_S // network.interval_s
    first_day = int(random.integers(max(row_count // day_rows - DAY_COUNT, 0) + 1))
    rows, columns = (
        slice(first_day * day_rows, (first_day + DAY_COUNT) * day_rows),
        [*map(int, names)],
    )
    interval_s = int(random.choice([300] * 12 + [600, 900, 900, 900, 1800, 3600]))
    if network.interval_s > 300 and interval_s % network.interval_s:
        interval_s = network.interval_s
    step_s, values = np.gcd(interval_s, network.interval_s), {}
    for name, array in network.values.items():
        steps = array[rows][:, columns].repeat(network.interval_s // step_s, axis=0)
        values[name] = augmentation.merge_intervals(steps, interval_s // step_s)
    start = network.start + first_day * DAY_S
    order = augmentation.reorder_rows(random, start, len(values[target]), interval_s)
    values = {name: array[order] for name, array in values.items()}
    if "flow" in values:
        values["flow"] = np.rint(values["flow"] * (interval_s / network.interval_s))
        if random.random() < 0.4:
            values["flow"] = augmentation.vary_volume(random, values["flow"])
    if "speed" in values:
        values["speed"] = augmentation.vary_speeds(random, values["speed"])
    return names, start, interval_s, values


def _add_covariates(
    random: np.random.Generator, values: Values, target: Quantity, hour_rows: float
) -> None:
    """Few sources have all quantities, so some are invented. Others are removed."""
    if values.keys() == {"flow"} and random.random() < 0.6:
        events.add_free_speeds(random, values)
    if values.keys() == {"flow", "speed"} and random.random() < (0.8 if target == "flow" else 0.2):
        events.add_occupancy(random, values)
    if len(values) == 3:
        events.add_lane_changes(random, values, hour_rows)
    if len(values) > 1:
        events.add_covariate_errors(random, values, target, hour_rows)
    for name in sorted(values.keys() - {target}):
        if random.random() < 0.1:
            del values[name]


def _add_gaps(
    random: np.random.Generator, values: Values, target: Quantity, interval_s: int
) -> None:
    readings = values[target]
    augmentation.add_gaps(random, readings, interval_s)
    if random.random() < 0.15:  # dead detectors
        for column in random.integers(readings.shape[1], size=readings.shape[1]):
            length = draw_log_uniform(random, DAY_S, DAY_COUNT * DAY_S) / interval_s
            readings[events.draw_rows(random, len(readings), length), column] = np.nan
    for array in values.values():
        array[np.isnan(readings)] = np.nan


def _add_faults(
    random: np.random.Generator, truth: Values, target: Quantity, hour_rows: float
) -> tuple[Values, Integers]:
    """Return the sent readings, and the rows for which each has been wrong, or 0."""
    sent = {name: array.copy() for name, array in truth.items()}
    ages = np.zeros(truth[target].shape, np.int64)
    (row_count, detector_count), share = ages.shape, random.choice([0.02, 0.06, 0.1, 0.1, 0.15])
    max_hours = random.choice([24, 24, 24, 240])
    while np.count_nonzero(ages) < share * ages.size:
        rows = events.draw_rows(
            random, row_count, draw_log_uniform(random, 1, max_hours) * hour_rows
        )
        first, kind = random.integers(detector_count), random.choice(FAULT_KINDS)
        sources = columns = [first]
        if kind == "swap":
            columns = random.choice(detector_count, 2, replace=False)
            sources = columns[::-1]
        elif random.random() < ADJACENT_FAULT_PROBABILITY and detector_count > 3:
            sources = columns = first // 3 * 3 + np.arange(random.integers(2, 4))
        for name, array in truth.items():
            readings = array[rows, sources]
            if kind == "stuck":
                readings = readings[np.isfinite(readings).argmax(0), np.arange(len(columns))]
            elif kind == "zero":
                readings = 0
            elif kind in FACTOR_RANGES and name == target:
                low, high = FACTOR_RANGES[kind]
                exact = 0.5 if kind == "half" else 2.0
                factor = random.choice([exact, exact, draw_log_uniform(random, low, high)])
                readings = events.scale_readings(readings, factor, name)
            sent[name][rows, columns] = readings
        ages[rows, columns] = np.arange(1, rows.stop - rows.start + 1)[:, None]
    for name, array in truth.items():
        sent[name][np.isnan(array)] = np.nan
    return sent, ages


def _screen_readings(
    random: np.random.Generator,
    values: Values,
    target: Quantity,
    local_start: int,
    interval_s: int,
    nearby: Integers,
) -> tuple[Floats, Floats, Booleans, Integers]:
    """Return each bin's features, expected values, judged detectors and row of `values`."""
    offset = int(random.integers(-11, 12))  # a screened day begins at midnight UTC
    parameters = RegionParameters(
        region_id="",
        seed=0,
        created_at=0,
        interval_s=interval_s,
        target=target,
        time_zone=f"Etc/GMT{-offset:+d}",
    )
    grid, first_row = TimeGrid(parameters), (local_start - offset * HOUR_S) // interval_s
    readings = ScreenedReadings(parameters, grid, nearby)
    recorder = _Recorder()
    rows = np.flatnonzero(np.isfinite(values[target]).any(axis=1))
    with mock.patch.object(checker, "judge_bins", recorder.judge_bins):
        for day in np.split(
            rows, np.flatnonzero(np.diff((first_row + rows) * interval_s // DAY_S)) + 1
        ):
            readings.write_rows(
                first_row + day, {name: array[day] for name, array in values.items()}
            )
        readings.update_means()
    descriptions, start_times = zip(*recorder.descriptions, strict=True)
    features, is_judged, outcomes = (
        np.concatenate([item[index] for item in descriptions]) for index in range(3)
    )
    rows = np.concatenate(start_times) // interval_s - first_row
    return features, outcomes[:, 1], is_judged, rows
