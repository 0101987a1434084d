import json
import os
import pty
import signal
import subprocess
from contextlib import closing

import numpy as np
import pytest

from splitcast.ingest.timestamps import format_timestamp
from splitcast.storage.readings import ReadingStore
from tests.support.cluster import COMMAND, run_command, start_command, wait_until
from tests.support.readings import START, create_block, create_sites

WRONG_ZONE = ("--time-zone", "Europe/Amsterdam")


@pytest.fixture
def site(tmp_path):
    """A site that has imported 180 minutes of two detectors from history.csv."""
    rows = [
        f"{format_timestamp(START + 60 * minute)[:-1]},{detector_id},{minute}\n"
        for minute in range(180)
        for detector_id in "ab"
    ]
    (tmp_path / "history.csv").write_text("".join(["timestamp,detector_id,flow\n", *rows]))
    site = create_sites(tmp_path) / "north"
    run_command("site", "import", site, tmp_path / "history.csv")
    return site


def export_readings(site):
    return run_command("site", "export", site).stdout


def list_changes(site):
    return json.loads(run_command("site", "changes", site, "--json").stdout)["changes"]


def test_wrong_import_is_counted_needs_consent_and_can_be_undone(site, tmp_path):
    expected, command = export_readings(site), ("site", "import", site, tmp_path / "history.csv")
    dry_run = run_command(*command, *WRONG_ZONE, "--dry-run")
    assert "120 readings added, 240 readings overwritten" in dry_run.stdout
    refusal = run_command(*command, *WRONG_ZONE, check=False, stdin=subprocess.DEVNULL)
    assert refusal.returncode == 1 and "240" in refusal.stderr and "--overwrite" in refusal.stderr
    assert export_readings(site) == expected

    report = run_command(*command, *WRONG_ZONE, "--overwrite").stderr
    run_command(*command, "--overwrite")  # repairs the overwritten rows, but not the added ones
    wrong_import = list_changes(site)[1]
    assert wrong_import["change_id"] in report and wrong_import["description"] == "history.csv"
    assert (wrong_import["start"], wrong_import["overwritten"]) == ("2024-03-14T07:00:00Z", 240)
    assert (
        "120 readings deleted"
        in run_command("site", "undo", site, wrong_import["change_id"]).stdout
    )
    assert export_readings(site) == expected
    assert "import (undone)" in run_command("site", "changes", site).stdout
    assert "no change 'x'" in run_command("site", "redo", site, "x", check=False).stderr


def test_restore_reverses_a_wrong_import_and_keeps_later_readings(site, tmp_path):
    expected = export_readings(site) + "2024-03-14T11:20:00Z,a,7,,\n2024-03-14T11:21:00Z,a,8,,\n"
    run_command("site", "backup", site, tmp_path / "backup.zip")
    run_command("site", "import", site, tmp_path / "history.csv", *WRONG_ZONE, "--overwrite")
    with closing(ReadingStore(site / "state", 60)) as store:
        store.write(create_block([200], flow=7), imported=False)
    (tmp_path / "later.csv").write_text("timestamp,detector_id,flow\n2024-03-14T11:21:00Z,a,8\n")
    run_command("site", "import", site, tmp_path / "later.csv")
    assert "Undid import" in run_command("site", "restore", site, tmp_path / "backup.zip").stdout
    assert export_readings(site) == expected


def test_deletion_asks_on_a_terminal_and_removes_only_its_range(site):
    lines = export_readings(site).splitlines()
    selection = (
        "--start",
        "2024-03-14T09:10+01:00",
        "--end",
        "2024-03-14T09:00",
        "--detectors",
        "b",
    )
    command = ["site", "delete", str(site), *selection]
    assert "50 readings deleted" in run_command(*command, "--dry-run").stdout
    assert "--yes" in run_command(*command, check=False, stdin=subprocess.DEVNULL).stderr
    for answer, expected_count in ((b"n\n", 0), (b"y\n", 50)):
        controller, terminal = pty.openpty()
        os.write(controller, answer)
        subprocess.run([*COMMAND, *command], stdin=terminal, stderr=terminal, timeout=60)
        os.close(terminal), os.close(controller)
        removed = sorted(set(lines) - set(export_readings(site).splitlines()))
        assert len(removed) == expected_count
    assert removed[::49] == ["2024-03-14T08:10:00Z,b,10,,", "2024-03-14T08:59:00Z,b,59,,"]
    assert "not a time" in run_command("site", "delete", site, "--end", "3/4", check=False).stderr


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGHUP])
def test_terminated_backup_leaves_no_file(site, tmp_path, signal_number):
    temporary_directory, destination = tmp_path / "tmp", tmp_path / "backups"
    temporary_directory.mkdir(), destination.mkdir()
    flows = np.random.default_rng(0).random((20_000, 200))  # takes half a second to compress
    with closing(ReadingStore(site / "state", 60)) as store:
        store.write(
            create_block(range(200, 20_200), [str(n) for n in range(200)], flow=flows), True
        )
    environment = os.environ | {"TMPDIR": str(temporary_directory)}
    with start_command("site", "backup", site, destination, env=environment) as process:
        wait_until(lambda: list(temporary_directory.glob("*/identity.pem")))
        process.send_signal(signal_number)
        assert process.wait(60) == 1
    assert [*temporary_directory.iterdir(), *destination.iterdir()] == []
