"""When a backtest reveals readings, trains and forecasts."""

from collections.abc import Iterator
from dataclasses import dataclass
from typing import Literal

from splitcast.evaluation.dataset import Dataset
from splitcast.schema.time_grid import DAY_S, HOUR_S

Span = Literal["middle", "last"]

DEFAULT_INITIAL_UPDATES = 12_000
DEFAULT_UPDATES_PER_HOUR = 48
# A new reading reaches a site's live embedding in one step, and its neighbors' forecasts in two.
MIN_UPDATES_PER_INTERVAL = 2


@dataclass(frozen=True)
class BacktestSchedule:
    training_row_count: int  # rows revealed before the walk forward begins
    scored_rows: range  # origins; the forecast at origin row `r` has seen the rows before `r`
    initial_updates: int = DEFAULT_INITIAL_UPDATES
    updates_per_hour: int = DEFAULT_UPDATES_PER_HOUR

    def iterate_stages(self, dataset: Dataset) -> Iterator[tuple[int, int]]:
        """Yield (number of rows revealed so far, updates to run on them)."""
        interval_s = dataset.parameters.interval_s
        day_rows = DAY_S // interval_s
        # A site trains on a bounded window, which slides over a longer training span day by day.
        first_row = min(dataset.parameters.history_days * day_rows, self.training_row_count)
        rows = [*range(first_row, self.training_row_count, day_rows), self.training_row_count]
        share, remainder = divmod(self.initial_updates, len(rows))
        for row in rows[:-1]:
            yield row, share
        yield rows[-1], share + remainder

        rate = max(self.updates_per_hour * interval_s / HOUR_S, MIN_UPDATES_PER_INTERVAL)
        for row in range(self.training_row_count + 1, self.scored_rows.stop):
            yield row, int(rate * row) - int(rate * (row - 1))


def build_schedule(
    row_count: int,
    span: Span = "last",
    initial_updates: int = DEFAULT_INITIAL_UPDATES,
    updates_per_hour: int = DEFAULT_UPDATES_PER_HOUR,
) -> BacktestSchedule:
    """Train on the first 60% of the rows, and score the middle or the last 20%."""
    middle_start, last_start = row_count * 3 // 5, row_count * 4 // 5
    scored_rows = {"middle": range(middle_start, last_start), "last": range(last_start, row_count)}
    return BacktestSchedule(middle_start, scored_rows[span], initial_updates, updates_per_hour)
