"""Writes that began with release 0.5.0. create_store_fixture.py describes the store."""

import shutil
import tarfile
from contextlib import closing
from pathlib import Path

import pytest

from splitcast.errors import InputError
from splitcast.schema.readings import ReadingParts
from splitcast.storage.backup.backup_file import create_backup, restore_backup
from splitcast.storage.common.commit_marker import open_version_marker
from splitcast.storage.common.lock import lock_site_directory
from splitcast.storage.readings import posts
from splitcast.storage.readings.changes import ChangePlanner, plan_post, run_operations
from splitcast.storage.readings.store import ReadingStore
from splitcast.storage.readings.store_format import convert_format
from splitcast.storage.readings.writer_process import WriterProcess
from tests.support.readings import START, create_block, create_flows, create_sites, get_cells
from tests.support.restore import restore_and_compare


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
    run_operations(
        store.apply_operation, posts.plan_request(contents, posts.RequestKey("new", "key"))
    )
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


@pytest.fixture
def site(tmp_path):
    """It has no readings. 1.zip and 2.zip beside it are backups of those stages."""
    site = create_sites(tmp_path) / "north"
    with open_fixture(site.parent):
        for stage in "12":
            copy_stage(site, stage)
            create_backup(site, site.with_name(f"{stage}.zip"))
    shutil.rmtree(site / "state/readings")
    return site


def copy_stage(site, stage):
    shutil.rmtree(site / "state/readings", ignore_errors=True)
    shutil.copytree(site.with_name(stage) / "readings", site / "state/readings")


def open_store(site):
    return closing(ReadingStore(site / "state", 60))


def post_second_part(store, detector_id):
    part = ReadingParts(30, create_flows({(START + 30, detector_id): 5}))
    store.apply_operation(plan_post(create_block([]), [part]))
    return get_cells(*store.read_blocks()).get((0, detector_id))


@pytest.mark.parametrize("stage", ["recreated", "4"])
def test_import_whose_undo_left_no_trace_returns_as_a_change_that_can_be_undone(site, stage):
    """Neither a recreated store nor one in which format 2 has finalized the undo knows of it."""
    if stage == "4":
        copy_stage(site, stage)
    with open_store(site) as store:
        store.write_block(create_block([500], flow=1), imported=False)
        expected = get_cells(*store.read_blocks())
    change_id = restore_backup(site.with_name("1.zip"), site).readings.filled.change_id
    with open_store(site) as store:
        assert get_cells(*store.read_blocks())[100, "b"] == 99
        planner = ChangePlanner(store, 1)
        run_operations(
            store.apply_operation, planner.plan_reversal(planner.find_change(change_id), True)
        )
        assert get_cells(*store.read_blocks()) == expected


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="ST13: the undo has left no trace")
def test_older_backup_does_not_revive_what_format_2_has_finalized_as_undone(site):
    copy_stage(site, "4")
    restore_backup(site.with_name("1.zip"), site)
    with open_store(site) as store:
        assert (100, "b") not in get_cells(*store.read_blocks())


def test_older_backup_does_not_redo_an_undone_import(site):
    for name in ("2.zip", "1.zip"):
        restore_backup(site.with_name(name), site)
    with open_store(site) as store:
        assert (100, "b") not in get_cells(*store.read_blocks())


def test_salvage_keeps_a_value_that_the_backup_has_in_an_undone_import(site):
    copy_stage(site, "3")
    with open_store(site) as store, store.environment.begin_write() as transaction:
        transaction.put([key for key, _ in transaction.cursor() if key[:1] == b"l"][1], b"x")
    restore_backup(site.with_name("1.zip"), site, accept_loss=True)
    with open_store(site) as store:
        assert get_cells(*store.read_blocks(START + 6000, end=START + 6060)) == {(100, "a"): 1}


def test_undo_removes_a_pending_part(site):
    copy_stage(site, "1")
    with open_store(site) as store:
        operations = ChangePlanner(store, 1).plan_reversal(store.list_changes()[0], True)
        run_operations(store.apply_operation, operations)
        assert post_second_part(store, "b") is None


def test_corrected_part_of_the_backup_is_reported_for_an_older_store(site):
    copy_stage(site, "1")
    assert restore_and_compare(site.with_name("2.zip"), site)[0] == (905, 11)


SE2 = pytest.mark.xfail(strict=True, raises=AssertionError, reason="SE2: its post is not recorded")


@pytest.mark.parametrize(
    ("states", "expected"),
    [([True], None), ([True, False], 12), pytest.param([True], 12, marks=SE2)],
)
def test_pending_part_of_unknown_origin_is_undone_and_redone(site, states, expected):
    copy_stage(site, "5")
    with open_store(site) as store:
        for is_undone in states:
            operations = ChangePlanner(store, 1).plan_reversal(store.list_changes()[0], is_undone)
            run_operations(store.apply_operation, operations)
        assert post_second_part(store, "b") == expected


def test_undo_keeps_the_pending_part_of_a_later_post(store):
    (change,) = (item for item in store.list_changes() if item.start < START)
    run_operations(store.apply_operation, ChangePlanner(store, 1).plan_reversal(change, True))
    part = ReadingParts(30, create_flows({(START - 5970, "b"): 5}))
    store.apply_operation(plan_post(create_block([]), [part]))
    assert get_cells(*store.read_blocks()).get((-100, "b")) == 12


def test_restore_keeps_a_post_of_format_2_that_the_backup_never_had(site):
    with open_store(site) as store:
        store.write_block(create_block([0, 1], flow=1), imported=False)
    backup_path = create_backup(site, site.parent)[0]
    copy_stage(site, "2")
    assert restore_and_compare(backup_path, site)[0] == (11, 1)
    with open_store(site) as store:
        assert get_cells(*store.read_blocks(end=START + 120)) == {(0, "a"): 11, (1, "a"): 1}


def test_import_of_format_2_that_covers_a_value_of_the_backup_is_reported(site):
    with open_store(site) as store:
        store.write_block(create_block([100], "b", flow=3), imported=False)
    backup_path = create_backup(site, site.parent)[0]
    copy_stage(site, "1")
    assert restore_and_compare(backup_path, site) == {100: (99, 3)}


@pytest.mark.parametrize("is_deleted", [False, True])
def test_backup_that_has_corrected_a_value_of_format_2_reports_it(site, is_deleted):
    copy_stage(site, "4" if is_deleted else "2")
    with open_store(site) as store:
        if is_deleted:  # the post then discards the deleted value
            operations = ChangePlanner(store, 1).plan_deletion(START, START + 60, None)
            run_operations(store.apply_operation, operations)
        store.write_block(create_block([0], flow=1), imported=False)
    backup_path = create_backup(site, site.parent)[0]
    copy_stage(site, "4" if is_deleted else "1")
    stored_flow, saved_flow = restore_and_compare(backup_path, site)[0]
    assert stored_flow > saved_flow == 1


def test_command_does_not_convert_the_store_of_a_running_earlier_release(site):
    copy_stage(site, "1")
    operation = plan_post(create_block([500], flow=1))
    with (
        open_store(site) as store,
        lock_site_directory(site),
        closing(WriterProcess(store)) as writer,
    ):
        for _ in range(2):
            with pytest.raises(InputError, match="earlier release"):
                writer.apply_operation(operation)
            with closing(open_version_marker(site)) as marker:  # as after an earlier upgrade
                marker.path.parent.mkdir(exist_ok=True)
                marker.write_id(store.get_version())
        convert_format(store)  # as a site of this release does at its start
        assert writer.apply_operation(operation).added == 1


def test_backup_without_undo_history_reports_its_correction_of_an_older_copy(site):
    """Format 1 kept no trace of a replaced value."""
    copy_stage(site, "4")
    with open_store(site) as store:
        store.write_block(create_block([0], flow=1), imported=False)
        run_operations(store.apply_operation, ChangePlanner(store, 1).plan_retention(0, 4e9))
    backup_path = create_backup(site, site.parent)[0]
    copy_stage(site, "4")
    stored_flow, saved_flow = restore_and_compare(backup_path, site)[0]
    assert stored_flow > saved_flow == 1
