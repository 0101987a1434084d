import json
import os
import pty
import shlex
import shutil
import signal
import subprocess
import time
from contextlib import closing

import numpy as np
import pytest
from msgspec import msgpack
from msgspec.structs import replace

from splitcast.admin.document_editing import ReadingWriter
from splitcast.cli.changes import ReadingEditor
from splitcast.cluster.history import generate_site_history
from splitcast.errors import InputError
from splitcast.ingest.samples.timestamps import format_timestamp
from splitcast.region.manifest_file import MANIFEST_FILE
from splitcast.region.membership import CARD_FILE
from splitcast.schema.readings import ReadingParts
from splitcast.storage.common.checksums import add_checksum
from splitcast.storage.common.commit_marker import open_version_marker
from splitcast.storage.common.lock import lock_site_directory
from splitcast.storage.readings.changes import ChangePlanner, plan_post, run_operations
from splitcast.storage.readings.records import Metadata
from splitcast.storage.readings.store import ReadingStore
from splitcast.storage.steps.checkpoints import CheckpointStore
from splitcast.worker.monitors.loss_monitor import LossMonitor
from tests.support.cluster import COMMAND, create_region, run_command, start_command, wait_until
from tests.support.readings import START, create_block, create_flows, create_sites, get_cells
from tests.support.restore import invoke_site_command

WRONG_ZONE = ("--time-zone", "Europe/Amsterdam")


@pytest.fixture(scope="module")
def sites(tmp_path_factory):
    return create_sites(tmp_path_factory.mktemp("region"))


@pytest.fixture
def site(sites, tmp_path):
    return create_site_with_history(sites, tmp_path)


def create_site_with_history(sites, tmp_path):
    """Return a site that has imported 180 minutes of two detectors from history.csv."""
    rows = [
        f"{format_timestamp(START + 60 * minute)[:-1]},{detector_id},{minute}\n"
        for minute in range(180)
        for detector_id in "ab"
    ]
    (tmp_path / "history.csv").write_text("".join(["timestamp,detector_id,flow\n", *rows]))
    site = shutil.copytree(sites / "north", tmp_path / "north")
    invoke_command("import", site, tmp_path / "history.csv")
    return site


def invoke_command(name, *arguments):
    """Run `splitcast site NAME` in this process, without a terminal. Return all of its output."""
    result = invoke_site_command(name, *arguments)
    assert result.exit_code == 0, result.output
    return result.output


def export_readings(site):
    return invoke_command("export", site)


def list_changes(site):
    return json.loads(invoke_command("changes", site, "--json"))["changes"]


def test_wrong_import_is_counted_needs_consent_and_can_be_undone(site, tmp_path):
    expected, command = export_readings(site), ("import", site, tmp_path / "history.csv")
    dry_run = invoke_command(*command, *WRONG_ZONE, "--dry-run")
    assert "120 readings added, 240 readings overwritten" in dry_run
    with pytest.raises(InputError, match=r"overwrite 240 stored readings.*--overwrite"):
        invoke_command(*command, *WRONG_ZONE)
    assert export_readings(site) == expected

    report = invoke_command(*command, *WRONG_ZONE, "--overwrite")
    invoke_command(*command, "--overwrite")  # repairs the overwritten rows, but not the added ones
    wrong_import = list_changes(site)[1]
    assert wrong_import["change_id"] in report and wrong_import["description"] == "history.csv"
    assert (wrong_import["start"], wrong_import["overwritten"]) == ("2024-03-14T07:00:00Z", 240)
    assert "120 readings deleted" in invoke_command("undo", site, wrong_import["change_id"])
    assert export_readings(site) == expected
    assert "import (undone)" in invoke_command("changes", site)
    assert "120 readings added" in invoke_command("redo", site, wrong_import["change_id"])
    with pytest.raises(InputError, match="no change 'x'"):
        invoke_command("redo", site, "x")


@pytest.mark.parametrize("options", [[], ["--dry-run"]])
def test_import_refuses_an_empty_state_directory(site, tmp_path, monkeypatch, options):
    shutil.rmtree(site / "state")
    (site / "state").mkdir()
    with pytest.raises(InputError, match="mounted"):
        invoke_command("import", site, tmp_path / "history.csv", *options)
    assert not list(site.glob("state/**/*.mdb"))
    shutil.rmtree(site / "state")
    invoke_command("import", site, tmp_path / "history.csv", *options)
    shutil.rmtree(site / "state/readings")
    monkeypatch.setattr("pathlib.Path.is_mount", lambda _: True)
    invoke_command("import", site, tmp_path / "history.csv", *options)


def test_import_does_not_hide_a_rollback(site, tmp_path):
    with (
        closing(ReadingStore(site / "state", 60)) as store,
        closing(open_version_marker(site)) as marker,
    ):
        marker.path.parent.mkdir(exist_ok=True)
        marker.write_id(store.get_version() + 1)
    invoke_command("import", site, tmp_path / "history.csv", *WRONG_ZONE, "--overwrite")
    with (
        closing(CheckpointStore(site / "state")) as checkpoints,
        closing(ReadingStore(site / "state", 60)) as store,
    ):
        assert LossMonitor(checkpoints, store, None).loss


def test_link_to_an_empty_directory_is_refused_until_the_site_has_stores(site, tmp_path):
    shutil.rmtree(site / "state")
    (tmp_path / "volume").mkdir()
    (site / "state").symlink_to(tmp_path / "volume")
    with pytest.raises(InputError, match="start the site first"):
        invoke_command("import", site, tmp_path / "history.csv")
    assert not list(tmp_path.glob("volume/**/*.mdb"))
    CheckpointStore(site / "state").close()
    assert "readings added" in invoke_command("import", site, tmp_path / "history.csv")


def test_deletion_asks_on_a_terminal_and_removes_only_its_range(site):
    lines = export_readings(site).splitlines()
    span = ("--start", "2024-03-14T09:10+01:00", "--end", "2024-03-14T09:00")
    command = ["delete", str(site), *span, "--detectors", "b"]
    assert "50 readings deleted" in invoke_command(*command, "--dry-run")
    with pytest.raises(InputError, match="--yes"):
        invoke_command(*command)
    for answer, expected_count in ((b"n\n", 0), (b"y\n", 50)):
        controller, terminal = pty.openpty()
        os.write(controller, answer)
        subprocess.run([*COMMAND, "site", *command], stdin=terminal, stderr=terminal, timeout=60)
        os.close(terminal), os.close(controller)
        removed = sorted(set(lines) - set(export_readings(site).splitlines()))
        assert len(removed) == expected_count
    assert removed[::49] == ["2024-03-14T08:10:00Z,b,10,,", "2024-03-14T08:59:00Z,b,59,,"]
    with pytest.raises(InputError, match="not a time"):
        invoke_command("delete", site, "--end", "3/4")


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGHUP])
def test_terminated_backup_leaves_no_file(site, tmp_path, signal_number):
    temporary_directory, destination = tmp_path / "tmp", tmp_path / "backups"
    temporary_directory.mkdir(), destination.mkdir()
    flows = np.random.default_rng(0).random((20_000, 200))  # takes half a second to compress
    with closing(ReadingStore(site / "state", 60)) as store:
        store.write_block(
            create_block(range(200, 20_200), [str(n) for n in range(200)], flow=flows), True
        )
    environment = os.environ | {"TMPDIR": str(temporary_directory)}
    with start_command("site", "backup", site, destination, env=environment) as process:
        wait_until(lambda: list(temporary_directory.glob("*/identity.pem")))
        process.send_signal(signal_number)
        assert process.wait(60) == 1
    assert [*temporary_directory.iterdir(), *destination.iterdir()] == []


def test_import_without_consent_keeps_a_concurrent_post(site, tmp_path, monkeypatch):
    path, count_import = tmp_path / "later.csv", ReadingEditor.count_import
    path.write_text("timestamp,a,b\n2024-03-14T11:20:00Z,8,8\n")

    def count_and_post(editor, blocks):
        counts = count_import(editor, blocks)
        editor.store.write_block(create_block([200], flow=7), imported=False)
        return counts

    monkeypatch.setattr(ReadingEditor, "count_import", count_and_post)
    with pytest.raises(InputError, match=r"1 readings were not stored.*--overwrite"):
        invoke_command("import", site, path)
    with closing(ReadingStore(site / "state", 60)) as store:
        assert get_cells(*store.read_blocks(START + 12_000)) == {(200, "a"): 7, (200, "b"): 8}


def test_posted_part_corrects_an_interval_that_was_imported_in_parts(site, tmp_path):
    (path := tmp_path / "parts.csv").write_text(f"timestamp,a\n{START},20\n{START + 30},24\n")
    invoke_command("import", site, path, "--source-interval", 30, "--overwrite")
    with closing(ReadingStore(site / "state", 60)) as store:
        part = ReadingParts(30, create_block([0], flow=21))
        store.apply_operation(plan_post(create_block([]), [part]))
        assert get_cells(*store.read_blocks())[0, "a"] == 45


@pytest.mark.parametrize("command", ["backup", "export", "changes"])
def test_reading_command_refuses_an_empty_state_directory(site, tmp_path, command):
    shutil.rmtree(site / "state")
    (site / "state").mkdir()
    with pytest.raises(InputError, match="has no stores"):
        invoke_command(command, site, *[tmp_path / "backup.zip"] * (command == "backup"))
    assert list((site / "state").iterdir()) == []


def test_doctor_reports_a_marker_without_its_data_file(site):
    (site / "state/readings/data.mdb").unlink()
    assert "is corrupt" in run_command("site", "doctor", site, check=False).stdout


def test_deletion_of_only_a_pending_part_takes_effect(site):
    def post_part(offset_s):
        part = ReadingParts(30, create_flows({(START + 12_000 + offset_s, "a"): 900}))
        with closing(ReadingStore(site / "state", 60)) as store:
            return store.apply_operation(plan_post(create_block([]), [part]))

    post_part(0)
    command = "delete", site, "--start", format_timestamp(START + 12_000), "--yes"
    assert "1 incomplete" in invoke_command(*command)
    assert "incomplete" not in invoke_command(*command)
    assert post_part(30).added == 0


def test_command_at_a_stopped_site_holds_no_write_transaction(site, monkeypatch):
    """If it were suspended in one, the site could not start."""
    monkeypatch.delattr("splitcast.storage.common.environment.Environment.begin_write")
    assert "180 readings deleted" in invoke_command("delete", site, "--detectors", "a", "--yes")


def test_later_deletion_joins_no_interrupted_one(site):
    with closing(ReadingStore(site / "state", 60)) as store:
        store.write_block(create_block([9000], "b", flow=1), imported=True)
        store.apply_operation(next(ChangePlanner(store, 2).plan_deletion(None, None, ("a",))))
    assert "no reading changed" in invoke_command("delete", site, "--detectors", "a")
    with closing(ReadingStore(site / "state", 60)) as store:
        store.write_block(create_block([9000], "a", flow=1), imported=True)
    assert "unfinished" not in invoke_command("delete", site, "--detectors", "a", "--yes")
    assert invoke_command("changes", site).count("delete:") == 2


@pytest.mark.parametrize("span", [(START, None), (None, START + 86_400 * 6)])
def test_wider_deletion_names_no_interrupted_one(site, span):
    with closing(ReadingStore(site / "state", 60)) as store:
        store.write_block(create_block([9000], "a", flow=1), imported=True)
        store.apply_operation(next(ChangePlanner(store, 2).plan_deletion(*span, ("a",))))
        assert store.list_changes()[-1].is_unfinished
    assert "unfinished" not in invoke_command("delete", site, "--detectors", "a", "--yes")


@pytest.mark.parametrize("is_undone", [False, True])
def test_interrupted_changes_are_listed_as_such(site, is_undone):
    def apply_first_operation(operations):
        return store.apply_operation(next(operations))

    with closing(ReadingStore(site / "state", 60)) as store:
        planner, change = ChangePlanner(store, 10**6), store.list_changes()[0]
        run_operations(store.apply_operation, planner.plan_reversal(change, not is_undone))
        apply_first_operation(planner.plan_reversal(change, is_undone))
        apply_first_operation(planner.plan_deletion(None, None, ("a",)))
    output = invoke_command("changes", site)
    assert "import (partly undone" in output and "delete (unfinished)" in output
    states = [(x["is_partly_undone"], x["is_unfinished"]) for x in list_changes(site)]
    assert states == [(True, False), (False, True)]
    invoke_command("undo" if is_undone else "redo", site, change.change_id)
    assert "partly" not in invoke_command("changes", site)


def rename_detector(site, old_id, new_id):
    for path in (site / CARD_FILE, site / MANIFEST_FILE):
        path.write_text(path.read_text().replace(f'"{old_id}"', f'"{new_id}"'))


def test_retired_detector_keeps_its_readings_under_both_ids(site, tmp_path):
    def read_rows(*options):
        lines = invoke_command("export", site, *options).splitlines()
        return sorted(line for line in lines if "a," in line)

    invoke_command("backup", site, tmp_path / "backup.zip")
    rename_detector(site, "b", "north/b")
    rename_detector(site, "a", "north/a")
    end = format_timestamp(START + 600)
    invoke_command("delete", site, "--detectors", "north/a", "--end", end, "--yes")
    expected = read_rows()
    assert len(expected) == 170
    rename_detector(site, "north/a", "north/c")
    for _ in range(2):
        assert read_rows() == expected
        assert read_rows("--detectors", "north/a") == read_rows("--detectors", "a") == expected
        result = invoke_site_command("restore", site, tmp_path / "backup.zip")
        assert "10 readings of the backup stay deleted" in result.output
    invoke_command("delete", site, "--detectors", "north/a", "--yes")
    assert read_rows() == []


def test_import_stops_if_the_ids_are_qualified_before_its_consent(site, tmp_path, monkeypatch):
    def qualify_ids(*_):
        rename_detector(site, "a", "north/a")

    monkeypatch.setattr("splitcast.cli.readings.require_consent", qualify_ids)
    with pytest.raises(InputError, match="repeat"):
        invoke_command("import", site, tmp_path / "history.csv", *WRONG_ZONE)
    assert invoke_command("changes", site).count("import:") == 1


def test_generated_history_converts_no_store_of_a_running_earlier_release(tmp_path):
    site = next((create_region(tmp_path / "region") / "sites").iterdir())
    shutil.rmtree(site / "state/readings", ignore_errors=True)
    with closing(ReadingStore(site / "state", 60)) as store, store.open_records(False) as records:
        records.transaction.put(b"m", add_checksum(msgpack.encode(Metadata(2, 60, version=0))))
    with lock_site_directory(site), pytest.raises(InputError, match="earlier release"):
        generate_site_history(site)


@pytest.mark.parametrize(
    ("command", "days"), [("import", [1]), ("import", [1, 9]), ("delete", [1]), ("delete", [1, 9])]
)
def test_printed_undo_includes_the_interrupted_run(site, tmp_path, monkeypatch, command, days):
    def write_flows(flow):
        rows = [f"2024-04-0{day}T08:0{minute}Z,a,{flow}" for day in days for minute in (0, 1)]
        path.write_text("\n".join(["timestamp,detector_id,flow", *rows]))

    def apply_and_fail(writer, operation):
        apply_operation(writer, operation)
        raise InputError("interrupted")

    path, apply_operation = tmp_path / "a.csv", ReadingWriter.apply_operation
    write_flows(1), invoke_command("import", site, path), write_flows(2)
    expected = export_readings(site)
    arguments = [path, "--overwrite"] if command == "import" else ["--detectors", "a", "--yes"]
    with monkeypatch.context() as patch, pytest.raises(InputError, match="interrupted"):
        patch.setattr(ReadingWriter, "apply_operation", apply_and_fail)
        invoke_command(command, site, *arguments)
    undo = invoke_command(command, site, *arguments).split("`")[1].split()[2:]
    assert len(undo) == 4  # two changes, so that each can be undone alone
    invoke_command(*undo)
    assert export_readings(site) == expected


def post_flows(site, *flows, minute=5):
    """Post each flow for detector "a" in turn. Return the change ids."""
    with closing(ReadingStore(site / "state", 60)) as store:
        operations = (plan_post(create_block([minute], flow=flow)) for flow in flows)
        return [store.apply_operation(operation).change_id for operation in operations]


def read_flow(site, minute=5):
    with closing(ReadingStore(site / "state", 60)) as store:
        return get_cells(*store.read_blocks())[minute, "a"]


def test_undo_of_a_repeated_value_needs_a_decision_that_can_be_revised(site):
    change_id, _ = post_flows(site, 77, 77)
    assert "repeated 1 overwriting" in invoke_command("undo", site, change_id, "--dry-run")
    with pytest.raises(InputError, match=r"nothing was changed.*--repeated undo.*--repeated keep"):
        invoke_command("undo", site, change_id)
    assert not any(change["is_undone"] for change in list_changes(site))
    for arguments, expected in [
        (["undo", "--repeated=keep"], 77),
        (["undo", "--repeated=undo", "--dry-run"], 77),
        (["undo", "--repeated=undo"], 5),
        (["undo"], 5),
        (["redo"], 77),
        (["undo", "--repeated=undo"], 5),
    ]:
        invoke_command(arguments[0], site, change_id, *arguments[1:])
        assert read_flow(site) == expected, arguments


def test_undo_asks_about_a_repeated_value_on_a_terminal(site):
    change_id, _ = post_flows(site, 77, 77)
    primary, secondary = pty.openpty()
    os.write(primary, b"undo\n")
    command = [*COMMAND, "site", "undo", site, change_id]
    subprocess.run(command, stdin=secondary, stdout=secondary, stderr=secondary, check=True)
    assert b"have repeated 1 overwriting" in os.read(primary, 10_000)
    os.close(primary), os.close(secondary)
    assert read_flow(site) == 5


def test_posts_are_listed_and_undone_by_the_time_of_their_arrival(site, monkeypatch):
    start = int(time.time()) + 60
    for minute in range(60):
        monkeypatch.setattr(time, "time", lambda now=start + 60 * minute: now)
        post_flows(site, 500, 500, minute=minute)
    monkeypatch.undo()
    listing = invoke_command("changes", site)
    assert (listing.count("POST"), "history.csv" in listing, "--since" in listing) == (
        50,
        True,
        True,
    )
    assert len(list_changes(site)) == 61
    span = f"--since={format_timestamp(start + 600)}", f"--until={format_timestamp(start + 3000)}"
    assert invoke_command("changes", site, *span).count("POST") == 40
    expected = export_readings(site)
    output = invoke_command("undo", site, *span, "--repeated=undo")
    assert "Undid 40 posts: 40 readings overwritten" in output
    assert [read_flow(site, minute) for minute in (9, 10, 49, 50)] == [500, 10, 49, 500]
    invoke_command(*shlex.split(output.split("`")[1])[2:])
    assert export_readings(site) == expected


def test_printed_redo_selects_no_post_that_arrived_after_the_undo(site, monkeypatch):
    def post_at(offset_s, flow, minute):
        with monkeypatch.context() as patch:
            patch.setattr(time, "time", lambda: start + offset_s)
            post_flows(site, flow, flow, minute=minute)

    start = int(time.time()) + 60
    post_at(0, 500, 1), post_at(1, 500, 1)
    output = invoke_command("undo", site, f"--since={format_timestamp(start)}", "--repeated=undo")
    assert read_flow(site, 1) == 1
    post_at(60, 7, 2)
    invoke_command(*shlex.split(output.split("`")[1])[2:])
    assert (read_flow(site, 1), read_flow(site, 2)) == (500, 7)


def post_first_minute(site, *flows):
    """Each of `flows` is a detector id and its flow in the first minute."""
    with closing(ReadingStore(site / "state", 60)) as store:
        operations = (plan_post(create_block([0], name, flow=flow)) for name, flow in flows)
        return [result.change_id for result in map(store.apply_operation, operations)]


def run_printed_command(output):
    return invoke_command(*shlex.split(output.split("`")[1])[2:])


@pytest.mark.parametrize("has_ids", [False, True])
def test_printed_command_reverses_only_what_was_switched(site, has_ids):
    change_ids = post_first_minute(site, ("a", 99), ("b", 12))
    invoke_command("undo", site, change_ids[0])
    before = export_readings(site)
    output = invoke_command("undo", site, *(change_ids if has_ids else ["--since=2000-01-01"]))
    undone = export_readings(site)
    output = run_printed_command(output)
    assert export_readings(site) == before != undone
    run_printed_command(output)
    assert export_readings(site) == undone


def test_redo_of_a_range_undoes_its_repetitions_after_a_later_post(site):
    post_first_minute(site, ("a", 77), ("a", 77))
    invoke_command("undo", site, "--since=2000-01-01", "--repeated=undo")
    post_first_minute(site, ("b", 11))
    invoke_command("redo", site, "--since=2000-01-01")
    with closing(ReadingStore(site / "state", 60)) as store:
        assert get_cells(*store.read_blocks(end=START + 60)) == {(0, "a"): 77, (0, "b"): 11}


def test_finalize_ends_the_undo_period_and_changes_no_reading(site):
    invoke_command("undo", site, post_first_minute(site, ("a", 99), ("b", 12))[0])
    before = export_readings(site)
    with pytest.raises(InputError, match="pass --yes"):
        invoke_command("finalize", site)
    assert "Finalized 0 changes" in invoke_command("finalize", site, "--until=2000-01-01")
    assert "Finalized 3 changes" in invoke_command("finalize", site, "--yes")
    assert export_readings(site) == before
    with closing(ReadingStore(site / "state", 60)) as store, store.open_records() as records:
        assert not (records.count_keys(b"l") or records.count_keys(b"u"))


def test_printed_undo_of_a_redo_keeps_the_repetitions_of_other_posts(site):
    change_id = post_first_minute(site, ("a", 77), ("a", 77), ("b", 77), ("b", 77))[0]
    invoke_command("undo", site, change_id, "--repeated=undo")
    before = export_readings(site)
    output = invoke_command("redo", site, "--since=2000-01-01")
    redone = export_readings(site)
    output = run_printed_command(output)
    assert export_readings(site) == before != redone
    run_printed_command(output)
    assert export_readings(site) == redone


def test_finalize_covers_unlisted_and_unfinished_changes(site):
    with closing(ReadingStore(site / "state", 60)) as store:
        store.apply_operation(replace(plan_post(create_block([500], flow=1)), is_split=True))
        operations = ChangePlanner(store, 1).plan_import([create_block([600], flow=1)], "file")
        store.apply_operation(next(operations))
    assert "Finalized 3 changes" in invoke_command("finalize", site, "--yes")
