"""`site restore`: what it prints, its exit status, and the files with the differences."""

import shutil
from contextlib import closing

import numpy as np
import pytest

from splitcast.admin.document_editing import ReadingWriter
from splitcast.errors import InputError
from splitcast.settings.site_configuration import load_site_configuration
from splitcast.storage.readings.changes import plan_post
from splitcast.storage.readings.operations import decode_operation, encode_operation
from splitcast.storage.readings.store import ReadingStore
from splitcast.worker.history_loader import create_history_loader
from tests.cli.test_changes import create_site_with_history, export_readings, invoke_command
from tests.support.cluster import run_command
from tests.support.readings import create_block, create_sites, get_cells
from tests.support.restore import invoke_site_command, list_remedies, run_remedies


@pytest.fixture(scope="module")
def sites(tmp_path_factory):
    return create_sites(tmp_path_factory.mktemp("region"))


@pytest.fixture
def site(sites, tmp_path):
    return create_site_with_history(sites, tmp_path)


@pytest.mark.parametrize("options", [[], ["--readings-only"]])
def test_differing_readings_stay_until_their_file_is_imported(site, tmp_path, options):
    expected = export_readings(site) + "2024-03-14T11:20:00Z,a,7,,\n"
    invoke_command("backup", site, tmp_path / "backup.zip")
    with closing(ReadingStore(site / "state", 60)) as store:
        store.write_block(create_block([5, 60, 200], flow=7), imported=False)
    stored, arguments = export_readings(site), ("restore", site, tmp_path / "backup.zip", *options)
    assert "2 readings have another value" in invoke_command(*arguments, "--dry-run")
    assert not list(site.glob("state/differences-*"))
    result = run_command("site", *arguments, check=False)
    assert (result.returncode, result.stderr, export_readings(site)) == (1, "", stored)
    (path,) = site.glob("state/differences-*/*")
    assert path.read_text().splitlines() == [
        "timestamp,detector_id,flow,speed,occupancy,stored_flow,stored_speed,stored_occupancy,"
        "period_s,occupancy_unit",
        "2024-03-14T08:05:00Z,a,5,,,7,,,60,fraction",
        "2024-03-14T09:00:00Z,a,60,,,7,,,60,fraction",
    ]
    assert [item.stat().st_mode & 0o777 for item in (path, path.parent)] == [0o600, 0o700]
    run_remedies(site, result.stdout)
    assert export_readings(site) == expected
    invoke_command(*arguments)


@pytest.mark.parametrize(
    ("minutes", "values"),
    [
        ([7], {"flow": 255}),
        ([7], {"flow": 0, "speed": 80}),
        (range(0, 180, 15), {"flow": 60, "speed": 255 / 2}),
        (range(180), {"flow": 1, "speed": 120.1, "occupancy": 0.9}),
        ([300, 1740], {"occupancy": 1}),
    ],
)
def test_import_reads_the_differences_exactly(site, tmp_path, minutes, values):
    """Such rows resemble an error code, a placeholder, a coarser period, a rate or percentages."""
    for is_saved in (True, False):
        with closing(ReadingStore(site / "state", 60)) as store:
            block = create_block(minutes, **(values if is_saved else dict.fromkeys(values, 0.5)))
            store.write_block(block, imported=True)
        if is_saved:
            expected = export_readings(site)
            invoke_command("backup", site, tmp_path / "backup.zip")
    run_remedies(site, invoke_site_command("restore", site, tmp_path / "backup.zip").output)
    assert export_readings(site) == expected


def test_deleted_readings_stay_deleted_until_their_file_is_imported(site, tmp_path):
    expected = export_readings(site)
    invoke_command("backup", site, tmp_path / "backup.zip")
    invoke_command("delete", site, "--detectors", "b", "--yes")
    stored = export_readings(site)
    result = invoke_site_command("restore", site, tmp_path / "backup.zip")
    assert "180 readings of the backup stay deleted" in result.output
    assert (result.exit_code, export_readings(site)) == (1, stored)
    run_remedies(site, result.output)
    assert export_readings(site) == expected


def test_deletions_of_the_backup_are_listed_as_commands(site, tmp_path):
    old_site = shutil.copytree(site, tmp_path / "old")
    invoke_command("delete", site, "--start", "2024-03-14T08:10Z", "--yes")
    with closing(ReadingStore(site / "state", 60)) as store:
        store.write_block(create_block([100], "ab", flow=100), imported=False)
    invoke_command("backup", site, tmp_path / "backup.zip")
    stored = export_readings(old_site)
    result = invoke_site_command("restore", old_site, tmp_path / "backup.zip")
    assert (result.exit_code, export_readings(old_site)) == (1, stored)
    assert [" ".join(command[2:8]) for command in list_remedies(old_site, result.output)] == [
        '--start 2024-03-14T08:10:00Z --end 2024-03-14T09:40:00Z --detectors "a","b"',
        '--start 2024-03-14T09:41:00Z --end 2024-03-14T11:00:00Z --detectors "a","b"',
    ]
    run_remedies(old_site, result.output)
    assert export_readings(old_site) == export_readings(site)


def test_deletion_command_quotes_a_detector_id_with_a_comma(site, tmp_path):
    expected = export_readings(site)
    with closing(ReadingStore(site / "state", 60)) as store:
        store.write_block(create_block([200], ["a,b", 'c"'], flow=7), imported=True)
        store.write_block(create_block([200], flow=7), imported=True)
    old_site = shutil.copytree(site, tmp_path / "old")
    invoke_command("delete", site, "--detectors", '"a,b","c"""', "--yes")
    invoke_command("backup", site, tmp_path / "backup.zip")
    run_remedies(old_site, invoke_site_command("restore", old_site, tmp_path / "backup.zip").output)
    assert export_readings(old_site) == expected + "2024-03-14T11:20:00Z,a,7,,\n"


def test_restore_names_a_loss_and_stops_without_consent(site, tmp_path):
    expected, path = export_readings(site), site / "state/readings/data.mdb"
    invoke_command("backup", site, tmp_path / "backup.zip")
    with closing(ReadingStore(site / "state", 60)) as store:
        store.write_block(create_block([2000], flow=123.456), imported=False)
    path.write_bytes(data := path.read_bytes().replace(np.float32(123.456).tobytes(), bytes(4)))
    arguments = "restore", site, tmp_path / "backup.zip"
    assert "needs --accept-loss" in invoke_command(*arguments, "--dry-run")
    result = run_command("site", *arguments, check=False)
    assert (result.returncode, path.read_bytes()) == (1, data)
    assert "The readings from 2024-03-15T17" in result.stdout and "--accept-loss" in result.stderr
    invoke_command(*arguments, "--accept-loss")
    assert export_readings(site) == expected


@pytest.mark.parametrize("options", [[], ["--readings-only"]])
@pytest.mark.parametrize(("minute", "expected"), [(2000, b"saved"), (200_000, b"own")])
def test_recreated_store_gets_the_screening_snapshot_of_the_backup(
    site, tmp_path, options, minute, expected
):
    (path := site / "state/screening.msgpack").write_bytes(b"saved")
    invoke_command("backup", site, tmp_path / "backup.zip")
    shutil.rmtree(site / "state/readings")
    path.write_bytes(b"own")
    with closing(ReadingStore(site / "state", 60)) as store:
        store.write_block(create_block([minute], flow=7), imported=False)
    invoke_command("restore", site, tmp_path / "backup.zip", *options)
    with closing(ReadingStore(site / "state", 60)) as store:
        create_history_loader(load_site_configuration(site), store)
        assert path.read_bytes() == expected
        assert store.get_rewrite_version() or not options or expected == b"own"


def test_repeated_restore_supplies_the_screening_snapshot(site, tmp_path, monkeypatch):
    (site / "state/screening.msgpack").write_bytes(b"saved")
    invoke_command("backup", site, tmp_path / "backup.zip")
    shutil.rmtree(site / "state/readings")
    apply_operation = ReadingWriter.apply_operation

    def apply_and_fail(writer, operation):
        if (result := apply_operation(writer, operation)).added:
            raise InputError("interrupted")
        return result

    with monkeypatch.context() as patch, pytest.raises(InputError, match="interrupted"):
        patch.setattr(ReadingWriter, "apply_operation", apply_and_fail)
        invoke_command("restore", site, tmp_path / "backup.zip", "--readings-only")
    invoke_command("restore", site, tmp_path / "backup.zip", "--readings-only")
    assert (site / "state/screening-restored.msgpack").read_bytes() == b"saved"


def test_restore_keeps_corrections_that_are_posted_while_it_runs(site, tmp_path, monkeypatch):
    invoke_command("backup", site, tmp_path / "backup.zip")
    shutil.rmtree(site / "state/readings")
    apply_operation, corrections = ReadingWriter.apply_operation, {}

    def post_and_apply(writer, operation):
        block = create_block([len(corrections)], flow=777)
        apply_operation(writer, plan_post(block))
        corrections.update(get_cells(block))
        return apply_operation(writer, operation)

    monkeypatch.setattr(ReadingWriter, "apply_operation", post_and_apply)
    result = invoke_site_command("restore", site, tmp_path / "backup.zip", "--readings-only")
    assert f"{len(corrections)} readings have another value" in result.output
    with closing(ReadingStore(site / "state", 60)) as store:
        cells = get_cells(*store.read_blocks())
    assert len(cells) == 360 and corrections.items() <= cells.items()


def test_large_screening_snapshot_is_restored_only_through_operations(site, tmp_path, monkeypatch):
    monkeypatch.setattr("splitcast.storage.backup.restoration.MAX_SHARED_SCREENING_BYTES", 2)
    (site / "state/screening.msgpack").write_bytes(b"saved")
    invoke_command("backup", site, tmp_path / "backup.zip")
    shutil.rmtree(site / "state/readings")
    ReadingStore(site / "state", 60).close()
    apply_operation = ReadingWriter.apply_operation
    with closing(ReadingStore(tmp_path / "replica", 60)) as replica:

        def replicate_operation(writer, operation):
            replica.apply_operation(decode_operation(encode_operation(operation)))
            return apply_operation(writer, operation)

        monkeypatch.setattr(ReadingWriter, "apply_operation", replicate_operation)
        invoke_command("restore", site, tmp_path / "backup.zip", "--readings-only")
    for directory in (site / "state", tmp_path / "replica"):
        assert [path.read_bytes() for path in directory.glob("screening-restored*")] == [b"saved"]
