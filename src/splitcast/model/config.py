"""Model size and training policy. The defaults are the shipped configuration."""

from dataclasses import dataclass


@dataclass(frozen=True, slots=True, kw_only=True)
class ModelConfig:
    # Network
    width: int = 32
    hidden_width: int = 48
    encoder_width: int = 16
    attention_rank: int = 8
    slot_channels: int = 2
    group_size: int = 3  # fewest active detectors that a transmitted value pools

    # Optimizer
    learning_rate: float = 4e-3
    weight_decay: float = 0.05
    average_decay: float = 0.998  # of the serving weights
    updates_per_data_day: float = 400.0  # full-rate updates that one day of readings allows
    annealing_updates: float = 3000.0  # the learning rate falls once fewer than this remain

    # Fractions of the training rows
    neighbor_dropout: float = 0.05  # one neighbor is masked
    fallback_fraction: float = 0.15  # every neighbor is masked
    late_fraction: float = 0.1  # the newest own readings are hidden
    outage_fraction: float = 0.1  # hours of own readings are hidden

    # Limits on a neighbor's influence
    embedding_limit: float = 16.0
    returned_gradient_limit: float = 0.1  # L2 norm per neighbor and batch
    neighbor_ramp_updates: int = 1000  # updates until a reset neighbor has full weight again
