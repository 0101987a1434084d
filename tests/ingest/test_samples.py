"""Files as operators export them, each with its right values."""

import tomllib
from pathlib import Path

import pytest

from splitcast.errors import InputError
from splitcast.ingest.samples.timestamps import format_timestamp
from splitcast.region.manifest import Link
from splitcast.region.topology import read_topology
from tests.support.readings import START, create_parameters, get_cells, parse_paths

SAMPLES = Path(__file__).parent / "samples"
CASES = tomllib.loads((SAMPLES / "cases.toml").read_text("utf-8"))["cases"]
COORDINATES = {"n1": (48.101, 9.201), "n2": (48.104, 9.205)}


def parse_case(case, **fields):
    parameters = create_parameters(time_zone=case["time_zone"], interval_s=case["interval_s"])
    paths = [SAMPLES / name for name in case["files"]]
    return parse_paths(paths, parameters, case["detectors"], **case.get("known", {}), **fields)


def list_readings(results):
    cells = get_cells(*(result.merge_blocks() for result in results))
    return sorted(
        [format_timestamp(START + 60 * minute), key, flow] for (minute, key), flow in cells.items()
    )


@pytest.mark.parametrize("case", CASES, ids=lambda case: case["files"][0])
def test_sample_gives_the_right_readings(case):
    assert list_readings(parse_case(case, **case.get("named", {}))) == case["expected"]


@pytest.mark.parametrize(
    "case", [case for case in CASES if "named" in case], ids=lambda case: case["files"][0]
)
def test_missing_option_is_named_and_nothing_is_misread(case):
    try:
        results = parse_case(case)
    except InputError as error:
        message = str(error)
    else:
        assert all(reading in case["expected"] for reading in list_readings(results))
        message = " ".join(results[0].describe_rejections())
    for name in case["named"]:
        assert f"--{name.replace('_', '-')}" in message


@pytest.mark.parametrize(
    ("name", "counts"),
    [("end_time_column.csv", {"wrong_interval": 2}), ("duration_column.csv", {"incomplete": 1})],
)
def test_row_with_another_period_is_rejected(name, counts):
    [result] = parse_case(next(case for case in CASES if case["files"] == [name]))
    assert (result.accepted_count, result.rejection_counts) == (1, counts)


@pytest.mark.parametrize(
    ("name", "coordinates"),
    [
        ("lat_long", COORDINATES),
        ("length_m", {}),
        ("sensor_id", COORDINATES),
        ("from_to", {}),
        ("missing_markers", {"n1": COORDINATES["n1"]}),
    ],
)
def test_topology_sample(name, coordinates):
    topology = read_topology(SAMPLES / f"topology_{name}")
    assert topology.site_detectors == {"city": ("n1",), "ring": ("n2",)}
    assert (topology.links, topology.coordinates) == ((Link("n1", "n2", 420),), coordinates)


def parse_sample(name, **changes):
    return parse_case(next(case for case in CASES if case["files"] == [name]) | changes)[0]


def test_occupancies_above_1_are_percentages():
    parsed = parse_sample("percent_occupancy.csv")
    assert parsed.merge_blocks().values["occupancy"].ravel() == pytest.approx([0.07, 0.23])
    assert parsed.get_reply()["units"] == {"occupancy": "percent"}


def test_flagged_cell_of_a_wide_table_is_counted():
    assert parse_sample("status_per_detector.csv").rejection_counts == {"missing": 1}


def test_second_series_is_named_if_the_site_has_one_detector():
    with pytest.raises(InputError, match="several series, such as 'East' and 'West'"):
        parse_sample("two_series_per_day.csv", detectors=["n1"])


def test_local_hours_that_straddle_the_intervals_name_an_interval_that_fits():
    [message] = parse_sample("half_hour_zone.csv", interval_s=3600).describe_rejections()
    assert "--interval 1800" in message


def test_report_names_the_columns_that_were_read_and_ignored():
    reply = parse_sample("sum_and_average.csv", known={"flow_column": "Sum_Volume"}).get_reply()
    expected = {"time": ["End_Time"], "detector": ["Detector"], "flow": ["Sum_Volume"]}
    assert (reply["read_columns"], reply["ignored_columns"]) == (expected, ["Avg_Volume"])


@pytest.mark.parametrize(("meaning", "minute"), [("beginTime", "06:00"), ("endTime", "05:59")])
def test_time_meaning_of_datex_3(tmp_path, meaning, minute):
    text = (SAMPLES / "datex3_two_payloads.xml").read_text()
    element = f"<roa:timeMeaning>{meaning}</roa:timeMeaning><roa:timeValue>"
    (tmp_path / "data.xml").write_text(text.replace("<roa:timeValue>", element))
    results = parse_paths([tmp_path / "data.xml"], detector_ids=["EX_01"])
    assert list_readings(results) == [[f"2024-05-14T{minute}:00Z", "EX_01", 21]]


def test_decimal_mark_applies_only_to_the_text_cells_of_a_workbook():
    [parsed] = parse_paths([SAMPLES / "numeric_cells.xlsx"], decimal_mark=",")
    assert get_cells(parsed.merge_blocks()) == {(0, "a"): 1.125, (0, "b"): 1125}


def test_lane_that_the_site_table_lacks_rejects_the_measurement(tmp_path):
    text = (SAMPLES / "datex3_two_payloads.xml").read_text()
    (tmp_path / "data.xml").write_text(text.replace("trafficFlow", "other", 1))
    [parsed] = parse_paths([tmp_path / "data.xml"], detector_ids=["EX_01", "EX_02"])
    assert (parsed.accepted_count, parsed.rejection_counts["malformed"]) == (0, 1)
