import pytest

from splitcast.errors import InputError
from splitcast.evaluation.leakage import measure_leakage
from splitcast.evaluation.site_runner import RunOptions
from splitcast.model.config import ModelConfig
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
