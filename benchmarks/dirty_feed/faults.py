"""Seeded faults and road closures in recorded readings."""

from dataclasses import dataclass, field, replace
from typing import NamedTuple

import numpy as np

from splitcast.evaluation.dataset import Dataset
from splitcast.schema.readings import ReadingBlock
from splitcast.schema.time_grid import DAY_S, HOUR_S

SPIKE_FRACTION = 0.01
ERROR_CODES = (255, 999, 4095)  # half of the spikes; the others are SPIKE_FACTORS too high
SPIKE_FACTORS = (3, 10)
FAULTY_FRACTION = 0.05  # of the detectors at a time: half stuck at their last value, half at 0
FAULT_HOURS = (1, 12)
DELAYS_S = (120, 480)
CLOSURE_S = 2 * HOUR_S
CLOSED_DETECTORS = (3, 6)


class Episode(NamedTuple):
    site_id: str
    rows: range
    columns: list[int]


@dataclass(frozen=True)
class Scenario:
    sent: Dataset
    truth: Dataset
    faults: dict[str, np.ndarray]  # name -> [row, detector] mask
    wrong_hours: list[Episode]
    closures: list[Episode]
    is_late: bool = False
    is_screened: bool = True
    events: list[tuple[range, list[str]]] = field(default_factory=list)  # rows and detector ids

    def drop_faults(self):
        """Return the scenario in which the faulty readings are never sent."""
        is_faulty = np.any(list(self.faults.values()), axis=0)
        values = {name: np.where(is_faulty, np.nan, x) for name, x in self.sent.values.items()}
        return replace(self, sent=replace(self.sent, values=values), faults={}, wrong_hours=[])


class Sender:
    """Yields a site's readings as they arrive. A late reading has its own delay."""

    def __init__(self, dataset, site_id, is_late):
        generator = np.random.default_rng([dataset.parameters.seed, *site_id.encode()])
        delays_s = generator.uniform(*DELAYS_S, dataset.target_values.shape) * is_late
        self._delays = np.ceil(delays_s / dataset.parameters.interval_s).astype(np.int8)
        self._dataset, self._row, self._max_delay = dataset, 0, int(self._delays.max())

    def advance_to(self, origin_row):
        """Return what arrives between the previous origin and the start of origin_row."""
        start = max(self._row - self._max_delay, 0)
        arrivals = np.arange(start, origin_row)[:, None] + self._delays[start:origin_row]
        is_new = (self._row <= arrivals) & (arrivals < origin_row)
        block, self._row = self._dataset.get_block(start, origin_row), origin_row
        values = {name: np.where(is_new, array, np.nan) for name, array in block.values.items()}
        return ReadingBlock(block.timestamps, block.detector_ids, values)


def create_corrupt_hour(manifest, dataset, scored_rows):
    """Each site sends vehicles per hour for one hour of the first scored day."""
    generator = np.random.default_rng(manifest.parameters.seed)
    first_day = scored_rows[: DAY_S // dataset.parameters.interval_s]
    hours = [
        Episode(site_id, _draw_rows(generator, dataset, first_day, HOUR_S), columns)
        for site_id, columns in get_site_columns(manifest, dataset).items()
    ]
    sent = copy_dataset(dataset)
    return Scenario(sent, dataset, {"wrong unit": _scale_hours(sent, hours)}, hours, [])


def create_dirty_feed(manifest, dataset, scored_rows):
    """Every site has one closure among scored_rows, and one of its weekly hours in a wrong unit."""
    generator = np.random.default_rng(manifest.parameters.seed)
    hour_rows = HOUR_S // dataset.parameters.interval_s
    truth, closures, hours = copy_dataset(dataset), [], []
    for site_id, columns in get_site_columns(manifest, dataset).items():
        closed_rows = range(0)
        if road := _find_busy_road(manifest, dataset, columns):
            closed_rows = _draw_rows(generator, dataset, scored_rows, CLOSURE_S, road)
            closures.append(Episode(site_id, closed_rows, road))
            _stop_traffic(truth, np.ix_(closed_rows, road))
        while True:
            rows = _draw_rows(generator, dataset, scored_rows, HOUR_S)
            if (
                rows.stop + hour_rows < closed_rows.start
                or rows.start > closed_rows.stop + hour_rows
            ):
                break
        week_rows = 7 * 24 * hour_rows
        for start in range(rows.start % week_rows, dataset.row_count - hour_rows, week_rows):
            hours.append(Episode(site_id, range(start, start + hour_rows), columns))

    sent = copy_dataset(truth)
    flows, faults = sent.target_values, {}
    is_present = np.isfinite(flows)
    faults["stuck"], faults["dead"] = np.zeros((2, *flows.shape), np.bool_)
    for column in range(flows.shape[1]):
        mean_gap = np.mean(FAULT_HOURS) * hour_rows * (1 / FAULTY_FRACTION - 1)
        row = 0
        while (start := row + int(generator.exponential(mean_gap)) + 1) < len(flows):
            row = start + int(generator.uniform(*FAULT_HOURS) * hour_rows)
            earlier = np.flatnonzero(is_present[:start, column])
            name = "stuck" if generator.random() < 0.5 and len(earlier) else "dead"
            faults[name][start:row, column] = is_present[start:row, column]
            if name == "stuck":
                for values in sent.values.values():
                    values[faults[name][:, column] & (np.arange(len(flows)) >= start), column] = (
                        values[earlier[-1], column]
                    )
    _stop_traffic(sent, faults["dead"])
    is_spike = is_present & (generator.random(flows.shape) < SPIKE_FRACTION)
    is_code = is_spike & (generator.random(flows.shape) < 0.5)
    faults["error code"], faults["multiple"] = is_code, is_spike & ~is_code & (flows > 0)
    flows[is_code] = generator.choice(ERROR_CODES, is_code.sum())
    flows[faults["multiple"]] *= generator.uniform(*SPIKE_FACTORS, faults["multiple"].sum())
    faults["wrong unit"] = _scale_hours(sent, hours)
    return Scenario(sent, truth, faults, hours, closures, is_late=True)


def copy_dataset(dataset):
    return replace(dataset, values={name: array.copy() for name, array in dataset.values.items()})


def get_site_columns(manifest, dataset):
    columns = {name: column for column, name in enumerate(dataset.detector_ids)}
    return {key: [columns[name] for name in site.detectors] for key, site in manifest.sites.items()}


def _stop_traffic(dataset, selection):
    for quantity, values in dataset.values.items():
        values[selection] = np.nan if quantity == "speed" else 0


def _scale_hours(dataset, hours):
    is_wrong = np.zeros(dataset.target_values.shape, np.bool_)
    for episode in hours:
        is_wrong[np.ix_(episode.rows, episode.columns)] = True
    dataset.target_values[is_wrong] *= HOUR_S / dataset.parameters.interval_s
    return is_wrong & np.isfinite(dataset.target_values)


def _draw_rows(generator, dataset, rows, duration_s, busy_columns=None):
    """Return a span with readings from before it until an hour after it; busy, if so requested."""
    hour_rows = HOUR_S // dataset.parameters.interval_s
    length = duration_s // dataset.parameters.interval_s
    values = dataset.target_values[:, busy_columns or slice(None)]
    threshold = np.nanmean(values[rows]) if busy_columns else 0
    for start in generator.permutation(rows[: -length - 2 * hour_rows]).tolist():
        span = values[start - hour_rows // 4 : start + length + 3 * hour_rows // 4]
        if np.isfinite(span).mean(axis=1).min() > 0.8 and np.nanmean(span) >= threshold:
            return range(start, start + length)
    raise ValueError(f"rows {rows} have no complete span of {duration_s} s")


def _find_busy_road(manifest, dataset, columns):
    """Return the columns of the site's busiest chain of linked detectors, or []."""
    own = {dataset.detector_ids[column]: column for column in columns}
    links = [link for link in manifest.links if {link.from_detector, link.to_detector} <= {*own}]
    successors = {own[link.from_detector]: own[link.to_detector] for link in links}
    roads = [[column] for column in columns]
    for road in roads:
        while len(road) < CLOSED_DETECTORS[1] and successors.get(road[-1], road[0]) not in road:
            road.append(successors[road[-1]])
    means = np.nanmean(dataset.target_values, axis=0)
    roads = [road for road in roads if len(road) >= CLOSED_DETECTORS[0]]
    return max(roads, key=lambda road: means[road].sum(), default=[])
