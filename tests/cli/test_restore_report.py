import shlex
from types import SimpleNamespace

import numpy as np

from splitcast.admin import diagnosis
from splitcast.cli import restore_report
from splitcast.errors import StorageError
from splitcast.storage.backup.restoration import ChunkComparison
from tests.support.readings import create_block, create_parameters


def test_deletions_fit_a_command_line_and_are_synced(tmp_path, monkeypatch):
    (tmp_path / "state").mkdir()
    detector_ids, synced_paths = [f"{number:027}" for number in range(5000)], []
    stored, saved = (create_block([0], detector_ids, flow=flow) for flow in (1, np.nan))
    mask = np.ones((1, len(detector_ids)), np.bool_)
    monkeypatch.setattr(restore_report, "sync_directory", synced_paths.append, raising=False)
    report = restore_report.DifferenceReport(tmp_path, dry_run=False)
    report.write_differences(
        [ChunkComparison(0, stored, saved, ~mask, ~mask, mask)], create_parameters()
    )
    (path,) = tmp_path.glob("state/differences-*/*")
    arguments = [shlex.split(line)[-1] for line in path.read_text().splitlines()]
    assert max(map(len, arguments)) < 128 << 10
    assert ",".join(arguments).replace('"', "").split(",") == detector_ids
    assert {path, path.parent} <= set(synced_paths)


def test_doctor_condemns_no_archive_for_a_failing_disk(tmp_path, monkeypatch):
    def open_archive(*_):
        raise StorageError("disk I/O error")

    monkeypatch.setattr(diagnosis, "ArchiveStore", open_archive)
    manifest = SimpleNamespace(parameters=create_parameters())
    (finding,) = diagnosis._check_archive(
        SimpleNamespace(state_directory=tmp_path, manifest=manifest)
    )
    assert "free space" in finding.detail and "delete" not in finding.detail
