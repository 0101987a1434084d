import io

import numpy as np

from splitcast.ingest.files import read_readings_file
from splitcast.ingest.formats.csv_export import write_csv
from splitcast.schema.readings import ReadingBlock
from tests.support.readings import START


def test_ids_and_values_survive_an_export(tmp_path):
    detector_ids = ("Zürich 3", 'A1, "north"', "=cmd()")
    flow = np.array([[0, 1 / 3, np.nan], [1e-7, np.nan, 5999.5]], np.float32)
    block = ReadingBlock(START + np.array([0, 60]), detector_ids, {"flow": flow})
    path = tmp_path / "export.csv"
    with path.open("wb") as stream:
        write_csv([block], stream)
    assert ",'=cmd()," in path.read_text()
    parsed, _ = read_readings_file(path)
    assert parsed.detector_ids == detector_ids
    np.testing.assert_array_equal(parsed.timestamps, block.timestamps)
    np.testing.assert_array_equal(parsed.values["flow"], flow)


def test_a_block_without_values_adds_no_line():
    flow = np.full((1, 1), np.nan, np.float32)
    stream = io.BytesIO()
    write_csv([ReadingBlock(np.array([START]), ("a",), {"flow": flow})], stream)
    assert stream.getvalue() == b"timestamp,detector_id,flow,speed,occupancy\n"


def test_short_writes_lose_no_bytes():
    class ShortWriter(io.BytesIO):
        def write(self, content):
            return super().write(content[:7])

    block = ReadingBlock(START + np.array([0, 60]), ("a",), {"flow": np.float32([[1], [2]])})
    write_csv([block], expected := io.BytesIO())
    write_csv([block], actual := ShortWriter())
    assert actual.getvalue() == expected.getvalue()
