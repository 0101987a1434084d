"""A restore of any history into any other: it changes no value, and every difference is reported.

Both histories are random, and so are their clocks. The test follows the instructions that the
command prints, and the store must then have every reading of the backup.
"""

import csv
import os
import random
import shutil
import time
from contextlib import closing
from itertools import product

import numpy as np
import pytest
from msgspec.structs import replace

from splitcast.cli.changes import ReadingEditor
from splitcast.errors import InputError
from splitcast.ingest.samples.timestamps import format_timestamp
from splitcast.schema.readings import ReadingBlock, ReadingParts
from splitcast.storage.backup.backup_file import create_backup, restore_backup
from splitcast.storage.backup.salvage import LossError
from splitcast.storage.readings.changes import ChangePlanner, plan_post, run_operations
from splitcast.storage.readings.chunks import EMPTY_BLOCK
from splitcast.storage.readings.store import ReadingStore
from tests.support.readings import START, create_block, create_sites, get_cells
from tests.support.restore import invoke_site_command, list_remedies, run_remedies

SEED_COUNT = int(os.environ.get("RESTORE_MODEL_SEEDS", "40"))
MINUTES = (0, 1, 2, 31, 32, 33, 100)
DETECTOR_IDS = ("a", "b")
QUANTITIES = ("flow", "speed", "occupancy")
MANY_DETECTORS = 10**6  # makes the planner use one chunk per operation


class History:
    """Random writes to a site's store, with a record of the readings that they have removed."""

    def __init__(self, site, generator, has_parts):
        self.site, self._random, self._has_parts = site, generator, has_parts
        self.removed = set()  # (minute, detector_id) that a deletion has covered or an undo emptied
        self.deletions = {}  # the cells that each deletion removed, unless it was undone

    def write_randomly(self, step_count):
        for _ in range(step_count):
            before = read_values(self.site)
            actions = [self.post_readings] * 3 + [self._import_readings] * 2
            actions += [self._delete_readings, self._revert_change, self._finalize_change]
            with open_store(self.site) as store:
                deletion_id = self._random.choice(actions)(
                    store, ChangePlanner(store, MANY_DETECTORS)
                )
            removed = before.keys() - read_values(self.site).keys()
            self.removed |= {key[:2] for key in removed}
            if deletion_id:
                self.deletions[deletion_id] = removed

    def post_readings(self, store, _=None):
        content = self._create_content()
        is_whole = isinstance(content, ReadingBlock)
        store.apply_operation(plan_post(content) if is_whole else plan_post(EMPTY_BLOCK, [content]))

    def _import_readings(self, store, planner):
        run_operations(store.apply_operation, planner.plan_import([self._create_content()], "file"))

    def _delete_readings(self, store, planner):
        first, last = sorted(self._random.choices(MINUTES, k=2))
        names = self._random.choice([("a",), DETECTOR_IDS])
        self.removed |= {cell for cell in product(MINUTES, names) if first <= cell[0] <= last}
        operations = planner.plan_deletion(START + 60 * first, START + 60 * last + 60, names)
        return run_operations(store.apply_operation, operations).change_id

    def _revert_change(self, store, planner):
        for change in self._random.sample(changes := store.list_changes(), min(len(changes), 1)):
            run_operations(
                store.apply_operation, planner.plan_reversal(change, not change.is_undone)
            )
            self.deletions.pop(change.change_id, None)

    def _finalize_change(self, store, planner):
        for change in store.list_changes()[:1]:
            run_operations(store.apply_operation, planner.plan_finalization(change, time.time()))

    def _create_content(self):
        period_s = self._random.choice([60, 30, 30, 20]) if self._has_parts else 60
        times = [
            START + 60 * minute + offset for minute in MINUTES for offset in range(0, 60, period_s)
        ]
        numbers = np.random.default_rng(self._random.getrandbits(32))
        is_present = numbers.random((len(times), 2)) < self._random.choice([0.2, 0.5, 0.8])
        is_present[numbers.integers(len(times)), 0] = True
        values = {
            quantity: np.float32(
                np.where(is_present, scale * numbers.integers(1, 3, (len(times), 2)), np.nan)
            )
            for quantity, scale in self._random.choice([SCALES[:1], SCALES[:2], SCALES])
        }
        rows = is_present.any(axis=1)
        values = {quantity: array[rows] for quantity, array in values.items()}
        block = ReadingBlock(np.array(times)[rows], DETECTOR_IDS, values)
        return block if period_s == 60 else ReadingParts(period_s, block)


SCALES = (("flow", 3), ("speed", 41.3), ("occupancy", 0.07))


def open_store(site):
    return closing(ReadingStore(site / "state", 60))


def read_values(site):
    """Return {(minute, detector_id, quantity): value}."""
    with open_store(site) as store:
        store.verify_content()
        blocks = list(store.read_blocks())
    return {
        (*cell, quantity): value
        for quantity in QUANTITIES
        for cell, value in get_cells(*blocks, quantity=quantity).items()
    }


def read_reported_values(site, name, prefix):
    minutes = {format_timestamp(START + 60 * minute): minute for minute in MINUTES}
    return {
        (minutes[row["timestamp"]], row["detector_id"], quantity): float(np.float32(text))
        for path in site.glob(f"state/differences-*/{name}")
        for row in csv.DictReader(path.read_text().splitlines())
        for quantity in QUANTITIES
        if (text := row[prefix + quantity])
    }


def select_readings(values, cells):
    return {key: value for key, value in values.items() if key[:2] in cells}


@pytest.fixture(scope="module")
def sites(tmp_path_factory):
    return create_sites(tmp_path_factory.mktemp("restore"))


def create_histories(sites, directory, monkeypatch, generator, has_parts):
    """Return the site's history, the backup's values and path, and the backup's removed cells."""

    def write_with_random_clock(history, step_count):
        offset_s = generator.choice([0, -400 * 86_400, 400 * 86_400])
        with monkeypatch.context() as patch:
            patch.setattr(time, "time", lambda: time.time_ns() / 1e9 + offset_s)
            history.write_randomly(step_count)

    own = History(shutil.copytree(sites / "north", directory / "north"), generator, has_parts)
    write_with_random_clock(own, generator.choice([0, 3, 6]))
    other = History(shutil.copytree(own.site, directory / "other"), generator, has_parts)
    other.removed = set(own.removed)
    write_with_random_clock(other, generator.choice([0, 2, 6]))
    if generator.random() < 0.25:
        shutil.rmtree(own.site / "state/readings", ignore_errors=True)
        own = History(own.site, generator, has_parts)
    write_with_random_clock(own, generator.choice([0, 2, 6]))
    return own, read_values(other.site), create_backup(other.site, directory)[0], other.removed


@pytest.mark.parametrize(("seed", "has_parts"), list(product(range(SEED_COUNT), [False, True])))
def test_restore_changes_no_value_and_reports_every_difference(
    sites, tmp_path, monkeypatch, seed, has_parts
):
    generator = random.Random(seed)
    own, saved, path, saved_removed = create_histories(
        sites, tmp_path, monkeypatch, generator, has_parts
    )
    site, before = own.site, read_values(own.site)
    arguments = ["restore", site, path, *generator.choice([[], ["--readings-only"]])]
    preview = invoke_site_command(*arguments, "--dry-run")
    assert (preview.exit_code, read_values(site)) == (0, before)
    result = invoke_site_command(*arguments)
    after = read_values(site)

    assert before.items() <= after.items()
    for key, _ in after.items() - before.items() - saved.items():
        assert has_parts and key not in saved  # the parts of both sides complete an interval
    deleted_keys = set().union(*own.deletions.values()) - before.keys()
    assert deleted_keys.isdisjoint(after)
    differing = {key[:2] for key in saved if after.get(key) != saved[key]}
    names = "different.csv", "deleted-in-store.csv"
    for prefix, values in (("", saved), ("stored_", after)):
        first, second = (read_reported_values(site, name, prefix) for name in names)
        assert first | second == select_readings(values, differing)
    if not has_parts:  # a gap stays only in a reading that differs, or was removed
        conflicts = {key[:2] for key in saved if before.get(key, saved[key]) != saved[key]}
        assert conflicts <= differing <= conflicts | own.removed | saved_removed
    assert result.exit_code == bool(differing or list_remedies(site, result.output))
    assert ("exits with 1" in preview.output) == bool(result.exit_code)

    for directory in site.glob("state/differences-*"):
        shutil.rmtree(directory)
    result = invoke_site_command(*arguments)
    assert read_values(site) == after
    run_remedies(site, result.output)
    final = read_values(site)
    assert saved.items() <= final.items()
    assert {key[:2] for key in after.keys() - final.keys()} <= saved_removed | own.removed
    assert invoke_site_command(*arguments).exit_code == 0
    assert read_values(site) == final


@pytest.mark.parametrize("seed", range(SEED_COUNT // 2))
def test_undo_of_a_restore_gives_the_previous_readings(sites, tmp_path, monkeypatch, seed):
    own, _, path, _ = create_histories(sites, tmp_path, monkeypatch, random.Random(seed), True)
    before = read_values(own.site)
    invoke_site_command("restore", own.site, path, "--readings-only")
    with open_store(own.site) as store:
        change_ids = [
            x.change_id
            for x in store.list_changes()
            if x.description != "file" and x.kind == "import"
        ]
    for change_id in change_ids:
        assert invoke_site_command("undo", own.site, change_id).exit_code == 0
    assert read_values(own.site) == before


@pytest.mark.parametrize("seed", range(SEED_COUNT // 2))
def test_interrupted_restore_keeps_the_posts_between_its_operations(
    sites, tmp_path, monkeypatch, seed
):
    generator = random.Random(seed)
    own, saved, path, _ = create_histories(sites, tmp_path, monkeypatch, generator, seed % 2)
    write_operation, last_operations = ReadingEditor.writer, []

    def post_and_write(editor, operation):
        own.post_readings(editor.store)
        blocks = list(editor.store.read_blocks())
        result = write_operation(editor, operation)
        for quantity in QUANTITIES:
            after = get_cells(*editor.store.read_blocks(), quantity=quantity)
            assert get_cells(*blocks, quantity=quantity).items() <= after.items()
        last_operations.extend([operation] * getattr(operation, "is_last", False))
        if generator.random() < 0.3:
            raise InputError("interrupted")
        return result

    monkeypatch.setattr(ReadingEditor, "writer", post_and_write)
    monkeypatch.setattr("splitcast.storage.readings.store.MAX_CHUNKS_PER_TRANSACTION", 1)
    while True:
        try:
            invoke_site_command("restore", own.site, path, "--readings-only")
            break
        except InputError as error:
            assert str(error) == "interrupted"
    after = read_values(own.site)
    reported = read_reported_values(own.site, "*.csv", "")
    assert reported == select_readings(saved, {x[:2] for x in saved if after.get(x) != saved[x]})
    with open_store(own.site) as store:
        changes = [item for item in store.list_changes() if item.description.startswith("restore")]
    # A repetition continues an unfinished change. After a finished one, it may find new gaps.
    assert {change.change_id for change in changes} == {x.change_id for x in last_operations}
    assert len(changes) == len(last_operations) and not any(x.is_unfinished for x in changes)


@pytest.mark.parametrize("seed", range(SEED_COUNT // 2))
def test_lost_disk_and_restores_in_any_order_revert_nothing_unreported(sites, tmp_path, seed):
    generator = random.Random(seed)
    history = History(shutil.copytree(sites / "north", tmp_path / "north"), generator, False)
    site, paths, posts = history.site, [], []
    for name in ("older.zip", "newer.zip"):
        posts.append(replace(plan_post(history._create_content()), request_id=name))
        with open_store(site) as store:
            store.apply_operation(posts[-1])
        history.write_randomly(6)
        paths.append(create_backup(site, tmp_path / name)[0])
    expected = read_values(site)
    shutil.rmtree(site / "state/readings")
    with open_store(site) as store:  # the feed resumes
        store.apply_operation(plan_post(create_block([200], flow=1)))
    expected[200, "a", "flow"] = 1

    is_newer_first = seed % 2 == 0
    for path in paths[::-1] if is_newer_first else paths:
        output = invoke_site_command("restore", site, path, "--readings-only").output
    if not is_newer_first:
        run_remedies(site, output)
    with open_store(site) as store:
        store.apply_operations(posts)
    values = read_values(site)
    if not is_newer_first:  # an import of the differences removes no quantity
        assert {key[:2] for key in values} == {key[:2] for key in expected}
        values = {key: values[key] for key in expected}
    assert values == expected


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_corrupt_record_changes_readings_only_in_the_named_periods(sites, tmp_path, seed):
    generator = random.Random(seed)
    history = History(shutil.copytree(sites / "north", tmp_path / "north"), generator, seed % 2)
    site, is_current = history.site, seed % 3 == 0
    history.write_randomly(8)
    path = create_backup(site, tmp_path)[0]
    history.write_randomly(0 if is_current else 4)
    before = read_values(site)
    with open_store(site) as store, store.environment.begin_write() as transaction:
        records = [(bytes(key), bytes(value)) for key, value in transaction.cursor() if value]
        key, value = generator.choice(records)
        transaction.put(key, value[:-1] + bytes([value[-1] ^ 1]))
    try:
        restore_backup(path, site)
        spans = []
    except LossError:
        assert not is_current
        losses = restore_backup(path, site, accept_loss=True).readings.losses
        spans = [(0, 1 << 40)] if key[:1] == b"f" else losses.reading_spans  # it named an undo
    for (minute, *_), _ in before.items() ^ read_values(site).items():
        assert any(start <= START + 60 * minute < end for start, end in spans)
