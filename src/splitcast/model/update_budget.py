"""The learning-rate schedule, which follows the amount of data instead of the step count.

A live site makes 172,800 updates per day of new readings, which would overfit at a constant
rate. Each day of readings adds a fixed number of full-rate updates to a budget, and each update
spends its fraction of the full rate. The sum of the learning rates is therefore proportional to
the data seen, whatever the step rate.
"""

from dataclasses import dataclass

from splitcast.model.config import ModelConfig
from splitcast.model.time_grid import DAY_S


@dataclass(slots=True)
class UpdateBudget:
    remaining_updates: float = 0.0
    observed_days: float = 0.0
    latest_timestamp: float = 0.0

    def add_data(self, config: ModelConfig, observed_days: float, latest_timestamp: int) -> None:
        """Credit new readings: imports raise observed_days, a feed raises latest_timestamp."""
        elapsed_days = (latest_timestamp - self.latest_timestamp) / DAY_S
        new_days = max(observed_days - self.observed_days, min(elapsed_days, 1.0), 0.0)
        self.remaining_updates = min(
            self.remaining_updates + new_days * config.updates_per_data_day,
            observed_days * config.updates_per_data_day,
        )
        self.observed_days = observed_days
        self.latest_timestamp = latest_timestamp

    def spend_update(self, config: ModelConfig) -> float:
        """Return the fraction of the full learning rate for the next update."""
        fraction = min(1.0, self.remaining_updates / config.annealing_updates)
        self.remaining_updates -= fraction
        return fraction
