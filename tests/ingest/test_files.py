import gzip
import os
import time
from pathlib import Path

import numpy as np
import pytest

from splitcast.errors import InputError
from splitcast.ingest.files import read_readings_file
from tests.support.readings import START, create_parameters, get_cells, parse_paths


def save_npz(directory, **changes):
    arrays = {
        "timestamps": [START + 300, START, int(time.time()) + 86_400 * 2],
        "detector_ids": [401, 402],
        "flow": [[0, -1], [3, np.nan], [1, 1]],
        **changes,
    }
    path = directory / "readings.npz"
    np.savez(path, **{name: array for name, array in arrays.items() if array is not None})
    return path


def test_npz_is_sorted_and_validated(tmp_path, caplog):
    block, interval_s = read_readings_file(save_npz(tmp_path))
    assert (get_cells(block), interval_s) == ({(0, "401"): 3, (5, "401"): 0}, 300)
    assert "1 rejected as negative" in caplog.text
    assert "2 rejected as future" in caplog.text


def test_npz_is_summed_to_the_interval_of_a_region(tmp_path):
    [parsed] = parse_paths([save_npz(tmp_path)], create_parameters(interval_s=600), ["401"])
    assert (get_cells(parsed.merge_blocks()), list(parsed.findings.unknown_detectors)) == (
        {(0, "401"): 3},
        ["402"],
    )


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"flow": None}, "must have the arrays"),
        ({"flow": np.zeros((2, 3))}, "flow has shape"),
        ({"detector_ids": ["a", "a"]}, "duplicates"),
        ({"detector_ids": np.array(["a", "b"], object)}, "save detector_ids with a numeric or str"),
        ({"flow": np.full((3, 2), np.nan)}, "no usable readings"),
        ({"timestamps": [START * 1000, 1, 2]}, "Unix seconds"),
        ({"timestamps": [START + 7, START + 307, START + 607]}, "misaligned"),
    ],
)
def test_invalid_npz_names_the_cause(tmp_path, changes, message):
    with pytest.raises(InputError, match=message):
        read_readings_file(save_npz(tmp_path, **changes))


def test_compressed_wide_csv_keeps_its_interval(tmp_path):
    path = tmp_path / "readings.csv.gz"
    path.write_bytes(gzip.compress(b"Time,007,x\n2024-03-14 09:00,1,2\n2024-03-14 09:15,3,\n"))
    block, interval_s = read_readings_file(path, "Europe/Berlin")
    assert get_cells(block) == {(0, "007"): 1, (0, "x"): 2, (15, "007"): 3}
    assert interval_s == 900
    path.write_bytes(path.read_bytes()[:-10])
    with pytest.raises(InputError, match="not a complete gzip file"):
        read_readings_file(path)


def test_compressed_npz_with_utf8_ids_is_read(tmp_path):
    path = tmp_path / "readings.npz.gz"
    archive_path = save_npz(tmp_path, detector_ids=["Süd".encode(), b"x"])
    path.write_bytes(gzip.compress(archive_path.read_bytes()))
    assert get_cells(read_readings_file(path)[0]) == {(0, "Süd"): 3, (5, "Süd"): 0}


def test_text_file_named_npz_names_the_cause(tmp_path):
    path = tmp_path / "readings.npz"
    path.write_text("timestamp,detector_id,flow\n")
    with pytest.raises(InputError, match="not a zip file"):
        read_readings_file(path)


def test_gaps_and_a_misaligned_detector_do_not_change_the_interval(tmp_path):
    rows = [f"{START + offset},a,1\n{START + offset + 7},b,2\n" for offset in (0, 300, 1200)]
    path = tmp_path / "readings.csv"
    path.write_text("timestamp,detector_id,flow\n" + "".join(rows))
    block, interval_s = read_readings_file(path)
    assert get_cells(block) == {(0, "a"): 1, (5, "a"): 1, (20, "a"): 1}
    assert interval_s == 300


def test_pipe_names_the_cause():
    reader, writer = os.pipe()
    with open(reader), open(writer, "w"), pytest.raises(InputError, match="is a pipe"):
        read_readings_file(Path(f"/proc/self/fd/{reader}"))
