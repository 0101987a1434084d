import random
import time
from contextlib import closing

import pytest
from click.testing import CliRunner

from splitcast.cli.backup import back_up_site
from splitcast.cli.export import export_readings
from splitcast.cli.inspection import run_doctor
from splitcast.errors import CorruptStoreError
from splitcast.storage.common.commit_marker import MARKER_FILE
from tests.support.cluster import create_two_site_region, run_command
from tests.support.corruption import COMMIT_COUNT, META_SIZE, PAGE_SIZE

SECTOR_SIZE = 512


def test_lost_commit_is_reported_until_the_marker_is_deleted(sample):
    sample.replace_data(sample.versions[-2])
    with pytest.raises(CorruptStoreError, match=f"149 of 150 confirmed commits.*{MARKER_FILE}"):
        sample.open_store()
    (sample.directory / MARKER_FILE).unlink()
    with closing(sample.open_store()) as store:
        assert store.environment.get_commit_id() == 149


def test_commands_report_a_lost_commit_and_keep_the_file(tmp_path):
    age_s = time.time() % 86400 + 12 * 3600  # the readings end at noon, and take one commit
    site = create_two_site_region(tmp_path, age_s=age_s, has_last_week=False) / "sites/a"
    data_path = site / "state/readings/data.mdb"
    data = data_path.read_bytes()
    run_command("site", "import", site, tmp_path / "readings.npz")
    data_path.write_bytes(data)
    outputs = [
        run_command("site", "run", site, check=False).stderr,
        CliRunner().invoke(run_doctor, [str(site)]).output,
        CliRunner().invoke(export_readings, [str(site)]).exception,
        CliRunner().invoke(back_up_site, [str(site), str(tmp_path)]).exception,
    ]
    for output in outputs:
        assert "readings is corrupt: data.mdb has 1 of 3 confirmed commits" in str(output)
    assert data_path.read_bytes() == data


def test_deleted_data_file_is_not_replaced(sample):
    sample.replace_data(b"")
    sample.data_path.unlink()
    with pytest.raises(CorruptStoreError, match="0 of 150"):
        sample.open_store()
    assert not sample.data_path.exists()


def test_power_loss_during_a_commit_needs_no_repair(sample):
    previous, marker_path = sample.versions[-1], sample.directory / MARKER_FILE
    sample.replace_data(previous)
    previous_marker = marker_path.read_bytes()
    with closing(sample.open_store()) as store:
        sample.write_commit(store, COMMIT_COUNT + 1)
    current, current_content = sample.data_path.read_bytes(), sample.read_content()
    torn_marker = marker_path.read_bytes()[:8] + previous_marker[8:]

    generator, states = random.Random(1), []
    for _ in range(20):  # any of the data sectors were written
        data = bytearray(previous.ljust(generator.choice((0, len(current))), b"\0"))
        for start in range(2 * PAGE_SIZE, len(data), SECTOR_SIZE):
            if generator.random() < 0.5:
                data[start : start + SECTOR_SIZE] = current[start : start + SECTOR_SIZE]
        states.append((data, sample.expected_content))
    for end in range(PAGE_SIZE, PAGE_SIZE + META_SIZE + 1, 8):  # all, and a part of the meta page
        data = current[:end] + previous[end : 2 * PAGE_SIZE] + current[2 * PAGE_SIZE :]
        states.append((data, current_content if data == current else sample.expected_content))
    for data, expected_content in states:
        sample.replace_data(data)
        marker_path.write_bytes(generator.choice((previous_marker, torn_marker, b"", bytes(17))))
        assert sample.read_content() == expected_content
