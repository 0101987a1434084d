import numpy as np
import pytest

from splitcast.errors import InputError
from splitcast.evaluation.feeds import Feed
from splitcast.evaluation.leakage import measure_leakage
from splitcast.evaluation.leakage_cases import CASES
from splitcast.evaluation.leakage_observer import compute_versions
from splitcast.evaluation.reconstruction import find_max_correlation
from splitcast.evaluation.site_runner import BacktestSite, RunOptions
from splitcast.model.config import ModelConfig
from splitcast.region.topology import extract_site_manifests
from tests.support.backtest import create_inputs


def measure_cases(directory, model, *case_names):
    inputs = create_inputs(directory, hours=28 * 24)
    return measure_leakage(*inputs, RunOptions(model), 1200, "a", case_names=case_names)["cases"]


def test_default_embeddings_carry_nothing_of_a_lone_detector(tmp_path):
    cases = measure_cases(tmp_path, ModelConfig(), "1 detector", "all but 1 dead", "2 of 3 stuck")
    assert [case["max_correlation"]["embeddings"]["level"] for case in cases.values()] == [0, 0, 0]


def test_report_exposes_a_configuration_without_pooling_and_rounding(tmp_path):
    model = ModelConfig(group_size=1, level_count=1000, outage_fraction=0)  # and sends all rows
    [case] = measure_cases(tmp_path, model, "1 detector").values()
    for attack in ("one_known_day", "known_encoder"):
        assert case[attack]["embeddings"]["mae"] < 0.8 * case[attack]["unaided"]["mae"]


def test_short_readings_and_unknown_sites_are_rejected(tmp_path):
    with pytest.raises(InputError, match="cover 2 full days"):
        measure_leakage(*create_inputs(tmp_path), RunOptions(), 10)
    with pytest.raises(InputError, match="'x' is not in the topology"):
        measure_leakage(*create_inputs(tmp_path, hours=72), RunOptions(), 10, "x")


@pytest.mark.parametrize(("group_size", "is_exposed"), [(2, True), (3, False)])
def test_observer_gets_the_difference_of_a_group_without_and_with_a_late_member(
    tmp_path, group_size, is_exposed
):
    manifest, dataset = create_inputs(tmp_path, interval_s=1800, hours=5 * 24)
    dataset, case = dataset.select_detectors(manifest.sites["a"].detectors), CASES["10% late"]
    options = RunOptions(ModelConfig(group_size=group_size, level_count=1000))
    site = BacktestSite(extract_site_manifests(manifest)["a"], "a", Feed(dataset).history, options)
    versions = compute_versions(site, dataset, case)
    is_late = case.draw_delays(dataset)[:, 0] > 0
    added = versions.late_columns[is_late, 0, :2]
    changes = np.diff(dataset.target_values[:, :1], axis=0, prepend=0)[is_late]
    assert (find_max_correlation(added, changes) > 0.5) == is_exposed
