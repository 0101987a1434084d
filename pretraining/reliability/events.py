"""True changes of traffic, which the reliability network must not take for faults.

`values` maps each quantity to [row, detector]. Consecutive detectors mostly share a road.
"""

import numpy as np
from scipy.ndimage import uniform_filter1d

from pretraining.augmentation import draw_log_uniform
from splitcast.schema.arrays import Booleans, Floats
from splitcast.schema.quantities import Quantity

Values = dict[Quantity, Floats]

EVENTS_PER_DAY = {"incident": 2.5, "closure": 0.2, "storm": 0.3, "diversion": 0.3}


def draw_rows(random: np.random.Generator, row_count: int, length: float) -> slice:
    """Return about `length` consecutive rows, and at least 2."""
    count = min(max(round(length), 2), row_count - 1)
    start = int(random.integers(row_count - count))
    return slice(start, start + count)


def add_occupancy(random: np.random.Generator, values: Values) -> None:
    """Add the density, with an effective vehicle length that varies by interval and by hour."""
    flow, speed = values["flow"], values["speed"]
    noise = random.standard_normal(flow.shape) * draw_log_uniform(random, 0.2, 1.2)
    hourly = uniform_filter1d(random.standard_normal(flow.shape), 12, 0)
    hourly *= draw_log_uniform(random, 0.03, 0.25)
    exponents = random.uniform(0.7, 1.2, flow.shape[1])
    trucks = (flow / np.nanmean(flow, axis=0) + 0.1) ** -random.uniform(0, 0.15, flow.shape[1])
    density = flow / speed**exponents * trucks * np.exp(noise / np.sqrt(flow + 1) + hourly)
    values["occupancy"] = np.float32(0.06 * density / np.nanmean(density, axis=0))


def add_free_speeds(random: np.random.Generator, values: Values) -> None:
    """Invent speeds for real flows."""
    flow = values["flow"]
    slow = uniform_filter1d(random.standard_normal(flow.shape), 12, 0)
    loads = flow / np.nanquantile(flow[::7], 0.95, 0)
    exponents = slow * draw_log_uniform(random, 0.02, 0.15) - 0.1 * loads**2
    values["speed"] = np.float32(65 * np.exp(exponents + 0.01 * random.standard_normal(flow.shape)))


def add_covariate_errors(
    random: np.random.Generator, values: Values, target: Quantity, hour_rows: float
) -> None:
    """The target stays right, so a disagreement of the quantities alone proves nothing."""
    row_count, detector_count = values[target].shape
    for _ in range(2 * detector_count):
        rows = draw_rows(random, row_count, draw_log_uniform(random, 0.5, 48) * hour_rows)
        name = random.choice([name for name in values if name != target])
        values[name][rows, random.integers(detector_count)] *= random.lognormal(0, 0.3)


def add_lane_changes(random: np.random.Generator, values: Values, hour_rows: float) -> None:
    """Flow and occupancy change together, as when a lane closes."""
    row_count, detector_count = values["flow"].shape
    for _ in range(detector_count // 2):
        rows = draw_rows(random, row_count, draw_log_uniform(random, 1, 96) * hour_rows)
        first, factor = random.integers(detector_count), random.lognormal(0, 0.5)
        cells = np.s_[rows, first : first + random.choice([1, 1, 3])]
        values["flow"][cells] = np.rint(values["flow"][cells] * factor)
        values["occupancy"][cells] *= factor


def add_traffic_events(random: np.random.Generator, values: Values, hour_rows: float) -> Booleans:
    """Add incidents with their queues, closures, storms and diversions. Return their cells."""
    is_event = np.zeros(next(iter(values.values())).shape, np.bool_)
    row_count, detector_count = is_event.shape
    for kind, rate in EVENTS_PER_DAY.items():
        for _ in range(random.poisson(rate * row_count / hour_rows / 24)):
            hours = draw_log_uniform(random, 0.4, 4 if kind == "incident" else 12)
            rows = draw_rows(random, row_count, hours * hour_rows)
            ages = np.arange(1, rows.stop - rows.start + 1)[:, None] * 12 / hour_rows  # in 5 min
            offsets = np.arange(detector_count) - random.integers(detector_count)
            strengths = _draw_strengths(random, kind, ages, np.abs(offsets))
            flow_drop, speed_drop = {
                "incident": (random.uniform(0.1, 0.7), random.uniform(0.3, 0.8)),
                "closure": (1, 0),
                "storm": (
                    random.choice([-0.5, 1, 1]) * random.uniform(0.15, 0.95),
                    random.uniform(0, 0.55),
                ),
                "diversion": (random.uniform(-1, 0.6), 0),
            }[kind]
            flow = (1 - flow_drop * strengths).clip(0)
            speed = (1 - speed_drop * strengths).clip(0.08)
            if kind == "incident" and random.random() < 0.5:  # free flow downstream of it
                speed[:, offsets > 0] = 1
            factors = {
                "flow": flow,
                "speed": np.where(flow > 0, speed, np.nan),
                "occupancy": flow / speed,
            }
            for name, array in values.items():
                array[rows] = scale_readings(array[rows], factors[name], name)
            is_event[rows] |= strengths > 0.3
    return is_event


def scale_readings(readings: Floats, factors: Floats | float, quantity: Quantity) -> Floats:
    """Whole counts stay whole."""
    scaled = readings * factors
    return np.where(readings % 1 == 0, np.rint(scaled), scaled) if quantity == "flow" else scaled


def _draw_strengths(
    random: np.random.Generator, kind: str, ages: Floats, distances: Floats
) -> Floats:
    """Return [row, detector], from 0 to about 1. A queue reaches far detectors later."""
    is_incident = kind == "incident"
    reach = np.inf if kind == "storm" else draw_log_uniform(random, 1.5, 6)
    delays = distances * random.uniform(0, 3) * is_incident * random.random(len(distances))
    rise = (ages - delays) / draw_log_uniform(random, 0.7, 48 if kind == "storm" else 4)
    strengths = np.minimum(rise, ages[::-1] / draw_log_uniform(random, 1, 5)).clip(0, 1)
    strengths = strengths * (1.5 - distances / reach).clip(0, 1)
    if kind != "closure":
        strengths *= random.uniform(0.8, 1.1, len(distances))
        strengths *= 1 + random.uniform(0, 0.15) * is_incident * random.standard_normal(
            strengths.shape
        )
    return strengths
