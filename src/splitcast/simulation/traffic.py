"""Seeded synthetic traffic counts and speeds.

Demand enters the road at every detector, with a daily and weekly cycle and slow random variation,
and travels downstream at free-flow speed. An incident cuts the capacity at one detector: the flow
downstream drops, a queue spreads upstream as a kinematic wave, and then discharges above demand.
Counts are Poisson samples of the resulting flow. Speeds fall only in a queue.

Every random quantity is a hash of (seed, detector, time), so any site and time range can be
generated alone and agrees with the others, across site boundaries too.
"""

from collections.abc import Iterable, Iterator
from typing import Any, NamedTuple

import numpy as np
import xxhash
from numpy.typing import NDArray

from splitcast.region.manifest import Manifest
from splitcast.schema.readings import ReadingBlock
from splitcast.schema.time_grid import DAY_S, HOUR_S, SATURDAY, TimeGrid

TRIP_LINK_COUNT = 4  # links that a vehicle drives, and the reach of an incident
FREE_FLOW_SPEED_M_PER_S = 25.0
QUEUE_WAVE_SPEED_M_PER_S = 4.0
QUEUE_SPEED_EXPONENT = 1.3  # a loss of 70% of the capacity leaves 21% of the speed
SPEED_VARIATION = 0.15  # the relative range between detectors, and again between intervals
VARIATIONS = ((1200, 0.5), (4 * HOUR_S, 0.5))  # (knot spacing in seconds, relative range)
INCIDENTS_PER_DETECTOR_DAY = 0.04
DISCHARGE_DURATION_RATIO = 2.0
DEMAND_RAMP_S = 900
MISSING_FRACTION = 0.01
OUTAGE_FRACTION = 0.003  # of detector-hours
STUCK_FRACTION = 0.003  # of detector-hours
LATE_FRACTION = 0.05
MAX_LATE_S = 480

Values = NDArray[np.float64]
Successors = dict[str, tuple[str, float]]  # detector_id -> (next detector_id, distance in meters)


class Incident(NamedTuple):
    detector_id: str
    start: int
    duration_s: int
    capacity_loss: float  # the fraction by which the flow drops


class DemandDrop(NamedTuple):
    """Fewer trips on every road, as in snow."""

    start: int
    duration_s: int
    fraction: float


class _LocalIncident(NamedTuple):
    """An incident as it arrives at the detector of `column`."""

    column: int
    cause: int  # 0 at that detector, up to TRIP_LINK_COUNT upstream, and above that downstream
    start: float
    duration_s: float
    capacity_loss: float


class SiteTraffic:
    """Generates one site's readings and their arrival times, for any time range."""

    def __init__(
        self,
        manifest: Manifest,
        site_id: str,
        incidents: Iterable[Incident] = (),
        demand_drops: Iterable[DemandDrop] = (),
    ) -> None:
        """`incidents` occur in addition to the random ones."""
        self.detector_ids = manifest.sites[site_id].detectors
        self._demand_drops = list(demand_drops)
        self._seed = manifest.parameters.seed
        self._grid = TimeGrid(manifest.parameters)
        links = sorted(manifest.links, key=lambda link: (link.from_detector, link.to_detector))
        upstream = {link.to_detector: (link.from_detector, link.distance_m) for link in links}
        downstream = {link.from_detector: (link.to_detector, link.distance_m) for link in links}
        trips = [list(_follow_road(key, upstream)) for key in self.detector_ids]
        self._keys = self._hash_ids([[key] for key in self.detector_ids])[:, 0]  # [D]
        self._source_keys = self._hash_ids([[key for key, _ in trip] for trip in trips])  # [D, S]
        trip_distances = np.array([[distance for _, distance in trip] for trip in trips])
        self._travel_times = trip_distances / FREE_FLOW_SPEED_M_PER_S
        queues = [list(_follow_road(key, downstream))[1:] for key in self.detector_ids]
        queue_keys = self._hash_ids([[key for key, _ in queue] for queue in queues])
        queue_distances = np.array([[distance for _, distance in queue] for queue in queues])
        self._incident_keys = np.hstack([self._source_keys, queue_keys])
        self._incident_delays = np.hstack(
            [self._travel_times, queue_distances / QUEUE_WAVE_SPEED_M_PER_S]
        )
        self._scripted_incidents = [  # ((column, cause), the incident as it arrives there)
            (index, incident._replace(start=incident.start + self._incident_delays[index]))
            for incident in incidents
            for index in zip(
                *np.nonzero(self._incident_keys == self._hash_ids([[incident.detector_id]])),
                strict=True,
            )
        ]

    def generate_readings(self, start: int, end: int) -> ReadingBlock:
        """Return the intervals that start in [start, end)."""
        hours = np.arange(start // HOUR_S, max(end - 1, start) // HOUR_S + 1)
        offsets = np.arange(0, HOUR_S, self._grid.interval_s)
        timestamps = (hours[:, None] * HOUR_S + offsets).ravel()
        flow = self._compute_demand(hours, timestamps) * self._grid.interval_s / 60
        for column, _, onset, duration_s, capacity_loss in self._list_incidents(timestamps):
            _apply_incident(flow[:, column], timestamps, onset, duration_s, capacity_loss)
        for drop in self._demand_drops:
            if timestamps[0] - drop.duration_s < drop.start <= timestamps[-1]:
                knots = [0, DEMAND_RAMP_S, drop.duration_s - DEMAND_RAMP_S, drop.duration_s]
                depths = np.interp(timestamps - drop.start, knots, [0, 1, 1, 0])
                flow *= 1 - drop.fraction * depths[:, None]
        hourly_flow = flow.reshape(len(hours), len(offsets), -1)
        counts = np.concatenate(list(map(self._sample_hour, hours.tolist(), hourly_flow)))
        selected = (start <= timestamps) & (timestamps < end)
        return ReadingBlock(timestamps[selected], self.detector_ids, {"flow": counts[selected]})

    def generate_speeds(self, timestamps: NDArray[np.int64]) -> NDArray[np.float32]:
        """Return whole km/h, [time, detector], for ascending `timestamps`."""
        speeds = np.full((len(timestamps), len(self._keys)), 3.6 * FREE_FLOW_SPEED_M_PER_S)
        speeds *= 1 + SPEED_VARIATION * _draw_uniform(self._keys, 0, "free_flow")
        speeds *= 1 + SPEED_VARIATION * _draw_uniform(self._keys, timestamps[:, None], "speed")
        for column, cause, start, duration_s, capacity_loss in self._list_incidents(timestamps):
            if not 0 < cause <= TRIP_LINK_COUNT:  # the road after an incident flows freely
                blocked, cleared = np.searchsorted(timestamps, [start, start + duration_s])
                speeds[blocked:cleared, column] *= (1 - capacity_loss) ** QUEUE_SPEED_EXPONENT
        return speeds.round().astype(np.float32)

    def get_arrival_times(self, timestamps: NDArray[np.int64]) -> Values:
        """Return when a live feed delivers each reading, [time, detector]."""
        draws = _draw_uniform(self._keys, timestamps[:, None], "lateness") / LATE_FRACTION
        delays: Values = np.where(draws < 1, draws * MAX_LATE_S, 0)
        return delays + timestamps[:, None] + self._grid.interval_s

    def _hash_ids(self, rows: list[list[str]]) -> NDArray[np.uint64]:
        names = [[f"{self._seed}:{key}".encode() for key in row] for row in rows]
        return np.array([list(map(xxhash.xxh3_64_intdigest, row)) for row in names], np.uint64)

    def _compute_demand(self, hours: NDArray[np.int64], timestamps: NDArray[np.int64]) -> Values:
        """Return vehicles per minute [time, D], interpolated between quarter hours."""
        knots = np.arange(hours[0] * HOUR_S, (hours[-1] + 1) * HOUR_S + 1, 900)
        keys = self._source_keys
        departures = knots[:, None, None] - self._travel_times  # [knot, D, S]
        demand = (2 + 14 * _draw_uniform(keys, 0, "volume") ** 2) * np.ones_like(departures)
        for spacing_s, relative_range in VARIATIONS:
            index, fraction = np.divmod(departures / spacing_s, 1)
            before, after = (_draw_uniform(keys, index + i, f"demand{spacing_s}") for i in (0, 1))
            demand *= 1 + relative_range * (before + fraction * (after - before) - 0.5)

        day, second = np.divmod(self._grid.convert_to_local(knots), DAY_S)
        hour = (second / HOUR_S)[:, None, None]
        morning_share = _draw_uniform(keys, 0, "direction")
        peaks = morning_share * np.exp(-(((hour - 7.8) / 1.3) ** 2))
        peaks += (1 - morning_share) * np.exp(-(((hour - 17.2) / 1.7) ** 2))
        is_workday = (self._grid.get_weekdays(day) < SATURDAY)[:, None, None]
        demand *= 0.05 + 0.6 * np.exp(-(((hour - 13.5) / 7) ** 4)) + 0.9 * peaks * is_workday
        day_factor = 0.94 + 0.12 * _draw_uniform(self._hash_ids([[""]]), day[:, None], "day")
        total = demand.sum(axis=2) * day_factor

        index, remainder = np.divmod(timestamps - knots[0], 900)
        flow: Values = total[index] + (remainder / 900)[:, None] * np.diff(total, axis=0)[index]
        return flow

    def _list_incidents(self, timestamps: NDArray[np.int64]) -> Iterator[_LocalIncident]:
        if not len(timestamps):
            return
        days = np.arange(timestamps[0] // DAY_S - 1, timestamps[-1] // DAY_S + 1)[:, None, None]
        occurrence, onset, length, severity = (
            _draw_uniform(self._incident_keys, days, name)
            for name in ("occurrence", "onset", "length", "severity")
        )
        starts = (days + onset) * DAY_S + self._incident_delays
        for index in zip(*np.nonzero(occurrence < INCIDENTS_PER_DETECTOR_DAY), strict=True):
            duration_s, capacity_loss = 900 + 3600 * length[index], 0.3 + 0.5 * severity[index]
            yield _LocalIncident(index[1], index[2], starts[index], duration_s, capacity_loss)
        for (column, cause), (_, start, duration_s, capacity_loss) in self._scripted_incidents:
            if timestamps[0] - DAY_S < start <= timestamps[-1]:
                yield _LocalIncident(column, cause, start, duration_s, capacity_loss)

    def _sample_hour(self, hour: int, flow: Values) -> NDArray[np.float32]:
        generator = np.random.default_rng([int(self._keys[0]), hour])
        faults = generator.random(flow.shape[1])
        is_missing = generator.random(flow.shape) < MISSING_FRACTION
        counts = generator.poisson(flow).astype(np.float32)
        is_stuck = faults > 1 - STUCK_FRACTION
        counts[:, is_stuck] = counts[0, is_stuck]
        counts[is_missing | (faults < OUTAGE_FRACTION)] = np.nan
        return counts


def generate_site_readings(manifest: Manifest, site_id: str, start: int, end: int) -> ReadingBlock:
    return SiteTraffic(manifest, site_id).generate_readings(start, end)


def _apply_incident(
    flow: Values, timestamps: NDArray[np.int64], start: float, duration_s: float, loss: float
) -> None:
    ends = start + duration_s * np.array([0, 1, 1 + DISCHARGE_DURATION_RATIO])
    blocked, cleared, discharged = np.searchsorted(timestamps, ends)
    flow[blocked:cleared] *= 1 - loss
    flow[cleared:discharged] *= 1 + loss / DISCHARGE_DURATION_RATIO


def _follow_road(detector_id: str, successors: Successors) -> Iterator[tuple[str, float]]:
    """Yield `detector_id` and the next TRIP_LINK_COUNT points, with their distances from it."""
    distance_m = 0.0
    visited = set()
    for _ in range(TRIP_LINK_COUNT + 1):
        yield detector_id, distance_m
        visited.add(detector_id)
        next_id, link_m = successors.get(detector_id, (detector_id, 1000.0))
        detector_id = f"{detector_id}+" if next_id in visited else next_id  # unmonitored road
        distance_m += link_m


def _draw_uniform(keys: NDArray[np.uint64], counters: NDArray[Any] | int, stream: str) -> Values:
    """Hash broadcast `keys` and `counters` to [0, 1) with the SplitMix64 finalizer."""
    increments = np.atleast_1d(counters).astype(np.uint64) * np.uint64(0x9E3779B97F4A7C15)
    state = (keys ^ np.uint64(xxhash.xxh3_64_intdigest(stream.encode()))) + increments
    state = (state ^ state >> 30) * np.uint64(0xBF58476D1CE4E5B9)
    state = (state ^ state >> 27) * np.uint64(0x94D049BB133111EB)
    values: Values = (state >> 11) / 2.0**53
    return values
