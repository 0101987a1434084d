"""Feeds with local times in the hour that the autumn clock change repeats."""

import io
import random
from datetime import datetime
from zoneinfo import ZoneInfo

import pytest

from splitcast.errors import InputError
from splitcast.ingest.files import read_readings_file
from splitcast.ingest.request import parse_readings_request
from tests.support.readings import (
    START,
    create_configuration,
    create_parameters,
    get_cells,
    parse_body,
)

ZONE = ZoneInfo("Europe/Berlin")
CHANGE_TIME = int(datetime.fromisoformat("2024-10-27T01:00Z").timestamp())


def parse_minutes(now_minute, minutes, interval_s=60, max_delay=None, position="start"):
    """Parse a post of the periods that start at `minutes`. Minute 0 begins the second pass."""
    first = CHANGE_TIME + interval_s * (position == "end")
    times = (datetime.fromtimestamp(first + 60 * minute, ZONE) for minute in minutes)
    rows = (f"{time:%F %R},a,{500 + minute}" for time, minute in zip(times, minutes, strict=True))
    query = {"source_interval": str(interval_s), "time_position": position}
    return parse_readings_request(
        io.BytesIO("\n".join(["time,id,flow", *rows]).encode()),
        "text/csv",
        query | ({} if max_delay is None else {"max_delay": str(max_delay)}),
        create_configuration(create_parameters(interval_s=interval_s, time_zone=ZONE.key)),
        CHANGE_TIME + 60 * now_minute + 10,
    )


def post_minutes(*arguments, **options):
    """Return the minutes that are stored, and check that each is stored in its own pass."""
    cells = get_cells(parse_minutes(*arguments, **options).merge_blocks())
    flows = {minute + (START - CHANGE_TIME) / 60: flow for (minute, _), flow in cells.items()}
    assert flows == {minute: 500 + minute for minute in flows}
    return set(flows)


@pytest.mark.parametrize("seed", range(4))
def test_row_is_stored_in_its_true_pass_or_rejected(seed):
    """For any window, delay, order and missing rows, and any max_delay that is true."""
    generator, stored_count = random.Random(seed), 0
    for _ in range(300):
        step = generator.choice([1, 5, 15, 30, 60])
        end = step * generator.randint(-60 // step, 120 // step)
        share, length = generator.choice([0, 0, 0.2, 0.6]), generator.choice([1, 2, 3, 10, 40, 180])
        window = range(max(end - step * length, -180), end, step)
        minutes = [minute for minute in window if generator.random() >= share] or [end - step]
        now = end + generator.choice([0, 2, 20, 59, 60, 70, 89, 600])
        delay_s = 60 * (now - minutes[0] - step) + 10
        max_delay = generator.choice([None, generator.randint(min(delay_s, 3500), 3500)])
        order = generator.choice([1, -1])
        arguments = step * 60, max_delay if delay_s <= 3500 else None
        parsed_minutes = minutes[::order] * generator.choice([1, 1, 1, 2])
        position = generator.choice(["start", "end"])
        stored = post_minutes(now, parsed_minutes, *arguments, position)
        assert stored >= {minute for minute in minutes if not -60 - step <= minute < 60}
        stored_count += any(0 <= minute < 60 for minute in stored)
    assert stored_count >= 10


@pytest.mark.parametrize("position", ["start", "end"])
@pytest.mark.parametrize("order", [1, -1])
@pytest.mark.parametrize(("step", "length"), [(1, 1), (1, 3), (1, 35), (15, 45), (60, 60)])
def test_feed_with_a_max_delay_loses_no_reading(step, length, order, position):
    for now in range(-120, 121, step):
        minutes = range(now - length, now, step)[::order]
        assert post_minutes(now, minutes, 60 * step, 3000, position) == set(minutes)


@pytest.mark.parametrize("order", [1, -1])
def test_sliding_window_of_two_hours_loses_no_reading(order):
    posts = (post_minutes(now, range(now - 120, now)[::order]) for now in range(-60, 121, 15))
    assert set().union(*posts) == set(range(-180, 120))


def test_live_row_of_the_second_pass_needs_a_max_delay():
    assert post_minutes(-10, [-11]) == {-11}
    parsed = parse_minutes(10, [9])
    assert parsed.rejection_counts == {"invalid_timestamp": 1}
    assert "max_delay" in parsed.list_required_options()
    assert post_minutes(10, [9], max_delay=120) == {9}


@pytest.mark.parametrize(
    ("now_minute", "minutes"),
    [
        (20, range(-55, -45)),  # an hour late, like a live post
        (60, range(60)),  # an hourly file of the second pass
        (65, range(-60, 0)),
        (600, [-60, -45, -30, 0, 15, 30, 45]),
        (600, [-60, -45, -45]),
        (600, [-60, -45] * 2),
        (600, [*range(-60, 0), *range(-60, 0)]),
        (600, [*range(-60, -20), *range(-60, 0)]),
        (600, [-5, -58, -30]),
        (50, [47, 48, 49, 10, 11]),
    ],
)
def test_rows_that_fit_both_passes_are_rejected(now_minute, minutes):
    assert post_minutes(now_minute, minutes) == set()


def test_max_delay_does_not_apply_to_a_post_that_breaks_it():
    assert post_minutes(20, range(-75, -45), max_delay=1800) == set(range(-75, -60))
    assert post_minutes(20, range(-60, -45), max_delay=600) == set()
    assert post_minutes(65, [*range(-55, -5), 64], max_delay=600) == {64}
    assert post_minutes(60, [-60, 0], 3600, max_delay=600) == set()


def test_max_delay_of_an_hour_is_refused():
    with pytest.raises(InputError, match="max_delay"):
        parse_minutes(10, [9], max_delay=3600)


def test_window_that_is_sorted_by_local_time_overwrites_no_first_pass():
    assert post_minutes(10, [*range(10), *range(-50, 0)]) == set(range(-48, 0))


@pytest.mark.parametrize("order", [1, -1])
def test_two_hourly_rows_in_an_unknown_order_are_rejected(order):
    assert post_minutes(60, [-60, 0][::order], 3600) == set()


def test_series_on_both_sides_of_the_hour_may_lack_rows_at_the_change():
    minutes = [minute for minute in range(-70, 70) if not -3 < minute < 4]
    assert post_minutes(600, minutes) == set(minutes)


def test_clock_change_shows_no_descending_order():
    rows = ["02:30,a,1", "02:00,a,2", "02:30,a,3", "02:30,b,1", "02:00,b,2"]
    body = "\n".join(["time,id,flow", *(f"2024-10-27 {row}" for row in rows)])
    parsed = parse_body(body, parameters=create_parameters(interval_s=1800, time_zone=ZONE.key))
    key = (CHANGE_TIME - START) / 60 - 30, "a"
    assert get_cells(parsed.merge_blocks()).get(key) in (None, 1)


@pytest.mark.parametrize("minutes", [[-1, 0, 1], [-2, -1, 0], [1, 0, -1]])
def test_three_late_rows_across_the_change_are_accepted(minutes):
    assert post_minutes(600, minutes) == set(minutes)


def test_file_with_both_passes_needs_no_known_detectors(tmp_path):
    rows = (f"2024-10-27 0{hour}:00,a,{flow}" for flow, hour in enumerate([1, 2, 2, 3]))
    (path := tmp_path / "counts.csv").write_text("\n".join(["time,id,flow", *rows]))
    block, _ = read_readings_file(path, ZONE.key)
    assert block.values["flow"].ravel().tolist() == [0, 1, 2, 3]


@pytest.mark.parametrize(
    ("minutes", "flows", "row_count"),
    [
        ([-60, -45, -30, -15, -45, -30, -15], [1, 2, 3, 4, 2, 3, 5], 0),  # a revised batch
        (range(-75, 61, 15), [3, 1, 0, 2, 0, 1, 0, 2, 0, 1], 10),
    ],
)
def test_equal_values_are_two_passes_only_among_other_rows(minutes, flows, row_count):
    times = (datetime.fromtimestamp(CHANGE_TIME + 60 * minute, ZONE) for minute in minutes)
    rows = (f"{time:%F %R},a,{flow}" for time, flow in zip(times, flows, strict=True))
    parameters = create_parameters(interval_s=900, time_zone=ZONE.key)
    parsed = parse_body("\n".join(["time,id,flow", *rows]), parameters=parameters)
    assert parsed.accepted_count == row_count
