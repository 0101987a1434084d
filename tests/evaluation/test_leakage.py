import numpy as np
import pytest

from splitcast.errors import InputError
from splitcast.evaluation.feeds import Feed
from splitcast.evaluation.leakage import measure_leakage
from splitcast.evaluation.leakage_cases import CASES
from splitcast.evaluation.leakage_observer import compute_versions
from splitcast.evaluation.pool_attack import PooledRows, attack_pools
from splitcast.evaluation.reconstruction import find_max_correlation
from splitcast.evaluation.site_runner import BacktestSite, RunOptions
from splitcast.model.config import ModelConfig
from splitcast.model.encoder_inputs import ChunkGatherer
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


@pytest.mark.parametrize("has_ledger", [False, True])
def test_observer_gets_the_difference_of_a_pool_without_and_with_a_backfilled_member(
    tmp_path, monkeypatch, has_ledger
):
    gather_inputs = ChunkGatherer.gather_inputs

    def gather_without_ledger(gatherer, *arguments):
        gatherer._ledger.load_state({})
        return gather_inputs(gatherer, *arguments)

    if not has_ledger:
        monkeypatch.setattr(ChunkGatherer, "gather_inputs", gather_without_ledger)
    manifest, dataset = create_inputs(tmp_path, interval_s=1800, hours=8 * 24)
    dataset = dataset.select_detectors(manifest.sites["a"].detectors)
    case, options = CASES["35% backfilled"], RunOptions(ModelConfig(group_size=2, level_count=1000))
    site = BacktestSite(extract_site_manifests(manifest)["a"], "a", Feed(dataset).history, options)
    versions = compute_versions(site, dataset, case)
    live, replayed = (item.weights[:, :, 0] > 0 for item in versions.pooled_rows)
    is_added = live.any(axis=1) & (replayed & ~live).any(axis=1)
    assert is_added.any() != has_ledger
    if not has_ledger:
        before, after = (item.values[is_added, 0] for item in versions.pooled_rows)
        differences = 3 * after - 2 * before
        added = (versions.intact_channels[:, 0] * (replayed & ~live)).sum(axis=1, keepdims=True)
        assert find_max_correlation(differences, added[is_added]) > 0.8


@pytest.mark.parametrize(("pool_sizes", "is_exposed"), [([6], False), ([5, 6], True)])
def test_attack_with_known_pools_subtracts_overlapping_ones(pool_sizes, is_exposed):
    channels = np.random.default_rng(0).standard_normal((1200, 2, 6), np.float32)
    weights = [np.tile((np.arange(6) < size)[:, None] / size, (1200, 1, 1)) for size in pool_sizes]
    versions = [
        PooledRows(channels, item, channels @ item, np.zeros((1200, 6), bool)) for item in weights
    ]
    estimates = attack_pools(np.zeros((1200, 1)), channels[:, 0], channels, versions, 1000)
    unaided, aided = (np.abs(item - channels[1000:, 0])[:, 5].mean() for item in estimates)
    assert (aided < 0.6 * unaided) == is_exposed
