from splitcast.evaluation.backtest import Backtest, load_inputs, run_backtest
from splitcast.evaluation.report import build_report
from splitcast.evaluation.schedule import BacktestSchedule
from tests.support.backtest import DETECTOR_IDS, START, create_inputs, write_inputs


def test_only_the_site_whose_neighbor_sees_its_traffic_first_gains(tmp_path):
    manifest, dataset = create_inputs(tmp_path, hours=21 * 24)
    start_row = dataset.row_count - 96
    schedule = BacktestSchedule(
        start_row, range(start_row, dataset.row_count), 2400, updates_per_hour=8
    )
    report = build_report(run_backtest(Backtest(manifest, dataset, schedule), ["joint", "local"]))
    assert report["sites"]["b"]["joint_vs_local"].interval[0] > 10
    assert report["sites"]["a"]["joint_vs_local"].percent < 5


def test_a_wide_csv_is_read_as_the_target(tmp_path):
    write_inputs(tmp_path)
    rows = [f"{START + 900 * index},60,61,62,63,64,65" for index in range(48)]
    path = tmp_path / "speeds.csv"
    path.write_text("\n".join(["timestamp," + ",".join(DETECTOR_IDS), *rows]))
    _, dataset = load_inputs(tmp_path, path, "speed")
    assert dataset.target_values.tolist() == [[60, 61, 62, 63, 64, 65]] * 48
