"""Values of one input that contradict each other."""

import random
from pathlib import Path

import pytest

from splitcast.errors import InputError
from tests.support.readings import START, create_parameters, get_causes, get_cells, parse_body

SAMPLES = Path(__file__).with_name("samples")


def format_rows(header, rows):
    """Each row is (minutes after START, the other cells)."""
    lines = (",".join(map(str, [START + 60 * minute, *cells])) for minute, *cells in rows)
    return "\n".join([header, *lines])


def test_two_directions_of_one_station_are_refused():
    body = (SAMPLES / "one_station_two_directions.json").read_text().replace("2026-", "2024-")
    with pytest.raises(InputError, match="if they are lanes, directions"):
        parse_body(
            body,
            parameters=create_parameters(interval_s=300),
            detector_ids=["77001"],
            detector_column="stationId",
            timestamp_column="timeWindowStart",
            flow_column="value",
        )


@pytest.mark.parametrize("seed", range(40))
def test_no_conflicting_row_is_stored_and_no_other_row_is_lost(seed):
    generator = random.Random(seed)
    header = generator.choice(["timestamp,detector_id,flow,speed,name", "time,id,volume,speed,x"])
    flows = {(minute, key): generator.randrange(1, 50) for minute in range(9) for key in "ab"}
    rows = [(*cell, flow, 80, "east") for cell, flow in flows.items()]
    conflict, repetition = generator.sample(list(flows), 2)
    values = generator.choice([(flows[conflict] + 1, 80), (flows[conflict], 81)])
    rows += [(*conflict, *values, "west"), (*repetition, flows[repetition], "", "east")]
    generator.shuffle(rows)
    parsed = parse_body(format_rows(header, rows))
    del flows[conflict]
    assert get_cells(parsed.merge_blocks()) == flows
    assert get_causes(parsed) == {
        number: "conflict" for number, row in enumerate(rows, 2) if row[:2] == conflict
    }


def test_later_row_is_a_correction_only_under_the_names_of_the_api():
    rows = [(0, "a", 1), (0, "b", 2), (0, "a", 3)]
    corrected = parse_body(format_rows("timestamp,detector_id,flow", rows))
    assert get_cells(corrected.merge_blocks()) == {(0, "a"): 3, (0, "b"): 2}
    rejected = parse_body(format_rows("time,station,volume", rows))
    assert get_cells(rejected.merge_blocks()) == {(0, "b"): 2}


def test_published_placeholder_speed_is_not_stored():
    body = (SAMPLES / "placeholder_speed.csv").read_text().replace("2026-", "2024-")
    parsed = parse_body(body, detector_ids=["W1"])
    assert list(get_cells(parsed.merge_blocks()).values()) == [2, 0, 0, 1]
    assert list(get_cells(parsed.merge_blocks(), quantity="speed").values()) == [58, 44]


@pytest.mark.parametrize("seed", range(20))
def test_speed_is_stored_unless_the_flow_is_zero(seed):
    generator = random.Random(seed)
    rows = [
        (minute, "a", generator.choice([0, 0, "", 1, 17]), generator.choice([0, 70, 93]))
        for minute in range(30)
    ]
    parsed = parse_body(format_rows("timestamp,detector_id,flow,speed", rows))
    expected = {(minute, key): speed for minute, key, flow, speed in rows if flow != 0}
    assert get_cells(parsed.merge_blocks(), quantity="speed") == expected
    assert parsed.accepted_count == len(rows)
    assert parsed.get_reply()["ignored_values"] == {"speed": len(rows) - len(expected)}
