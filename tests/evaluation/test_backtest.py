from splitcast.evaluation.backtest import Backtest, run_backtest
from splitcast.evaluation.report import build_report
from splitcast.evaluation.schedule import Schedule
from tests.support.backtest import create_inputs


def test_only_the_site_whose_neighbor_sees_its_traffic_first_gains(tmp_path):
    manifest, dataset = create_inputs(tmp_path, hours=21 * 24)
    start_row = dataset.row_count - 96
    schedule = Schedule(start_row, range(start_row, dataset.row_count), 600, updates_per_hour=8)
    report = build_report(run_backtest(Backtest(manifest, dataset, schedule), ["joint", "local"]))
    assert report["sites"]["b"]["joint_vs_local"].interval[0] > 10
    assert report["sites"]["a"]["joint_vs_local"].percent < 5
