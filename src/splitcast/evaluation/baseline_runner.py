"""Walks one site's profile and persistence baselines through the scored span."""

from collections.abc import Generator
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from splitcast.evaluation.dataset import Dataset
from splitcast.evaluation.feeds import Feed, create_feeds
from splitcast.evaluation.parallel import Frames
from splitcast.evaluation.site_runner import Predictions
from splitcast.history.baselines import predict_persistence, predict_profile
from splitcast.region.manifest import HORIZONS_MIN


@dataclass(frozen=True)
class BaselineResult:
    profile: Predictions
    persistence: Predictions
    # [origin, detector, horizon]: the last reading plus the profile's change
    extrapolation: NDArray[np.float32]


def run_baselines(
    dataset: Dataset, scored_rows: range, includes_late_feeds: bool
) -> Generator[Frames, Frames, BaselineResult]:
    """Run one round per origin, sending nothing. The extrapolation needs no late feed."""
    feeds = create_feeds(dataset) if includes_late_feeds else [Feed(dataset)]
    profiles, persistences, extrapolations = [], [], []
    for row in scored_rows:
        origin = dataset.get_time(row)
        profile = [predict_profile(feed.advance_to(row), origin) for feed in feeds]
        persistence = [
            predict_persistence(feed.history, dataset.get_time(feed.revealed_row_count))
            for feed in feeds
        ]
        current_profile = predict_profile(feeds[0].history, origin - 60 * HORIZONS_MIN[0])[:, :1]
        profiles.append(profile)
        persistences.append(persistence)
        extrapolations.append(persistence[0] + profile[0] - current_profile)
        yield {}
    return BaselineResult(np.array(profiles), np.array(persistences), np.array(extrapolations))
