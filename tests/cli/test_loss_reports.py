"""No command hides a loss of readings, even if it is interrupted."""

import shutil
import time
from contextlib import closing, contextmanager
from types import SimpleNamespace

import pytest

from splitcast.engine.recovery import LostSpan
from splitcast.errors import InputError
from splitcast.site.loss_monitor import LossMonitor
from splitcast.storage.changes import plan_post
from splitcast.storage.checkpoints import CheckpointStore
from splitcast.storage.readings import ReadingStore
from tests.cli.test_changes import invoke_command
from tests.compatibility.test_reading_store import open_fixture
from tests.storage.test_backup import corrupt_flow, write_flow
from tests.support.readings import START, create_block, create_sites


@pytest.fixture
def site(tmp_path):
    write_flow(directory := create_sites(tmp_path) / "north", [0, 1], 5)
    invoke_command("backup", directory, tmp_path / "backup.zip")
    return directory


@contextmanager
def open_monitor(site):
    with (
        closing(CheckpointStore(site / "state")) as checkpoints,
        closing(ReadingStore(site / "state", 60)) as store,
    ):
        yield LossMonitor(checkpoints, store, store.get_latest_timestamp()), store


def interrupt_restore(monkeypatch, *arguments):
    """Stop after the readings are restored. Return the output until then."""

    def raise_error(*_):
        raise InputError("interrupted")

    lines = []
    with monkeypatch.context() as patch, pytest.raises(InputError, match="interrupted"):
        patch.setattr("splitcast.storage.backup._create_readings_mark", raise_error)
        patch.setattr("click.echo", lines.append)
        invoke_command("restore", *arguments)
    return "\n".join(lines)


def test_repeated_restore_keeps_the_loss_that_a_neighbor_shows(site, tmp_path, monkeypatch):
    shutil.rmtree(site / "state")
    interrupt_restore(monkeypatch, site, tmp_path / "backup.zip")
    invoke_command("restore", site, tmp_path / "backup.zip")
    with open_monitor(site) as (monitor, _):
        monitor.check_stores(LostSpan(START, START + 600, 1))
        assert monitor.loss


def test_restore_names_corrupt_readings_before_it_replaces_them(site, tmp_path, monkeypatch):
    write_flow(site, [100], 123.456), corrupt_flow(site, 123.456)
    output = interrupt_restore(monkeypatch, site, tmp_path / "backup.zip", "--accept-loss")
    assert "send it again" in output


@pytest.mark.parametrize(
    "command", ["audit", "force-recovery", "plan closure --detectors a --end 2099-01-01T00:00"]
)
def test_command_creates_no_store_in_an_empty_mount_point(site, command):
    name, *arguments = command.split()
    shutil.rmtree(site / "state"), (site / "state").mkdir()
    with pytest.raises(InputError, match="mounted"):
        invoke_command(name, site, *arguments)
    assert not list(site.glob("state/**/*.mdb"))


def test_rollback_of_an_import_is_reported(site, tmp_path):
    with open_monitor(site) as (monitor, _):
        assert not monitor.loss
    shutil.copytree(site / "state", tmp_path / "old")
    (path := tmp_path / "a.csv").write_text("timestamp,detector_id,flow\n2024-03-15T08:00Z,a,1\n")
    invoke_command("import", site, path)
    shutil.rmtree(site / "state"), (tmp_path / "old").rename(site / "state")
    with open_monitor(site) as (monitor, _):
        assert monitor.loss


def test_loss_remains_until_each_detector_is_sent_again(site, monkeypatch):
    monkeypatch.setattr(time, "time", lambda: START + 7200)
    with open_monitor(site) as (monitor, store):
        store.write_block(create_block([1], "b", flow=1), imported=False)
        monitor.check_stores(LostSpan(START + 120, START + 7200, 1))
        for detector_id in "ab":
            assert monitor.loss
            store.write_block(create_block(range(2, 120), detector_id, flow=1), imported=False)
            monitor.check_stores(None)
        assert not monitor.loss


@pytest.mark.parametrize("is_total", [False, True])
def test_backlog_of_the_feed_ends_no_loss_of_history(site, tmp_path, monkeypatch, is_total):
    monkeypatch.setattr(
        "splitcast.site.loss_monitor.time", SimpleNamespace(time=lambda: START + 600)
    )
    with open_monitor(site) as (monitor, _):
        assert not monitor.loss
    shutil.copytree(site / "state/readings", tmp_path / "old")
    (path := tmp_path / "a.csv").write_text("timestamp,detector_id,flow\n2024-03-01T08:00Z,a,1\n")
    if not is_total:
        invoke_command("import", site, path)
    shutil.rmtree(site / "state/readings")
    if not is_total:
        (tmp_path / "old").rename(site / "state/readings")
    with open_monitor(site) as (monitor, _):
        assert monitor.loss
    if is_total:
        invoke_command("import", site, path)
    with open_monitor(site) as (monitor, store):
        store.write_block(create_block(range(-1500, 10), flow=5), imported=False)
        monitor.check_stores(None)
        assert monitor.loss


def test_import_before_the_first_start_hides_no_total_loss(site, tmp_path):
    with open_monitor(site) as (monitor, _):
        assert not monitor.loss
    shutil.rmtree(site / "state")
    (path := tmp_path / "a.csv").write_text(
        f"timestamp,detector_id,flow\n{int(time.time()) // 60 * 60 - 60},a,1\n"
    )
    invoke_command("import", site, path)
    with open_monitor(site) as (monitor, _):
        assert monitor.loss and monitor.loss.first_missing is None


def test_later_import_and_backlog_end_no_loss_of_history(site, tmp_path, monkeypatch):
    def import_days(*days):
        rows = [f"2024-03-0{day}T08:0{minute}Z,a,1" for day in days for minute in (0, 1)]
        (path := tmp_path / "a.csv").write_text("\n".join(["timestamp,detector_id,flow", *rows]))
        invoke_command("import", site, path)

    monkeypatch.setattr(
        "splitcast.site.loss_monitor.time", SimpleNamespace(time=lambda: START + 600)
    )
    shutil.copytree(site / "state/readings", tmp_path / "old")
    with open_monitor(site):
        pass
    import_days(1)
    shutil.rmtree(site / "state/readings"), (tmp_path / "old").rename(site / "state/readings")
    import_days(3, 5)
    with open_monitor(site) as (monitor, store):
        store.write_block(create_block(range(10), flow=5), imported=False)
        monitor.check_stores(None)
        assert monitor.loss


def lose_later_post(site, tmp_path, restore_count):
    shutil.copytree(site / "state", tmp_path / "old")
    write_flow(site, [100], 1)
    with open_monitor(site):
        pass
    shutil.rmtree(site / "state"), (tmp_path / "old").rename(site / "state")
    for _ in range(restore_count):
        shutil.rmtree(site / "state")
        invoke_command("restore", site, tmp_path / "backup.zip")


def import_recent_reading(site, tmp_path):
    (path := tmp_path / "a.csv").write_text(f"timestamp,detector_id,flow\n{START + 60_000},a,1\n")
    invoke_command("import", site, path)


def test_second_restore_before_the_start_hides_no_loss(site, tmp_path):
    lose_later_post(site, tmp_path, restore_count=2)
    with open_monitor(site) as (monitor, _):
        assert monitor.loss


@pytest.mark.parametrize("restore_count", [0, 1])
def test_feed_ends_no_loss_that_an_import_has_followed(site, tmp_path, monkeypatch, restore_count):
    clock = SimpleNamespace(time=lambda: START + 60_600)
    monkeypatch.setattr("splitcast.site.loss_monitor.time", clock)
    lose_later_post(site, tmp_path, restore_count), import_recent_reading(site, tmp_path)
    with open_monitor(site) as (monitor, store):
        store.write_block(create_block(range(1000, 1010), flow=1), imported=False)
        monitor.check_stores(None)
        assert monitor.loss


@pytest.mark.parametrize("restore_count", [0, 1])
def test_reported_period_precedes_an_import_before_the_start(site, tmp_path, restore_count):
    lose_later_post(site, tmp_path, restore_count), import_recent_reading(site, tmp_path)
    with open_monitor(site) as (monitor, _):
        assert monitor.loss.start == monitor.loss.first_missing == START + 120


def test_rollback_to_a_store_of_format_2_is_reported(site, tmp_path):
    with open_fixture(site / "state") as store:
        expected = store.get_latest_timestamp() + 60
    with open_monitor(site):
        pass
    import_recent_reading(site, tmp_path)
    with open_fixture(site / "state"):
        pass
    with open_monitor(site) as (monitor, _):
        assert monitor.loss.first_missing == expected


def test_corrupt_chunk_before_an_import_prevents_no_report(site, tmp_path):
    write_flow(site, [50], 123.456)
    lose_later_post(site, tmp_path, restore_count=0), import_recent_reading(site, tmp_path)
    corrupt_flow(site, 123.456)
    with open_monitor(site) as (monitor, _):
        assert monitor.loss.includes_command


def test_loss_that_only_a_neighbor_shows_needs_the_readings_before_an_import(site, tmp_path):
    import_recent_reading(site, tmp_path)
    with open_monitor(site) as (monitor, store):
        monitor.check_stores(LostSpan(START + 120, START + 60_600, 1))
        for minutes in (range(1000, 1010), range(2, 1000)):
            assert monitor.loss
            store.write_block(create_block(minutes, flow=1), imported=False)
            monitor.check_stores(None)
        assert not monitor.loss


@pytest.mark.parametrize(
    ("minutes", "flow", "is_backfill"),
    [
        (range(60, 200), 1, False),  # a backlog
        (range(70), 1, False),  # a growing file
        ([44], 2, False),
        ([43], 2, True),
        ([-5000, 60], 1, True),
    ],
)
def test_backfill_is_a_post_that_changes_an_old_reading(tmp_path, minutes, flow, is_backfill):
    with closing(ReadingStore(tmp_path, 60)) as store:
        store.write_block(create_block(range(60), flow=1), imported=False)
        store.apply_operation(plan_post(create_block(minutes, flow=flow)))
        assert store.was_backfill == is_backfill


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="SK11: no marker has its time")
def test_reported_period_includes_a_reading_that_was_slightly_late(site, tmp_path):
    shutil.copytree(site / "state", tmp_path / "old")
    with open_monitor(site) as (_, store):
        store.write_block(create_block([0], "b", flow=1), imported=False)
        is_marked = store.was_backfill
    with open_monitor(site):
        pass
    shutil.rmtree(site / "state"), (tmp_path / "old").rename(site / "state")
    with open_monitor(site) as (monitor, _):
        assert is_marked or monitor.loss.start <= START
