"""Periods that only the spacing of the rows shows."""

import io
import json
import random

import pytest

from splitcast.errors import InputError
from splitcast.ingest import sample_set
from splitcast.ingest.recent_rows import RecentRows
from splitcast.ingest.request import parse_readings_request
from tests.support.readings import (
    NOW,
    START,
    create_configuration,
    create_parameters,
    get_cells,
    parse_body,
    parse_paths,
)


def parse_seconds(seconds, interval_s=60, is_json=False, flows=None):
    """Parse a row of detector "a" at each of `seconds` after START. Flows default to 10."""
    rows = [
        {"timestamp": START + item, "detector_id": "a", "flow": (flows or {}).get(item, 10)}
        for item in seconds
    ]
    lines = ["time,id,flow", *(",".join(map(str, row.values())) for row in rows)]
    body = json.dumps({"readings": rows}) if is_json else "\n".join(lines)
    return parse_body(body, parameters=create_parameters(interval_s=interval_s))


def list_flows(parsed):
    return {
        round(minute * 60): flow for (minute, _), flow in get_cells(parsed.merge_blocks()).items()
    }


def post_singly(seconds, delay_s=60, **query):
    """Post each row when it is `delay_s` old, and return the flows that are stored."""
    recent_rows, flows = RecentRows(), {}
    for item in seconds:
        body = io.BytesIO(f"time,id,flow\n{START + item},a,10\n".encode())
        arguments = create_configuration(), START + item + delay_s, recent_rows
        flows |= list_flows(parse_readings_request(body, "text/csv", query, *arguments))
    return flows


@pytest.mark.parametrize(
    "row", ["{},b,0,fault", "{},b,0,what", "{},b,1,ok,extra", "{},,1,ok", "{}x,b,1,ok"]
)
def test_bad_row_turns_no_part_into_a_whole_interval(row):
    rows = [f"{START},a,10,ok", f"{START},b,10,ok", f"{START + 30},a,12,ok", row.format(START + 30)]
    parsed = parse_body("\n".join(["time,id,flow,status", *rows]))
    assert get_cells(parsed.merge_blocks()) == {(0, "a"): 22}
    assert (parsed.accepted_count, sum(parsed.rejection_counts.values())) == (2, 2)


def test_future_row_still_shows_the_spacing():
    parsed = parse_seconds([NOW - START, NOW - START + 30])
    assert parsed.rejection_counts == {"future": 1, "incomplete": 1}


@pytest.mark.parametrize("is_json", [False, True])
@pytest.mark.parametrize("window_size", [7, 1 << 16])
@pytest.mark.parametrize(
    ("interval_s", "seconds", "expected"),
    [
        (60, [0, 30], {0: 20}),
        (900, [0, 300], {}),
        (900, [0, 300, 600, 900], {0: 30}),
        (60, range(0, 1800, 300), {}),
        (60, range(0, 3600, 300), {}),
        (60, range(0, 720, 120), {}),
        (60, range(0, 900, 45), {}),
        (60, [*range(0, 86400, 900), 43260], {}),
        (60, [900 * n + 60 * (n % 3 == 1) for n in range(24)], {}),
        (60, [900 * n for n in range(60) if n % 6 in (0, 1, 3)], {}),
        (900, [60 * n for n in range(240) if n % 6 in (0, 1, 3)], {}),
        (900, [0, 1020, 2700, 3840, 5160, 6420, 8100, 9060], {}),
        (
            300,
            [*range(0, 7200, 300), *range(7200, 14400, 900)],
            dict.fromkeys(range(0, 7200, 300), 10),
        ),
        (
            900,
            [*range(0, 18000, 300), *range(18000, 18900, 60)],
            dict.fromkeys(range(0, 18000, 900), 30) | {18000: 150},
        ),
        (60, [0, 420, 900, 3600], dict.fromkeys([0, 420, 900, 3600], 10)),
    ],
)
def test_spacing_decides_the_period(
    monkeypatch, interval_s, seconds, expected, is_json, window_size
):
    monkeypatch.setattr(sample_set, "WINDOW_SAMPLE_COUNT", window_size)
    parsed = parse_seconds(seconds, interval_s, is_json)
    assert list_flows(parsed) == expected
    assert parsed.accepted_count + sum(parsed.rejection_counts.values()) == len(seconds)


@pytest.mark.parametrize("share", [0.05, 0.3, 0.6, 0.9])
def test_missing_rows_are_no_coarser_period(share):
    generator = random.Random(0)
    seconds = [60 * minute for minute in range(20_000) if generator.random() > share]
    assert parse_seconds(seconds).rejection_counts == {}


def test_coarser_column_of_a_wide_table_is_rejected():
    rows = (f"{START + 60 * index},1,{'' if index % 5 else 5}" for index in range(30))
    parsed = parse_body("\n".join(["time,a,b", *rows]))
    assert (parsed.accepted_count, parsed.rejection_counts) == (30, {"wrong_interval": 6})


@pytest.mark.parametrize(("column", "interval_s"), [("interval=60", 60), ("duration_s=240", 300)])
def test_period_column_is_not_rounded_to_the_interval(column, interval_s):
    name, value = column.split("=")
    rows = (f"{START + 3600 * index},a,9,{value}" for index in range(6))
    parameters = create_parameters(interval_s=interval_s)
    parsed = parse_body("\n".join([f"time,id,flow,{name}", *rows]), parameters=parameters)
    assert parsed.rejection_counts == {"wrong_interval": 6}


def test_period_of_a_unit_that_the_spacing_contradicts_is_refused():
    rows = (f"{START + 60 * index},a,9" for index in range(6))
    with pytest.raises(InputError, match="--source-interval"):
        parse_body("\n".join(["time,id,Flow (veh/30 s)", *rows]))


@pytest.mark.parametrize("is_json", [False, True])
def test_two_lanes_of_one_detector_among_many_are_refused(is_json):
    rows = [(START + 60 * minute, "b", 1) for minute in range(40)]
    rows += [(START + 60 * minute, "a", flow) for minute in range(3) for flow in (20, 5)]
    records = [dict(zip(("time", "id", "flow"), row, strict=True)) for row in rows]
    lines = ["time,id,flow", *(",".join(map(str, row)) for row in rows)]
    with pytest.raises(InputError, match="if they are lanes"):
        parse_body(json.dumps({"readings": records}) if is_json else "\n".join(lines))


def test_single_rows_are_rejected_once_they_show_a_finer_period():
    assert list(post_singly(range(0, 3600, 30))) == [0, 60]


@pytest.mark.parametrize("replica_count", [2, 3, 5])
def test_replica_accepts_its_share_of_a_load_balanced_feed(replica_count):
    seconds = range(0, 7200, 60 * replica_count)
    assert post_singly(seconds) == dict.fromkeys(seconds, 10)


@pytest.mark.parametrize(
    "offsets", [(300, 600), (450, 1350), (450, 1350, 2250), (60, 120, 180), (300, 600, 9300, 9600)]
)
def test_extra_rows_change_no_whole_interval(offsets):
    expected = dict.fromkeys(range(0, 36000, 900), 10)
    seconds = sorted([*expected, *(18000 + offset for offset in offsets)])
    parsed = parse_seconds(seconds, 900)
    assert list_flows(parsed) == expected
    assert parsed.rejection_counts == {"misaligned": len(offsets)}


def test_missing_parts_do_not_hide_a_change_of_period():
    parts = [30 * index for index in range(60, 84) if index % 8 != 3]
    expected = dict.fromkeys(range(0, 1800, 60), 20)
    parsed = parse_seconds([*expected, *parts], flows=expected)
    assert list_flows(parsed) == expected | {item - 30: 20 for item in parts if item % 60}


def test_few_parts_after_a_change_of_period_are_not_stored_as_intervals():
    parsed = parse_seconds([*range(0, 1800, 60), *range(1800, 1980, 30)])
    assert list_flows(parsed).get(1800) != 10


@pytest.mark.parametrize("is_json", [False, True])
@pytest.mark.parametrize("window_size", [7, 1 << 16])
@pytest.mark.parametrize(("whole_flow", "sums"), [(30, {18000: 30, 18900: 30}), (10, {})])
def test_flows_decide_whether_a_few_last_rows_are_parts(
    monkeypatch, whole_flow, sums, window_size, is_json
):
    monkeypatch.setattr(sample_set, "WINDOW_SAMPLE_COUNT", window_size)
    whole = dict.fromkeys(range(0, 18000, 900), whole_flow)
    parsed = parse_seconds([*whole, *range(18000, 19800, 300)], 900, is_json, whole)
    assert list_flows(parsed) == whole | sums
    assert parsed.rejection_counts == ({} if sums else {"wrong_interval": 6})


def test_first_part_among_whole_intervals_is_not_stored_as_one():
    whole = {second: 120 for second in range(0, 18000, 900) if second != 9000}
    parsed = parse_seconds(sorted([*whole, 9000, 9300, 9600]), 900, flows=whole)
    assert (list_flows(parsed), parsed.rejection_counts) == (whole, {"wrong_interval": 3})


def test_chance_run_of_scattered_extra_rows_rejects_no_whole_interval():
    generator, expected = random.Random(0), dict.fromkeys(range(0, 300_000, 60), 10)
    extra = {item + 30 for item in expected if generator.random() < 0.05 or 600 <= item < 840}
    parsed = parse_seconds(sorted([*expected, *extra]))
    assert (list_flows(parsed), parsed.rejection_counts) == (expected, {"misaligned": len(extra)})


def test_long_run_of_extra_rows_is_not_summed():
    parsed = parse_seconds(sorted([*range(0, 3600, 60), *range(630, 1230, 60)]))
    assert set(list_flows(parsed).values()) == {10}
    assert (parsed.accepted_count, parsed.rejection_counts) == (50, {"wrong_interval": 20})


@pytest.mark.parametrize(("start_s", "flow"), [(630, 1), (3030, 2)])
def test_long_run_of_extra_rows_is_rejected_if_the_flows_favor_it(start_s, flow):
    flows = dict.fromkeys(sorted([*range(0, 3600, 60), *range(start_s, start_s + 600, 60)]), flow)
    parsed = parse_seconds(flows, flows=flows)
    assert set(list_flows(parsed).values()) == {flow}
    assert parsed.rejection_counts == {"wrong_interval": 20}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="IR8: they equal extra rows")
def test_short_change_of_period_with_level_flows_is_summed():
    flows = dict.fromkeys([*range(0, 3000, 60), *range(3000, 3600, 30)], 2)
    assert parse_seconds(flows, flows=flows).rejection_counts == {}


def test_day_of_finer_rows_between_low_flows_is_summed():
    flows = dict.fromkeys([*range(0, 600, 60), *range(600, 6600, 30), *range(6600, 7200, 60)], 1)
    assert parse_seconds(flows, flows=flows).rejection_counts == {}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="IX7: it equals a change of period")
def test_long_run_of_extra_rows_with_low_flows_is_not_summed():
    flows = dict.fromkeys(sorted([*range(0, 3600, 60), *range(3030, 3600, 60)]), 1)
    assert set(list_flows(parse_seconds(flows, flows=flows)).values()) == {1}


def test_change_of_period_during_rising_traffic_is_summed():
    totals = {900 * index: 3 * round(100 * 1.2 ** max(index - 19, 0)) for index in range(30)}
    flows = {time: flow for time, flow in totals.items() if time < 18000}
    flows |= {time: totals[time - time % 900] // 3 for time in range(18000, 27000, 300)}
    assert list_flows(parse_seconds(flows, 900, flows=flows)) == totals


def test_long_run_of_extra_rows_at_the_end_is_not_summed():
    parsed = parse_seconds(sorted([*range(0, 3600, 60), *range(3030, 3600, 60)]))
    assert set(list_flows(parsed).values()) == {10}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="IY6: low flows show no period")
def test_first_part_with_a_low_flow_is_not_stored_as_an_interval():
    flows = dict.fromkeys(range(0, 1800, 60), 4) | {600: 2, 630: 2}
    assert list_flows(parse_seconds(sorted(flows), flows=flows)).get(600) != 2


def test_sparse_coarse_detector_beside_a_complete_one_is_rejected():
    rows = [f"{START + 60 * index},a,10" for index in range(240)]
    rows += [f"{START + 900 * index},b,150" for index in (0, 1, 3, 6, 7, 9, 12, 14)]
    parsed = parse_body("\n".join(["time,id,flow", *rows]))
    assert (parsed.accepted_count, parsed.rejection_counts) == (240, {"wrong_interval": 8})


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="IN6: they equal two corrections")
def test_two_totals_are_rejected():
    assert list_flows(parse_seconds([0, 300])) == {}


def test_three_totals_with_a_gap_are_rejected():
    assert list_flows(parse_seconds([0, 300, 900])) == {}


def test_two_extra_rows_of_a_live_feed_reject_no_whole_interval():
    expected = dict.fromkeys(range(0, 1200, 60), 10)
    assert post_singly(sorted([*expected, 630, 690])) == expected


@pytest.mark.parametrize("indexes", [(0, 2, 4), (0, 2, 4, 6, 8), (0, 2, 6, 12, 16, 22)])
@pytest.mark.parametrize("is_wide", [False, True])
def test_short_batch_keeps_the_rows_of_a_detector_with_gaps(indexes, is_wide):
    lines = ["time,a,b" if is_wide else "time,id,flow"]
    for index in range(indexes[-1] + 2):
        time, flow = START + 900 * index, 7 if index in indexes else ""
        lines.append(f"{time},100,{flow}" if is_wide else f"{time},a,100")
        if flow and not is_wide:
            lines.append(f"{time},b,{flow}")
    parsed = parse_body("\n".join(lines), parameters=create_parameters(interval_s=900))
    cells = get_cells(parsed.merge_blocks())
    assert [cells.get((15 * index, "b")) for index in indexes] == [7] * len(indexes)


def test_single_rows_are_accepted_again_once_the_feed_is_corrected():
    whole = range(600, 1200, 60)
    assert list(post_singly([*range(0, 600, 30), *whole]))[2:] == list(whole)[2:]
    assert len(post_singly(range(0, 7200, 300), source_interval="60")) == 24


def test_single_bad_row_or_old_corrections_reject_no_later_row():
    assert len(post_singly([0, 60, 90, 120, 180, 240])) == 5
    assert len(post_singly(range(0, 7200, 300), delay_s=86400)) == 24


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="IN14: a first row shows no period")
def test_first_part_without_a_stated_period_is_not_stored_as_an_interval():
    assert post_singly([0, 30]) in ({}, {0: 20})


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="IN14: single totals look like gaps")
def test_single_totals_are_not_stored_as_intervals():
    assert 6900 not in post_singly(range(0, 7200, 300), delay_s=310)


@pytest.mark.parametrize("row_count", [3, 5])
def test_few_totals_are_not_stored_as_intervals(row_count):
    parsed = parse_seconds(range(0, 300 * row_count, 300))
    assert (list_flows(parsed), parsed.rejection_counts) == ({}, {"wrong_interval": row_count})


def test_short_coarse_series_with_missing_rows_is_rejected():
    assert list_flows(parse_seconds([900 * index for index in (0, 1, 3, 6, 7, 9, 12, 14)])) == {}


def test_run_of_extra_rows_changes_no_whole_interval():
    expected = dict.fromkeys(range(0, 3600, 60), 10)
    assert list_flows(parse_seconds(sorted([*expected, 630, 690, 750, 810]))) == expected


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="IN14: they equal coarser totals")
def test_evenly_spaced_corrections_need_no_option():
    assert parse_seconds(range(0, 720, 120)).accepted_count == 6


@pytest.mark.parametrize("interval_count", [15, 60])
def test_finer_rows_during_the_busy_hours_are_summed(interval_count):
    end = 9000 + 900 * interval_count
    flows = dict.fromkeys([*range(0, 9000, 900), *range(end, end + 9000, 900)], 30)
    flows |= {item: 300 if 14400 <= item < end - 5400 else 10 for item in range(9000, end, 300)}
    parsed = parse_seconds(sorted(flows), 900, flows=flows)
    assert (sum(list_flows(parsed).values()), parsed.rejection_counts) == (sum(flows.values()), {})


def test_level_flows_are_not_summed_between_whole_intervals():
    parsed = parse_seconds(sorted([*range(0, 7200, 60), *range(1830, 3630, 60)]))
    assert set(list_flows(parsed).values()) == {10}


def test_whole_interval_supersedes_the_part_of_an_earlier_file(tmp_path):
    paths = [tmp_path / f"{index}.csv" for index in range(3)]
    for path, row in zip(paths, [(0, 1, 30), (0, 90, 60), (30, 45, 30)], strict=True):
        path.write_text(f"time,id,flow,period_s\n{START + row[0]},a,{row[1]},{row[2]}\n")
    results = parse_paths(paths)
    assert get_cells(*(result.merge_blocks() for result in results)) == {(0, "a"): 90}


def test_days_of_finer_rows_are_summed_whatever_the_flows_before_them():
    assert (
        parse_seconds([*range(0, 18000, 900), *range(18000, 198000, 300)], 900).rejection_counts
        == {}
    )
