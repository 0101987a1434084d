"""Feeds with local times in the hour that the autumn clock change repeats."""

import io
from datetime import datetime
from zoneinfo import ZoneInfo

import pytest

from splitcast.ingest.files import read_readings_file
from splitcast.ingest.recent_rows import RecentRows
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


def post_minutes(now_minute, minutes, interval_s=60, recent_rows=None):
    """Return the minutes that are stored, each at its own time. Minute 0 begins the second pass."""
    times = (datetime.fromtimestamp(CHANGE_TIME + 60 * minute, ZONE) for minute in minutes)
    rows = (f"{time:%F %R},a,{300 + minute}" for time, minute in zip(times, minutes, strict=True))
    parsed = parse_readings_request(
        io.BytesIO("\n".join(["time,id,flow", *rows]).encode()),
        "text/csv",
        {"source_interval": str(interval_s)},
        create_configuration(create_parameters(interval_s=interval_s, time_zone=ZONE.key)),
        CHANGE_TIME + 60 * now_minute + 10,
        recent_rows,
    )
    cells = get_cells(parsed.merge_blocks())
    flows = {minute + (START - CHANGE_TIME) / 60: flow for (minute, _), flow in cells.items()}
    assert flows == {minute: 300 + minute for minute in flows}
    return set(flows)


@pytest.mark.parametrize("order", [1, -1])
@pytest.mark.parametrize(("length", "step"), [(3, 1), (35, 1), (60, 5), (120, 15)])
def test_feed_with_a_sliding_window_loses_no_reading(length, step, order):
    posts = (post_minutes(now, range(now - length, now)[::order]) for now in range(-60, 121, step))
    assert set().union(*posts) == set(range(-60 - length, 120))


def test_first_pass_that_is_sent_again_is_not_stored_as_the_second():
    assert post_minutes(65, range(-60, 0)) == set()
    assert post_minutes(65, [*range(-55, -5), *range(60, 65)]) == set(range(60, 65))


def test_window_that_is_sorted_by_local_time_overwrites_no_first_pass():
    assert post_minutes(10, [*range(10), *range(-50, 0)]) == set(range(-50, 0))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="CN3: it equals the first pass")
def test_hourly_file_of_the_second_pass_is_accepted():
    assert post_minutes(60, range(60)) == set(range(60))


def test_backfill_that_may_also_be_live_is_rejected():
    assert post_minutes(20, range(-75, -45)) == set(range(-75, -60))


def test_corrections_after_live_rows_are_no_second_pass():
    assert post_minutes(15, [12, 13, 14, 10, 11]) == set(range(10, 15))
    assert post_minutes(50, [47, 48, 49, 10, 11]) == set()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="CN2: it equals a live post")
def test_post_that_is_one_hour_late_is_not_stored_in_the_second_pass():
    post_minutes(20, range(-55, -45))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="IW10: they may be repeated rows")
def test_file_of_only_the_repeated_hour_may_lack_rows():
    minutes = [-60, -45, -30, 0, 15, 30, 45]
    assert post_minutes(600, minutes) == set(minutes)


def test_clock_change_shows_no_descending_order():
    rows = ["02:30,a,1", "02:00,a,2", "02:30,a,3", "02:30,b,1", "02:00,b,2"]
    body = "\n".join(["time,id,flow", *(f"2024-10-27 {row}" for row in rows)])
    parsed = parse_body(body, parameters=create_parameters(interval_s=1800, time_zone=ZONE.key))
    key = (CHANGE_TIME - START) / 60 - 30, "a"
    assert get_cells(parsed.merge_blocks()).get(key) in (None, 1)


@pytest.mark.parametrize("minutes", [[-60, -45, -45], [-60, -45] * 2])
def test_repeated_rows_are_no_second_pass(minutes):
    assert post_minutes(600, minutes) == set()


@pytest.mark.parametrize("minutes", [[-1, 0, 1], [-2, -1, 0], [1, 0, -1]])
def test_three_late_rows_across_the_change_are_accepted(minutes):
    assert post_minutes(600, minutes) == set(minutes)


def test_three_unordered_rows_are_no_clock_change():
    assert post_minutes(600, [-5, -58, -30]) == set()


@pytest.mark.parametrize(
    "first",
    [
        pytest.param(
            range(-60, 0),
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="CN2: it equals two equal passes"
            ),
        ),
        range(-60, -20),
    ],
)
def test_repeated_batch_of_the_first_pass_is_no_second_pass(first):
    assert post_minutes(600, [*first, *range(-60, 0)]) == set()


def post_hours(now_hour, order, recent_rows=None):
    minutes = [60 * now_hour - 120, 60 * now_hour - 60][::order]
    return post_minutes(60 * now_hour, minutes, 3600, recent_rows)


@pytest.mark.parametrize("order", [1, -1])
def test_two_hourly_rows_in_an_unknown_order_are_rejected(order):
    assert post_hours(1, order) == set()
    recent_rows = RecentRows()
    for earlier_order in (1, -1):
        post_hours(-5, earlier_order, recent_rows)
    assert post_hours(1, order, recent_rows) == set()


@pytest.mark.parametrize("order", [1, -1])
def test_hourly_feed_of_two_rows_loses_no_reading(order):
    recent_rows = RecentRows()
    posts = [post_hours(hour, order, recent_rows) for hour in range(-1, 4)]
    assert set().union(*posts) == set(range(-180, 180, 60))


@pytest.mark.parametrize(("interval_s", "step"), [(60, 1), (60, 5), (900, 15), (3600, 60)])
def test_feed_that_is_always_one_hour_late_stores_no_row_in_the_other_pass(interval_s, step):
    recent_rows = RecentRows()
    for end in range(-120, 121, step):
        minutes = range(end - step, end, interval_s // 60)
        stored = post_minutes(end + 70, minutes, interval_s, recent_rows)
        assert stored == set(minutes) - set(range(-60, 60))


@pytest.mark.parametrize(
    "posts",
    [
        [(0, [-1]), (5, [-70])],
        [(-5, [-70]), (0, [-1])],
        [(-220, [-290])],
        [(9, [-130])],
        [(5, [-90])],
        pytest.param(
            [(5, [-90]), (5, [-89])],
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="IT4, CZ4: it equals a late feed"
            ),
        ),
    ],
)
def test_earlier_late_post_rejects_no_live_row(posts):
    recent_rows = RecentRows()
    for now_minute, minutes in [*posts, (10, [9])]:
        assert post_minutes(now_minute, minutes, recent_rows=recent_rows) == set(minutes)


@pytest.mark.parametrize(
    "has_outage",
    [
        False,
        pytest.param(
            True,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="CN2: it equals a live correction"
            ),
        ),
    ],
)
def test_backfill_of_an_outage_overwrites_no_row_of_the_second_pass(has_outage):
    recent_rows = RecentRows()
    for now in range(-70, 21, 5):
        if not (has_outage and -55 < now <= -25):
            post_minutes(now, range(now - 5, now), recent_rows=recent_rows)
    minutes = range(-55, -45) if has_outage else range(5, 15)  # a backfill, or a correction
    assert post_minutes(20, minutes, recent_rows=recent_rows) == set(() if has_outage else minutes)
    assert post_minutes(25, range(10, 25), recent_rows=recent_rows) == set(range(10, 25))


def test_file_with_both_passes_needs_no_known_detectors(tmp_path):
    rows = (f"2024-10-27 0{hour}:00,a,{flow}" for flow, hour in enumerate([1, 2, 2, 3]))
    (path := tmp_path / "counts.csv").write_text("\n".join(["time,id,flow", *rows]))
    block, _ = read_readings_file(path, ZONE.key)
    assert block.values["flow"].ravel().tolist() == [0, 1, 2, 3]


def test_newest_first_upload_does_not_invert_an_hourly_feed():
    post_minutes(-120, range(-240, -300, -30), 1800, recent_rows := RecentRows())
    assert post_hours(1, 1, recent_rows) == set()


def test_late_detector_in_a_punctual_feed_is_rejected():
    recent_rows, configuration = (
        RecentRows(),
        create_configuration(create_parameters(time_zone=ZONE.key)),
    )
    for now in range(CHANGE_TIME + 480, CHANGE_TIME + 840, 60):
        live, late = (
            f"{datetime.fromtimestamp(now - delay_s, ZONE):%F %R}" for delay_s in (0, 4200)
        )
        body = io.BytesIO(f"time,id,flow\n{live},a,1\n{late},b,1".encode())
        parsed = parse_readings_request(body, "text/csv", {}, configuration, now + 70, recent_rows)
    assert (parsed.accepted_count, parsed.rejection_counts) == (1, {"invalid_timestamp": 1})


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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="IT3: nothing shows the order")
def test_one_row_feed_may_send_both_passes_together():
    post_minutes(-60, [-120], 3600, recent_rows := RecentRows())
    assert 0 in post_hours(1, 1, recent_rows)


def test_late_newest_first_uploads_do_not_invert_an_hourly_feed():
    recent_rows = RecentRows()
    for minute in (-180, -120):
        post_minutes(-10, [minute, minute - 60], 3600, recent_rows)
    assert post_hours(1, 1, recent_rows) == set()
