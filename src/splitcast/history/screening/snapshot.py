"""The results of screening complete days, from which a restarted site resumes.

They save screening the window again. The oldest checkpoint and the summaries before it are the
carryover, which cannot be computed from the window.
"""

from typing import Any

import msgspec
import numpy as np

from splitcast.history.periods import Period, find_newest_starts
from splitcast.history.ring import NO_ROW
from splitcast.history.screening.carryover import MEAN_FIELD, SPEED_FIELD
from splitcast.history.screening.causes import Cause, Causes
from splitcast.history.screening.envelope import MIN_DAY_COUNT, create_envelope
from splitcast.history.screening.reference import Statistics
from splitcast.history.screening.shifts import LevelState, Shift
from splitcast.history.screening.state import ScreeningState, select_state_columns
from splitcast.schema.arrays import Floats, Integers, select_columns
from splitcast.schema.time_grid import DAY_S, HOUR_S, TimeGrid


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
    def encode_array(array: np.ndarray[Any, Any]) -> object:
        return array.dtype.str, array.shape, array.tobytes()

    return msgspec.msgpack.encode(snapshot, enc_hook=encode_array)


def decode_snapshot(content: bytes, detector_ids: tuple[str, ...]) -> Snapshot:
    """Return the snapshot with the columns of detector_ids, which may differ from its own."""

    def decode_array(_: type, fields: Any) -> object:
        dtype, shape, data = fields
        return np.frombuffer(data, dtype).reshape(shape)

    snapshot = msgspec.msgpack.decode(content, type=Snapshot, dec_hook=decode_array)
    if snapshot.detector_ids == detector_ids:
        return snapshot
    return _select_detectors(snapshot, detector_ids)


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


def _select_detectors(snapshot: Snapshot, detector_ids: tuple[str, ...]) -> Snapshot:
    columns = {name: column for column, name in enumerate(snapshot.detector_ids)}
    # `site update --qualify-ids` renames ID to SITE/ID.
    sources = np.array([columns.get(x, columns.get(x.partition("/")[2], -1)) for x in detector_ids])
    destinations = np.full(len(columns), -1)
    destinations[sources[sources >= 0]] = np.flatnonzero(sources >= 0)
    days = {}
    for number, day in snapshot.days.items():
        rows, old_columns = np.divmod(day.indices, len(columns))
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
