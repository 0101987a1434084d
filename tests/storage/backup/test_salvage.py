"""A restore over a damaged store keeps every reading, or says that it may not and needs consent."""

import random
import shutil
from contextlib import closing

import numpy as np
import pytest

from splitcast.errors import CorruptStoreError
from splitcast.storage.backup.backup_file import create_backup, restore_backup
from splitcast.storage.backup.salvage import LossError
from splitcast.storage.readings.changes import ChangePlanner, run_operations
from splitcast.storage.readings.operations import StoreReadings
from splitcast.storage.readings.store import ReadingStore
from tests.support.corruption import FAULT_KINDS, PAGE_SIZE, damage_data
from tests.support.readings import START, create_block, create_sites, get_cells

DETECTOR_IDS = "abcdefghijklmnopqrst"
TRIAL_COUNT = 15


class DamagedSite:
    """It has a backup, and later posts with keys, a correction, a deletion and an undone import."""

    def __init__(self, directory):
        self.site = create_sites(directory) / "north"
        self.data_path, self.versions = self.site / "state/readings/data.mdb", []
        with self.open_store() as store:
            store.write_block(create_block(range(640), DETECTOR_IDS, flow=1), imported=True)
        self.backup_path = create_backup(self.site, directory)[0]
        with self.open_store() as store:
            planner, writer = ChangePlanner(store, 1), store.apply_operation
            run_operations(writer, planner.plan_deletion(START, START + 6000, None))
            run_operations(
                writer, planner.plan_import([create_block(range(3000, 3100), flow=9)], "")
            )
            run_operations(writer, planner.plan_reversal(store.list_changes()[-1], True))
            for number in range(30, 90):
                block = create_block(
                    range(20 * number, 20 * number + 20), DETECTOR_IDS, flow=number
                )
                writer(StoreReadings(time=START, block=block, request_id=f"key{number}"))
                self.versions = [*self.versions[-5:], self.data_path.read_bytes()]
            self.expected = get_cells(*store.read_blocks())
            self.changes = {change.change_id for change in store.list_changes()}
        self._image = shutil.copytree(self.site / "state", directory / "image")

    def open_store(self):
        return closing(ReadingStore(self.site / "state", 60))

    def replace_data(self, data):
        shutil.rmtree(self.site / "state")
        shutil.copytree(self._image, self.site / "state")
        self.data_path.write_bytes(data)

    def restore_data(self, data):
        """Return the losses that the restore names, and the minutes that are wrong after it."""
        self.replace_data(data)
        try:
            result, had_consent = restore_backup(self.backup_path, self.site), False
        except LossError:
            assert self.data_path.read_bytes() == data
            result = restore_backup(self.backup_path, self.site, accept_loss=(had_consent := True))
        with self.open_store() as store:
            store.verify_content()
            differences = get_cells(*store.read_blocks()).items() ^ self.expected.items()
        assert had_consent or not differences or result.readings.losses.commit_count
        return result.readings.losses, {minute for (minute, _), _ in differences}


@pytest.fixture(scope="module")
def damaged(tmp_path_factory):
    return DamagedSite(tmp_path_factory.mktemp("salvage"))


@pytest.mark.parametrize("kind", FAULT_KINDS)
def test_every_loss_is_announced_and_limited_to_the_damage(damaged, kind):
    for seed in range(TRIAL_COUNT):
        data = damage_data(damaged.versions, kind, random.Random(seed))
        losses, wrong_minutes = damaged.restore_data(data)
        assert kind == "truncation" or len(wrong_minutes) <= 128, seed
        for minute in wrong_minutes:
            spans = losses.reading_spans + losses.history_spans
            is_named = any(start <= START + 60 * minute < end for start, end in spans)
            assert is_named or losses.commit_count or not losses.is_complete, seed


@pytest.mark.parametrize("page_kind", [b"\1\0", b"\x08\0"], ids=["branches", "meta"])
def test_pages_without_records_take_none_with_them(damaged, page_kind):
    data = damaged.versions[-1]
    for start in range(0, len(data), PAGE_SIZE):
        if data[start + 10 : start + 12] == page_kind:
            zeroed = data[:start] + bytes(PAGE_SIZE) + data[start + PAGE_SIZE :]
            assert damaged.restore_data(zeroed)[1] == set()
            with damaged.open_store() as store:
                assert {change.change_id for change in store.list_changes()} == damaged.changes
                block = create_block([1799], flow=5)
                store.apply_operation(StoreReadings(time=START, block=block, request_id="key89"))
                assert get_cells(*store.read_blocks()) == damaged.expected


def test_damaged_chunk_that_the_backup_has_is_no_loss(damaged):
    data = bytearray(damaged.versions[-1])
    offset = data.index((START + 60 * np.array([320, 321])).tobytes()) // PAGE_SIZE * PAGE_SIZE
    data[offset : offset + PAGE_SIZE] = bytes(PAGE_SIZE)
    losses, wrong_minutes = damaged.restore_data(data)
    assert (losses[:5], wrong_minutes) == (([], [], 0, 0, True), set())


def test_store_behind_its_marker_loses_only_the_last_commit(damaged):
    losses, wrong_minutes = damaged.restore_data(damaged.versions[-2])
    assert (losses.commit_count, wrong_minutes) == (1, set(range(1780, 1800)))


@pytest.mark.parametrize("prefix", [b"c", b"e", b"h", b"l", b"q", b"r", b"v"])
@pytest.mark.parametrize("target", ["key", "value"])
def test_verification_covers_every_kind_of_record(damaged, prefix, target):
    damaged.replace_data(damaged.versions[-1])
    with damaged.open_store() as store:
        with store.environment.begin_write() as transaction:
            key, value = next(item for item in transaction.cursor() if item[0][:1] == prefix)
            transaction.delete(key)
            if target == "key":
                transaction.put(key[:-2] + bytes([key[-2] ^ 16]) + key[-1:], value)
            elif value:
                transaction.put(key, value[:-1] + bytes([value[-1] ^ 1]))
        with pytest.raises(CorruptStoreError):
            store.verify_content()
