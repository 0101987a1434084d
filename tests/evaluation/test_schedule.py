import pytest

from splitcast.evaluation.schedule import build_schedule
from tests.support.backtest import create_inputs


@pytest.mark.parametrize(
    ("span", "expected_rows"), [("middle", range(2880, 3840)), ("last", range(3840, 4800))]
)
def test_stages_slide_over_the_first_60_percent_and_stop_with_the_span(
    tmp_path, span, expected_rows
):
    _, dataset = create_inputs(tmp_path, hours=50 * 24)
    schedule = build_schedule(dataset.row_count, span, initial_updates=100, updates_per_hour=10)
    stages = list(schedule.iterate_stages(dataset))
    assert schedule.scored_rows == expected_rows
    assert stages[:5] == [(28 * 96, 33), (29 * 96, 33), (2880, 34), (2881, 2), (2882, 3)]
    assert stages[-1][0] == expected_rows[-1]
