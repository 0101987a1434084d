import pytest

from splitcast.model.config import ModelConfig
from splitcast.model.update_budget import UpdateBudget
from tests.model.support import NOON, LockstepRegion

CONFIG = ModelConfig(updates_per_data_day=100, full_budget_days=10, annealing_updates=10)


def spend_updates(budget, update_count, group=0):
    return sum(budget.spend_update(group) for _ in range(update_count))


@pytest.mark.parametrize(("observed_days", "expected"), [(0, 0), (2, 40), (20, 2000)])
def test_history_limits_the_total_learning_rate_of_each_group(observed_days, expected):
    budget = UpdateBudget(2, CONFIG)
    budget.add_data(observed_days, NOON)
    assert [spend_updates(budget, 5000, group) for group in (0, 1)] == pytest.approx([expected] * 2)


@pytest.mark.parametrize("updates_per_hour", [200, 7200])
@pytest.mark.parametrize(("observed_days", "expected"), [(5, 50), (20, 200), (50, 300)])
def test_a_day_of_readings_allows_the_same_total_at_any_step_rate(
    updates_per_hour, observed_days, expected
):
    budget = UpdateBudget(1, CONFIG)
    budget.add_data(observed_days, NOON)
    spend_updates(budget, 6000)
    total = 0
    for hour in range(1, 25):
        budget.add_data(observed_days, NOON + 3600 * hour)
        total += spend_updates(budget, updates_per_hour)
    assert total == pytest.approx(expected)


def test_restart_with_an_unloaded_history_keeps_the_budget():
    region = LockstepRegion({"a": 6, "b": 6})
    region.train_steps(8)
    loaded, remaining = region.histories["a"], region.models["a"].get_state()["counters"][-2]
    region.clear_history("a").is_loaded = False
    region.train_steps(1, 8)
    region.histories["a"] = loaded
    region.train_steps(1, 9)
    assert remaining - 2 <= region.models["a"].get_state()["counters"][-2] < remaining
