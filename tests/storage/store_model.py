"""A reading store as a list of writes, and random operations on it and on a real site."""

import copy
import random
from contextlib import closing
from dataclasses import dataclass, field
from itertools import accumulate, takewhile
from typing import NamedTuple
from unittest.mock import patch

import numpy as np

from splitcast.region.readings import ReadingBlock, ReadingParts
from splitcast.storage import posts
from splitcast.storage.backup import create_backup, restore_backup
from splitcast.storage.changes import ChangePlanner, run_operations
from splitcast.storage.readings import ReadingStore
from tests.support.readings import START, get_cells

MINUTES = (0, 1, 2, 40, 41, 100)  # in three chunks
CHUNKS = {minute: (START // 60 + minute) // 32 for minute in MINUTES}
DETECTOR_IDS = ("a", "b")
OFFSETS = ([None], [None], [0], [30], [0, 30])
MANY_DETECTORS = 10**6  # makes the planner use one chunk per operation


class Write(NamedTuple):
    order: int
    kind: str
    change_id: str | None
    cell: tuple[int, str]  # minute and detector
    offset_s: int | None  # of a part
    value: float | None  # None deletes


@dataclass
class Model:
    writes: set[Write] = field(default_factory=set)
    reversals: dict[str, tuple[int, bool]] = field(default_factory=dict)  # order, is_undone
    final_ids: set[str] = field(default_factory=set)
    request_orders: dict[str, int] = field(default_factory=dict)
    # A retry replaces no later sum: each such write, with the whole value among that sum's parts.
    late_writes: set[tuple[Write, Write]] = field(default_factory=set)

    def is_undone(self, change_id):
        return self.reversals.get(change_id, (0, False))[1]

    def list_active_writes(self):
        writes = (write for write in self.writes if not self.is_undone(write.change_id))
        return sorted(writes, key=lambda write: write.order)

    def replay_parts(self):
        """Yield each write, and the parts of its cell that count after it, by offset_s.

        The rules are those of "Repeated posts and parts" in docs/stored-readings.md.
        """
        writes, sent, valid = self.list_active_writes(), {}, {}
        replaced = {whole for retried, whole in self.late_writes if retried in writes}
        for write in writes:
            cell = write.cell
            if write.value is None:
                sent[cell] = valid[cell] = {}
            elif write.offset_s is None:
                total = sum_parts(parts := sent.get(cell, {}))
                valid[cell] = parts if total in (None, write.value) or write in replaced else {}
            else:
                for parts in (sent, valid):
                    parts[cell] = parts.get(cell, {}) | {write.offset_s: write}
            yield write, valid[cell]

    def replay_writes(self):
        """Return the value of each cell, with the write that set it."""
        cells = {}
        for write, parts in self.replay_parts():
            if write.offset_s is None:
                cells[write.cell] = write.value, write
            elif (total := sum_parts(parts)) is not None:
                cells[write.cell] = total, write
        return {cell: entry for cell, entry in cells.items() if entry[0] is not None}

    def get_parts(self):
        return {write.cell: parts for write, parts in self.replay_parts()}

    def get_values(self):
        return {cell: value for cell, (value, _) in self.replay_writes().items()}

    def is_posted(self, write):
        """Return whether a post wrote that value, and only equal imports have followed."""
        key = write.cell, write.offset_s
        own = [item for item in self.list_active_writes() if (item.cell, item.offset_s) == key]
        equal = takewhile(lambda item: item.value == write.value, reversed(own))
        return any(item.kind == "post" for item in equal)

    def add_writes(self, order, kind, change_id, values, change_ids=None):
        """`change_ids` has the keys of `values`, and replaces `change_id`."""
        change_ids = change_ids or dict.fromkeys(values, change_id)
        previous = self.replay_writes()
        added = {Write(order, kind, change_ids[key], *key, value) for key, value in values.items()}
        self.writes |= added
        for cell, (_, last) in self.replay_writes().items():
            if cell in previous and previous[cell][1].order > last.order:
                self.late_writes |= {(write, last) for write in added if write.cell == cell}

    def find_repeated_change(self, key, value, order, post_ids):
        """Return the one of `post_ids` whose current value a post repeats, or None."""
        cell, offset_s = key
        writes = [item for item in self.list_active_writes() if item.cell == cell]
        own = [item for item in writes if item.offset_s == offset_s]
        if not own or (last := own[-1]).change_id not in post_ids:
            return None
        if offset_s is not None and offset_s not in self.get_parts()[cell]:
            return None
        if (last.offset_s, last.value) != (offset_s, value) or last.order >= order:
            return None
        values = set()
        chunk_writes = [
            item for item in self.list_active_writes() if CHUNKS[item.cell[0]] == CHUNKS[cell[0]]
        ]
        groups = [{item.change_id} for item in chunk_writes if item.change_id in post_ids]
        for kept_ids in (set(), *groups, *accumulate(groups, set.union)):
            kept = {item for item in writes if item.change_id not in post_ids - kept_ids}
            values |= set(Model(kept, late_writes=self.late_writes).get_values().values())
        return last.change_id if len(values) > 1 else None


class Scenario:
    def __init__(self, site, seed, minutes=MINUTES):
        self._minutes = minutes
        self.now = START + 86_400.0  # the test makes `get_time` the wall clock
        self.history = []  # for the message of a failure
        self._site, self._random, self._model = site, random.Random(seed), Model()
        self._backups, self._requests, self._last_values = [], [], {}
        self._has_wrong_clock, self._id_random = seed % 3 == 0, random.Random(seed)

    def run_step(self):
        self.now += self._random.choice([1, 1, 1, 3600, 50 * 86_400])
        weights = {
            self.post_readings: 8,
            self.repeat_post: 3,
            self.extend_post: 3,
            self.correct_growing_file: 1,
            self.import_readings: 3,
            self.delete_readings: 2,
            self.revert_change: 4,
            self.run_retention: 1,
            self.restore_own_backup: 2,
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
        values = self._create_values(self._random.choice(OFFSETS))
        request_id = self._random.choice(["", f"key{len(self.history)}"])
        self._requests += [(request_id, values)] * bool(request_id)
        self._last_values = values
        self._post_values(self._sample_items(values) if request_id else values, request_id)

    def repeat_post(self):
        known = [item for item in self._requests if item[0] in self._model.request_orders]
        if known:
            request_id, values = self._random.choice(known[-4:])
            self._post_values(self._sample_items(values), request_id)

    def extend_post(self):
        offsets = sorted({offset_s for _, offset_s in self._last_values}) or [None]
        self._last_values = self._create_values(offsets) | self._last_values
        self._post_values(self._last_values, "")

    def correct_growing_file(self):
        """The expected values do not depend on the model's rules for repetitions."""
        expected = self._model.get_values()
        gaps = [(minute, name) for minute in MINUTES for name in DETECTOR_IDS]
        gaps = [cell for cell in gaps if cell not in expected][:2]
        if not (expected and gaps):
            return
        wrong = {self._random.choice(sorted(expected)): 100 + len(self.history)}
        change_ids = []
        for cells in ([], gaps[:1], gaps):
            self.now += 3600
            expected |= dict.fromkeys(cells, 1)
            values = {(cell, None): value for cell, value in (expected | wrong).items()}
            change_ids.append(self._post_values(values, ""))
        change_id = change_ids[0]
        self._run_plan(lambda planner: planner.plan_reversal(planner.find_change(change_id), True))
        self._model.reversals[change_id] = len(self.history), True
        assert self._read_values() == expected, self.history

    def import_readings(self):
        values, model = self._create_values(self._random.choice(OFFSETS)), self._model
        content, overwrite = build_block(values), self._random.random() < 0.7
        if next(iter(values))[1] is not None:
            content = ReadingParts(30, content)
        result = self._run_plan(lambda planner: planner.plan_import([content], "file", overwrite))
        self.history[-1] += [values, overwrite, result.change_id]
        if not overwrite:  # it changes no reading and no posted part
            trial = copy.deepcopy(model)
            trial.add_writes(len(self.history), "import", None, values)
            kept = {cell for cell, _ in model.get_values().items() - trial.get_values().items()}
            kept |= {
                cell
                for cell, parts in model.get_parts().items()
                for offset_s, part in parts.items()
                if model.is_posted(part) and values.get((cell, offset_s), part.value) != part.value
            }
            values = {key: value for key, value in values.items() if key[0] not in kept}
        model.add_writes(len(self.history), "import", result.change_id, values)

    def delete_readings(self):
        first, last = sorted(self._random.choices(MINUTES, k=2))
        names = self._random.choice([("a",), DETECTOR_IDS])
        span = START + 60 * first, START + 60 * last + 60
        result = self._run_plan(lambda planner: planner.plan_deletion(*span, names))
        self.history[-1] += [first, last, names, result.change_id]
        self._model.writes |= {
            Write(len(self.history), "delete", result.change_id, (minute, name), None, None)
            for minute in {write.cell[0] for write in self._model.writes}
            for name in names
            if first <= minute <= last
        }

    def revert_change(self):
        if changes := self._list_changes():
            change = self._random.choice(changes)
            self.history[-1] += [change.change_id, not change.is_undone]
            self._run_plan(lambda planner: planner.plan_reversal(change, not change.is_undone))
            self._model.reversals[change.change_id] = len(self.history), not change.is_undone

    def run_retention(self):
        changes, model, now = self._read_changes(), self._model, self.now
        self._run_plan(lambda planner: planner.plan_retention(0, now))
        final_ids = {
            change_id
            for change_id, item in changes.items()
            if now - item.updated_at > (90 if item.is_listed else 1) * 86_400
        }
        assert self._read_changes().keys() == changes.keys() - final_ids
        self.history[-1] += [final_ids]
        model.final_ids |= final_ids
        self._discard_final_writes()

    def restore_own_backup(self):
        """Whatever has happened since a backup, restoring it leaves the model's values."""
        self._backups.append(self._site.with_name(f"{len(self.history)}.zip"))
        create_backup(self._site, self._backups[-1])
        path = self._random.choice(self._backups)
        self.history[-1] += [path.name]
        with self._open_store() as store, store.environment.begin_write() as transaction:
            keys = [key for key, _ in transaction.cursor() if key[:1] in (b"m", b"q", b"v")]
            if len(keys) > 1 and self._random.random() < 0.3:  # the other records imply these
                transaction.delete(self._random.choice(keys))
        assert restore_backup(path, self._site).readings.filled.change_id is None, self.history

    def _discard_final_writes(self):
        model = self._model
        discarded_ids = set(filter(model.is_undone, model.final_ids))
        discarded = {write for write in model.writes if write.change_id in discarded_ids}
        model.writes -= discarded
        if discarded:  # no client repeats a post after 90 days
            self._requests.clear()

    def _post_values(self, values, request_id):
        """Post in one or several operations, and return the change_id of the reply."""
        period_s = 0 if next(iter(values))[1] is None else 30
        row_count = self._random.choice([2, 4, 100, 100])
        with patch.object(posts, "MAX_OPERATION_ROW_COUNT", row_count):
            contents = list(posts.split_contents([ReadingParts(period_s, build_block(values))], 60))
            operations = posts.plan_request(contents, request_id)
        if request_id and self._random.random() < 0.3:  # it is interrupted
            del operations[self._random.randint(1, len(operations)) :]
        results = [self._apply_post(operation, values) for operation in operations]
        if operations[-1].is_last:
            results += map(self._join_repetition, list(posts.plan_revision(operations, results)))
        return results[-1].change_id

    def _join_repetition(self, operation):
        model, changes = self._model, self._read_changes().values()
        open_ids = {item.change_id for item in changes if not (item.is_listed or item.is_complete)}
        post_ids = {item.change_id for item in changes if item.is_listed and item.kind == "post"}
        result = self._run_plan(lambda _: [operation])
        order = model.request_orders[operation.post_id]
        own = {
            write
            for write in model.writes
            if write.order == order and write.change_id in open_ids
            if operation.start // 1920 <= CHUNKS[write.cell[0]] <= (operation.end - 1) // 1920
        }
        others = Model(model.writes - own, model.reversals, late_writes=model.late_writes)
        for write in own:
            key = write.cell, write.offset_s
            if change_id := others.find_repeated_change(key, write.value, order, post_ids):
                model.writes ^= {write, joined := write._replace(change_id=change_id)}
                model.late_writes = {
                    tuple(joined if item == write else item for item in pair)
                    for pair in model.late_writes
                }
        return result

    def _apply_post(self, operation, values):
        times = (operation.parts[0] if operation.parts else operation).block.timestamps
        values = {
            (cell, offset_s): value
            for (cell, offset_s), value in values.items()
            if START + 60 * cell[0] + (offset_s or 0) in times
        }
        self.history.append(["StoreReadings", values, operation.request_id])
        model, order, request_id = self._model, len(self.history), operation.request_id
        if request_id:
            order = model.request_orders.setdefault(request_id, order)
        post_ids = {item.change_id for item in self._list_changes() if item.kind == "post"}
        previous = self._read_changes()
        result = self._run_plan(lambda _: [operation])
        own_ids = {write.change_id for write in model.writes if write.order == order}
        written = {  # or replaced by a write that can only be undone with this one
            (write.cell, write.offset_s)
            for write in model.writes
            if write.order >= order and write.change_id in {None, *own_ids, *model.final_ids}
        }
        values = {key: value for key, value in values.items() if key not in written}
        trial = copy.deepcopy(model)
        trial.add_writes(order, "post", None, values)
        before, after = model.get_values(), trial.get_values()
        updated = [item for key, item in self._read_changes().items() if item != previous.get(key)]
        change_id = next((item.change_id for item in updated if not item.is_listed), None)
        for item in updated:
            if (
                result.overwritten
                and item.change_id == result.change_id
                and not item.reversal_stamp
            ):
                change_id, post_ids = item.change_id, set()
        assert before.items() <= after.items() or (change_id and not post_ids), self.history
        post_ids = set() if operation.is_split else post_ids  # see `_join_repetition`
        change_ids = {
            key: model.find_repeated_change(key, value, order, post_ids) or change_id
            for key, value in values.items()
        }
        self.history[-1] += [change_ids]
        model.add_writes(order, "post", None, values, change_ids)
        return result

    def _create_values(self, offsets):
        cells = [(minute, name) for minute in self._minutes for name in DETECTOR_IDS]
        return {
            (cell, offset_s): self._random.randrange(4)
            for cell in self._random.sample(cells, min(self._random.choice([1, 3, 12]), len(cells)))
            for offset_s in offsets
        }

    def _sample_items(self, values):
        """The other rows stand for rejected ones."""
        return dict(self._random.sample(list(values.items()), self._random.randint(1, len(values))))

    def _run_plan(self, create_plan):
        with self._open_store() as store:
            operations = create_plan(ChangePlanner(store, MANY_DETECTORS))
            return run_operations(store.apply_operation, operations)

    def _list_changes(self):
        with self._open_store() as store:
            return store.list_changes()

    def _read_changes(self):
        """Unlike `_list_changes`, include the unlisted ones."""
        with self._open_store() as store, store.open_records() as records:
            return {change.change_id: change for change in records.list_changes()}

    def _read_values(self):
        with self._open_store() as store:
            store.verify_content()
            return get_cells(*store.read_blocks())

    def _open_store(self):
        return closing(ReadingStore(self._site / "state", 60))


def sum_parts(parts):
    return sum(part.value for part in parts.values()) if len(parts) == 2 else None


def build_block(values):
    flows = {
        (START + 60 * minute + (offset_s or 0), name): value
        for ((minute, name), offset_s), value in values.items()
    }
    times = sorted({time for time, _ in flows})
    rows = [[flows.get((time, name), np.nan) for name in DETECTOR_IDS] for time in times]
    return ReadingBlock(np.array(times), DETECTOR_IDS, {"flow": np.float32(rows)})
