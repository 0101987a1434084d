"""The pretrained weights to start from, and the training policy. The defaults are shipped."""

import math
from dataclasses import dataclass


@dataclass(frozen=True, slots=True, kw_only=True)
class ModelConfig:
    # "joint"; "local", pretrained without neighbors as a control; or the path of a weights file
    weights: str = "joint"

    # Disclosure to neighbors
    group_size: int = 3  # fewest active detectors that an embedding value pools
    gradient_group_size: int = 6  # fewest labeled detectors that a returned gradient sums
    low_count: float = 5.0  # mean vehicles per interval below which a detector returns no gradient
    low_count_group_size: int = 12  # replaces group_size if fewer detectors reach low_count
    # The learned channels are rounded to this many levels of each sign. That hides the small
    # variations of the readings, and costs no accuracy (journal/model-congestion.md).
    level_count: int = 8

    # Optimizer
    learning_rate: float = 3e-4
    detector_rate_factor: float = 15.0  # of learning_rate, for the terms of one detector or slot
    encoder_rate_factor: float = 1.0
    weight_decay: float = 0.08  # toward the pretrained weights
    average_decay: float = 0.9995  # per update, of the serving weights
    average_interval: int = 64  # new batches between two changes of the serving weights
    updates_per_data_day: float = 700.0  # full-rate updates that one day of readings allows
    full_budget_days: float = 14.0  # with less history, that number shrinks in proportion
    max_feed_factor: float = 3.0  # with more history, it grows for a live feed up to this factor
    annealing_updates: float = 4000.0  # the learning rate falls once fewer than this remain
    # Updates of a live site on each batch: 1, 2, 4 or 8. Lower it on a small device, to save CPU
    # time. The default is the rate of the service level. journal/update-rate.md has the errors.
    uses_per_batch: int = 8

    congestion_weight: float = 0.6  # of its cross entropy, beside the absolute error of speed

    # Simulated faults, as fractions of the training rows
    local_fraction: float = 0.2  # every neighbor is masked
    late_fraction: float = 0.07  # the newest own readings are hidden
    outage_fraction: float = 0.2  # hours of own readings are hidden
    dead_fraction: float = 0.75  # of the other rows: so are the detectors that are dead now

    returned_gradient_limit: float = 0.1  # L2 norm per neighbor and batch

    def __post_init__(self) -> None:
        if self.uses_per_batch not in (1, 2, 4, 8):
            raise ValueError(f"uses_per_batch is {self.uses_per_batch}; expected 1, 2, 4 or 8")
        for name, (lowest, highest) in _RANGES.items():
            if not lowest <= (value := getattr(self, name)) <= highest:
                raise ValueError(f"{name} is {value}; expected {lowest} to {highest}")


_RANGES: dict[str, tuple[float, float]] = {
    **dict.fromkeys(("group_size", "gradient_group_size", "low_count_group_size"), (1, 10_000)),
    **dict.fromkeys(("local_fraction", "late_fraction", "outage_fraction"), (0, 1)),
    "dead_fraction": (0, 1),
    **dict.fromkeys(("detector_rate_factor", "encoder_rate_factor", "weight_decay"), (0, 1000)),
    **dict.fromkeys(("low_count", "updates_per_data_day", "max_feed_factor"), (0, 1e6)),
    **dict.fromkeys(("full_budget_days", "annealing_updates"), (1, 1e6)),
    "average_interval": (1, math.inf),
    "learning_rate": (0, 0.03),
    "congestion_weight": (0, 1000),
    "average_decay": (0, 1),
    "level_count": (8, 1e9),
    "returned_gradient_limit": (1e-6, 1000),
}
