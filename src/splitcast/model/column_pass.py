"""Moves the forecasts of the detectors whose readings are deferred, until their blocks' next pass.

Every detector of a block attends to all others, so an exact forecast costs the whole block. The
column pass instead runs the pretrained network once on the changed detectors of all blocks, with
and without their deferred readings. The difference is a correction of each one's own forecast.
journal/scattered-posts.md has its error.
"""

from collections import defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from typing import NamedTuple
from weakref import WeakKeyDictionary

import numpy as np

from splitcast.compiler.padding import WIDTH_STEP
from splitcast.compiler.shared_functions import compile_function
from splitcast.history.baselines import can_keep_past_results
from splitcast.history.column_view import BlockColumns, ColumnTimes, ColumnView
from splitcast.history.deferral import DeferredReadings
from splitcast.model import network
from splitcast.model.block_network import BlockInputs, run_trunk
from splitcast.model.features import build_inputs
from splitcast.model.network import Attention, MemberInputs
from splitcast.model.parameters import select_member
from splitcast.model.split_network import SplitNetwork
from splitcast.model.window import COVARIATE_LAGS, Levels, get_window_times, read_window
from splitcast.schema.arrays import Floats, Integers
from splitcast.schema.quantities import HORIZONS_MIN, Quantity
from splitcast.schema.time_grid import TimeGrid

# A detector costs about twice as much here as in its block's pass.
MAX_CHANGED_SHARE = 1 / 3
MAX_PASS_COLUMN_COUNT = 400  # which take about as long as 6 blocks
NETWORK_COLUMN_COUNT = 160  # per call, since the cost of attention is quadratic
_LAGS = np.arange(1, COVARIATE_LAGS[-1] + 1)


class _Columns(NamedTuple):
    """What a pass reads of one version of a block, by detector.

    In the history, each value of one detector lies on another page.
    """

    version: int
    table: Floats  # [D, value]: both `Levels` of each of `days`, then `ColumnTimes.read_table`
    days: list[Floats]  # by forecast quantity that the block has, from `_get_days`


@dataclass(slots=True)
class _Correction:
    """Of the forecasts from one `BlockInputs`."""

    version: int  # of the block, whose screened readings the inputs and `screened` represent
    change_counts: Integers | int  # those of `DeferredReadings` that `total` includes
    screened: Floats  # [quantity, D, horizon] for readings that were screened after the inputs
    total: Floats  # the same with the deferred ones; replaced, never changed
    columns: _Columns | None = None


class _Task(NamedTuple):
    inputs: BlockInputs
    correction: _Correction
    part: BlockColumns


class ColumnPass:
    """Owns the corrections, each of which ends with the inputs that it belongs to."""

    def __init__(self, site: SplitNetwork, previous: "ColumnPass | None") -> None:
        self._quantities = site.quantities
        self._trunk, self._member = select_member(site.pretrained, "trunk"), site.frozen_weights
        self._corrections: WeakKeyDictionary[BlockInputs, _Correction] = (
            previous._corrections if previous else WeakKeyDictionary()
        )

    def get_correction(self, inputs: BlockInputs | None) -> Floats | None:
        """Return [quantity, D, horizon]. It is the same object until it changes."""
        correction = inputs and self._corrections.get(inputs)
        return correction.total if correction else None

    def needs_block_pass(self, inputs: BlockInputs) -> bool:
        """Return whether the block has changed in a way that no correction should follow."""
        history, correction = inputs.reader.history, self._corrections.get(inputs)
        if history.version != (correction or inputs.reader).version:
            return True
        deferred = history.deferred
        if deferred is None or (correction and deferred.change_counts is correction.change_counts):
            return False
        is_changed = deferred.change_counts != (correction.change_counts if correction else 0)
        return bool(np.count_nonzero(is_changed) > MAX_CHANGED_SHARE * len(is_changed))

    def keep_inputs(self, inputs: BlockInputs, screened: DeferredReadings) -> None:
        """Let `inputs` outlast the screening that has confirmed `screened`, if they follow it."""
        correction = self._get_or_create_correction(inputs)
        is_followed = (screened.change_counts == correction.change_counts).all()
        if is_followed and correction.version == screened.version:
            correction.version += 1
            correction.change_counts, correction.screened = 0, correction.total

    def correct_forecasts(self, blocks: Iterable[BlockInputs], is_limited: bool) -> bool:
        """Follow the deferred readings of `blocks`, of one origin. Return false if some remain."""
        tasks: defaultdict[tuple[Quantity, ...], list[_Task]] = defaultdict(list)
        column_count, is_complete = 0, True
        for inputs in blocks:
            history = inputs.reader.history
            if (deferred := history.deferred) is None:
                continue
            correction = self._get_or_create_correction(inputs)
            if deferred.change_counts is correction.change_counts:
                continue
            columns = (deferred.change_counts != correction.change_counts).nonzero()[0]
            if len(columns) and correction.version == deferred.version:
                if is_limited and column_count >= MAX_PASS_COLUMN_COUNT:
                    is_complete = False
                    break
                column_count += len(columns)
                part = BlockColumns(history, deferred, columns)
                tasks[tuple(deferred.quantities)].append(_Task(inputs, correction, part))
        for items in tasks.values():
            for group in _split_tasks(items):
                self._run_tasks(group)
        return is_complete

    def _get_or_create_correction(self, inputs: BlockInputs) -> _Correction:
        if (correction := self._corrections.get(inputs)) is None:
            width = len(inputs.reader.history.detector_ids)
            zeros = np.zeros((len(self._quantities), width, len(HORIZONS_MIN)), np.float32)
            correction = _Correction(inputs.reader.version, 0, zeros, zeros)
            self._corrections[inputs] = correction
        return correction

    def _run_tasks(self, tasks: Sequence[_Task]) -> None:
        # Each width costs a trace of `build_inputs`, so copies of one column fill the last step.
        used_count, first = sum(len(x.part.columns) for x in tasks), tasks[0].part
        padding = first._replace(columns=first.columns[:1].repeat(-used_count % WIDTH_STEP))
        padded = [*tasks, tasks[0]._replace(part=padding)]
        count, origin = used_count + len(padding.columns), tasks[0].inputs.origin
        times = _list_column_times(first.history.grid, origin)
        quantities = [item for item in self._quantities if item in first.deferred.quantities]
        sources = [(_get_columns(x, times, quantities), x.part.columns) for x in padded]
        table = np.concatenate([x.table.take(columns, axis=0) for x, columns in sources]).T
        view = ColumnView([task.part for task in padded], times, table[2 * len(quantities) :])
        attention = _build_attention(used_count, count)
        differences = np.zeros((len(self._quantities), count, len(HORIZONS_MIN)), np.float32)
        for index, quantity in enumerate(quantities):
            days = np.concatenate([x.days[index].take(columns, axis=0) for x, columns in sources])
            [joined] = _join_days(days)
            window = read_window(view, quantity, np.array([origin]), _LAGS, days=joined)
            features = build_inputs(window, Levels(*np.tile(table[2 * index :][:2], 2)), 1)
            trunk = run_trunk(self._trunk, features, attention)
            [deviations] = _run_member(attention, *trunk, **self._member)
            values = deviations[0, 0] * features.unit[0] + features.profile[0]
            changes = values[:, count:] - values[:, :count]
            differences[self._quantities.index(quantity)] = changes.T
        start = 0
        for _, correction, (_, deferred, columns) in tasks:
            total, stop = correction.total.copy(), start + len(columns)
            total[:, columns] = correction.screened.take(columns, 1) + differences[:, start:stop]
            correction.total, correction.change_counts, start = total, deferred.change_counts, stop


def _list_column_times(grid: TimeGrid, origin: int) -> ColumnTimes:
    """Return those that `read_window` reads if it is given the earlier days."""
    times = get_window_times(grid, np.array([origin]), _LAGS)
    return ColumnTimes(grid, np.append(times.today.bins, times.covariates), times.today.hours)


def _get_columns(task: _Task, times: ColumnTimes, quantities: list[Quantity]) -> _Columns:
    inputs, correction, (history, deferred, _) = task
    if correction.columns is None or correction.columns.version != deferred.version:
        levels = [item for quantity in quantities for item in inputs.reader.get_levels(quantity)]
        table = np.concatenate([levels, times.read_table(history, deferred.quantities)])
        days = [_get_days(inputs, quantity) for quantity in quantities]
        correction.columns = _Columns(deferred.version, table.T.copy(), days)
    return correction.columns


def _get_days(inputs: BlockInputs, quantity: Quantity) -> Floats:
    """Return [D, column, K]: `Window.days` by detector, which is kept for the last two origins."""
    history, key = inputs.reader.history, (ColumnPass, quantity)
    results = history.past_results if can_keep_past_results(history, inputs.origin) else {}
    kept: dict[int, Floats] = results.get(key, {})
    if (days := kept.get(inputs.origin)) is None:
        window = read_window(inputs.reader, quantity, np.array([inputs.origin]), _LAGS)
        days = window.days[0].transpose(2, 0, 1).copy()
        results[key] = dict([*kept.items()][-1:]) | {inputs.origin: days}
    return days


def _split_tasks(tasks: list[_Task]) -> list[list[_Task]]:
    """Return groups of similar size, each with up to about NETWORK_COLUMN_COUNT columns."""
    stops = np.cumsum([len(task.part.columns) for task in tasks])
    group_count = -(-stops[-1] // NETWORK_COLUMN_COUNT)
    groups: defaultdict[int, list[_Task]] = defaultdict(list)
    for task, index in zip(tasks, ((stops - 1) * group_count // stops[-1]).tolist(), strict=True):
        groups[index].append(task)
    return list(groups.values())


def _build_attention(used_count: int, count: int) -> Floats:
    """Return that of a `ColumnView`. The mean of its screened columns stands in for any peers."""
    own = np.zeros((1, 1, 2 * count, 2 * count), np.float32)  # the same for all heads
    own[:, :, :used_count] = 1 / used_count
    return own


def _trace_joined_days(days: Floats) -> list[Floats]:
    """[N, column, K] -> [1, column, K, 2 * N]"""
    by_column = days.transpose(1, 2, 0)[None]
    return [np.concatenate([by_column, by_column], 3)]


def _trace_member(own: Floats, *inputs: Floats, **weights: Floats) -> list[Floats]:
    attention = Attention(own, own[:, :, :0], own[:, :, :0])
    return [network.forecast_values(weights, MemberInputs(*inputs), attention, None)[0]]


_join_days = compile_function(_trace_joined_days).run
_run_member = compile_function(_trace_member).run
