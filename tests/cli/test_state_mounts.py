"""Commands on a site whose directories are bind mounts."""

import subprocess
from contextlib import ExitStack, closing

import pytest

from splitcast.errors import StorageError
from splitcast.storage.readings.store import ReadingStore
from tests.cli.test_changes import invoke_command
from tests.support.cluster import run_command
from tests.support.readings import create_block, create_sites


@pytest.fixture
def site(tmp_path):
    directory = create_sites(tmp_path) / "north"
    with closing(ReadingStore(directory / "state", 60)) as store:
        for flow in (5, 7):
            store.write_block(create_block(range(1000), flow=flow), imported=True)
    return directory


@pytest.fixture
def bind_directory():
    def bind_directory(source, target, mode):
        target.mkdir(exist_ok=True)
        if subprocess.call(["mount", "-o", f"bind,{mode}", source, target]):
            pytest.skip("cannot create a bind mount")
        stack.callback(subprocess.run, ["umount", "--lazy", target], check=True)

    with ExitStack() as stack:
        yield bind_directory


def test_first_import_into_a_bind_mount(site, tmp_path, bind_directory):
    (path := tmp_path / "history.csv").write_text(invoke_command("export", site))
    (tmp_path / "volume").mkdir()
    bind_directory(tmp_path / "volume", site / "state", "rw")
    invoke_command("import", site, path)
    assert invoke_command("export", site) == path.read_text()


@pytest.mark.parametrize(("name", "has_lock_files"), [(".", True), ("state", False)])
def test_read_only_disk_can_be_exported_and_backed_up(
    site, tmp_path, bind_directory, name, has_lock_files
):
    expected = [invoke_command(command, site) for command in ("export", "changes")]
    for path in [] if has_lock_files else site.glob("state/*/lock.mdb"):
        path.unlink()
    bind_directory(site / name, site / name, "ro")
    invoke_command("backup", site, tmp_path / "backup.zip")
    invoke_command("restore", tmp_path / "new", tmp_path / "backup.zip")
    for directory in (site, tmp_path / "new"):
        assert [invoke_command(command, directory) for command in ("export", "changes")] == expected


def test_read_without_a_lock_fails_if_another_mount_is_written(site, tmp_path, bind_directory):
    bind_directory(site / "state", tmp_path / "view", "ro")
    with (
        closing(ReadingStore(tmp_path / "view", 60, allows_read_only=True)) as reader,
        pytest.raises(StorageError, match="read-only mount"),
        reader.open_records(),
    ):
        run_command("site", "delete", site, "--detectors", "a", "--yes")
