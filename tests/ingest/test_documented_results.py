"""Ambiguous inputs, each with its exact documented result and with the option that settles it."""

import json

import pytest

from splitcast.errors import InputError
from splitcast.schema.readings import sum_parts
from tests.support.readings import START, get_cells, parse_body


def format_rows(seconds, flow, is_json=False):
    rows = [{"timestamp": START + item, "detector_id": "a", "flow": flow} for item in seconds]
    lines = ["time,id,flow", *(",".join(map(str, row.values())) for row in rows)]
    return json.dumps({"readings": rows}) if is_json else "\n".join(lines)


def read_result(body, **options):
    parsed = parse_body(body, **options)
    return get_cells(parsed.merge_blocks()), parsed.rejection_counts


def create_cells(minutes, flow):
    return {(minute, "a"): flow for minute in minutes}


def test_single_row_is_a_whole_interval():
    assert read_result(format_rows([0], 10, True)) == (create_cells([0], 10), {})
    assert read_result(format_rows([30], 12, True)) == ({}, {"misaligned": 1})


def test_parts_in_one_json_body_are_summed_only_with_their_period():
    body = format_rows([0, 30], 11, True)
    assert read_result(body) == (create_cells([0], 11), {"misaligned": 1})
    (parts,) = parse_body(body, source_interval="30").parts
    assert get_cells(sum_parts(parts, 60)) == create_cells([0], 22)


@pytest.mark.parametrize(
    ("seconds", "is_json", "period_s", "expected"),
    [
        (range(0, 3600, 300), True, 300, create_cells(range(60), 20)),
        (range(0, 3000, 300), False, 300, create_cells(range(50), 20)),
        (range(0, 2400, 120), False, 60, create_cells(range(0, 40, 2), 100)),
    ],
)
def test_coarser_spacing_needs_its_period(seconds, is_json, period_s, expected):
    body = format_rows(seconds, 100, is_json)
    assert read_result(body) == ({}, {"wrong_interval": len(seconds)})
    assert "--source-interval" in " ".join(parse_body(body).describe_rejections())
    assert read_result(body, source_interval=str(period_s)) == (expected, {})


def test_two_unclosed_quotes_hide_no_row():
    notes = ["x", '"x', "x", "x", "x", '"x', "x", "x"]
    rows = (f"{START + 60 * index},a,10,{note}" for index, note in enumerate(notes))
    assert read_result("\n".join(["time,id,flow,note", *rows])) == (create_cells(range(8), 10), {})


def test_lanes_of_one_detector_among_ten_are_refused():
    detector_ids = tuple(f"d{index}" for index in range(10))
    pairs = [*((key, 10) for key in detector_ids), ("d0", 5)]
    rows = (f"{START + 60 * minute},{key},{flow}" for minute in range(8) for key, flow in pairs)
    with pytest.raises(InputError, match="lanes"):
        parse_body("\n".join(["time,id,flow", *rows]), detector_ids=detector_ids)


def test_day_without_a_midnight_needs_the_time_position():
    rows = (f"2024-03-14,{hour}:00,a,{60 * hour}" for hour in range(1, 24))
    body = "\n".join(["date,time,id,flow", *rows])
    with pytest.raises(InputError, match="--time-position"):
        parse_body(body, source_interval="3600")
    expected = {(minute - 480, "a"): minute // 60 + 1 for minute in range(23 * 60)}
    assert read_result(body, source_interval="3600", time_position="end") == (expected, {})


def test_small_occupancy_at_a_high_speed_is_a_percentage():
    rows = (f"{START + 60 * minute},a,2,120,0.3" for minute in range(8))
    block = parse_body("\n".join(["time,id,flow,speed,occupancy", *rows])).merge_blocks()
    assert get_cells(block, quantity="occupancy") == pytest.approx(create_cells(range(8), 0.003))
