"""The backups of earlier releases fill the gaps of a store that has other readings."""

import shutil
from contextlib import closing

import pytest

from splitcast.schema.readings import ReadingBlock
from splitcast.storage.readings.store import ReadingStore
from tests.compatibility.support import extract_fixture
from tests.support.restore import invoke_site_command, run_remedies


@pytest.mark.parametrize("options", [(), ("--readings-only",)])
@pytest.mark.parametrize(
    ("fixture_name", "backup_name"),
    [
        ("0.3.0", "backup.zip"),
        *(
            (f"{release}-region", f"{site_id}.zip")
            for release in ("0.5.0", "0.6.0")
            for site_id in "ab"
        ),
    ],
)
def test_backup_fills_gaps_and_reports_a_difference(tmp_path, fixture_name, backup_name, options):
    extract_fixture(fixture_name, tmp_path)
    site, backup_path = tmp_path / "new", tmp_path / backup_name
    assert invoke_site_command("restore", site, backup_path).exit_code == 0
    expected = invoke_site_command("export", site).output
    with closing(ReadingStore(site / "state", 60)) as store:
        block = next(store.read_blocks())
    shutil.rmtree(site / "state/readings")
    with closing(ReadingStore(site / "state", 60)) as store:
        values = {"flow": block.values["flow"][:1] + 1}
        store.write_block(ReadingBlock(block.timestamps[:1], block.detector_ids, values), True)
    stored = invoke_site_command("export", site).output.splitlines()

    result = invoke_site_command("restore", site, backup_path, *options)
    restored = invoke_site_command("export", site).output.splitlines()
    assert result.exit_code == 1
    assert restored == stored + expected.splitlines()[len(stored) :]
    run_remedies(site, result.output)
    assert invoke_site_command("export", site).output == expected
