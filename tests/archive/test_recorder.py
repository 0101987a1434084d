import shutil
import sqlite3
import threading
from contextlib import closing
from unittest.mock import Mock

import numpy as np
import pytest

from splitcast.archive import scoring
from splitcast.archive.recorder import MAX_PENDING_ORIGINS, RECENT_ORIGIN_COUNT
from splitcast.archive.store import (
    HOURLY_TOTALS,
    RECENT_COMPARISONS,
    SAMPLED_COMPARISONS,
    ArchiveStore,
)
from splitcast.errors import StorageError
from splitcast.history.site_history import SiteHistory
from splitcast.schema.time_grid import DAY_S, HOUR_S
from tests.support.api import build_forecast
from tests.support.archive import START, ArchivingSite, build_configuration
from tests.support.cluster import wait_until


@pytest.fixture
def site(tmp_path, monkeypatch):
    monkeypatch.setattr(scoring, "MIN_LABEL_COUNT", 1)
    site = ArchivingSite(build_configuration(tmp_path, interval_s=300))
    site.add_readings(START - 300, [10])
    yield site
    site.recorder.close_store()


@pytest.fixture
def database_path(tmp_path):
    return tmp_path / "state/archive/archive.sqlite"


def test_late_and_corrected_labels_are_scored_against_the_archived_predictions(site):
    site.record_forecast(START, [20, 21, 22], [30, 31, 32])
    assert site.recorder.running_errors["served"] == [None] * 3
    site.add_readings(START + 1500, [1])
    site.record_forecast(START + 1800)
    assert site.recorder.running_errors["served"] == [None, 20, None]
    site.add_readings(START + 600, [17])
    site.add_readings(START + 1500, [25])
    site.record_forecast(START + 1800)
    assert site.recorder.running_errors == {
        "served": [3, 4, None],
        "fallback": [13, 6, None],
        "profile": [7, 15, None],
        "persistence": [7, 15, None],
    }


def test_running_errors_do_not_reveal_the_labels_of_a_single_detector(tmp_path):
    site = ArchivingSite(build_configuration(tmp_path, ("a",), interval_s=300))
    labels = np.random.default_rng(0).poisson(200, 150)
    estimates, previous_total = [], None
    for index, label in enumerate(labels):
        site.add_readings(START + 300 * index, [label])
        site.record_forecast(START + 300 * (index + 1), 100)
        error, label_count = site.recorder.running_errors["served"][0], index - 2
        assert (error is None) == (label_count < 100)
        if previous_total:
            estimates.append(100 + error * label_count - previous_total)
        previous_total = error and error * label_count
    site.recorder.close_store()
    known_labels = labels[-len(estimates) :]
    assert np.abs(estimates - known_labels).mean() > 0.9 * np.abs(200 - known_labels).mean()


def test_forecasts_and_running_errors_survive_a_restart(site):
    site.record_forecast(START, 20)
    site.add_readings(START + 600, [17])
    restarted = ArchivingSite(site.recorder.configuration, site.history)  # no clean shutdown
    restarted.record_forecast(START + 900)
    assert restarted.list_origins() == [START, START + 900]
    assert restarted.recorder.running_errors["served"] == [3, None, None]


def test_unchanged_inputs_are_recorded_once(site):
    get_fallback = Mock(return_value=build_forecast())
    for origin in (0, START, START):  # 0 is the origin of a replay without readings
        site.recorder.record_forecast(
            build_forecast(origin=origin, detector_ids=("a", "b")), site.history, get_fallback
        )
    assert get_fallback.call_count == 1
    site.add_readings(START - 300, [11])
    site.recorder.record_forecast(
        build_forecast(origin=START, detector_ids=("a", "b")), site.history, get_fallback
    )
    assert get_fallback.call_count == 2


@pytest.mark.parametrize(
    ("target", "values", "expected"),
    [
        ("flow", [0, 21.404, 12345.678], [0, 21.4, 12345.68]),
        ("occupancy", [0.02831, 1, np.nan], [0.0283, 1, np.nan]),
    ],
)
def test_values_keep_the_served_precision(tmp_path, target, values, expected):
    site = ArchivingSite(build_configuration(tmp_path, target=target))
    site.record_forecast(START, values, typical=np.float32([values] * 2))
    (entry,) = site.read_forecasts({"b"}, ["typical", "speed"])
    np.testing.assert_equal([entry.forecasts, entry.typical], [{"b": expected}] * 2)
    assert not entry.speed


def test_detectors_keep_their_values_when_the_manifest_changes(site, tmp_path):
    site.record_forecast(START, [[1], [2]], detector_flags={"stuck": ["b"]})
    changed = ArchivingSite(build_configuration(tmp_path, ("c", "b"), interval_s=300))
    changed.add_readings(START + 600, [[50, 7]])
    changed.record_forecast(START + 900, [[3], [4]])
    first, second = changed.read_forecasts({"a", "b"})
    assert (first.forecasts, second.forecasts) == ({"a": [1] * 3, "b": [2] * 3}, {"b": [4] * 3})
    assert first.detector_flags == {"stuck": ["b"]}
    assert changed.recorder.running_errors["served"] == [5, None, None]


def test_forecasts_of_another_target_are_not_returned(site, tmp_path):
    site.record_forecast(START)
    assert ArchivingSite(build_configuration(tmp_path, target="speed")).list_origins() == []


@pytest.mark.parametrize(("target", "unit"), [("speed", "mph"), ("occupancy", "percent")])
def test_naming_an_unspecified_unit_keeps_forecasts_and_gain(tmp_path, target, unit):
    site = ArchivingSite(build_configuration(tmp_path, target=target, unit="unspecified"))
    site.add_readings(START, 40 + np.arange(70) % 7)
    for origin in (START, START + 300):
        site.record_forecast(origin)
    named = ArchivingSite(build_configuration(tmp_path, target=target, unit=unit))
    assert named.list_origins() == [START, START + 300]
    assert named.build_gain_report().periods["day"].label_count == 12
    assert ArchivingSite(build_configuration(tmp_path)).list_origins() == []


def test_gain_keeps_the_labels_of_expired_forecasts(tmp_path):
    site = ArchivingSite(build_configuration(tmp_path, interval_s=900, history_days=3))
    site.update_settings(archive_days=1)
    origins = range(START, START + 2 * DAY_S, 900)
    site.add_readings(START, np.random.default_rng(0).poisson(100, (len(origins) + 4, 2)))
    for origin in origins:
        site.record_forecast(origin)
    assert site.build_gain_report().periods["week"].label_count == 2 * 3 * len(origins)


def test_retention_follows_the_readings_and_not_a_wrong_clock(site):
    site.update_settings(archive_days=2)
    origins = [START + day * DAY_S for day in range(5)]
    for origin in origins:
        site.record_forecast(origin, latest_reading=origin)
    assert site.list_origins() == origins[2:]
    site.record_forecast(START + 40 * DAY_S, latest_reading=origins[-1])
    assert site.list_origins() == [*origins[2:], START + 40 * DAY_S]


@pytest.mark.parametrize("archive_days", [1, 35])
def test_clock_that_the_feed_shares_expires_nothing_by_a_jump(site, archive_days):
    site.update_settings(archive_days=archive_days)
    origins = [*range(START, START + 3 * HOUR_S, 300)]
    site.add_readings(START, np.random.default_rng(0).poisson(100, (len(origins), 2)))
    for origin in origins:
        site.record_forecast(origin)
    with site.open_store() as store:
        assert store.find_oldest_time(HOURLY_TOTALS) == START
    origins += [START + 730 * DAY_S + 300 * index for index in range(3)]
    for origin in origins[-3:]:
        site.add_readings(origin - 300, [100])
        site.record_forecast(origin)
    assert site.list_origins() == origins
    with site.open_store() as store:
        assert store.find_oldest_time(HOURLY_TOTALS) == START


def test_forecasts_before_an_outage_expire_once_archive_days_have_followed(site):
    site.update_settings(archive_days=2)
    origins = [START + day * DAY_S for day in (0, 1, 50, 51, 52)]
    for origin, first_index in zip(origins, (0, 0, 0, 0, 2), strict=True):
        site.record_forecast(origin, latest_reading=origin)
        assert site.list_origins()[0] == origins[first_index]


def test_size_limit_deletes_the_oldest_forecasts_and_shrinks_the_file(tmp_path, database_path):
    site = ArchivingSite(build_configuration(tmp_path, tuple(map(str, range(500))), history_days=1))
    origins = [START + hour * HOUR_S for hour in range(40)]
    for origin in origins:
        site.record_forecast(origin, write=origin in origins[19::20])
    site.recorder.close_store()
    assert database_path.stat().st_size > 1_000_000
    site.update_settings(archive_max_megabytes=1)
    site.record_forecast(origins[-1] + HOUR_S)
    site.recorder.close_store()
    assert database_path.stat().st_size <= 1_000_000
    kept = site.list_origins()[:-1]
    assert len(kept) > 10 and kept == origins[-len(kept) :]


def test_size_limit_below_the_running_errors_keeps_the_newest_forecasts(tmp_path):
    detector_ids = tuple(map(str, range(300)))
    site = ArchivingSite(build_configuration(tmp_path, detector_ids, history_days=1, interval_s=60))
    site.update_settings(archive_max_megabytes=1)
    origins = [START + 60 * minute for minute in range(241)]
    for origin in origins:
        site.record_forecast(origin, write=origin in origins[::3])
    with site.open_store() as store:
        assert store.get_byte_count() <= 1_000_000
        assert store.find_oldest_time(SAMPLED_COMPARISONS) == origins[60]
    site.recorder.close_store()
    kept = site.list_origins()
    assert len(kept) > 30 and kept == origins[-len(kept) :]


def test_running_errors_cover_a_bounded_number_of_origins(site):
    for index in range(RECENT_ORIGIN_COUNT + 5):
        site.record_forecast(START + 300 * index, write=index % 23 == 0)
    with site.open_store() as store:
        origins = [row[0] for row in store.read_records(RECENT_COMPARISONS)]
    assert (origins[0], len(origins)) == (START + 1500, RECENT_ORIGIN_COUNT)


def test_running_errors_have_every_horizon_at_the_shortest_interval(tmp_path, monkeypatch):
    monkeypatch.setattr(scoring, "MIN_LABEL_COUNT", 1)
    site = ArchivingSite(build_configuration(tmp_path, interval_s=10))
    for index, flow in enumerate(np.random.default_rng(0).poisson(9, 391)):
        site.add_readings(START + 10 * index, [flow])
        site.record_forecast(START + 10 * index + 10, write=index % 30 == 0)
    site.recorder.close_store()
    assert None not in site.recorder.running_errors["served"]


def test_failing_disk_is_reported_and_the_newest_forecasts_are_written_later(site, tmp_path):
    obstacle = tmp_path / "state/archive"
    obstacle.touch()
    origins = [START + 300 * index for index in range(MAX_PENDING_ORIGINS + 3)]
    for origin in origins:
        site.record_forecast(origin)
    assert [problem.code for problem in site.recorder.list_problems()] == ["archive_failed"]
    obstacle.unlink()
    site.recorder.write_pending()
    assert site.list_origins() == origins[3:]
    assert site.recorder.list_problems() == []


def test_blocked_writer_delays_neither_recording_nor_reading(site, database_path):
    site.record_forecast(START)
    site.recorder.close_store()
    writer = threading.Thread(target=site.recorder.run_writer)
    with closing(sqlite3.connect(database_path, isolation_level=None)) as connection:
        connection.execute("BEGIN IMMEDIATE")
        writer.start()
        for origin in (START + 300, START + 600):
            site.record_forecast(origin, write=False)
        assert site.list_origins() == [START]
    wait_until(lambda: len(site.list_origins()) == 3)
    site.record_forecast(START + 900, write=False)
    site.recorder.stop_writer()
    writer.join()
    assert len(site.list_origins()) == 4


def test_corrupt_database_is_set_aside(site, database_path):
    site.record_forecast(START)
    site.recorder.close_store()
    database_path.write_bytes(b"x" * 8192)
    site.record_forecast(START + 300)
    assert "corrupt" in site.recorder.list_problems()[0].message
    site.record_forecast(START + 600)
    assert site.list_origins() == [START + 300, START + 600]
    assert (database_path.parents[1] / "archive.corrupt/archive.sqlite").read_bytes() == b"x" * 8192


def flip_layout_bit(database_path, offset, copy_count):
    """The file has a copy of a layout in the table, and another in its index."""
    with closing(sqlite3.connect(database_path)) as connection:
        (blob,) = connection.execute("SELECT record FROM layouts").fetchone()
    damaged = blob[:offset] + bytes([blob[offset] ^ 1]) + blob[offset + 1 :]
    database_path.write_bytes(database_path.read_bytes().replace(blob, damaged, copy_count))


@pytest.mark.parametrize(("offset", "copy_count"), [(0, 1), (30, 1), (30, 2)])
def test_corrupt_layout_is_repaired(site, database_path, offset, copy_count):
    site.record_forecast(START)
    site.recorder.close_store()
    flip_layout_bit(database_path, offset, copy_count)
    with site.open_store() as store:
        assert store.count_corrupt_records() == 3
        assert store.read_detector_ids() == set()
    site.record_forecast(START + 300)
    assert site.list_origins() == [START, START + 300]
    with site.open_store() as store:
        assert store.count_corrupt_records() == 0


def test_archiving_continues_after_a_deletion_and_reports_it(site, database_path):
    site.record_forecast(START)
    shutil.rmtree(database_path.parent)
    site.record_forecast(START + 300)
    assert site.list_origins() == [START + 300]
    assert [problem.code for problem in site.recorder.list_problems()] == ["archive_lost"]


def test_damaged_record_is_skipped(site, database_path):
    for index, value in enumerate([0.5, 123.45, 0.5]):
        site.record_forecast(START + 300 * index, value)
    site.recorder.close_store()
    codes = np.uint16([12346] * 6).tobytes()
    database_path.write_bytes(database_path.read_bytes().replace(codes, b"\x01" * len(codes)))
    assert site.list_origins() == [START, START + 600]


def test_newer_format_is_refused_and_left_alone(site, database_path, tmp_path):
    site.record_forecast(START)
    with closing(sqlite3.connect(database_path)) as connection:
        connection.execute("PRAGMA user_version = 24")
    with pytest.raises(StorageError, match="format_version 24; expected 6"):
        ArchiveStore(tmp_path / "state", "vehicles/interval", is_writer=True)


@pytest.mark.parametrize("reading", [np.nan, 1200])
def test_running_errors_are_unknown_while_readings_are_missing_or_masked(tmp_path, reading):
    site = ArchivingSite(build_configuration(tmp_path, tuple("abcdefghij"), interval_s=300))
    errors = []
    for index, value in enumerate([*[100, 102] * 10, *[reading] * 8, 100]):
        site.add_readings(START + 300 * index, [value])
        site.record_forecast(START + 300 * (index + 1), 101)
        errors.append(site.recorder.running_errors["served"][0])
    site.recorder.close_store()
    assert (errors[19], errors[-2], errors[-1]) == (1, None, 1)


def test_running_errors_cover_the_last_three_hours(tmp_path):
    site = ArchivingSite(build_configuration(tmp_path, tuple("abcdefghij"), interval_s=300))
    for index in range(100):
        site.add_readings(START + 300 * index, [100 + index % 2])
        site.record_forecast(START + 300 * (index + 1), 100 if index < 60 else 300.5)
    site.recorder.close_store()
    assert site.recorder.running_errors["served"][0] == 200


@pytest.mark.parametrize("version", [1, 6])
@pytest.mark.parametrize("bit_index", [0, 1, 17, 31])
def test_flipped_bit_in_the_format_version_loses_no_forecast(
    site, database_path, version, bit_index
):
    site.record_forecast(START)
    site.recorder.close_store()
    with database_path.open("r+b") as file:
        file.seek(60)  # user_version in SQLite's header
        file.write((version ^ 1 << bit_index).to_bytes(4))
    assert site.list_origins() == [START]
    site.record_forecast(START + 300)
    site.recorder.close_store()
    assert site.list_origins() == [START, START + 300]
    assert int.from_bytes(database_path.read_bytes()[60:64]) == 6


def test_forecast_of_a_slow_clock_replaces_no_archived_one(site):
    site.record_forecast(START, 1)
    site.record_forecast(START, 2, latest_reading=START)
    site.record_forecast(START + 300, 3, latest_reading=START + 300)
    assert [entry.forecasts["a"][0] for entry in site.read_forecasts()] == [1, 3]


@pytest.mark.parametrize("scale", [1, 1000])
def test_large_site_writes_an_origin_once_and_compressed(tmp_path, scale):
    detector_ids = tuple(map(str, range(3000)))
    configuration = build_configuration(tmp_path, detector_ids, interval_s=300, history_days=1)
    partition = [detector_ids[index::6] for index in range(6)]
    history = SiteHistory(configuration.manifest.parameters, detector_ids, partition=partition)
    site, readings = ArchivingSite(configuration, history), np.arange(3000) % 97
    values = scale * (readings[:, None] + np.arange(3))
    site.add_readings(START - 300, [readings])
    site.record_forecast(START, values)
    for replaced in (1, values):
        site.add_readings(START, [readings])
        site.record_forecast(START + 300, replaced)
        assert site.list_origins() == [START]
    site.add_readings(START + 300, [readings] * 2)
    site.record_forecast(START + 900)
    assert site.list_origins() == [START, START + 300]
    for entry in site.read_forecasts():
        assert list(entry.forecasts.values()) == values.tolist()
    assert site.recorder.running_errors["persistence"][0] == 0
