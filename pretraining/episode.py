"""A small invented region, cut from a road network, and the batches that it yields."""

from dataclasses import dataclass, replace
from itertools import chain, islice
from typing import NamedTuple

import numpy as np

from pretraining import augmentation
from pretraining.augmentation import draw_log_uniform
from pretraining.disruptions import (
    add_disruptions,
    add_queue,
    draw_dead_cells,
    hide_dead_detectors,
)
from pretraining.networks import RoadNetwork
from pretraining.pooling import RegionPooling
from splitcast.history.congestion import CONGESTED_RATIO, compute_free_flow_speeds
from splitcast.model import correlations
from splitcast.model.config import ModelConfig
from splitcast.model.disclosure import Pooling
from splitcast.model.features import Inputs, build_inputs
from splitcast.model.network import LIVE_CHANNEL_COUNT, Pairs, Weights, encode_groups
from splitcast.model.road_graph import (
    build_adjacency,
    compute_closeness,
    iterate_nearest,
    order_detectors,
    partition_detectors,
    select_links,
)
from splitcast.model.window import TRAINING_LAGS, Levels, Window, read_window
from splitcast.protocol.batch_schedule import WINDOW_DAYS
from splitcast.schema.arrays import Floats, Integers, average_present
from splitcast.schema.quantities import Quantity
from splitcast.schema.region_parameters import RegionParameters
from splitcast.schema.time_grid import DAY_S, HOUR_S, TimeGrid

SITE_SHAPES = ((4, 32), (4, 32), (3, 46), (3, 46), (2, 64), (8, 16), (16, 6), (24, 3))
MAX_DAYS = 63
CORRELATION_ROW_COUNT = 384
MAX_QUEUE_DETECTOR_COUNT = 16


@dataclass(frozen=True)
class Conditions:
    """The probabilities of a site's handicaps."""

    is_augmented: bool = True
    short_history: float = 0.25
    max_short_history_s: int = 14 * DAY_S
    outage: float = 0.12
    late: float = 0.08
    isolated: float = 0.2
    garbage: float = 0.01
    faulty: float = 0.5  # of the episodes: detectors are dead for days, and more feeds are late
    faulty_late: float = 0.45  # replaces `late` in those
    queue: float = 0.05  # of the rows of speeds


class Example(NamedTuple):
    """All that the loss reads of some rows. Its shapes do not depend on the drawn detectors."""

    features: Floats  # this and the next 6 are those of `Inputs`
    day_features: Floats
    day_values: Floats
    day_priors: Floats
    bases: Floats
    targets: Floats
    is_congested: Floats
    label_weights: Floats  # [B, 3, D] of an error in deviations; 0 without a label
    has_speed: Floats  # [B, 3, D] the label is a speed
    live_weights: Floats  # this and the next are those of `Pooling`
    expectations: Floats
    garbage: Floats  # [B, LIVE_CHANNEL_COUNT, S] replaces the live channels where it is nonzero
    is_linked: Floats  # [P, B, S] the site receives the slot
    own: Floats  # this and the next are those of `Pairs`
    slots: Floats
    roads: Floats  # `own` without correlations


class Episode:
    """Sites of equal size, each of which is one block of the network. A `ReadingSource`."""

    def __init__(
        self,
        random: np.random.Generator,
        network: RoadNetwork,
        target: Quantity,
        weights: Weights,
        conditions: Conditions,
        shape: tuple[int, int] | None = None,
    ) -> None:
        self._random, self.target, self._conditions = random, target, conditions
        self.site_count, self._site_size = shape or SITE_SHAPES[random.integers(len(SITE_SHAPES))]
        names, groups = self._assign_sites(network)
        self._load_values(network, names)
        self._hide_dead_spans(groups)
        self._columns = {name: column for column, name in enumerate(names)}
        links = select_links(network.links, names)
        self._upstream = build_adjacency(links, downstream=False, upstream=True)
        sites = {name: column // self._site_size for name, column in self._columns.items()}
        self._boundary_names = [
            link.to_detector
            for link in links
            if sites[link.from_detector] != sites[link.to_detector]
        ]
        self._pooling = RegionPooling(names, groups, self._site_size, links)
        self._slot_sites = np.array([group[0] // self._site_size for group in groups])
        empty_count = len(names) // ModelConfig().group_size - len(groups)
        self._slot_sites = np.pad(self._slot_sites, (0, empty_count))
        long_history_s = random.choice([28, 1000, 1000]) * DAY_S
        self._history_s = np.array(
            [
                draw_log_uniform(random, HOUR_S, conditions.max_short_history_s)
                if random.random() < conditions.short_history
                else long_history_s
                for _ in range(self.site_count)
            ]
        )
        self.pairs, self.road_pairs = self._measure_pairs(network, names, groups, weights)

    def has_quantity(self, quantity: Quantity) -> bool:
        """Few networks have covariates, so they would only tell the weights which one this is."""
        return False

    def read_means(self, end_times: Integers, quantity: Quantity | None = None) -> Floats:
        return self._read_visible(self._bin_means, end_times, 0)

    def read_hour_means(self, end_times: Integers, quantity: Quantity) -> Floats:
        return self._read_visible(self._hour_means, end_times, HOUR_S // 2)

    def _read_visible(self, values: Floats, end_times: Integers, span_s: int) -> Floats:
        """The first axis of `end_times` is the row of the batch that is being drawn."""
        rows = (end_times - self._start) // self.grid.interval_s - 1
        means = values.take(np.where(rows >= 0, rows, -1), axis=0)
        ages_s = self._origins[:, None, None] - end_times.reshape(len(end_times), -1, 1)
        newest_s, oldest_s = self._visible_s
        is_hidden = (ages_s + span_s > oldest_s) | ((ages_s >= 0) & (ages_s < newest_s))
        means.reshape(-1, self._site_size)[is_hidden.ravel()] = np.nan
        return means

    def draw_inputs(self, row_count: int, lags: Integers, has_faults: bool = True) -> Inputs:
        random, conditions, grid = self._random, self._conditions, self.grid
        positions = random.random(row_count) ** 0.6 * len(self.origin_rows)
        rows = self.origin_rows[positions.astype(int)]
        self._origins = self._start + rows * grid.interval_s
        is_augmented = has_faults and conditions.is_augmented
        shape = (row_count, 1, self.site_count)
        draws = random.random(shape) + (not has_faults)
        queues = self._draw_queues(row_count) if is_augmented and self.target == "speed" else {}
        for row, distances_m in queues.items():
            if random.random() < 0.5:  # it grows into sites whose feeds are down
                by_site = distances_m.reshape(self.site_count, -1).min(axis=1)
                draws[row, 0, np.isfinite(by_site) & (by_site > 0)] = 0
        history_s = self._history_s * random.uniform(0.6, 1.4, shape)
        outage_s = np.exp(random.uniform(np.log(1200), np.log(30 * HOUR_S), shape))
        outage_s = np.minimum(outage_s, history_s * random.uniform(0.2, 0.85, shape))
        late_s = random.choice([1, 2, 3], shape, p=[0.45, 0.43, 0.12]) * grid.bin_s
        late_s = np.minimum(late_s, max(grid.bin_s, 900))
        hidden_s = np.select(
            [draws < conditions.outage, draws < conditions.outage + self._late_fraction],
            [outage_s, late_s],
        )
        self._visible_s = hidden_s, history_s
        window = read_window(self, self.target, self._origins, lags)
        if is_augmented:  # a dead detector has labels here, but not for the correlations
            window.labels[:] = self._labels[
                rows[:, None] + grid.label_ends_s // grid.interval_s - 1
            ]
            add_disruptions(random, window, self.site_count)
            for row, distances_m in queues.items():
                add_queue(random, window, row, distances_m)
            hide_dead_detectors(random, window, self._history_s)
        inputs = build_inputs(window, self._estimate_levels(window), self.site_count)
        is_copy = self._is_copy[rows[:, None] + grid.label_rows[0]]
        is_known = (window.today >= 0).any(axis=1) | inputs.day_priors.any(axis=1)
        return replace(
            inputs,
            has_label=inputs.has_label & ~is_copy & is_known[:, None],
            # A new site has only an estimate of the free-flow speed, which is too low in a jam.
            is_congested=window.labels < CONGESTED_RATIO * self._highs,
        )

    def draw_rows(self, row_count: int, lags: Integers) -> Inputs:
        """Draw at most 4 rows at once, or one if a new site estimates its levels from them."""
        count = 1 if (self._history_s < DAY_S).any() else min(row_count, 4)
        parts = [self.draw_inputs(count, lags) for _ in range(row_count // count)]
        names = Inputs.__slots__
        return Inputs(*(np.concatenate([getattr(item, name) for item in parts]) for name in names))

    def build_example(self, inputs: Inputs) -> Example:
        random, row_count = self._random, len(inputs.features)
        sites = np.arange(self.site_count)[:, None, None]
        is_linked = random.random((self.site_count, row_count, self.site_count)) > 0.04
        is_linked &= random.random((self.site_count, row_count, 1)) > self._conditions.isolated
        is_garbage = random.random((row_count, 1, self.site_count)) < self._conditions.garbage
        pooling = self._compute_pooling(inputs)
        garbage = random.uniform(1.2, 2, (row_count, LIVE_CHANNEL_COUNT, len(self._slot_sites)))
        garbage *= random.choice([-1, 1], (row_count, 1, 1)) * is_garbage[:, :, self._slot_sites]
        arrays = (
            inputs.features,
            inputs.day_features,
            inputs.day_values,
            inputs.day_priors,
            inputs.bases,
            inputs.targets,
            inputs.is_congested,
            inputs.has_label * inputs.unit / self.error_scale,
            inputs.has_label & (self.target == "speed"),
            *pooling,
            garbage * pooling.expectations.any(axis=1, keepdims=True),
            is_linked[:, :, self._slot_sites] & (self._slot_sites != sites),
            *self.pairs,
            self.road_pairs.own,
        )
        return Example(*(item.astype(np.float32, copy=False) for item in arrays))

    def _draw_queues(self, row_count: int) -> dict[int, Floats]:
        """Return for some rows each detector's distance upstream of a queue's head, or infinity."""
        random, queues = self._random, {}
        for row in np.flatnonzero(random.random(row_count) < self._conditions.queue):
            heads = (random.random() < 0.6 and self._boundary_names) or list(self._columns)
            reached = iterate_nearest(self._upstream, [heads[random.integers(len(heads))]])
            queues[row] = np.full(len(self._columns), np.inf)
            for name, distance_m in islice(reached, MAX_QUEUE_DETECTOR_COUNT):
                queues[row][self._columns[name]] = distance_m
        return queues

    def _hide_dead_spans(self, groups: list[list[int]]) -> None:
        conditions, self._labels = self._conditions, self._bin_means
        is_faulty = conditions.is_augmented and self._random.random() < conditions.faulty
        self._late_fraction = conditions.faulty_late if is_faulty else conditions.late
        if is_faulty:
            is_dead = draw_dead_cells(
                self._random, self._labels.shape, groups, self.grid.interval_s
            )
            self._bin_means, self._hour_means = (
                np.where(is_dead, np.float32("nan"), means)
                for means in (self._bin_means, self._hour_means)
            )

    def _compute_pooling(self, inputs: Inputs) -> Pooling:
        """Add empty slots, so that all episodes of one site shape have the same number."""
        pooling = self._pooling.compute_pooling(inputs, self.means)
        widths = (0, 0), (0, 0), (0, len(self._slot_sites) - pooling.expectations.shape[2])
        return Pooling(*(np.pad(item.astype(np.float32), widths) for item in pooling))

    def _encode_slots(self, weights: Weights, inputs: Inputs) -> Floats:
        pooling = self._compute_pooling(inputs)
        live = encode_groups(weights, inputs.features, pooling.live_weights)
        return np.concatenate([live, pooling.expectations], 1).transpose(0, 2, 1)

    def _assign_sites(self, network: RoadNetwork) -> tuple[list[str], list[list[int]]]:
        """Return the detectors in order of site and group, and the groups as indices into them."""
        random, size = self._random, self._site_size
        shuffled = random.permutation(network.values[self.target].shape[1]).astype(str).tolist()
        names = order_detectors(shuffled, network.links)[: self.site_count * size]
        if random.random() < 0.7:  # interleaved ownership
            stretches = partition_detectors(names, network.links, 3)
            names = [name for i in random.permutation(len(stretches)) for name in stretches[i]]
        groups = [
            group
            for start in range(0, len(names), size)
            for group in partition_detectors(names[start : start + size], network.links, 3)
        ]
        indices = {name: index for index, name in enumerate(chain(*groups))}
        return list(indices), [[indices[name] for name in group] for group in groups]

    def _load_values(self, network: RoadNetwork, names: list[str]) -> None:
        random, target, interval_s = self._random, self.target, network.interval_s
        day_rows, is_augmented = DAY_S // interval_s, self._conditions.is_augmented
        first_day = random.integers(max(len(network.values[target]) // day_rows - MAX_DAYS, 0) + 1)
        span = slice(first_day * day_rows, (first_day + MAX_DAYS) * day_rows)
        self._start = network.start + first_day * DAY_S
        values = network.values[target][span].take(list(map(int, names)), axis=1)
        is_copy = augmentation.find_copies(values, interval_s) & (target == "flow")
        holidays = network.holidays if random.random() < 0.4 else ()
        if is_augmented:
            order = augmentation.reorder_rows(random, self._start, len(is_copy), interval_s)
            values, is_copy = values[order], is_copy[order]
            merged_s = int(random.choice([600, 900, 900, 900, 900, 1800, 3600]))
            merged_fraction = 0.25 if target == "flow" else 0.1
            if random.random() < merged_fraction and merged_s % interval_s == 0:
                factor, interval_s = merged_s // interval_s, merged_s
                values = augmentation.merge_intervals(values, factor) * (
                    factor if target == "flow" else 1
                )
                is_copy = is_copy.reshape(-1, factor, len(names)).any(axis=1)
            if target == "flow":
                if random.random() < 0.3:
                    augmentation.add_timetable(random, values, interval_s)
                values = augmentation.vary_volume(random, values)
                if random.random() < 0.4:
                    roads = partition_detectors(names, network.links, int(random.integers(3, 7)))
                    columns = [list(map(names.index, road)) for road in roads]
                    augmentation.add_events(random, values, columns, interval_s)
            elif target == "speed":
                values = augmentation.vary_speeds(random, values)
            augmentation.add_gaps(random, values, interval_s)
        self.grid = TimeGrid(
            RegionParameters(
                region_id="", seed=0, created_at=0, interval_s=interval_s, holidays=holidays
            )
        )
        self._is_copy, is_missing = is_copy, np.isnan(values)
        self._bin_means = means = _compute_trailing_means(values, self.grid.rows_per_bin)
        self._hour_means = _compute_trailing_means(values, HOUR_S // interval_s)
        mean = np.nanmean(means[::7])
        self.means = np.fmax(
            np.nansum(means[::7], 0) / ((~is_missing[::7]).sum(0) + 1), 0.02 * mean
        )
        self.means = self.means.astype(np.float32)
        self._highs = np.fmax(compute_free_flow_speeds(means[::7]), self.means)
        lag = max(1800 // interval_s, 1)
        self.error_scale = float(np.nanmean(np.abs(means[lag::7] - means[:-lag:7])))
        has_readings = ~is_missing[2:].all(axis=1)[: -2 * HOUR_S // interval_s - 4]
        self.origin_rows = np.flatnonzero(has_readings)

    def _estimate_levels(self, window: Window) -> Levels:
        """A site with under a day of history knows its levels only from today's readings."""
        seen = window.today.reshape(-1, window.today.shape[2])
        is_new = (self._history_s < DAY_S).repeat(self._site_size)
        return Levels(
            *(
                np.where(is_new & (estimate > 0.02 * known), estimate, known)
                for known, estimate in (
                    (self.means, average_present(seen)),
                    (self._highs, np.fmax.reduce(seen)),
                )
            )
        )

    def _measure_pairs(
        self, network: RoadNetwork, names: list[str], groups: list[list[int]], weights: Weights
    ) -> tuple[Pairs, Pairs]:
        """Return the pairs with the measured correlations, and those of the roads alone."""
        size, site_count = self._site_size, self.site_count
        slots = {names[index]: size + slot for slot, group in enumerate(groups) for index in group}
        links = select_links(network.links, names)
        if self._conditions.is_augmented and self._random.random() < 0.1:
            links = []
        closeness = compute_closeness(links, names, size, slots, len(self._slot_sites))

        # A site samples its whole window, so a short history has readings in only some rows.
        windows_s = np.minimum(WINDOW_DAYS, 56)[:, None] * DAY_S
        coverage = np.minimum(self._history_s / windows_s, 1).mean(axis=0)
        sums = 0
        for _ in range(CORRELATION_ROW_COUNT // 4):
            inputs = self.draw_inputs(4, TRAINING_LAGS[:14], has_faults=False)
            is_known = np.float32(self._random.random((4, 1, 1)) < coverage)
            receivers, own = correlations.get_detector_signals(inputs, self.means)
            others = correlations.get_slot_signals(self._encode_slots(weights, inputs))
            sums += correlations.sum_products(
                receivers * is_known.repeat(size, axis=2),
                own * is_known.repeat(size, axis=2),
                others * is_known[:, :, self._slot_sites],
                site_count,
            )
        return tuple(correlations.build_pairs(closeness, item) for item in (sums, 0 * sums))


def _compute_trailing_means(values: Floats, row_count: int) -> Floats:
    """A mean needs half of its rows. An extra last row of NaN stands for any time outside."""
    totals, counts = np.zeros((2, len(values) + row_count, values.shape[1]), np.float32)
    known, is_known = np.nan_to_num(values), np.isfinite(values)
    for shift in range(row_count):
        totals[shift : shift + len(values)] += known
        counts[shift : shift + len(values)] += is_known
    counts[2 * counts < row_count] = counts[len(values) :] = np.nan
    return (totals / counts)[: len(values) + 1]
