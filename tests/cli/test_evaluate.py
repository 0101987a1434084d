import json

import numpy as np
import pytest
from click.testing import CliRunner

from splitcast.cli.evaluate import run_evaluation
from splitcast.cli.leakage import report_leakage
from splitcast.errors import InputError
from tests.support.backtest import write_inputs


def invoke_command(command, readings_path, *arguments):
    inputs = [f"--topology={readings_path.parent}", f"--readings={readings_path}"]
    arguments = [*inputs, "--initial-updates=10", *arguments]
    return CliRunner().invoke(command, arguments, catch_exceptions=False)


def remove_site_readings(path, rows):
    """Remove `rows` of site b."""
    arrays = dict(np.load(path))
    arrays["flow"][rows, 3:] = np.nan
    np.savez(path, **arrays)
    return path


@pytest.mark.parametrize(
    ("command", "rows", "arguments"),
    [
        (run_evaluation, slice(None), ["--variants=persistence"]),
        (run_evaluation, slice(-96), ["--variants=persistence", "--span=middle"]),
        (run_evaluation, slice(96, None), ["--variants=persistence", "--case=new"]),
        (report_leakage, slice(None), []),
        (report_leakage, slice(96, None), []),
    ],
)
def test_site_without_readings_is_named(tmp_path, command, rows, arguments):
    path = remove_site_readings(write_inputs(tmp_path, hours=12 * 24), rows)
    with pytest.raises(InputError, match=r"sites have no flow readings .*: b;"):
        invoke_command(command, path, *arguments)


def test_site_whose_readings_begin_in_the_scored_span_is_scored(tmp_path):
    path = remove_site_readings(write_inputs(tmp_path), slice(-24))
    result = invoke_command(run_evaluation, path, "--json", "--variants=joint,local")
    assert min(json.loads(result.stdout)["sites"]["b"]["mae"]["joint"]) > 0


def test_json_has_every_variant_and_slice(tmp_path):
    path = write_inputs(tmp_path, interval_s=300, hours=10)
    report = json.loads(invoke_command(run_evaluation, path, "--json").stdout)
    variants = report["variants"]
    assert ",".join(variants) == "joint,local,no_gradient,fallback,pooled,profile,persistence"
    for slices in variants.values():
        assert [slices.pop(name) for name in ("congested", "neighbor_queue")] == [[None] * 3] * 2
        assert ",".join(slices) == "all,boundary,sudden_change,feed_late,feed_outage,not_repeated"
        assert (np.array(list(slices.values())) > 0).all()
    flow = np.load(path)["flow"][95:]  # from the last reading before the first scored origin
    expected = [np.abs(flow[lag:] - flow[:-lag]).mean() for lag in (3, 6, 12)]
    assert variants["persistence"]["all"] == pytest.approx(expected)
    low, high = report["confidence_intervals"]["persistence"]["all"][0]
    assert low < expected[0] < high


def test_readings_with_speeds_get_the_congestion_slices_and_the_onset_score(tmp_path):
    path = write_inputs(tmp_path, interval_s=300, hours=24)
    speeds = np.random.default_rng(0).normal(100, 2, (288, 6))
    speeds[np.arange(288) % 24 < 6, 3] = 30
    np.savez(path, **dict(np.load(path)) | {"speed": speeds})
    variants = "--variants=joint,fallback,persistence"
    report = json.loads(invoke_command(run_evaluation, path, "--json", variants).stdout)
    assert list(report["onset_ap"]) == ["joint", "fallback"]
    assert all(0 < value <= 1 for value in report["onset_ap"]["joint"])
    for name in ("congested", "neighbor_queue"):
        assert min(report["variants"]["joint"][name]) > 0
    assert "Average precision" in invoke_command(run_evaluation, path, variants).stdout


def test_true_zeros_are_scored_and_an_empty_slice_is_null(tmp_path):
    path = write_inputs(tmp_path, interval_s=60, hours=6)
    np.savez(path, **dict(np.load(path)) | {"flow": np.zeros((360, 6))})
    (tmp_path / "links.csv").write_text("from_detector,to_detector\na0,a1\n")
    result = invoke_command(run_evaluation, path, "--json", "--variants=joint")
    slices = json.loads(result.stdout)["variants"]["joint"]
    assert slices["all"] == pytest.approx([0, 0, 0], abs=0.05)
    assert slices["boundary"] == [None] * 3


def test_sites_without_neighbors_have_no_gain(tmp_path):
    path = write_inputs(tmp_path, interval_s=300, hours=10)
    (tmp_path / "links.csv").write_text("from_detector,to_detector\na0,a1\n")
    result = invoke_command(run_evaluation, path, "--json", "--variants=joint,local")
    report = json.loads(result.stdout)
    assert report["gains"] == {}
    assert {site["joint_vs_local"]["percent"] for site in report["sites"].values()} == {None}


def test_tables_and_plot(tmp_path):
    plot_path = tmp_path / "report.svg"
    arguments = ["--variants=Joint, local,no_gradient", f"--plot={plot_path}"]
    arguments.append("--model=learning_rate=0")  # so that joint equals no_gradient
    result = invoke_command(run_evaluation, write_inputs(tmp_path, hours=10), *arguments)
    assert result.stdout.count("[0.00,0.00]") == 5  # one per slice
    assert "…" not in result.stdout
    assert "Backtest: 100%" in result.stderr
    assert "Joint against local, per site" in plot_path.read_text()


def test_leakage_prints_each_case_in_each_table(tmp_path):
    result = invoke_command(report_leakage, write_inputs(tmp_path, hours=72), "--site=b")
    assert result.stdout.startswith("Site b, observed by its neighbor a")
    assert result.stdout.count("whole site") == 4


def test_leakage_of_an_occupancy_is_not_exact_without_any_message(tmp_path):
    path = write_inputs(tmp_path, hours=72)
    arrays = dict(np.load(path))
    np.savez(path, **arrays, occupancy=arrays["flow"] / 200)
    result = invoke_command(report_leakage, path, "--site=b", "--target=occupancy", "--json")
    for case in json.loads(result.stdout)["cases"].values():
        assert 0 < case["no_known_readings"]["unaided"]["exact_percent"] < 50


@pytest.mark.parametrize(
    ("argument", "expected"),
    [
        ("--variants=joint,best", "expected some of joint,local"),
        ("--model=speed=3", "unknown fields ['speed']"),
        ("--model=group_size=0.5", "Expected `int`"),
        ("--plot=report.txt", "must end in one of .png"),
    ],
)
def test_invalid_option_names_the_cause(tmp_path, argument, expected):
    result = invoke_command(run_evaluation, write_inputs(tmp_path), argument)
    assert result.exit_code == 2 and expected in result.stderr


def test_small_case_reports_the_gain_of_its_small_sites(tmp_path, monkeypatch):
    monkeypatch.setattr("splitcast.evaluation.cases.SMALL_DETECTOR_COUNT", 1)
    monkeypatch.setattr("splitcast.evaluation.cases.CASE_DAYS", {"small": (1, 1)})
    path = write_inputs(tmp_path)
    (tmp_path / "links.csv").write_text("from_detector,to_detector\na0,a1\n")
    options = "--json", "--case=small", "--variants=joint,local", "--updates-per-hour=1"
    report = json.loads(invoke_command(run_evaluation, path, *options).stdout)
    assert list(report["sites"]) == ["a-small", "b-small"]
    assert "joint_vs_local" in report["gains"]
