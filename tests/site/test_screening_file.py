import gzip
from datetime import UTC, datetime
from pathlib import Path

import numpy as np
import pytest

from splitcast.history.history import History
from splitcast.region.annotations import ANNOTATIONS_FILE, Annotation, encode_annotations
from splitcast.site.screening_file import SCREENING_FILE, ScreeningFile
from splitcast.site.screening_monitor import ScreeningMonitor
from tests.history.support import NOON, add_flows, create_parameters

PARAMETERS = create_parameters(history_days=2)


def generate_flows():
    """Return 9 days of 4 detectors, of which the last 6 are in vehicles per hour."""
    flows = np.random.default_rng(0).poisson(200, (9 * 288, 4))
    flows[3 * 288 :] *= 12
    return flows


def save_screening_file(directory):
    history = History(PARAMETERS, "abcd")
    add_flows(history, NOON, generate_flows())
    ScreeningFile(directory).save_if_changed(history)


def load_masked_ids(directory, detector_ids="abcd"):
    history = History(PARAMETERS, detector_ids)
    screening_file = ScreeningFile(directory)
    screening_file.restore_history(history)
    add_flows(history, NOON, generate_flows()[-3 * 288 :, : len(detector_ids)])
    screening_file.save_if_changed(history)
    return history.get_detector_flags(NOON).get("implausible", [])


@pytest.mark.parametrize("detector_ids", [["a", "b", "c"], ["s/a", "s/b", "s/c", "s/d"]])
def test_file_outlasts_a_change_of_detectors(tmp_path, detector_ids):
    save_screening_file(tmp_path)
    assert load_masked_ids(tmp_path, detector_ids) == detector_ids


@pytest.mark.parametrize("version", [4, 5])
def test_former_version_is_migrated(tmp_path, version):
    # What save_screening_file wrote in releases 0.4.0 and 0.5.0. A deletion outdates its checksum.
    path = Path(__file__).with_name(f"screening-version-{version}.msgpack.gz")
    (tmp_path / SCREENING_FILE).write_bytes(bytes(8) + gzip.decompress(path.read_bytes())[8:])
    assert load_masked_ids(tmp_path) == list("abcd")
    assert load_masked_ids(tmp_path, "abc") == list("abc")


def test_damaged_file_is_ignored(tmp_path):
    save_screening_file(tmp_path)
    path = tmp_path / SCREENING_FILE
    path.write_bytes(path.read_bytes()[:-1])
    assert load_masked_ids(tmp_path) == []


def test_new_history_gets_the_annotations_from_before_an_invalid_edit(tmp_path):
    start, end = (datetime.fromtimestamp(x, UTC) for x in (NOON, NOON + 7200))
    closure = Annotation(id="1", kind="closure", detectors=("a",), start=start, end=end)
    (tmp_path / "state").mkdir()
    history, restarted = (History(PARAMETERS, "ab") for _ in range(2))
    monitor = ScreeningMonitor(tmp_path, ScreeningFile(tmp_path / "state"), lambda: history)
    for content in (encode_annotations([closure]), b"note = no string"):
        (tmp_path / ANNOTATIONS_FILE).write_bytes(content)
        monitor.observe_history(NOON)
    ScreeningFile(tmp_path / "state").restore_history(restarted)
    assert restarted.get_detector_flags(NOON)["closed"] == ["a"]
