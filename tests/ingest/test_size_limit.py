import json
from unittest.mock import Mock

import numpy as np
import pytest
from click.testing import CliRunner

from splitcast.cli.export import export_readings
from splitcast.cli.readings import import_readings
from splitcast.errors import InputError
from splitcast.ingest import files
from splitcast.ingest.samples import size_limit
from tests.support.readings import START, create_sites


def test_failed_allocation_names_the_remedy(tmp_path, monkeypatch):
    path = tmp_path / "long.csv"
    path.write_text(f"timestamp,detector_id,flow\n{START},a,1\n")
    monkeypatch.setattr(np, "bincount", Mock(side_effect=MemoryError))
    with pytest.raises(InputError, match="does not fit in memory; split it by time"):
        files.read_readings_file(path)


@pytest.mark.parametrize("name", ["large.json", "large.npz"])
def test_oversized_file_prevents_the_whole_import(tmp_path, monkeypatch, name):
    site = str(create_sites(tmp_path) / "north")
    timestamps = range(START, START + 60_000, 60)
    rows = [{"timestamp": timestamp, "detector_id": "a", "flow": 1} for timestamp in timestamps]
    (tmp_path / "large.json").write_text(json.dumps({"readings": rows}))
    np.savez(
        tmp_path / "large.npz", timestamps=timestamps, detector_ids=["a"], flow=np.ones((1000, 1))
    )
    (tmp_path / "small.csv").write_text(f"timestamp,detector_id,flow\n{START},b,1\n")
    monkeypatch.setattr(size_limit, "get_available_memory", lambda: 10_000)
    result = CliRunner().invoke(
        import_readings, [site, str(tmp_path / "small.csv"), str(tmp_path / name)]
    )
    assert f"{name} needs more than" in str(result.exception)
    assert len(CliRunner().invoke(export_readings, [site]).output.splitlines()) == 1


@pytest.mark.parametrize(
    ("membership", "limits"),
    [
        ("0::/a/b\n", {"a/b/memory.max": "max\n", "a/memory.max": "1000\n"}),
        ("5:cpu:/\n4:memory:/unmounted\n0::/\n", {"memory/memory.limit_in_bytes": "1000\n"}),
    ],
    ids=["v2", "v1"],
)
def test_cgroup_limit_bounds_the_available_memory(tmp_path, monkeypatch, membership, limits):
    monkeypatch.setattr(size_limit, "CGROUP_MEMBERSHIP_PATH", tmp_path / "cgroup")
    monkeypatch.setattr(size_limit, "CGROUP_DIRECTORY", tmp_path)
    assert size_limit.get_available_memory() > 0
    for name, content in {"cgroup": membership, **limits}.items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(content)
    assert size_limit.get_available_memory() == 0
