"""Reveals recorded readings to a site's history, on time or late."""

from splitcast.evaluation.dataset import Dataset
from splitcast.history.site_history import SiteHistory
from splitcast.region.blocks import partition_blocks
from splitcast.schema.time_grid import HOUR_S

# Seconds of the site's own newest readings that are missing in each scored condition.
HIDDEN_S = {"all": 0, "feed_late": 600, "feed_outage": 6 * HOUR_S}


class Feed:
    """Hidden and future readings are never added to `history`, so no feature can contain them."""

    def __init__(self, dataset: Dataset, hidden_row_count: int = 0) -> None:
        partition = partition_blocks(dataset.detector_ids, dataset.links)
        self.history = SiteHistory(
            dataset.parameters, dataset.detector_ids, dataset.links, partition=partition
        )
        self.revealed_row_count = 0
        self._datasets = {  # by delay
            delay: dataset.select_detectors(tuple(dataset.detector_ids[index] for index in columns))
            for delay, columns in dataset.group_columns_by_delay().items()
        }
        self._hidden_row_count = hidden_row_count

    def advance_to(self, origin_row: int) -> SiteHistory:
        end_row = origin_row - self._hidden_row_count
        if end_row > self.revealed_row_count:
            for delay, dataset in self._datasets.items():
                if end_row > delay:
                    start_row = max(self.revealed_row_count - delay, 0)
                    self.history.add_readings(dataset.get_block(start_row, end_row - delay))
            self.revealed_row_count = end_row
        return self.history


def create_feeds(dataset: Dataset) -> list[Feed]:
    """Return one feed per condition. The first is on time."""
    return [Feed(dataset, row_count) for row_count in count_hidden_rows(dataset)]


def count_hidden_rows(dataset: Dataset) -> list[int]:
    return [-(-hidden_s // dataset.parameters.interval_s) for hidden_s in HIDDEN_S.values()]
