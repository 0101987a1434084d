import csv
import io
import json
import threading
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from datetime import UTC, datetime

import numpy as np
import pytest

from splitcast.region.detector_details import DetectorDetails, write_detector_details
from splitcast.schema.readings import ReadingBlock
from splitcast.settings.annotations import ANNOTATIONS_FILE, Annotation
from splitcast.worker.endpoints import archive as archive_endpoints
from splitcast.worker.endpoints import archive_csv
from tests.support.api import DETECTOR_IDS, OPERATOR_TOKEN, READ_TOKEN, encode_request
from tests.support.archive import ArchivingSite, build_configuration
from tests.support.dashboard import set_parameters

ORIGIN = 1_704_699_060  # 07:31 UTC, the backend's current origin


@pytest.fixture(autouse=True)
def site(api):
    site = ArchivingSite(api.backend.configuration, api.backend.history)
    site.add_readings(ORIGIN - 300, [[flow, 2 * flow, np.nan] for flow in (1, 2, 3, 4, 6)])
    typical = np.ones((3, 3), np.float32)
    for minute in (-200, -2, -1, 0, 5):  # the last is from a time when the clock was ahead
        site.record_forecast(ORIGIN + 60 * minute, [1.234, 2, np.nan], typical=typical)
    yield site
    site.recorder.close_store()


def get_json(api, target, token=READ_TOKEN, status=200):
    response = api.send_request(encode_request(target, token=token))
    assert response.status == status, response.body
    return response.parse_json()


def get_rows(api, target):
    response = api.send_request(encode_request(f"{target}&format=csv", token=OPERATOR_TOKEN))
    assert response.status == 200, response.body
    return list(csv.DictReader(io.StringIO(response.body.decode(), newline="")))


def list_times(page):
    return [entry["origin"][11:16] for entry in page["entries"]]


def test_archive_returns_a_time_range_as_it_was_served(api):
    assert list_times(get_json(api, "/v1/archive")) == ["07:29", "07:30", "07:31"]
    page = get_json(
        api, "/v1/archive?start=2024-01-08T04:00&end=2024-01-08T08:30%2B01:00&detectors=b"
    )
    assert list_times(page) == ["04:11", "07:29"]
    assert (page["oldest_origin"], page["next_start"]) == ("2024-01-08T04:11:00Z", None)
    assert page["entries"][1] == {
        "origin": "2024-01-08T07:29:00Z",
        "step": 100,
        "mode": "partial",
        "neighbor_steps": {"s2": 99},
        "latest_reading": "2024-01-08T07:28:00Z",
        "detector_flags": {},
        "forecasts": {"b": [1.23, 2, None]},
    }
    (entry,) = get_json(api, f"/v1/archive?start={ORIGIN}&include=typical,speed")["entries"]
    assert entry["typical"] == {detector_id: [1, 1, 1] for detector_id in DETECTOR_IDS}


@pytest.mark.parametrize(("limit", "value"), [("MAX_ORIGIN_COUNT", 3), ("MAX_PAGE_BYTES", 600)])
def test_archive_pages_cover_every_origin_once(api, monkeypatch, limit, value):
    monkeypatch.setattr(archive_endpoints, limit, value)
    first = get_json(api, "/v1/archive?start=2024-01-01")
    second = get_json(api, f"/v1/archive?start={first['next_start']}")
    assert list_times(first) + list_times(second) == ["04:11", "07:29", "07:30", "07:31"]
    assert second["next_start"] is None


@pytest.mark.parametrize(
    ("target", "cause"),
    [
        ("archive?start=yesterday", "invalid start 'yesterday'"),
        ("archive?end=2024-13-01", "invalid end"),
        ("archive?start=2024-01-02&end=2024-01-01", "start is after end"),
        ("archive?detectors=a,x", "unknown detector 'x'"),
        ("archive?include=actual", "include"),
        ("series?detector=a&start=2020-01-01", "intervals apart"),
        ("gain?format=pdf", "format"),
        ("series?detector=a&units=display", "needs format=csv"),
    ],
)
def test_invalid_query_names_its_cause(api, target, cause):
    assert cause in get_json(api, f"/v1/{target}", OPERATOR_TOKEN, 400)["error"]


@pytest.mark.parametrize("target", ["/v1/series?detector=a", "/v1/actuals", "/v1/gain"])
def test_read_token_gets_no_readings(api, target):
    get_json(api, target, READ_TOKEN, 403)
    get_json(api, target, OPERATOR_TOKEN)


def test_series_and_actuals_are_five_minute_means(api):
    series = get_json(api, f"/v1/series?detector=a&start={ORIGIN - 60}", OPERATOR_TOKEN)
    assert series["actual"] == [[ORIGIN - 60, 2.5], [ORIGIN, 3.2]]
    assert series["forecasts"]["15"] == [[ORIGIN + 840, 1.23], [ORIGIN + 900, 1.23]]
    assert series["forecasts"]["60"] == []
    actuals = get_json(api, "/v1/actuals", OPERATOR_TOKEN)["actuals"]
    assert actuals == dict(zip(DETECTOR_IDS, [3.2, 6.4, None], strict=True))


def test_series_is_unavailable_until_its_block_is_loaded(api):
    api.backend.history.get_block("a").is_loaded = False
    request = encode_request("/v1/series?detector=a", token=OPERATOR_TOKEN)
    assert api.send_request(request).status == 503


@pytest.mark.parametrize("delay_s", [60, 240, 300, 540, 840, 900])
def test_actuals_of_a_late_feed_cover_five_minutes(api, delay_s):
    api.backend.status.origin += delay_s
    reply = get_json(api, "/v1/actuals", OPERATOR_TOKEN)
    expected = (3.2, delay_s) if delay_s < 900 else (None, None)
    assert (reply["actuals"]["a"], reply["ages_s"].get("a")) == expected


def test_series_omits_a_suspect_reading_and_names_its_span(api, site):
    site.add_readings(ORIGIN - 600, [[flow, 9, 9] for flow in (3, 5, 2, 4, 3, 5, 3, 4095, 4, 2)])
    series = get_json(api, "/v1/series?detector=a", OPERATOR_TOKEN)
    assert series["suspect_spans"] == [[ORIGIN - 180, ORIGIN - 120, "spike"]]
    assert series["actual"][-1] == [ORIGIN, 3.5]


def test_archive_names_the_periods_that_it_lacks(api, monkeypatch):
    expected = [
        ["2024-01-08T04:00:00Z", "2024-01-08T04:11:00Z"],
        ["2024-01-08T04:12:00Z", "2024-01-08T07:29:00Z"],
    ]
    target = "/v1/archive?start=2024-01-08T03:59:30"
    assert get_json(api, target)["missing_periods"] == expected
    assert get_json(api, f"/v1/archive?start={ORIGIN - 120}")["missing_periods"] == []
    api.backend.status.origin += 60  # its forecast is not written yet
    assert get_json(api, f"/v1/archive?start={ORIGIN}")["missing_periods"] == []
    monkeypatch.setattr(archive_endpoints, "MAX_ORIGIN_COUNT", 1)
    assert get_json(api, target)["missing_periods"] == expected


def test_archive_csv_has_every_row_of_its_range_or_is_refused(api, monkeypatch):
    monkeypatch.setattr(archive_endpoints, "MAX_ORIGIN_COUNT", 1)
    target = "/v1/archive?start=2024-01-08&include=typical,speed"
    rows = get_rows(api, target)
    assert [row["detector_id"] for row in rows] == [*DETECTOR_IDS] * 4
    expected = {"origin": "2024-01-08T07:31:00Z", "step": "100", "neighbor_steps": "s2=99"}
    expected |= {"forecast_15": "1.23", "forecast_60": "", "typical_30": "1", "speed_15": ""}
    assert rows[-1].items() >= (expected | {"unit": "vehicles/interval"}).items()
    row = get_rows(api, f"{target}&units=display")[0]
    assert (row["forecast_15"], row["typical_30"], row["unit"]) == ("73.8", "60", "veh/h")
    monkeypatch.setattr(archive_csv, "MAX_ARCHIVE_ROW_COUNT", 7)
    error = get_json(api, f"{target}&format=csv", status=400)["error"]
    assert "end=2024-01-08T07:30:00Z" in error


def test_series_csv_puts_forecasts_beside_their_measurement_and_keeps_text(api, site):
    name, note = "=HYPERLINK(1)", '@SUM(1), "süd"\r\n-2'
    directory = api.backend.configuration.directory
    write_detector_details(directory, {"a": DetectorDetails(name)}, DETECTOR_IDS)
    site.record_forecast(ORIGIN - 900, [3, 4, 5])
    closure = {"kind": "closure", "detectors": ["a"], "note": note}
    body = json.dumps(closure | {"start": "2024-01-08T07:30", "end": "2024-01-08T07:31"}).encode()
    response = api.send_request(encode_request("/v1/annotations", "POST", OPERATOR_TOKEN, body))
    assert response.status == 200, response.body
    target = f"/v1/series?detector=a&start={ORIGIN - 60}"
    before, row = get_rows(api, f"{target}&end={ORIGIN + 60}&units=display")
    assert row == {
        "timestamp": "2024-01-08T07:31:00Z",
        "local_time": "2024-01-08 07:31:00",
        "detector_id": "a",
        "name": f"'{name}",
        **{"actual": "192", "forecast_15": "180", "forecast_30": "", "forecast_60": ""},
        **{
            "unit": "veh/h",
            "suspect": "",
            "annotation": "closure",
            "unscreened": "",
            "note": f"'{note}".replace("\n", "\n'"),
        },
    }
    assert (before["actual"], before["note"]) == ("150", "")
    last = get_rows(api, target)[-1]
    assert (last["timestamp"], last["forecast_60"]) == ("2024-01-08T08:16:00Z", "5")


def test_flagged_detector_has_the_end_of_its_normal_readings(api, site):
    flows = np.random.default_rng(0).poisson(30, (600, 3)).astype(float)
    flows[200:, 0], flows[540:, 1] = np.nan, 31.5
    site.add_readings(ORIGIN - 600 * 60, flows)
    api.backend.status.origin += 1200  # after the readings of the fixture
    flows = np.random.default_rng(1).poisson(30, (25, 3)).astype(float)
    flows[:, 0], flows[:, 1] = np.nan, 31.5
    site.add_readings(ORIGIN - 300, flows)
    expected = {"stale": {"a": "2024-01-08T07:31:00Z"}, "stuck": {"b": "2024-01-08T06:31:00Z"}}
    body = get_json(api, "/v1/detectors")
    assert body["flagged_since"] == expected
    since = expected["stuck"]["b"]
    assert body["suspects"] == [
        {"detector_id": "b", "reason": "stuck", "probability": 1, "since": since}
    ]


def test_detectors_have_the_operators_details(api):
    details = {"b": DetectorDetails("Ring north", 2, 3600.0)}
    write_detector_details(api.backend.configuration.directory, details, DETECTOR_IDS)
    first, second, _ = get_json(api, "/v1/detectors")["detectors"]
    assert (first["name"], first["latitude"]) == (None, None)
    assert [second[key] for key in ("name", "lanes", "capacity")] == ["Ring north", 2, 3600]


@pytest.mark.parametrize(
    ("interval_s", "minutes"), [(120, [14, 30, 60]), (600, [20, 30, 60]), (3600, [60, 60, 60])]
)
def test_series_dates_a_forecast_at_the_end_of_its_mean(api, interval_s, minutes):
    set_parameters(api.backend, interval_s=interval_s)
    site, origin = ArchivingSite(api.backend.configuration), ORIGIN // 86_400 * 86_400
    site.record_forecast(origin, 7)
    site.recorder.close_store()
    series = get_json(api, f"/v1/series?detector=a&start={origin}&end={origin + 1}", OPERATOR_TOKEN)
    assert list(series["forecasts"].values()) == [[[origin + 60 * x, 7]] for x in minutes]
    assert get_json(api, "/v1/detectors")["horizon_ends_s"] == [60 * x for x in minutes]


@pytest.mark.parametrize("query", ["end=9999-12-31", "start=0001-01-01", "end=9999-12-31T23:59"])
@pytest.mark.parametrize("target", ["/v1/archive?", "/v1/series?detector=a&"])
def test_extreme_date_is_no_server_error(api, target, query):
    set_parameters(api.backend)
    response = api.send_request(encode_request(target + query, token=OPERATOR_TOKEN))
    assert response.status in (200, 400)


def test_archive_selects_the_detectors_that_the_forecast_would(api, site):
    directory = api.backend.configuration.directory
    other = ArchivingSite(build_configuration(directory, ("K7", "2", "K7,2", "b")))
    other.record_forecast(ORIGIN)
    other.recorder.close_store()
    for text, expected in [
        ("K7%2C2,b", ["K7,2", "b"]),
        ("K7,2", ["K7", "2"]),
        ("K7%2Cb", ["K7", "b"]),
        ("2&detectors=b", ["2", "b"]),
    ]:
        entry = get_json(api, f"/v1/archive?detectors={text}")["entries"][-1]
        assert list(entry["forecasts"]) == expected


def test_csv_that_the_server_would_cut_off_is_refused(api, site):
    neighbor_steps = {f"{index:x>60}": 99 for index in range(1000)}
    for minute in range(-190, -2):
        site.record_forecast(ORIGIN + 60 * minute, neighbor_steps=neighbor_steps)
    error = get_json(api, "/v1/archive?start=2024-01-08&format=csv", status=400)["error"]
    assert "request the range in parts" in error


def test_long_csv_export_delays_no_other_query(api, monkeypatch):
    started, released = threading.Event(), threading.Event()

    def encode_slowly(*arguments):
        started.set()
        return released.wait(60)

    monkeypatch.setattr(archive_csv.CsvEncoder, "encode_archive", encode_slowly)
    with ThreadPoolExecutor() as executor:
        export = executor.submit(get_json, api, "/v1/archive?format=csv")
        assert started.wait(60)
        try:
            assert get_json(api, "/v1/actuals", OPERATOR_TOKEN)["actuals"]["a"] == 3.2
        finally:
            released.set()
        assert export.result() is True


def test_gap_before_an_archived_origin_is_missing_at_once(api, site):
    api.backend.status.origin += 120
    site.record_forecast(ORIGIN + 120)
    page = get_json(api, f"/v1/archive?start={ORIGIN + 60}&end={ORIGIN + 120}")
    assert page["missing_periods"] == [["2024-01-08T07:32:00Z", "2024-01-08T07:33:00Z"]]


@pytest.mark.parametrize(("target", "empty_mean"), [("flow", 50), ("speed", 62.5)])
def test_series_has_the_stored_readings_before_the_window(api, target, empty_mean):
    unit = {"flow": "vehicles/interval", "speed": "km/h"}[target]
    set_parameters(api.backend, history_days=1, target=target, unit=unit)
    times = np.arange(ORIGIN - 25 * 3600, ORIGIN, 60)
    values = np.resize(np.float32([60, 61, 62, 63, 64]), len(times))[:, None]
    values[0] = 0
    if target == "flow":
        values[62] = 4095  # a spike in the window, in bins that begin before it
    quantities = {"flow": values, target: values}
    api.backend.history.add_readings(ReadingBlock(times, ("a",), quantities))

    def read_blocks(start, end):
        rows = (times >= start) & (times < end)
        yield ReadingBlock(times[rows], ("a",), dict.fromkeys(quantities, values[rows]))

    api.backend.read_blocks = read_blocks
    query = f"/v1/series?start={times[5]}&end={times[66]}&detector="
    means = [empty_mean, *[62] * 60]
    assert get_json(api, query + "a", OPERATOR_TOKEN)["actual"] == [
        list(point) for point in zip(times[5:66].tolist(), means, strict=True)
    ]
    assert get_json(api, query + "b", OPERATOR_TOKEN)["actual"] == []


@pytest.mark.parametrize(
    ("time_zone", "day", "hour"),
    [("America/Santiago", "2023-09-03", 4), ("America/Havana", "2023-11-05", 4)],
)
def test_date_is_its_first_moment_if_midnight_is_skipped_or_repeated(api, time_zone, day, hour):
    set_parameters(api.backend, time_zone=time_zone)
    page = get_json(api, f"/v1/archive?start={day}")
    assert page["missing_periods"][0][0] == f"{day}T{hour:02}:00:00Z"


def test_series_omits_a_spike_before_the_window(api):
    times = np.arange(5) * 60 + ORIGIN - 30 * 86400
    flows = np.float32([4, 4, 4095, 4, 4])[:, None]
    api.backend.read_blocks = lambda start, end: [ReadingBlock(times, ("a",), {"flow": flows})]
    end = int(times[-1]) + 60
    series = get_json(api, f"/v1/series?detector=a&start={end}&end={end + 1}", OPERATOR_TOKEN)
    assert series["actual"] == [[end, 4]]
    assert series["suspect_spans"] == []  # the spike precedes the range


def test_series_keeps_its_verdicts_after_the_window_has_moved_on(api):
    set_parameters(api.backend, history_days=3)
    day_start = (ORIGIN // 86400 - 10) * 86400
    times = np.arange(day_start - 3 * 86400, day_start + 86400, 60)
    flows = np.random.default_rng(0).poisson(20, (len(times), 3)).astype(np.float32)
    flows[-1000, 0], flows[-900:-700, 0] = 4095, 17
    flows[-600:-400, 0] = flows[-300:-100, 0] = 0
    start, end = (datetime.fromtimestamp(int(times[row]), UTC) for row in (-300, -100))
    closure = Annotation(id="x", kind="closure", detectors=("a",), start=start, end=end)
    path = api.backend.configuration.directory / ANNOTATIONS_FILE
    path.write_text("[[annotations")  # the site keeps its last valid annotations

    def read_blocks(start, end):
        rows = (times >= start) & (times < end)
        yield ReadingBlock(times[rows], DETECTOR_IDS, {"flow": flows[rows]})

    api.backend.read_blocks = read_blocks
    api.backend.history.set_annotations([closure])
    api.backend.history.blocks[0].add_blocks(read_blocks(0, ORIGIN))
    target = f"/v1/series?detector=a&start={day_start}&end={day_start + 86400}"
    expected = get_json(api, target, OPERATOR_TOKEN)
    assert [cause for *_, cause in expected["suspect_spans"]] == ["excess", "stuck", "dead"]
    assert dict(expected["actual"])[times[-200]] == 0
    api.backend.history.add_readings(
        ReadingBlock(np.array([ORIGIN - 60]), DETECTOR_IDS, {"flow": flows[:1]})
    )
    assert expected["unscreened_until"] is None
    expected["unscreened_until"] = expected["actual"][-1][0]
    assert get_json(api, target, OPERATOR_TOKEN) == expected


def test_archive_has_a_retired_detector_under_its_qualified_id(api):
    directory = api.backend.configuration.directory
    for minute, detector_ids in ((-4, ("s1/a", "s1/b")), (-3, ("s1/b",))):
        manifest = build_configuration(directory, detector_ids).manifest
        api.backend.configuration = replace(api.backend.configuration, manifest=manifest)
        site = ArchivingSite(api.backend.configuration)
        site.record_forecast(ORIGIN + 60 * minute)
        site.recorder.close_store()
    page = get_json(api, "/v1/archive?detectors=s1/a")
    origins = [entry["origin"][11:16] for entry in page["entries"] if entry["forecasts"]]
    assert origins == ["07:27", "07:29", "07:30", "07:31"]


OLD_DAY = (ORIGIN // 86400 - 15) * 86400
OLD_TIMES = np.arange(OLD_DAY - 22 * 86400, ORIGIN - 900, 900)


def get_old_actuals(api, rates):
    """Return detector a's actuals of OLD_DAY, if the counts at OLD_TIMES have these rates."""
    set_parameters(api.backend, history_days=10, interval_s=900)
    flows = np.random.default_rng(0).poisson(rates).astype(np.float32)

    def read_blocks(start, end):
        rows = (start <= OLD_TIMES) & (end > OLD_TIMES)
        yield ReadingBlock(OLD_TIMES[rows], DETECTOR_IDS, {"flow": flows[rows]})

    api.backend.read_blocks = read_blocks
    api.backend.history.blocks[0].add_blocks(read_blocks(0, ORIGIN))
    target = f"/v1/series?detector=a&start={OLD_DAY + 900}&end={OLD_DAY + 86400}"
    return dict(get_json(api, target, OPERATOR_TOKEN)["actual"])


@pytest.mark.parametrize("dropped_count", [1, 3])
def test_series_shows_the_recovery_from_a_drop_that_outlasted_the_window(api, dropped_count):
    rates = np.full((len(OLD_TIMES), 3), 400)
    rates[10 * 96 : 22 * 96, :dropped_count] = 40
    rates[22 * 96 + 48, 0] = 20_000
    actuals = get_old_actuals(api, rates)
    assert len(actuals) == 94 and OLD_DAY + 49 * 900 not in actuals


@pytest.mark.parametrize(("later_rates", "shown_count"), [((640, 640), 0), ((800, 1600), 95)])
def test_series_omits_or_marks_a_past_wrong_unit(api, later_rates, shown_count):
    rates = np.full((len(OLD_TIMES), 3), 400)
    rates[22 * 96 : 23 * 96] *= 4
    rates[24 * 96 :, 0], rates[30 * 96 :, 0] = later_rates
    actuals = get_old_actuals(api, rates)
    assert len(actuals) == shown_count
    target = f"/v1/series?detector=a&start={OLD_DAY + 900}&end={OLD_DAY + 86400}"
    assert get_json(api, target, OPERATOR_TOKEN)["unscreened_until"] == max(actuals, default=None)
    assert [row["unscreened"] for row in get_rows(api, target)] == ["true"] * shown_count


def test_series_marks_exactly_the_values_before_the_window(api):
    get_old_actuals(api, np.full((len(OLD_TIMES), 3), 400))
    window_start = api.backend.history.latest_timestamp + 900 - 10 * 86400
    target = f"/v1/series?detector=a&start={window_start - 900}&end={window_start + 2700}"
    assert get_json(api, target, OPERATOR_TOKEN)["unscreened_until"] == window_start
    assert [row["unscreened"] for row in get_rows(api, target)] == ["true", "true", "", ""]


def test_series_shows_the_recovery_from_an_uneven_drop(api):
    rates = np.full((len(OLD_TIMES), 3), 400)
    rates[10 * 96 : 22 * 96] = 220, 40, 40
    assert len(get_old_actuals(api, rates)) == 95
