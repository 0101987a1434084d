"""Only a dismissal ends a loss report, and no command hides a loss, even if it is interrupted."""

import random
import shutil
import time
from contextlib import closing, contextmanager

import pytest
from msgspec.structs import replace

from splitcast.engine.recovery import LostSpan
from splitcast.errors import InputError
from splitcast.ingest.samples.timestamps import format_timestamp
from splitcast.storage.common.commit_marker import open_version_marker
from splitcast.storage.readings.loss_report import LOSS_FILE
from splitcast.storage.readings.store import ReadingStore
from splitcast.storage.steps.checkpoints import CheckpointStore
from splitcast.worker.monitors.loss_monitor import LossMonitor
from tests.cli.test_changes import invoke_command
from tests.compatibility.test_reading_store import open_fixture
from tests.storage.backup.test_backup import corrupt_flow, write_flow
from tests.storage.steps.test_checkpoints import build_step
from tests.support.cluster import run_command
from tests.support.readings import START, create_block, create_sites


@pytest.fixture(autouse=True)
def reboot_machine(tmp_path, monkeypatch):
    def clear_memory():
        shutil.rmtree(tmp_path / "memory", ignore_errors=True), (tmp_path / "memory").mkdir()

    monkeypatch.setattr(
        "splitcast.storage.common.commit_marker.WITNESS_DIRECTORY", tmp_path / "memory"
    )
    clear_memory()
    return clear_memory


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
        patch.setattr("splitcast.storage.backup.backup_file._create_readings_mark", raise_error)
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
def test_reported_period_precedes_an_import_before_the_start(site, tmp_path, restore_count):
    lose_later_post(site, tmp_path, restore_count), import_recent_reading(site, tmp_path)
    with open_monitor(site) as (monitor, _):
        assert monitor.loss.start <= START + 60 and monitor.loss.first_missing == START + 120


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
        assert monitor.loss


def run_site(site, stop_time, minutes=(), detector_ids="a"):
    """Start, confirm the readings of `minutes`, and save a last step. Return the problems."""
    with open_monitor(site) as (monitor, store), closing(open_version_marker(site)) as marker:
        if minutes:
            store.write_block(create_block(minutes, detector_ids, flow=1), imported=False)
            marker.write_id(store.get_version())
        monitor.check_stores(None)
        problems = {problem.code: problem for problem in monitor.list_problems(True)}
    with closing(CheckpointStore(site / "state")) as checkpoints:
        step = build_step(1)
        checkpoints.save([replace(step, checkpoint=replace(step.checkpoint, wall_time=stop_time))])
    return problems


def lose_post(site, tmp_path, path, minutes=(2,), detector_ids="a"):
    run_site(site, START + 130)
    shutil.copytree(path, tmp_path / "old")
    run_site(site, START + 7200, minutes, detector_ids)
    shutil.rmtree(path), (tmp_path / "old").rename(path)


@pytest.mark.parametrize("seed", range(12))
def test_only_a_dismissal_ends_a_report(site, tmp_path, reboot_machine, seed):
    generator, now = random.Random(seed), int(time.time())
    if seed % 4 == 3:  # only a neighbor shows it
        with open_monitor(site) as (monitor, _):
            monitor.check_stores(LostSpan(START + 120, START + 7200, 1))
    else:
        lose_post(site, tmp_path, site / ("state", "state/readings", "")[seed % 4])
    actions = (
        lambda: run_site(site, now, range(generator.randint(-1500, 2), 200), "ab"),
        lambda: run_site(site, now, range((now - START) // 60 - 20, (now - START) // 60)),
        lambda: import_recent_reading(site, tmp_path),
        reboot_machine,
    )
    for action in [actions[seed % 3], *generator.choices(actions, k=5)]:
        action()
        assert "dismiss-loss" in run_site(site, time.time())["readings_lost"].remedy
    assert "Dismissed readings_lost" in invoke_command("dismiss-loss", site)
    assert not run_site(site, time.time())
    assert "no lost readings" in invoke_command("dismiss-loss", site)


@pytest.mark.parametrize("name", ["state", "state/readings", ""])
@pytest.mark.parametrize("minute", [0, -5000])
def test_report_asks_for_a_lost_post_of_late_readings(site, tmp_path, name, minute):
    lose_post(site, tmp_path, site / name, [minute], "b")
    remedy = run_site(site, time.time())["readings_lost"].remedy
    assert f"every import and post since {format_timestamp(START + 60)}" in remedy


def test_start_that_cannot_exclude_a_rollback_reports_the_span(site, tmp_path, reboot_machine):
    lose_post(site, tmp_path, site)
    for _ in range(2):
        reboot_machine()
        problem = run_site(site, time.time(), [3, 4])["readings_unverified"]
        assert format_timestamp(START + 130) in problem.message
        assert format_timestamp(START + 120) in problem.remedy
    assert "Dismissed readings_unverified" in invoke_command("dismiss-loss", site)
    assert not run_site(site, time.time())


@pytest.mark.parametrize("is_rolled_back", [False, True])
def test_marker_in_memory_outlasts_a_key_rotation(site, tmp_path, is_rolled_back):
    manifest_path = site.parents[1] / "region.toml"
    run_site(site, START + 130)
    shutil.copytree(site, tmp_path / "old")
    invoke_command("rotate-certificate", site)
    run_command("region", "add", manifest_path, site / "card.toml")
    invoke_command("join", site, manifest_path, "--yes")
    invoke_command("rotate-certificate", site, "--finish")
    assert not run_site(site, START + 7200, [2])
    if is_rolled_back:
        shutil.rmtree(site), (tmp_path / "old").rename(site)
    assert list(run_site(site, time.time())) == ["readings_lost"] * is_rolled_back


def test_new_site_and_a_restart_on_the_same_boot_report_nothing(site):
    assert not run_site(site, START + 130, [2])
    assert not run_site(site, START + 130)


@pytest.mark.parametrize("age_s", [5, -3600])
def test_rollback_is_reported_however_recent_its_copy_seems(site, tmp_path, reboot_machine, age_s):
    run_site(site, time.time() - age_s)
    shutil.copytree(site, tmp_path / "old")
    run_site(site, time.time(), [2])
    shutil.rmtree(site), (tmp_path / "old").rename(site), reboot_machine()
    assert "readings_unverified" in run_site(site, time.time())


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="ST22: it equals a stop")
def test_rollback_to_the_last_step_that_a_neighbor_saw_is_reported(site, tmp_path, reboot_machine):
    lose_post(site, tmp_path, site), reboot_machine()
    with open_monitor(site) as (monitor, _):
        monitor.check_stores(None, last_seen_time=START + 130)
        assert monitor.list_problems(has_listened=True)


@pytest.mark.parametrize(("lag_s", "is_verified"), [(0, True), (3, True), (3600, False)])
def test_neighbor_that_saw_the_last_step_verifies_a_stop(site, reboot_machine, lag_s, is_verified):
    run_site(site, START + 7200), reboot_machine()
    with open_monitor(site) as (monitor, _):
        assert monitor.gap and not monitor.list_problems(has_listened=False)
        monitor.check_stores(None, last_seen_time=START + 7200 - lag_s)
        assert (not monitor.list_problems(has_listened=True)) == is_verified
    assert (not run_site(site, time.time())) == is_verified


def test_new_site_at_the_path_of_an_earlier_one_reports_nothing(site, tmp_path):
    run_site(site, START + 130, [2]), shutil.rmtree(site.parents[1])
    assert create_sites(tmp_path) / "north" == site
    assert not run_site(site, START + 130)


def test_restore_that_repairs_a_rollback_reports_nothing(site, tmp_path):
    shutil.copytree(site / "state", tmp_path / "old")
    for minute in range(2, 12):
        run_site(site, time.time(), [minute])
    invoke_command("backup", site, tmp_path / "new.zip")
    shutil.rmtree(site / "state"), (tmp_path / "old").rename(site / "state")
    invoke_command("restore", site, tmp_path / "new.zip")
    assert not run_site(site, time.time())


def test_unwritable_marker_is_a_problem_until_it_can_be_written(site):
    (site / "marker").touch()  # root can write to a read-only directory
    with open_monitor(site) as (monitor, _):
        assert [problem.code for problem in monitor.list_problems(True)] == ["marker_unwritable"]
        (site / "marker").unlink()
        monitor.check_stores(None)
        assert not monitor.list_problems(True) and (site / "marker/readings.mdb").exists()


@pytest.mark.parametrize(
    "content", [b'{"start":1,"end":2,"first_missing":60,"includes_command":true}', b"{", b""]
)
def test_damaged_report_and_one_of_an_earlier_release_stay_reported(site, content):
    (site / "state" / LOSS_FILE).write_bytes(content)
    assert "readings_lost" in run_site(site, time.time())
