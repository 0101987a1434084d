"""Inputs whose rows mean something else than their defaults, and do not state it in a cell."""

import pytest

from splitcast.errors import InputError
from tests.ingest.test_daylight_saving import parse_minutes
from tests.support.readings import START, get_cells, parse_body
from tests.support.tables import describe_refusal, parse_table


def read_flows(parse, *arguments, **options):
    try:
        return get_cells(parse(*arguments, **options).merge_blocks())
    except InputError:
        return {}


@pytest.mark.parametrize("note", ["Interval ending", "Period-ending counts", "Intervallende"])
def test_note_on_end_times_needs_the_time_position(note):
    text = f"{note} / time,id,flow / @T08:15Z,a,7"
    assert "--time-position" in describe_refusal(text, flow_unit="veh/interval")
    assert read_flows(parse_table, text, time_position="end") == {(0, "a"): 7}
    assert read_flows(parse_table, text.replace("time,", "end_time,")) == {(0, "a"): 7}
    assert read_flows(parse_table, text, ignore_notes="true") == {(15, "a"): 7}


@pytest.mark.parametrize(
    "note",
    [
        "Week ending 17 March",
        "Report for the period ending 2027-01-09",
        "Period ending March 17",
        "West End of the bridge",
    ],
)
def test_other_end_in_a_note_changes_nothing(note):
    assert read_flows(parse_table, f"{note} / time,id,flow / @T08:15Z,a,7") == {(15, "a"): 7}


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="KD17: a note in unknown words resembles a title"
)
def test_rate_that_a_note_states_in_unknown_words_is_not_stored_as_a_count():
    text = "Saatlik araç sayısı / time,id,flow / @T08:00Z,a,361"  # noqa: RUF001
    assert read_flows(parse_table, text) != {(0, "a"): 361}


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="KD15: a correct post has the same bytes"
)
@pytest.mark.parametrize("flow", [50, 600], ids=["total_of_5_minutes", "vehicles_per_hour"])
def test_post_without_its_period_or_unit_is_not_stored_as_the_count_of_a_minute(flow):
    flows = read_flows(parse_body, f"timestamp,detector_id,flow\n{START},a,{flow}")
    assert flows.get((0, "a"), 10) == 10


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="KJ18: both passes in order have the same bytes"
)
def test_correction_after_the_first_pass_is_not_stored_in_the_second():
    minutes = [-60, -45, -30, -15]
    body = parse_minutes(30, [*minutes, 0], interval_s=900)  # the last row is meant for -60
    assert len(get_cells(body.merge_blocks())) <= len(minutes)
