import pytest

from splitcast.errors import InputError
from tests.support.readings import (
    NOW,
    START,
    create_parameters,
    get_causes,
    get_cells,
    parse_body,
    parse_paths,
)


def format_rows(rows):
    """Each row is (seconds after START, the other cells)."""
    lines = "".join(f"{START + seconds},{cells}\n" for seconds, cells in rows)
    return f"timestamp,detector_id,flow,speed,occupancy\n{lines}"


def parse_rows(*rows, **query):
    return parse_body(format_rows(rows), **query)


def import_rows(directory, *rows, **options):
    (path := directory / "counts.csv").write_text(format_rows(rows))
    return parse_paths([path], **options)[0]


def test_finer_intervals_are_summed_once(tmp_path):
    rows = [
        (30, "a,8,100,0.5"),
        (0, "a,2,50,0.25"),
        (0, "a,2,50,0.25"),
        (60, "a,0"),
        (90, "a,3,70"),
    ]
    block = import_rows(tmp_path, *rows).merge_blocks()
    assert get_cells(block) == {(0, "a"): 10, (1, "a"): 3}
    assert get_cells(block, quantity="speed") == {(0, "a"): 90, (1, "a"): 70}
    assert get_cells(block, quantity="occupancy") == {(0, "a"): 0.375}


def test_partly_covered_interval_is_missing(tmp_path):
    parsed = import_rows(tmp_path, (0, "a,1"), (30, "a,2"), (60, "a,4"), (90, "a,-1"), (0, "b,5"))
    assert get_cells(parsed.merge_blocks()) == {(0, "a"): 3}
    assert get_causes(parsed) == {4: "incomplete", 5: "negative", 6: "incomplete"}


def test_detectors_of_a_file_share_one_period(tmp_path):
    parsed = import_rows(tmp_path, (0, "a,1"), (20, "a,2"), (40, "a,3"), (0, "b,5"), (60, "b,6"))
    assert get_cells(parsed.merge_blocks()) == {(0, "a"): 6}
    assert parsed.rejection_counts == {"incomplete": 2}


def test_hourly_rates_are_converted_before_summing(tmp_path):
    rows = [(60 * minute, "a,120") for minute in range(5)]
    parameters = create_parameters(interval_s=300)
    parsed = import_rows(tmp_path, *rows, parameters=parameters, flow_unit="veh/h")
    assert get_cells(parsed.merge_blocks()) == {(0, "a"): 10}


def test_one_misaligned_row_does_not_change_the_period():
    parsed = parse_rows((0, "a,1"), (30, "a,9"), (60, "a,2"), (120, "a,3"), (180, "a,4"))
    assert list(get_cells(parsed.merge_blocks()).values()) == [1, 2, 3, 4]
    assert get_causes(parsed) == {3: "misaligned"}


def test_coarser_series_is_rejected_unless_its_period_is_stated():
    rows = [(300 * index, "a,50") for index in range(12)]
    assert parse_rows(*rows).rejection_counts == {"wrong_interval": 12}
    assert parse_rows(*rows, source_interval="60").accepted_count == 12


@pytest.mark.parametrize("minute_count", [1, 20])
def test_row_per_lane_is_refused(minute_count):
    rows = [f"{START + 60 * i},a,{lane},{lane}\n" for i in range(minute_count) for lane in (1, 2)]
    column = "Lane No" if minute_count == 1 else "Spur"
    with pytest.raises(InputError, match="rows 2 and 3; if they are lanes"):
        parse_body(f"timestamp,detector_id,{column},flow\n" + "".join(rows))


@pytest.mark.parametrize(
    ("rows", "expected_cells"),
    [
        ([(10, "a,9"), (0, "a,1")], {(0, "a"): 1}),
        ([(30, "a,9"), (60, "a,1")], {(1, "a"): 1}),
        ([(30, "a,9"), (0, "a,1"), (0, "b,2")], {(0, "a"): 1, (0, "b"): 2}),
        ([(30, "a,9"), (0, "a,1"), (60, "a,2")], {(0, "a"): 1, (1, "a"): 2}),
    ],
)
def test_one_misaligned_row_in_a_short_request_affects_no_other_row(rows, expected_cells):
    parsed = parse_rows(*rows)
    assert (get_cells(parsed.merge_blocks()), get_causes(parsed)) == (
        expected_cells,
        {2: "misaligned"},
    )


def test_two_halves_of_one_interval_are_summed(tmp_path):
    assert get_cells(import_rows(tmp_path, (0, "a,1"), (30, "a,2")).merge_blocks()) == {(0, "a"): 3}


def test_declared_coarser_period_is_divided_evenly():
    parsed = parse_rows((0, "a,300,80"), (NOW - START, "a,5"), source_interval="300")
    block = parsed.merge_blocks()
    assert get_cells(block) == {(minute, "a"): 60 for minute in range(5)}
    assert set(get_cells(block, quantity="speed").values()) == {80}
    assert get_causes(parsed) == {3: "future"}
