"""Two replicas' directories, and a dictionary in place of the log."""

from pathlib import Path

import pytest
from msgspec.structs import replace

from splitcast.cluster.inventory import build_inventory
from splitcast.errors import InputError
from splitcast.region.site_configuration import read_settings, write_settings
from splitcast.site.replica.shared_files import SharedFiles
from splitcast.storage.replica_log import SharedFile
from tests.support.cluster import create_two_site_region


@pytest.fixture
def replicas(tmp_path):
    region, files = create_two_site_region(tmp_path, "--site-replicas", "a", 2), {}

    def commit_file(name, expected_version, content):
        if is_current := files.get(name, SharedFile()).version == expected_version:
            files[name] = SharedFile(expected_version + 1, content)
        return is_current

    paths = [Path(replica.directory) for replica in build_inventory(region)[0].replicas]
    replicas = {path: SharedFiles(path, lambda: dict(files), commit_file) for path in paths}
    synchronize_replicas(replicas)
    return replicas


def synchronize_replicas(replicas):
    for _ in range(2):
        for index, shared_files in enumerate(replicas.values()):
            shared_files.synchronize_files(is_trainer=index == 0)


def test_first_of_two_edits_wins_and_addresses_stay_local(replicas):
    before = {path: read_settings(path) for path in replicas}
    for retention_days, (path, settings) in enumerate(before.items(), 50):
        write_settings(path, replace(settings, retention_days=retention_days))
    synchronize_replicas(replicas)
    for path, settings in before.items():
        assert read_settings(path) == replace(settings, retention_days=50)
    assert "retention_days = 51" in (path / "site.toml.rejected").read_text()


def test_invalid_edit_is_not_replicated_and_a_deleted_file_returns(replicas):
    first, second = replicas
    manifest = (first / "region.toml").read_text()
    (second / "region.toml").write_text(manifest[:200])
    with pytest.raises(InputError):
        synchronize_replicas(replicas)
    (second / "region.toml").unlink()
    synchronize_replicas(replicas)
    assert {(path / "region.toml").read_text() for path in replicas} == {manifest}


def test_concurrent_updates_of_a_file_are_both_kept(replicas):
    first, second = replicas.values()
    competing_updates = [lambda content: content + b"a = 1\n"]

    def add_line(content):
        if competing_updates:
            first.update_file("notes.toml", competing_updates.pop())
        return content + b"b = 2\n"

    second.update_file("notes.toml", add_line)
    synchronize_replicas(replicas)
    assert {(path / "notes.toml").read_text() for path in replicas} == {"a = 1\nb = 2\n"}
