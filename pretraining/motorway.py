"""Simulated motorways, by the cell transmission model.

The public data has few speeds in congestion, and no interval under 5 minutes.
Here queues form at bottlenecks and incidents, and grow against the traffic.
"""

import numpy as np

from pretraining.networks import RoadNetwork, parse_date
from splitcast.region.manifest import Link
from splitcast.schema.arrays import Floats
from splitcast.schema.time_grid import DAY_S

ROAD_COUNT, CELL_COUNT, DAY_COUNT = 6, 48, 42  # every second cell has a detector
STEP_S, INTERVAL_S = 15, 120
STEP_COUNT = DAY_S // STEP_S
CELL_M = 450  # free-flowing traffic crosses one cell per step
LANE_CAPACITY = 2100 * STEP_S / 3600  # vehicles per step
JAM_VEHICLES = 0.125 * CELL_M  # per lane and cell
WAVE_RATIO = 0.18  # speed of a queue's front, relative to free flow
CAPACITY_DROP = 0.1  # at the head of a queue
RAMP_SHARE = 0.07  # of the traffic leaves at each cell, and as much enters on average


def simulate_motorways(seed: int) -> RoadNetwork:
    """All days run side by side, because each starts on an empty road."""
    random = np.random.default_rng(seed)
    shape = (DAY_COUNT, ROAD_COUNT, CELL_COUNT)
    ramps = random.gamma(1.5, RAMP_SHARE / 1.5, shape[1:]) * random.lognormal(0, 0.06, shape)
    ramps[..., 0] = 1
    merging = np.minimum(2 * ramps, 1)  # a ramp's share of the room in a queue
    capacity = LANE_CAPACITY * random.uniform(0.88, 1.15, shape[1:])
    capacity = capacity * (1 - 0.12 * random.random((DAY_COUNT, 1, 1)) ** 5)  # weather
    onset = (
        np.where(random.random(shape) < 0.012, random.uniform(0.25, 0.85, shape), 2) * STEP_COUNT
    )
    clearance = onset + random.lognormal(np.log(1800 / STEP_S), 0.6, shape)
    incident_capacity = capacity * random.uniform(0.3, 0.8, shape)
    demand = _draw_demand(random)

    vehicles, variation = np.zeros(shape), np.zeros(shape)
    totals = np.zeros((2, DAY_S // INTERVAL_S, *shape))
    for step in range(STEP_COUNT):
        if step % 4 == 0:
            variation = 0.96 * variation + 0.04 * random.standard_normal(shape)
            limit = np.where((onset < step) & (step < clearance), incident_capacity, capacity)
            limit = limit * (1 + 0.07 * random.standard_normal(shape))
        room = WAVE_RATIO * np.maximum(JAM_VEHICLES - vehicles, 0)
        outflow = np.minimum(vehicles, limit * (1 - CAPACITY_DROP * (vehicles > 1.3 * capacity)))
        inflow = np.minimum(demand[step][..., None] * ramps * np.exp(variation), room * merging)
        outflow[..., :-1] = np.minimum(
            outflow[..., :-1], (room - inflow)[..., 1:] / (1 - RAMP_SHARE)
        )
        totals[:, step * STEP_S // INTERVAL_S] += outflow, vehicles
        vehicles += inflow - outflow
        vehicles[..., 1:] += (1 - RAMP_SHARE) * outflow[..., :-1]

    passed, present = totals[..., 1::2].swapaxes(1, 2).reshape(2, -1, ROAD_COUNT * CELL_COUNT // 2)
    count = passed.shape[1]
    noise = random.standard_normal((2, *passed.shape))
    lanes, free_speed = random.integers(2, 5, count), random.uniform(90, 120, count)
    flow = np.maximum(np.rint(lanes * passed + 0.8 * np.sqrt(lanes * passed) * noise[0]), 0)
    slowdown = 1 - 0.15 * (passed * STEP_S / INTERVAL_S / LANE_CAPACITY) ** 2
    speed = free_speed * slowdown * (passed + 0.1) / (present + 0.1)
    speed *= np.exp(noise[1] * (0.02 + 0.1 / np.sqrt(flow + 1) + 0.1 * (1 - speed / free_speed)))
    links = [
        Link(str(index - 1), str(index), 2 * CELL_M)
        for index in range(count)
        if index % (CELL_COUNT // 2)
    ]
    return RoadNetwork(
        parse_date("2024-04-01"),
        INTERVAL_S,
        {"flow": np.float32(flow), "speed": np.float32(speed)},
        links,
    )


def _draw_demand(random: np.random.Generator) -> Floats:
    """Return [step, day, road] in vehicles per lane and step. The first day is a Monday."""
    hours = np.linspace(0, 24, STEP_COUNT)[:, None, None]
    weekdays = np.arange(DAY_COUNT)[:, None] % 7
    daytime = np.exp(-(((hours - 14) / 7.5) ** 4)) * random.uniform(0.42, 0.58, ROAD_COUNT)
    peaks = sum(
        random.uniform(0.1, 0.5, ROAD_COUNT)
        * np.exp(-(((hours - random.normal(hour, 0.4, ROAD_COUNT)) / width) ** 2))
        * boost
        for hour, width, boost in ((7.6, 1.3, 1.25), (17, 1.6, 0.85))
    )
    weekend = np.exp(-(((hours - 14.5) / 5.5) ** 2)) * 0.62
    days = random.normal(1, 0.035, (DAY_COUNT, 1)) * random.normal(1, 0.03, (7, 1))[weekdays[:, 0]]
    demand: Floats = (0.05 + np.where(weekdays < 5, daytime + peaks, weekend)) * days
    return demand * LANE_CAPACITY
