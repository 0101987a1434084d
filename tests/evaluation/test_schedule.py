import pytest

from splitcast.evaluation.schedule import build_schedule
from tests.support.backtest import create_inputs


@pytest.mark.parametrize(
    ("span", "expected_rows"), [("middle", range(5587, 7449)), ("last", range(7449, 9312))]
)
def test_stages_slide_over_the_first_60_percent_and_stop_with_the_span(
    tmp_path, span, expected_rows
):
    _, dataset = create_inputs(tmp_path, hours=97 * 24)
    schedule = build_schedule(dataset.row_count, span, initial_updates=101, updates_per_hour=10)
    stages = list(schedule.iterate_stages(dataset))
    assert schedule.scored_rows == expected_rows
    assert stages[:4] == [(56 * 96, 25), (57 * 96, 25), (58 * 96, 25), (5587, 26)]
    assert stages[4:6] == [(5588, 3), (5589, 2)]
    assert stages[-1][0] == expected_rows[-1]
