"""A reading store as a list of writes, and random operations on it and on a real store."""

import random
from dataclasses import dataclass, field
from typing import NamedTuple
from unittest.mock import patch

import numpy as np

from splitcast.schema.readings import ReadingBlock, ReadingParts
from splitcast.storage.readings import posts
from splitcast.storage.readings.changes import ChangePlanner, run_operations
from splitcast.storage.readings.post_writer import PostWriter
from splitcast.storage.readings.posts import RequestKey
from tests.support.readings import START, get_cells

MINUTES = (0, 1, 2, 40, 41, 100)  # in three chunks
DETECTOR_IDS = ("a", "b")
OFFSETS = ([None], [None], [0], [30], [0, 30])
MANY_DETECTORS = 10**6  # makes the planner use one chunk per operation


class Write(NamedTuple):
    order: float
    change_id: str | None
    cell: tuple[int, str]  # minute and detector
    offset_s: int | None  # of a part
    value: float | None  # None deletes


def replay_writes(writes):
    """Return the value of each cell, and its parts that still count, by offset_s.

    The rules are those of "Parts of intervals" in docs/stored-readings.md.
    """
    values, sent, valid = {}, {}, {}
    for write in sorted(writes, key=lambda write: write.order):
        cell = write.cell
        if write.offset_s is not None:
            for parts in (sent, valid):
                parts[cell] = parts.get(cell, {}) | {write.offset_s: write}
            total = sum_parts(valid[cell])
            values[cell] = values.get(cell) if total is None else total
            continue
        values[cell] = write.value
        if write.value is None:
            sent[cell] = valid[cell] = {}
        else:
            parts = sent.get(cell, {})
            valid[cell] = parts if sum_parts(parts) in (None, write.value) else {}
    return {cell: value for cell, value in values.items() if value is not None}, valid


@dataclass
class Model:
    writes: list[Write] = field(default_factory=list)
    undone_ids: set[str] = field(default_factory=set)

    def list_active_writes(self):
        return [write for write in self.writes if write.change_id not in self.undone_ids]

    def get_values(self, new_writes=()):
        return replay_writes([*self.list_active_writes(), *new_writes])[0]

    def get_parts(self):
        return replay_writes(self.list_active_writes())[1]

    def find_replaced_values(self, change_ids):
        """Return what `change_ids` replaced, where their value stays without them."""
        others = [item for item in self.list_active_writes() if item.change_id not in change_ids]
        own = [item for item in self.writes if item.change_id in change_ids]
        current = replay_writes(others)[0]
        values = dict(current)
        for order, cell in sorted({(write.order, write.cell) for write in own}, reverse=True):
            before, after = (
                replay_writes(item for item in writes if item.order <= order)[0].get(cell)
                for writes in (others, others + own)
            )
            if before is not None and after is not None and values.get(cell) == after:
                values[cell] = before
        return dict(values.items() - current.items())


class Scenario:
    def __init__(self, store, seed, minutes=MINUTES, offsets=OFFSETS):
        self.now = START + 86_400.0  # the test makes `get_time` the wall clock
        self.history = []  # for the message of a failure
        self._store, self._planner = store, ChangePlanner(store, MANY_DETECTORS)
        self._minutes, self._random, self._model = minutes, random.Random(seed), Model()
        self._offsets, self._requests, self._last_values = offsets, [], {}
        self._has_wrong_clock, self._id_random = seed % 3 == 0, random.Random(seed)

    def run_step(self):
        self.now += self._random.choice([1, 1, 1, 3600, 50 * 86_400])
        weights = {
            self.post_readings: 8,
            self.extend_post: 4,
            self.repeat_request: 2,
            self.reuse_key: 1,
            self.undo_overwrite: 1,
            self.import_readings: 3,
            self.delete_readings: 2,
            self.revert_changes: 5,
            self.run_retention: 1,
        }
        (action,) = self._random.choices(list(weights), weights.values())
        self.history.append([action.__name__])
        is_ahead = self._has_wrong_clock and action == self.post_readings
        self.now += (offset_s := is_ahead * self._random.choice([0, 0, 0, 400 * 86_400]))
        with patch("secrets.token_hex", lambda size: self._id_random.randbytes(size).hex()):
            action()
        self.now -= offset_s
        assert self._read_values() == self._model.get_values(), self.history

    def get_time(self):
        self.now += 0.001
        return self.now

    def post_readings(self):
        self._post_values(self._create_values(self._random.choice(self._offsets)))

    def extend_post(self):
        """Send the previous rows again, with some new or revised ones."""
        offsets = sorted({offset_s for _, offset_s in self._last_values}) or [None]
        self._post_values(self._last_values | self._create_values(offsets, [0, 1, 3]))

    def repeat_request(self):
        if not self._requests:
            return
        key, values, row_count, order, first = self._random.choice(self._requests[-4:])
        result = self._send_post(values, key, row_count)
        assert (result.overwritten, result.change_id) == (first.overwritten, first.change_id)
        active = self._model.list_active_writes()
        cells = {cell for cell, _ in values}
        is_unchanged = len([item for item in active if item.order == order]) == len(values)
        if is_unchanged and not any(item.order > order and item.cell in cells for item in active):
            assert not result.is_superseded, self.history
        elif not result.is_superseded:  # later writes concerned other parts, or are pending
            stored = self._model.get_values()
            for (cell, offset_s), value in values.items():
                own = [item for item in active if (item.cell, item.offset_s) == (cell, offset_s)]
                assert own[-1].order == order and (offset_s is not None or stored[cell] == value)

    def reuse_key(self):
        if self._requests:
            key, values, row_count, *_ = self._random.choice(self._requests)
            other = values | {self._random.choice(list(values)): 7}
            assert self._send_post(other, key, row_count).is_conflict

    def undo_overwrite(self):
        """The expected values depend on no rule of the model."""
        if not (expected := self._read_values()):
            return
        wrong = {self._random.choice(sorted(expected)): 100 + len(self.history)}
        change_ids = []
        for _ in range(self._random.randint(1, 3)):
            values = {(cell, None): value for cell, value in (expected | wrong).items()}
            change_ids.append(self._post_values(values).change_id)
        self._undo_changes([self._planner.find_change(change_ids[0])], reverts_repetitions=True)
        assert self._read_values() == expected and not any(change_ids[1:]), self.history

    def import_readings(self):
        values, model = self._create_values(self._random.choice(self._offsets)), self._model
        overwrite = self._random.random() < 0.7
        result = self._run_plan(self._planner.plan_import([build_content(values)], "f", overwrite))
        self.history[-1] += [values, overwrite, result.change_id]
        writes = [Write(len(self.history), result.change_id, *x, values[x]) for x in values]
        if not overwrite:  # it changes no reading and no valid part
            kept = {
                cell for cell, _ in model.get_values().items() - model.get_values(writes).items()
            }
            kept |= {
                cell
                for cell, parts in model.get_parts().items()
                for offset_s, part in parts.items()
                if values.get((cell, offset_s), part.value) != part.value
            }
            writes = [write for write in writes if write.cell not in kept]
        model.writes += writes

    def delete_readings(self):
        first, last = sorted(self._random.choices(MINUTES, k=2))
        names = self._random.choice([("a",), DETECTOR_IDS])
        span = START + 60 * first, START + 60 * last + 60
        result = self._run_plan(self._planner.plan_deletion(*span, names))
        self.history[-1] += [first, last, names, result.change_id]
        self._model.writes += [
            Write(len(self.history), result.change_id, (minute, name), None, None)
            for minute, name in {write.cell for write in self._model.writes}
            if first <= minute <= last and name in names
        ]

    def revert_changes(self):
        if not (changes := self._store.list_changes()):
            return
        changes = self._random.sample(changes, min(self._random.choice([1, 1, 3]), len(changes)))
        if changes[0].is_undone:
            self.history[-1] += ["redo", [change.change_id for change in changes]]
            self._run_plan(self._planner.plan_reversal(changes, False))
            self._model.undone_ids -= {change.change_id for change in changes}
        else:
            self._undo_changes(changes, reverts_repetitions=self._random.random() < 0.5)

    def run_retention(self):
        changes, model, now = self._read_changes(), self._model, self.now
        self._run_plan(self._planner.plan_retention(0, now))
        final_ids = {
            change_id
            for change_id, item in changes.items()
            if now - item.updated_at > (90 if item.is_listed else 1) * 86_400
        }
        removed_ids = changes.keys() - self._read_changes().keys()
        # A post by a clock that was ahead may delay the finalization of later ones.
        assert removed_ids <= final_ids and (removed_ids == final_ids or self._has_wrong_clock)
        self.history[-1] += [removed_ids]
        discarded_ids = removed_ids & model.undone_ids
        model.writes = [write for write in model.writes if write.change_id not in discarded_ids]

    def _undo_changes(self, changes, reverts_repetitions):
        model, change_ids = self._model, {change.change_id for change in changes}
        self.history.append(["undo", change_ids, reverts_repetitions])
        replaced = model.find_replaced_values(change_ids)
        operations = self._planner.plan_repetition_reversal(changes)
        count = run_operations(self._store.preview_operation, operations).overwritten
        assert count == len(replaced), self.history
        self._run_plan(self._planner.plan_reversal(changes, True))
        model.undone_ids |= change_ids
        if reverts_repetitions:
            change_id = self._run_plan(self._planner.plan_repetition_reversal(changes)).change_id
            order = len(self.history)
            model.writes += [Write(order, change_id, x, None, replaced[x]) for x in replaced]

    def _post_values(self, values):
        """Post in one or several operations. A request with a key may fail and be repeated."""
        model, order, self._last_values = self._model, len(self.history) + 1, values
        key = self._random.choice([None, RequestKey(f"key{order}")])
        row_count = self._random.choice([2, 4, 100, 100])
        self.history.append(["post", values, key, row_count])
        known_ids = self._read_changes().keys()
        if key and self._random.random() < 0.3:
            with patch.object(posts, "MAX_OPERATION_ROW_COUNT", row_count):
                operations = posts.plan_request(split_values(values), key)
            self._run_plan(operations[: self._random.randint(1, len(operations))])
        result = self._send_post(values, key, row_count)
        self._requests += [(key, values, row_count, order, result)] * bool(key)
        before, parts = model.get_values(), model.get_parts()
        writes = [Write(order, None, *x, values[x]) for x in values]
        overwritten_count = len(before.items() - model.get_values(writes).items())
        assert result.overwritten == overwritten_count, self.history
        assert result.existing == len(before.keys() & {cell for cell, _ in values})
        assert bool(result.change_id) == bool(overwritten_count), self.history
        assert result.change_id not in known_ids and not result.is_superseded, self.history
        self.history[-1] += [result.change_id]
        for write in writes:  # the request's change has what the request has changed
            part = parts.get(write.cell, {}).get(write.offset_s)
            stored = before.get(write.cell) if write.offset_s is None else part and part.value
            is_changed = stored != write.value
            model.writes.append(write._replace(change_id=result.change_id if is_changed else None))
        return result

    def _send_post(self, values, key, row_count):
        with patch.object(posts, "MAX_OPERATION_ROW_COUNT", row_count):
            writer = PostWriter(self._store.apply_operation, 60)
            return writer.store_post(split_values(values), key, 0)

    def _create_values(self, offsets, cell_counts=(1, 3, 12)):
        cells = [(minute, name) for minute in self._minutes for name in DETECTOR_IDS]
        cell_count = max(self._random.choice(cell_counts), not self._last_values)
        return {
            (cell, offset_s): self._random.randrange(4)
            for cell in self._random.sample(cells, min(cell_count, len(cells)))
            for offset_s in offsets
        }

    def _run_plan(self, operations):
        return run_operations(self._store.apply_operation, operations)

    def _read_changes(self):
        """Include the unlisted ones."""
        with self._store.open_records() as records:
            return {change.change_id: change for change in records.list_changes()}

    def _read_values(self):
        self._store.verify_content()
        cells = get_cells(*self._store.read_blocks())
        return {(int(minute), name): value for (minute, name), value in cells.items()}


def sum_parts(parts):
    return sum(part.value for part in parts.values()) if len(parts) == 2 else None


def split_values(values):
    return list(posts.split_contents([build_content(values)], 60))


def build_content(values):
    block = build_block(values)
    return block if next(iter(values))[1] is None else ReadingParts(30, block)


def build_block(values):
    flows = {
        (START + 60 * minute + (offset_s or 0), name): value
        for ((minute, name), offset_s), value in values.items()
    }
    times = sorted({time for time, _ in flows})
    rows = [[flows.get((time, name), np.nan) for name in DETECTOR_IDS] for time in times]
    return ReadingBlock(np.array(times), DETECTOR_IDS, {"flow": np.float32(rows)})
