"""Writes that began with release 0.5.0. create_store_fixture.py describes the store."""

import shutil
import tarfile
from contextlib import closing
from pathlib import Path

import pytest

from splitcast.region.readings import ReadingParts
from splitcast.storage import posts
from splitcast.storage.backup import create_backup, restore_backup
from splitcast.storage.changes import ChangePlanner, plan_post, run_operations
from splitcast.storage.readings import ReadingStore
from tests.support.readings import START, create_block, create_flows, create_sites, get_cells


def open_fixture(directory):
    shutil.rmtree(directory / "readings", ignore_errors=True)
    with tarfile.open(Path(__file__).with_name("0.5.0-store.tar.xz")) as archive:
        archive.extraction_filter = lambda member, _: member
        archive.extractall(directory)
    return closing(ReadingStore(directory, 60))


@pytest.fixture
def store(tmp_path):
    with open_fixture(tmp_path) as store:
        yield store


def test_repetition_completes_an_interrupted_post_and_keeps_a_correction(store, monkeypatch):
    monkeypatch.setattr(posts, "MAX_OPERATION_ROW_COUNT", 1)
    contents = list(posts.split_contents([create_block([100, 101, 102], "b", flow=2)], 60))
    run_operations(store.apply_operation, posts.plan_request(contents, "key"))
    assert list(get_cells(*store.read_blocks(START + 60)).values()) == [2, 3, 2]


def test_undone_part_is_not_summed_again(store):
    planner = ChangePlanner(store, 1)
    (change,) = (item for item in store.list_changes() if item.start == START)
    run_operations(store.apply_operation, planner.plan_reversal(change, True))
    part = ReadingParts(30, create_flows({(START + 30, "a"): 5}))
    store.apply_operation(plan_post(create_block([]), [part]))
    assert get_cells(*store.read_blocks())[0, "a"] == 10


@pytest.mark.parametrize("byte_index", [2, 7])
def test_damaged_version_key_loses_nothing(tmp_path, byte_index):
    site = create_sites(tmp_path) / "north"
    with open_fixture(site / "state") as store:
        expected = get_cells(*store.read_blocks())
    backup_path = create_backup(site, tmp_path)[0]
    with open_fixture(site / "state") as store, store.environment.begin_write() as transaction:
        key = bytearray(next(key for key, _ in transaction.cursor() if key[:1] == b"v"))
        transaction.delete(key)
        key[byte_index] ^= 1
        transaction.put(key, b"")
    losses = restore_backup(backup_path, site).readings.losses
    assert losses.reading_spans == losses.history_spans == []
    with closing(ReadingStore(site / "state", 60)) as store:
        assert get_cells(*store.read_blocks()) == expected
