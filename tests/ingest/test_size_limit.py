import gzip
import io
import json
from unittest.mock import Mock

import numpy as np
import pytest
from click.testing import CliRunner

from splitcast.cli.readings import export_readings, import_readings
from splitcast.errors import InputError
from splitcast.ingest import files, size_limit
from splitcast.ingest.json_format import BYTES_PER_OBJECT
from splitcast.ingest.options import ParseOptions
from splitcast.ingest.parser import ReadingsParser
from splitcast.ingest.size_limit import BYTES_PER_SAMPLE
from tests.support.readings import NOW, START, create_parameters, create_sites

TIMESTAMPS = range(START, START + 60 * 1000, 60)
READINGS = [(timestamp, detector_id) for timestamp in TIMESTAMPS for detector_id in "ab"]
LONG_CSV = "timestamp,detector_id,flow\n" + "".join(f"{t},{d},1\n" for t, d in READINGS)
SUMO_INTERVALS = "".join(
    f'<interval begin="{t - START}" end="{t - START + 60}" id="{d}" nVehContrib="1"/>'
    for t, d in READINGS
)


def encode_npz():
    buffer = io.BytesIO()
    flow = np.ones((len(TIMESTAMPS), 2))
    np.savez(buffer, timestamps=TIMESTAMPS, detector_ids=["a", "b"], flow=flow)
    return buffer.getvalue()


CONTENTS = {
    "long.csv": LONG_CSV.encode(),
    "long.csv.gz": gzip.compress(LONG_CSV.encode()),
    "carriage_returns.csv": LONG_CSV.replace("\n", "\r").encode(),
    "windows.csv": LONG_CSV.replace("\n", "\r\n").encode(),
    "wide.csv": ("timestamp,a,b\n" + "".join(f"{t},1,1\n" for t in TIMESTAMPS)).encode(),
    "readings.json": json.dumps(
        {"readings": [{"timestamp": t, "detector_id": d, "flow": 1} for t, d in READINGS]}
    ).encode(),
    "readings.npz": encode_npz(),
    "sumo.xml": f"<detector>{SUMO_INTERVALS}</detector>".encode(),
}


@pytest.mark.parametrize("name", CONTENTS)
def test_file_is_parsed_only_if_it_fits_in_memory(tmp_path, monkeypatch, name):
    path = tmp_path / name
    path.write_bytes(CONTENTS[name])
    parser = ReadingsParser(ParseOptions(start=str(START)), NOW, create_parameters(), ("a", "b"))
    required_bytes = len(READINGS) * (BYTES_PER_OBJECT if "json" in name else BYTES_PER_SAMPLE)

    monkeypatch.setattr(files, "get_available_memory", lambda: 1.01 * required_bytes)
    [parsed] = files.parse_files(parser, [path])
    assert (parsed.accepted_count, parsed.duplicate_count) == (len(READINGS), 0)

    monkeypatch.setattr(files, "get_available_memory", lambda: 0.99 * required_bytes)
    with pytest.raises(InputError, match=f"{name} needs more than .* split it by time"):
        list(files.parse_files(parser, [path]))


def test_failed_allocation_names_the_remedy(tmp_path, monkeypatch):
    path = tmp_path / "long.csv"
    path.write_text(LONG_CSV)
    monkeypatch.setattr(np, "lexsort", Mock(side_effect=MemoryError))
    with pytest.raises(InputError, match="does not fit in memory; split it by time"):
        files.read_readings_file(path)


def test_scan_stops_at_the_limit():
    stream = io.BytesIO(b"\n" * 3 * size_limit.SCAN_BLOCK_BYTES)
    with pytest.raises(InputError):
        size_limit.check_stream_size(stream, "large.csv", (b"\n",), 1, available_bytes=100)
    assert stream.tell() == size_limit.SCAN_BLOCK_BYTES


def test_oversized_file_prevents_the_whole_import(tmp_path, monkeypatch):
    site = str(create_sites(tmp_path) / "north")
    small_path, large_path = tmp_path / "small.csv", tmp_path / "large.csv"
    small_path.write_text(f"timestamp,detector_id,flow\n{START},a,1\n")
    large_path.write_text(LONG_CSV)
    monkeypatch.setattr(files, "get_available_memory", lambda: 100 * BYTES_PER_SAMPLE)
    result = CliRunner().invoke(import_readings, [site, str(small_path), str(large_path)])
    assert "large.csv needs more than" in str(result.exception)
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
