import pytest

from splitcast.protocol.budget import REFILL_FRACTION
from splitcast.protocol.messages import EdgeRates
from splitcast.protocol.rates import (
    combine_rates,
    compute_edge_cost,
    compute_required_budget,
    select_rates,
)


@pytest.mark.parametrize(
    ("degree", "expected"),
    [(0, (1, 1)), (25, (1, 1)), (80, (1, 8)), (150, (2, 8)), (170, (2, 16)), (10**6, (255, 2032))],
)
def test_training_gives_way_before_renewals(degree, expected):
    assert select_rates(degree, 50_000, 0.5) == EdgeRates(*expected)


@pytest.mark.parametrize("budget", [5000, 50_000])
def test_selected_rates_fit_the_refill_and_need_no_larger_budget(budget):
    for degree in range(1, 500):
        rates = select_rates(degree, budget, 0.5)
        assert degree * compute_edge_cost(rates) < REFILL_FRACTION * budget * 0.5
        required = compute_required_budget(degree, rates, 0.5)
        assert required <= budget + 1 and select_rates(degree, required, 0.5) == rates


def test_hub_plans_with_the_larger_headers_of_ipv6():
    assert select_rates(90, 50_000, 0.5) == EdgeRates(1, 8)
    assert select_rates(90, 50_000, 0.5, ipv6_share=1.0) == EdgeRates(2, 8)
    assert compute_required_budget(90, EdgeRates(1, 8), 0.5, ipv6_share=1.0) > 50_000


def test_edge_runs_at_the_lower_request_of_its_ends():
    assert combine_rates(EdgeRates(1, 16), EdgeRates(2, 8)) == EdgeRates(2, 16)
