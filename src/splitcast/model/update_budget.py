"""The learning-rate schedule, which follows the amount of data instead of the step count.

A live site makes 172,800 updates per day of new readings, which would overfit at a constant
rate. Each day of readings adds a fixed number of full-rate updates to a budget, and each update
spends its fraction of the full rate. The sum of the learning rates is therefore proportional to
the data seen, whatever the step rate. The number grows with the history, because a short one
overfits. For a feed it grows further, so that the model follows changes in the traffic.
"""

from collections.abc import Sequence

from splitcast.model.config import ModelConfig
from splitcast.schema.time_grid import DAY_S

MAX_UPDATE_RATE = 0.004  # the learning rate of one update; training diverges at 0.03
OBSERVED_LAG_DAYS = 0.1  # observed_days counts a feed's readings up to this much later


class UpdateBudget:
    """One budget per parameter group, so that a group keeps its own while it has no gradient."""

    def __init__(self, group_count: int, config: ModelConfig) -> None:
        self._config = config
        self._observed_days = self._credited_days = 0.0
        self._latest_timestamp = 0.0
        self._remaining = [0.0] * group_count

    def add_data(self, observed_days: float, latest_timestamp: int) -> None:
        """Credit new readings: imports raise observed_days, a feed raises latest_timestamp."""
        elapsed_days = min((latest_timestamp - self._latest_timestamp) / DAY_S, 1.0)
        fed_days = max(elapsed_days, 0.0)
        new_days = max(observed_days - self._credited_days, fed_days)
        self._credited_days = min(self._credited_days + new_days, observed_days + OBSERVED_LAG_DAYS)
        self._observed_days, self._latest_timestamp = observed_days, latest_timestamp
        update_count = (new_days - fed_days) * self._get_daily_updates()
        update_count += fed_days * self._get_daily_updates(self._config.max_feed_factor)
        limit = observed_days * self._get_daily_updates()  # the budget of the whole window
        self._remaining = [min(item + update_count, limit) for item in self._remaining]

    def spend_update(self, group: int, use_count: int = 1) -> float:
        """Return the fraction of the full rate for one of `use_count` updates on the same batch."""
        fraction = min(1.0, self._remaining[group] / self._config.annealing_updates) / use_count
        if fraction * self._config.learning_rate > MAX_UPDATE_RATE:
            fraction = MAX_UPDATE_RATE / self._config.learning_rate
        self._remaining[group] -= fraction
        return fraction

    def get_state(self) -> list[float]:
        return [self._credited_days, self._latest_timestamp, *self._remaining]

    def load_state(self, state: Sequence[float]) -> None:
        self._credited_days, self._latest_timestamp, *self._remaining = state
        self._observed_days = self._credited_days

    def _get_daily_updates(self, max_factor: float = 1.0) -> float:
        factor = min(max_factor, self._observed_days / self._config.full_budget_days)
        return factor * self._config.updates_per_data_day
