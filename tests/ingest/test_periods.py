"""Rows that state no period: those of a post cover an interval, and those of a file one period."""

import json
import random

import pytest

from splitcast.errors import InputError
from splitcast.ingest.samples import sample_set
from tests.support.readings import NOW, START, create_parameters, get_cells, parse_body, parse_paths

MIXED = "more than one period.*--source-interval"


def format_rows(seconds, flows=None, is_json=False):
    """Return a row of detector "a" at each of `seconds` after START. Flows default to 10."""
    rows = [
        {"timestamp": START + item, "detector_id": "a", "flow": (flows or {}).get(item, 10)}
        for item in seconds
    ]
    lines = ["timestamp,detector_id,flow", *(",".join(map(str, row.values())) for row in rows)]
    return json.dumps({"readings": rows}) if is_json else "\n".join(lines)


def post_seconds(seconds, interval_s=60, flows=None, is_json=False, **query):
    parameters = create_parameters(interval_s=interval_s)
    return parse_body(format_rows(seconds, flows, is_json), parameters=parameters, **query)


@pytest.fixture
def import_text(tmp_path):
    def parse_text(text, interval_s=60, **options):
        (path := tmp_path / "counts.csv").write_text(text)
        return parse_paths([path], create_parameters(interval_s=interval_s), **options)[0]

    return parse_text


@pytest.fixture(params=[7, 1 << 16])
def window_size(request, monkeypatch):
    monkeypatch.setattr(sample_set, "WINDOW_SAMPLE_COUNT", request.param)


def list_flows(parsed):
    cells = get_cells(parsed.merge_blocks())
    return {round(minute * 60): flow for (minute, _), flow in cells.items()}


def draw_seconds(generator, interval_s):
    """Return up to three series, each with its own spacing, length and share of missing rows."""
    seconds, start = [], 0
    for _ in range(generator.randint(1, 3)):
        gap_s = int(interval_s * generator.choice([1 / 3, 1 / 2, 1, 1, 1, 2, 5]))
        end, share = start + gap_s * generator.choice([1, 2, 5, 40]), generator.choice([0, 0.2])
        seconds += [item for item in range(start, end, gap_s) if generator.random() >= share]
        start = -(-end // interval_s) * interval_s
    return seconds or [0]


@pytest.mark.parametrize("seed", range(4))
def test_posted_row_is_stored_as_one_interval_or_rejected_whatever_the_flows(seed):
    generator = random.Random(seed)
    for _ in range(50):
        interval_s = generator.choice([60, 300, 900])
        seconds, outcomes = draw_seconds(generator, interval_s), []
        for maximum in (2, 40):
            flows = {item: generator.randint(0, maximum) for item in seconds}
            parsed = post_seconds(seconds, interval_s, flows, is_json=maximum == 2)
            stored = list_flows(parsed)
            assert stored in ({}, {x: flow for x, flow in flows.items() if x % interval_s == 0})
            assert not parsed.parts
            assert len(stored) + sum(parsed.rejection_counts.values()) == len(seconds)
            assert all("--source-interval" in line for line in parsed.describe_rejections())
            outcomes.append((stored.keys(), parsed.rejection_counts))
        assert outcomes[0] == outcomes[1]


@pytest.mark.parametrize("seed", range(4))
def test_file_is_read_with_one_period_or_refused_whatever_the_flows(import_text, seed):
    generator, read_count = random.Random(seed), 0
    for _ in range(50):
        interval_s = generator.choice([60, 300, 900])
        seconds = draw_seconds(generator, interval_s)
        flows = {item: generator.randint(0, 40) for item in seconds}
        try:
            ones = list_flows(
                import_text(format_rows(seconds, dict.fromkeys(flows, 1)), interval_s)
            )
        except InputError:
            with pytest.raises(InputError, match=MIXED):
                import_text(format_rows(seconds, flows), interval_s)
            continue
        assert len(set(ones.values())) <= 1  # the number of rows in a reading
        expected = {
            start: sum(flows[start + index * interval_s // count] for index in range(int(count)))
            for start, count in ones.items()
        }
        assert list_flows(import_text(format_rows(seconds, flows), interval_s)) == expected
        read_count += bool(expected)
    assert read_count >= 10


@pytest.mark.parametrize("is_json", [False, True])
@pytest.mark.parametrize(
    "seconds",
    [
        range(0, 180, 30),
        range(0, 3600, 300),
        range(0, 2400, 120),
        [900 * n for n in range(60) if n % 6 in (0, 1, 3)],
        [*range(0, 86400, 900), 43260],
        sorted([*range(0, 3600, 60), *range(630, 1230, 60)]),
        [*range(0, 7200, 60), *range(7200, 14400, 300)],
    ],
)
def test_post_whose_spacing_contradicts_the_interval_is_rejected(window_size, seconds, is_json):
    parsed = post_seconds(seconds, is_json=is_json)
    assert (list_flows(parsed), parsed.rejection_counts) == ({}, {"wrong_interval": len(seconds)})
    assert parsed.list_required_options() == ["source_interval"]
    whole = [item for item in seconds if item % 60 == 0]
    assert list_flows(post_seconds(seconds, source_interval="60")) == dict.fromkeys(whole, 10)


def test_post_with_both_halves_of_many_detectors_is_rejected():
    detector_ids = [f"d{index}" for index in range(8)]
    rows = [f"{START + item},{key},5" for key in detector_ids for item in (0, 30)]
    body = "\n".join(["timestamp,detector_id,flow", *rows, f"{START},whole,9"])
    parsed = parse_body(body, detector_ids=(*detector_ids, "whole"))
    assert get_cells(parsed.merge_blocks()) == {(0, "whole"): 9}
    assert parsed.rejection_counts == {"wrong_interval": 16}


@pytest.mark.parametrize("seconds", [[0, 300], [0, 900, 1800], range(0, 720, 120)])
def test_evenly_spaced_corrections_are_posted_without_an_option(seconds):
    assert list_flows(post_seconds(seconds)) == dict.fromkeys(seconds, 10)


@pytest.mark.parametrize("offsets", [(300, 600), (450, 1350, 2250), (300, 600, 9300, 9600)])
def test_extra_rows_of_a_post_change_no_whole_interval(offsets):
    expected = dict.fromkeys(range(0, 36000, 900), 10)
    parsed = post_seconds(sorted([*expected, *(18000 + offset for offset in offsets)]), 900)
    assert list_flows(parsed) == expected
    assert parsed.rejection_counts == {"misaligned": len(offsets)}
    assert parsed.list_required_options() == []


@pytest.mark.parametrize(
    ("interval_s", "seconds", "expected"),
    [
        (60, [0, 30], {0: 20}),
        (60, range(0, 600, 20), dict.fromkeys(range(0, 600, 60), 30)),
        (900, [0, 300], {}),
        (900, [0, 300, 600, 900], {0: 30}),
        (60, [0, 300], {}),
        (60, [0, 300, 900], {}),
        (60, range(0, 3600, 300), {}),
        (60, range(0, 720, 120), {}),
        (60, range(0, 900, 45), {}),
        (60, [900 * n + 60 * (n % 3 == 1) for n in range(24)], {}),
        (60, [900 * n for n in range(60) if n % 6 in (0, 1, 3)], {}),
        (900, [60 * n for n in range(240) if n % 6 in (0, 1, 3)], {}),
        (900, [0, 1020, 2700, 3840, 5160, 6420, 8100, 9060], {}),
        (60, [0, 420, 900, 3600], dict.fromkeys([0, 420, 900, 3600], 10)),
        (60, [*range(0, 600, 60), 330], dict.fromkeys(range(0, 600, 60), 10)),
    ],
)
def test_spacing_decides_the_period_of_a_file(
    import_text, window_size, interval_s, seconds, expected
):
    parsed = import_text(format_rows(seconds), interval_s)
    assert list_flows(parsed) == expected
    assert parsed.accepted_count + sum(parsed.rejection_counts.values()) == len(seconds)


@pytest.mark.parametrize("flow", [1, 100])
@pytest.mark.parametrize(
    ("interval_s", "seconds"),
    [
        (300, [*range(0, 7200, 300), *range(7200, 14400, 900)]),
        (300, [*range(0, 1800, 300), *range(1800, 14400, 900)]),
        (900, [*range(0, 18000, 300), *range(18000, 18900, 60)]),
        (900, [*range(0, 18000, 900), *range(18000, 198000, 300)]),
        (900, [*range(0, 18000, 900), 9300, 9600]),
        (60, [*range(0, 86400, 900), 43260]),
        (60, [*range(0, 3000, 60), *range(3000, 3600, 30)]),
        (60, [*range(0, 3600, 60), 630, 690]),
        (60, [*range(0, 3600, 60), *range(1830, 3630, 60)]),
    ],
)
def test_file_with_two_periods_is_refused(import_text, window_size, interval_s, seconds, flow):
    with pytest.raises(InputError, match=MIXED):
        import_text(format_rows(sorted(seconds), dict.fromkeys(seconds, flow)), interval_s)


def test_stated_period_rejects_the_extra_rows_of_a_file(import_text):
    expected = dict.fromkeys(range(0, 3600, 60), 10)
    parsed = import_text(format_rows([*expected, *range(3030, 3600, 60)]), source_interval=60)
    assert (list_flows(parsed), parsed.rejection_counts) == (expected, {"misaligned": 10})


@pytest.mark.parametrize(
    "row", ["{},b,0,fault", "{},b,0,what", "{},b,1,ok,extra", "{},,1,ok", "{}x,b,1,ok"]
)
def test_bad_row_turns_no_part_into_a_whole_interval(import_text, row):
    rows = [f"{START},a,10,ok", f"{START},b,10,ok", f"{START + 30},a,12,ok", row.format(START + 30)]
    parsed = import_text("\n".join(["time,id,flow,status", *rows]))
    assert get_cells(parsed.merge_blocks()) == {(0, "a"): 22}
    assert (parsed.accepted_count, sum(parsed.rejection_counts.values())) == (2, 2)


def test_future_row_still_shows_the_spacing(import_text):
    parsed = import_text(format_rows([NOW - START, NOW - START + 30]))
    assert parsed.rejection_counts == {"future": 1, "incomplete": 1}


@pytest.mark.parametrize("share", [0.05, 0.3, 0.6, 0.9])
def test_missing_rows_are_no_coarser_period(import_text, share):
    generator = random.Random(0)
    seconds = [60 * minute for minute in range(20_000) if generator.random() > share]
    assert post_seconds(seconds).rejection_counts == {}
    assert import_text(format_rows(seconds)).rejection_counts == {}


def test_coarser_column_of_a_wide_table_is_not_stored(import_text):
    rows = (f"{START + 60 * index},1,{'' if index % 5 else 5}" for index in range(60))
    parsed = parse_body(text := "\n".join(["time,a,b", *rows]))
    assert (parsed.accepted_count, parsed.rejection_counts) == (60, {"wrong_interval": 12})
    with pytest.raises(InputError, match=r"detector 'b' are 300 s apart"):
        import_text(text)


def test_sparse_coarse_detector_beside_a_complete_one_is_refused(import_text):
    rows = [f"{START + 60 * index},a,10" for index in range(240)]
    rows += [f"{START + 900 * index},b,150" for index in (0, 1, 3, 6, 7, 9, 12, 14)]
    with pytest.raises(InputError, match=r"detector 'b' are 900 s apart"):
        import_text("\n".join(["time,id,flow", *rows]))


@pytest.mark.parametrize("indexes", [(0, 2, 4), (0, 2, 4, 6, 8), (0, 2, 6, 12, 16, 22)])
@pytest.mark.parametrize("is_wide", [False, True])
def test_short_batch_keeps_the_rows_of_a_detector_with_gaps(import_text, indexes, is_wide):
    lines = ["time,a,b" if is_wide else "time,id,flow"]
    for index in range(indexes[-1] + 2):
        time, flow = START + 900 * index, 7 if index in indexes else ""
        lines.append(f"{time},100,{flow}" if is_wide else f"{time},a,100")
        if flow and not is_wide:
            lines.append(f"{time},b,{flow}")
    text = "\n".join(lines)
    posted = parse_body(text, parameters=create_parameters(interval_s=900))
    for parsed in (posted, import_text(text, 900)):
        cells = get_cells(parsed.merge_blocks())
        assert [cells.get((15 * index, "b")) for index in indexes] == [7] * len(indexes)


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


def test_whole_interval_supersedes_the_part_of_an_earlier_file(tmp_path):
    paths = [tmp_path / f"{index}.csv" for index in range(3)]
    for path, row in zip(paths, [(0, 1, 30), (0, 90, 60), (30, 45, 30)], strict=True):
        path.write_text(f"time,id,flow,period_s\n{START + row[0]},a,{row[1]},{row[2]}\n")
    results = parse_paths(paths)
    assert get_cells(*(result.merge_blocks() for result in results)) == {(0, "a"): 90}
