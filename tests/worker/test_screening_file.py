import gzip
from contextlib import closing
from datetime import UTC, datetime
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import Mock

import numpy as np
import pytest
import xxhash

from splitcast.history.history import History
from splitcast.history.site_history import SiteHistory
from splitcast.settings.annotations import ANNOTATIONS_FILE, Annotation, encode_annotations
from splitcast.storage.readings.records import Metadata
from splitcast.storage.readings.store import ReadingStore
from splitcast.worker.history_loader import HistoryLoader
from splitcast.worker.monitors.screening_monitor import ScreeningMonitor
from splitcast.worker.screening_file import SCREENING_FILE, ScreeningFile
from tests.history.support import NOON, add_flows, create_parameters

PARAMETERS = create_parameters(history_days=2)


def generate_flows():
    """Return 9 days of 4 detectors, of which the last 6 are in vehicles per hour."""
    flows = np.random.default_rng(0).poisson(200, (9 * 288, 4))
    flows[3 * 288 :] *= 12
    return flows


def save_screening_file(directory):
    history = SiteHistory(PARAMETERS, "abcd")
    add_flows(history, NOON, generate_flows())
    with closing(ReadingStore(directory, PARAMETERS.interval_s)) as store:
        ScreeningFile(directory, store).save_if_changed(history)


def read_former_file(version):
    """Return what save_screening_file wrote in release 0.4.0, 0.5.0, 0.6.0 or 0.7.0."""
    path = Path(__file__).with_name(f"screening-version-{version}.msgpack.gz")
    return gzip.decompress(path.read_bytes())


def load_masked_ids(directory, detector_ids="abcd"):
    history = SiteHistory(PARAMETERS, detector_ids)
    with closing(ReadingStore(directory, PARAMETERS.interval_s)) as store:
        screening_file = ScreeningFile(directory, store)
        screening_file.restore_snapshots(history.blocks, history.detector_ids)
        add_flows(history, NOON, generate_flows()[-3 * 288 :, : len(detector_ids)])
        screening_file.save_if_changed(history)
    return history.get_detector_flags(NOON).get("implausible", [])


@pytest.mark.parametrize("detector_ids", [["a", "b", "c"], ["s/a", "s/b", "s/c", "s/d"]])
def test_file_outlasts_a_rewrite_and_a_change_of_detectors(tmp_path, monkeypatch, detector_ids):
    save_screening_file(tmp_path)
    monkeypatch.setattr(ReadingStore, "get_rewrite_version", lambda _: 7)
    assert load_masked_ids(tmp_path, detector_ids) == detector_ids


@pytest.mark.parametrize("version", [4, 5, 6, 7])
def test_former_version_is_migrated(tmp_path, version):
    (tmp_path / SCREENING_FILE).write_bytes(read_former_file(version))
    assert load_masked_ids(tmp_path) == list("abcd")
    assert load_masked_ids(tmp_path, "abc") == list("abc")


def generate_doubled_flows():
    """Return 19 days of 2 detectors, whose flows double after 10 days. `b` doubled before too."""
    rates = np.full((19 * 288, 2), 200)
    rates[10 * 288 :, 0] = rates[2 * 288 :, 1] = 400
    return np.random.default_rng(0).poisson(rates)


def save_doubled_file(directory):
    history, start = SiteHistory(PARAMETERS, "ab"), datetime.fromtimestamp(NOON - 17 * 86400, UTC)
    history.set_annotations(
        [Annotation(id="", kind="confirmed_level", detectors=("b",), start=start)]
    )
    add_flows(history, NOON - 7 * 86400, generate_doubled_flows()[: 12 * 288])
    with closing(ReadingStore(directory, PARAMETERS.interval_s)) as store:
        ScreeningFile(directory, store).save_if_changed(history)


@pytest.mark.parametrize("is_former", [False, True])
def test_envelope_outlasts_an_upgrade_and_restarts(tmp_path, is_former):
    save_doubled_file(tmp_path)
    if is_former:  # what save_doubled_file wrote in release 0.6.0
        (tmp_path / SCREENING_FILE).write_bytes(read_former_file("6-doubled"))
    for day in range(12, 20):
        history, end = SiteHistory(PARAMETERS, "ab"), NOON - (19 - day) * 86400
        with closing(ReadingStore(tmp_path, PARAMETERS.interval_s)) as store:
            screening_file = ScreeningFile(tmp_path, store)
            screening_file.restore_snapshots(history.blocks, history.detector_ids)
            add_flows(history, end, generate_doubled_flows()[(day - 3) * 288 : day * 288])
            screening_file.save_if_changed(history)
        assert history.get_detector_flags(end) == {"undecided": ["a"]}


def test_snapshot_with_a_valid_checksum_and_an_unknown_layout_is_ignored(tmp_path, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(History, "export_snapshot", lambda *_, **__: b"\x80")  # an empty map
        save_screening_file(tmp_path)
    assert load_masked_ids(tmp_path) == []


def test_damaged_file_is_ignored(tmp_path):
    save_screening_file(tmp_path)
    path = tmp_path / SCREENING_FILE
    path.write_bytes(path.read_bytes()[:-1])
    assert load_masked_ids(tmp_path) == []


def create_loader(store, history):
    """It keeps the readings that the test has added to `history`."""
    states = [block.is_loaded for block in history.blocks]
    loader = HistoryLoader(store, history)
    for block, is_loaded in zip(history.blocks, states, strict=True):
        block.is_loaded = is_loaded
    return loader


def test_new_history_gets_the_annotations_from_before_an_invalid_edit(tmp_path):
    start, end = (datetime.fromtimestamp(x, UTC) for x in (NOON, NOON + 7200))
    closure = Annotation(id="1", kind="closure", detectors=("a",), start=start, end=end)
    history, restarted = (SiteHistory(PARAMETERS, "ab") for _ in range(2))
    with closing(ReadingStore(tmp_path / "state", PARAMETERS.interval_s)) as store:
        monitor = ScreeningMonitor(
            tmp_path, ScreeningFile(tmp_path / "state", store), create_loader(store, history)
        )
        for content in (encode_annotations([closure]), b"note = no string"):
            (tmp_path / ANNOTATIONS_FILE).write_bytes(content)
            monitor.observe_history(NOON)
        ScreeningFile(tmp_path / "state", store).restore_annotations(restarted)
    assert restarted.get_detector_flags(NOON)["closed"] == ["a"]


def test_deleting_an_invalid_annotations_file_ends_its_problem(tmp_path):
    history, path, codes = SiteHistory(PARAMETERS, "ab"), tmp_path / ANNOTATIONS_FILE, []
    status = SimpleNamespace(add_problems=lambda items: codes.append([x.code for x in items]))
    with closing(ReadingStore(tmp_path / "state", PARAMETERS.interval_s)) as store:
        monitor = ScreeningMonitor(
            tmp_path, ScreeningFile(tmp_path, store), create_loader(store, history)
        )
        monitor.apply_annotations()
        for change_file in (lambda: path.write_text("annotations = 1"), path.unlink):
            change_file()
            monitor.apply_annotations()
            monitor.extend_status(status)
    assert codes == [["annotations_rejected"], []]


@pytest.mark.parametrize(
    ("detector_id", "end", "problem_count"),
    [("a", None, 1), ("a", -7200, 1), ("x", 60, 1), ("x", -60, 0), ("a", 60, 0), ("old", 60, 0)],
)
def test_closure_that_cannot_apply_is_reported(tmp_path, detector_id, end, problem_count):
    start, end = (x and datetime.fromtimestamp(NOON + x, UTC) for x in (-3600, end))
    closure = Annotation(id="1", kind="closure", detectors=(detector_id,), start=start, end=end)
    (tmp_path / ANNOTATIONS_FILE).write_bytes(encode_annotations([closure]))
    history, problems = SiteHistory(PARAMETERS, "ab", aliases={"old": "a"}), []
    with closing(ReadingStore(tmp_path / "state", PARAMETERS.interval_s)) as store:
        screening_file = ScreeningFile(tmp_path / "state", store)
        monitor = ScreeningMonitor(tmp_path, screening_file, create_loader(store, history))
        monitor.observe_history(NOON)
    monitor.extend_status(SimpleNamespace(add_problems=problems.extend))
    assert [item.code for item in problems] == ["annotations_rejected"] * problem_count


def test_blocks_that_are_not_loaded_are_reported_and_keep_the_file(tmp_path):
    save_screening_file(tmp_path)
    content, problems = (tmp_path / SCREENING_FILE).read_bytes(), []
    history = SiteHistory(PARAMETERS, "abcd", partition=[("a",), ("b", "c", "d")])
    history.blocks[1].is_loaded = False
    add_flows(history, NOON, generate_flows()[: 2 * 288])
    with closing(ReadingStore(tmp_path, PARAMETERS.interval_s)) as store:
        monitor = ScreeningMonitor(
            tmp_path, ScreeningFile(tmp_path, store), create_loader(store, history)
        )
        monitor.observe_history(NOON)
    monitor.extend_status(SimpleNamespace(add_problems=problems.extend))
    assert (problems[0].code, problems[0].message[:11]) == ("history_loading", "3 detectors")
    assert (tmp_path / SCREENING_FILE).read_bytes() == content


def test_failed_save_is_not_repeated_at_once_and_removes_abandoned_copies(tmp_path):
    history = SiteHistory(PARAMETERS, "abcd")
    add_flows(history, NOON, generate_flows()[: 2 * 288])
    (abandoned_path := tmp_path / f".{SCREENING_FILE}.abc").write_bytes(b"partial")
    with closing(ReadingStore(tmp_path, PARAMETERS.interval_s)) as store:
        screening_file = ScreeningFile(tmp_path, store)
        screening_file.save_snapshots = Mock(side_effect=OSError("No space left on device"))
        for _ in range(3):
            screening_file.save_if_changed(history)
    assert screening_file.save_snapshots.call_count == 1 and not abandoned_path.exists()


def test_damaged_file_of_a_former_version_is_ignored(tmp_path):
    content = bytearray(read_former_file(5))
    content[-20] ^= 1
    (tmp_path / SCREENING_FILE).write_bytes(content)
    assert load_masked_ids(tmp_path) == []


@pytest.mark.parametrize("saved_version", [0, 3])
def test_former_file_outlasts_a_deletion_after_the_upgrade(tmp_path, monkeypatch, saved_version):
    with closing(ReadingStore(tmp_path, 300)) as store, store.open_records(False) as records:
        records.import_metadata(Metadata(2, 300, version=5, rewrite_version=saved_version))
    snapshot = read_former_file(5)[8:]
    scope = repr((5, saved_version, ("flow", 300, tuple("abcd")))).encode()
    (tmp_path / SCREENING_FILE).write_bytes(xxhash.xxh3_64_digest(scope + snapshot) + snapshot)
    monkeypatch.setattr(ReadingStore, "get_rewrite_version", lambda _: 7)
    assert load_masked_ids(tmp_path) == list("abcd")
