"""Walks one site's profile and persistence baselines through the scored span."""

from collections.abc import Generator
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from splitcast.evaluation.dataset import Dataset
from splitcast.evaluation.parallel import Frames
from splitcast.evaluation.site_runner import HIDDEN_S, Predictions
from splitcast.model.baselines import predict_persistence, predict_profile
from splitcast.model.history import History
from splitcast.region.manifest import HORIZONS_MIN


@dataclass(frozen=True)
class BaselineResult:
    profile: Predictions
    persistence: Predictions
    # [origin, detector, horizon]: the last reading plus the profile's change
    extrapolation: NDArray[np.float32]


def run_baselines(
    dataset: Dataset, scored_rows: range
) -> Generator[Frames, Frames, BaselineResult]:
    """Run one round per origin, sending nothing."""
    history = History(dataset.parameters, dataset.detector_ids)
    profiles, persistences, extrapolations = [], [], []
    revealed_row_count = 0
    for row in scored_rows:
        origin = dataset.get_time(row)
        history.add_readings(dataset.get_block(revealed_row_count, row))
        revealed_row_count = row
        profile = predict_profile(history, origin)
        current_profile = predict_profile(history, origin - 60 * HORIZONS_MIN[0])[:, :1]
        interval_s = dataset.parameters.interval_s
        persistence = [
            predict_persistence(history, (origin - hidden_s) // interval_s * interval_s)
            for hidden_s in HIDDEN_S.values()
        ]
        profiles.append([profile] * len(HIDDEN_S))
        persistences.append(persistence)
        extrapolations.append(persistence[0] + profile - current_profile)
        yield {}
    return BaselineResult(np.array(profiles), np.array(persistences), np.array(extrapolations))
