"""The results of screening complete days, from which a restarted site resumes.

They save screening the window again. The oldest checkpoint and the summaries before it are the
carryover, which cannot be computed from the window.
"""

from collections.abc import Sequence
from dataclasses import fields, is_dataclass, replace
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from splitcast.history.periods import Period, find_newest_starts
from splitcast.history.ring import NO_ROW
from splitcast.history.screening.carryover import MEAN_FIELD, SPEED_FIELD, find_masked_columns
from splitcast.history.screening.causes import Cause, Causes
from splitcast.history.screening.envelope import MIN_DAY_COUNT, create_envelope
from splitcast.history.screening.faults import MIN_CHANGE_COUNT, create_faults
from splitcast.history.screening.reference import Statistics
from splitcast.history.screening.shifts import LevelState, Shift
from splitcast.history.screening.state import ScreeningState, select_state_columns
from splitcast.schema.arrays import Booleans, Floats, Integers, select_columns
from splitcast.schema.time_grid import DAY_S, HOUR_S, TimeGrid

PackedState = NDArray[np.uint8]  # an encoded ScreeningState


class Day(msgspec.Struct):
    checksum: int  # of the readings that screening has used; 0 if they must be screened again
    indices: Integers  # flat, into [2, row, D]: the causes of the target, and of speed beside it
    causes: Causes  # at indices


class Snapshot(msgspec.Struct):
    periods: frozenset[Period]
    nearby: Integers
    checkpoints: dict[int, ScreeningState]  # by row
    summaries: dict[int, Floats]  # by day
    days: dict[int, Day]
    detector_ids: tuple[str, ...]


def encode_snapshot(snapshot: Snapshot) -> bytes:
    return msgspec.msgpack.encode(snapshot, enc_hook=_encode_array)


def pack_state(state: ScreeningState | PackedState) -> PackedState:
    if not isinstance(state, ScreeningState):
        return state
    return np.frombuffer(msgspec.msgpack.encode(state, enc_hook=_encode_array), np.uint8)


def unpack_state(state: ScreeningState | PackedState) -> ScreeningState:
    if isinstance(state, ScreeningState):
        return state
    return msgspec.msgpack.decode(
        state.data, type=ScreeningState, dec_hook=lambda _, items: _decode_array(items)
    )


def decode_snapshots(contents: Sequence[bytes], detector_ids: tuple[str, ...]) -> Snapshot:
    """Return one snapshot with the columns of detector_ids, which may differ from their own.

    The state of the whole block, such as a shift, is that of the content with the most detectors.
    """

    parts = []
    for content in contents:
        snapshot = msgspec.msgpack.decode(
            content, type=Snapshot, dec_hook=lambda _, items: _decode_array(items)
        )
        if snapshot.detector_ids == detector_ids:
            return snapshot
        sources = find_source_columns(snapshot.detector_ids, detector_ids)
        parts.append((_select_detectors(snapshot, detector_ids, sources), sources >= 0))
    (merged, _), *others = sorted(parts, key=lambda item: -item[1].sum())
    for other, is_taken in others:
        _copy_columns(merged, other, is_taken)
    return merged


def select_faulty_detectors(
    content: bytes, detector_ids: tuple[str, ...], first_row: int, interval_s: int
) -> Snapshot | None:
    """Return the snapshot of those of detector_ids that it leaves masked or flagged, if any.

    One that ends before first_row has none.
    """
    snapshot = decode_snapshots([content], detector_ids)
    row = max(snapshot.checkpoints)
    state = snapshot.checkpoints[row]
    is_flagged = find_masked_columns(state) | (state.envelope.deviation_ends > row * interval_s)
    columns = np.flatnonzero(is_flagged.any(axis=0) | state.faults.is_faulty)
    if row < first_row or not len(columns):
        return None
    return _select_detectors(snapshot, tuple(detector_ids[x] for x in columns), columns)


def find_source_columns(source_ids: Sequence[str], detector_ids: Sequence[str]) -> Integers:
    """Return the index in source_ids of each of detector_ids, or -1."""
    columns = {name: column for column, name in enumerate(source_ids)}
    # `site update --qualify-ids` renames ID to SITE/ID.
    return np.array([columns.get(x, columns.get(x.partition("/")[2], -1)) for x in detector_ids])


def migrate_snapshot(content: bytes, detector_ids: tuple[str, ...]) -> bytes:
    """Convert a snapshot of version 4 or 5, which had other rules, to version 6."""
    snapshot = msgspec.msgpack.decode(content) | {"detector_ids": detector_ids}
    for day in snapshot["days"].values():
        day["checksum"] = 0
        if "speed_causes" not in day:  # version 4 has no Cause.SHIFTED
            causes = np.frombuffer(day["causes"][2], np.uint8)
            day["causes"] = causes + (causes >= Cause.SHIFTED)
    for state in snapshot["checkpoints"].values():
        if reference := state["reference"]:
            reference["is_supported"] = np.ones(reference["typical"][1], np.bool_)
            reference.setdefault("free_speed", np.full((1, len(detector_ids)), np.nan, np.float32))
        if scale := state.get("scale"):  # version 4
            row, level, has_reference, baseline, count, total = scale
            shift = Shift(row + 1 - count, baseline, 0, count, total, True, is_wrong=True)
            state["level"] = LevelState(
                row, level, level, 0, has_reference, shift if count else None
            )
            state["speed_level"] = LevelState()
    for number, (dtype, shape, data) in snapshot["summaries"].items():
        summary = np.full((len(Statistics._fields), *shape[1:]), np.nan, dtype)
        summary[: shape[0]] = np.frombuffer(data, dtype).reshape(shape)
        snapshot["summaries"][number] = summary
    return encode_snapshot(snapshot)


def add_envelopes(content: bytes, grid: TimeGrid) -> bytes:
    """Convert a snapshot of version 6. The envelope is learned from its oldest summaries.

    Those after the first MIN_DAY_COUNT days are skipped, since no check has excluded a fault.
    """
    snapshot = msgspec.msgpack.decode(content)
    envelope, summaries = create_envelope(len(snapshot["detector_ids"])), snapshot["summaries"]
    periods = frozenset(Period(x[0], x[1], x[2], tuple(x[3])) for x in snapshot["periods"])
    first_rows = find_newest_starts(periods, "confirmed_level", NO_ROW, envelope.low.shape[-1])
    for row, state in sorted(snapshot["checkpoints"].items()):
        # The screener adds the day before a checkpoint when it resumes from there.
        for day in sorted(x for x in summaries if x < row * grid.interval_s // DAY_S - 1):
            dtype, shape, data = summaries[day]
            means = np.frombuffer(data, dtype).reshape(shape)[[MEAN_FIELD, SPEED_FIELD]]
            means[..., first_rows * grid.interval_s > day * DAY_S] = np.nan
            hours = grid.get_local_hours(np.array([day * DAY_S + 12 * HOUR_S]))
            envelope = envelope.learn_day(np.roll(means, hours[0] - 12, axis=1), day * DAY_S)
            # learn_day skips a detector until its deviation ends, here until the checkpoint.
            is_mature = (envelope.day_counts >= MIN_DAY_COUNT).any(axis=1)
            envelope = envelope._replace(deviation_ends=is_mature * row * grid.interval_s)
        summaries = {x: y for x, y in summaries.items() if x >= row * grid.interval_s // DAY_S - 1}
        state["envelope"] = envelope
    for day in snapshot["days"].values():
        day["checksum"] = 0
    return encode_snapshot(snapshot)


def add_faults(content: bytes, interval_s: int) -> bytes:
    """Convert a snapshot of version 7, whose days are screened again."""
    snapshot = msgspec.msgpack.decode(content)
    faults = create_faults(len(snapshot["detector_ids"]))
    for row, state in snapshot["checkpoints"].items():
        closed_times = (_decode_array(state["closed_rows"]) != NO_ROW) * (row - 1) * interval_s
        has_varied = faults.has_varied
        if reference := state["reference"]:
            low, high = _decode_array(reference["low"]), _decode_array(reference["high"])
            has_varied = np.fmax.reduce(high) > 1.001 * np.fmin.reduce(low)
        state["faults"] = faults._replace(
            closed_times=closed_times, change_counts=has_varied * MIN_CHANGE_COUNT
        )
    for day in snapshot["days"].values():
        day["checksum"] = 0
    return encode_snapshot(snapshot)


def _encode_array(array: np.ndarray[Any, Any]) -> object:
    return array.dtype.str, array.shape, array.tobytes()


def _decode_array(items: Any) -> Floats:
    dtype, shape, data = items
    return np.frombuffer(data, dtype).reshape(shape)


def _copy_columns(target: Snapshot, source: Snapshot, is_taken: Booleans) -> None:
    """Give target the columns is_taken [D] of source. Both have the same detector_ids."""

    def select_values(own: Any, other: Any) -> Any:
        if isinstance(own, np.ndarray):
            return np.where(is_taken, other, own)
        if isinstance(own, LevelState) or type(own) is not type(other):
            return other if own is None else own
        if is_dataclass(own) and not isinstance(own, type):
            names = [field.name for field in fields(own)]
            return replace(
                own, **{x: select_values(getattr(own, x), getattr(other, x)) for x in names}
            )
        return type(own)(*map(select_values, own, other)) if hasattr(own, "_fields") else own

    for row, state in target.checkpoints.items():
        # A block whose feed is later or has stopped has checkpoints of other days.
        nearest_row = min(source.checkpoints, key=lambda other_row: abs(other_row - row))
        target.checkpoints[row] = select_values(state, source.checkpoints[nearest_row])
    for day, summary in source.summaries.items():
        own = target.summaries.get(day, np.full_like(summary, np.nan))
        target.summaries[day] = select_values(own, summary)
    target.summaries = dict(sorted(target.summaries.items()))
    for number in target.days.keys() & source.days.keys():
        days = target.days[number], source.days[number]
        indices, causes = np.hstack([x.indices for x in days]), np.hstack([x.causes for x in days])
        target.days[number] = Day(0, indices, causes)


def _select_detectors(
    snapshot: Snapshot, detector_ids: tuple[str, ...], sources: Integers
) -> Snapshot:
    width = len(snapshot.detector_ids)
    destinations = np.full(width, -1)
    destinations[sources[sources >= 0]] = np.flatnonzero(sources >= 0)
    days = {}
    for number, day in snapshot.days.items():
        rows, old_columns = np.divmod(day.indices, width)
        indices = rows * len(sources) + destinations[old_columns]
        is_kept = destinations[old_columns] >= 0
        days[number] = Day(0, indices[is_kept], day.causes[is_kept])
    return Snapshot(
        frozenset(),
        np.zeros((len(sources), 0), np.int64),
        {row: select_state_columns(x, sources, sources) for row, x in snapshot.checkpoints.items()},
        {day: select_columns(x, sources, np.nan) for day, x in snapshot.summaries.items()},
        days,
        detector_ids,
    )
