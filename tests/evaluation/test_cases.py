import numpy as np
import pytest

from splitcast.errors import InputError
from splitcast.evaluation.backtest import load_inputs
from splitcast.evaluation.cases import Backtest, split_case
from splitcast.evaluation.schedule import build_schedule
from tests.support.backtest import DETECTOR_IDS, write_inputs


def split_days(directory, case, day_count, owners="aaabbb"):
    path = write_inputs(directory, hours=24 * day_count)
    rows = [f"{name},{owner}\n" for name, owner in zip(DETECTOR_IDS, owners, strict=True)]
    (directory / "detectors.csv").write_text("detector_id,site_id\n" + "".join(rows))
    manifest, dataset = load_inputs(directory, path)
    return split_case(Backtest(manifest, dataset, build_schedule(dataset.row_count)), case)


@pytest.mark.parametrize(("case", "history_rows"), [("new", 4), ("week", 7 * 96)])
def test_each_site_in_turn_has_a_short_history(tmp_path, case, history_rows):
    backtests = split_days(tmp_path, case, 12)
    for backtest, (member_id, neighbor_id) in zip(backtests, ["ab", "ba"], strict=True):
        rows = backtest.schedule.scored_rows
        assert (backtest.list_scored_sites(), len(rows)) == ((member_id,), 2 * 96)
        assert (
            rows.start - backtest.select_sites(member_id).find_first_reading_row() == history_rows
        )
        assert np.isfinite(backtest.select_sites(neighbor_id).target_values).all()


def test_a_small_site_is_three_consecutive_detectors(tmp_path):
    [backtest] = split_days(tmp_path, "small", 35, owners="aaaabb")
    sites = backtest.manifest.sites
    assert backtest.list_scored_sites() == ("a-small",)
    assert (sites["a"].detectors, sites["a-small"].detectors) == (("a0",), ("a1", "a2", "b0"))
    assert (sites["a-small"].neighbors, sites["b"].neighbors) == (("a", "b"), ("a", "a-small"))


def test_a_case_names_the_history_that_it_needs(tmp_path):
    with pytest.raises(InputError, match=r"needs 10 days .* there are 4"):
        split_days(tmp_path, "new", 4)
