"""A sum of lanes is stored only if the stated lane_count shows that it is complete."""

import random
from collections import defaultdict

import msgspec
import pytest

from splitcast.errors import InputError
from tests.ingest.test_mappings import TIME, get_values, parse_document
from tests.support.readings import START, parse_body


def parse_table(rows, **options):
    lines = ["{t},{id},{lane},{n}".format_map(row) for row in rows]
    body = "\n".join(["timestamp,detector_id,lane,flow", *lines])
    return parse_body(body, source_interval="60", **options)


@pytest.mark.parametrize("statement", ["number", "expression", "option"])
@pytest.mark.parametrize("seed", range(20))
def test_divided_lanes_give_the_true_sum_or_no_reading(seed, statement):
    generator = random.Random(seed)
    lane_counts = {"a": generator.randint(1, 5)}
    lane_counts["b"] = generator.randint(1, 5) if statement == "expression" else lane_counts["a"]
    documents, expected = defaultdict(list), defaultdict(dict)
    for time in range(START, START + 1200, 60):
        for detector_id, lane_count in lane_counts.items():
            flows = [generator.randint(1, 9) for _ in range(lane_count)]
            first = generator.randrange(12)
            indexes = [first + (generator.random() < 0.3) for _ in flows]
            for lane, (flow, index) in enumerate(zip(flows, indexes, strict=True)):
                row = {"id": detector_id, "t": time, "lane": lane, "n": flow, "count": lane_count}
                documents[index] += [row] * generator.randint(1, 2)
            if len(set(indexes)) == 1:
                expected[indexes[0]][time, detector_id, "flow"] = sum(flows)
    for index, rows in documents.items():
        generator.shuffle(rows)
        if statement == "option":
            parsed = parse_table(rows, lane_column="lane", lane_count=str(lane_counts["a"]))
        else:
            lane_count = "count" if statement == "expression" else lane_counts["a"]
            parsed = parse_document(rows, lane="lane", lane_count=lane_count)
        assert get_values(parsed) == expected[index]
        is_divided = len({(row["t"], row["id"]) for row in rows}) > len(expected[index])
        assert set(parsed.rejection_counts) == ({"incomplete"} if is_divided else set())


@pytest.mark.parametrize(
    "fields",
    [{"lane": "lane"}, {"lane_count": 2}, {"lane": "x", "lane_count": 2, "absent_lanes": "zero"}],
)
def test_mapping_without_a_usable_lane_count_is_refused(fields):
    with pytest.raises(msgspec.ValidationError, match="lane_count"):
        parse_document([], **fields)


@pytest.mark.parametrize("options", [{}, {"lane_count": "0"}, {"lane_count": "four"}])
def test_lane_column_without_a_valid_lane_count_is_refused(options):
    with pytest.raises(InputError, match="needs --lane-count N"):
        parse_table([], lane_column="lane", **options)


def test_all_accepts_detectors_with_different_lane_counts():
    rows = [{"id": key, "t": TIME, "lane": lane, "n": 2} for key, lane in ("a1", "a2", "b1")]
    expected = {(START, "a", "flow"): 4, (START, "b", "flow"): 2}
    assert get_values(parse_table(rows, lane_column="lane", lane_count="all")) == expected
    assert get_values(parse_document(rows, lane="lane", lane_count="all")) == expected


def test_row_of_totals_is_not_added():
    rows = [{"id": "a", "t": TIME, "lane": x, "n": n} for x, n in ((1, 2), (2, 3), ("total", 5))]
    parsed = parse_document(rows, lane="lane", lane_count=2)
    assert (get_values(parsed), parsed.rejection_counts) == ({}, {"incomplete": 3})
    assert "than lane_count states" in parsed.describe_rejections()[0]


def test_later_smaller_count_completes_no_earlier_reading():
    rows = [
        {"id": "a", "t": time, "lane": lane, "n": 1, "count": count}
        for time, count in ((START, 4), (START + 60, 2))
        for lane in range(2)
    ]
    assert get_values(parse_document(rows, lane="lane", lane_count="count")) == {}


@pytest.mark.parametrize(
    ("flow", "speed", "expected_speed"), [(12, "98,5", None), (12, "", 88), (0, "none at all", 88)]
)
def test_unreadable_speed_of_a_lane_with_vehicles_leaves_the_speed_missing(
    flow, speed, expected_speed
):
    rows = [
        {"id": "a", "t": TIME, "lane": 1, "n": flow, "v": speed},
        {"id": "a", "t": TIME, "lane": 2, "n": 7, "v": 88},
    ]
    parsed = parse_document(rows, lane="lane", lane_count=2, speed={"value": "v", "unit": "km/h"})
    values = get_values(parsed)
    assert values[START, "a", "flow"] == flow + 7
    assert values.get((START, "a", "speed")) == expected_speed
