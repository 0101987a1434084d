import numpy as np
import pytest

from splitcast.evaluation.congestion import (
    compute_average_precision,
    compute_calibration_error,
    count_onsets,
    find_traffic_states,
)
from splitcast.evaluation.dataset import Dataset
from tests.model.support import create_manifest


def test_states_depend_on_the_row_before_the_origin_and_on_who_measures_the_queue():
    manifest = create_manifest({"a": 3, "b": 3})  # one road, from a000 to b002
    speeds = np.full((30, 6), 100, np.float32)
    speeds[20:22, 4] = 59  # b001, which is 3 links after a001
    speeds[21, 2] = 59  # a002
    speeds[22:] = 70
    detector_ids = manifest.sites["a"].detectors + manifest.sites["b"].detectors
    dataset = Dataset(manifest.parameters, 0, detector_ids, {"flow": speeds, "speed": speeds})
    states = find_traffic_states(manifest, dataset, range(20, 24))
    assert np.argwhere(states.is_congested).tolist() == [[1, 4], [2, 2], [2, 4]]
    assert np.argwhere(states.has_neighbor_queue).tolist() == [[1, 1], [1, 2]]
    assert states.is_flowing.sum(axis=1).tolist() == [6, 5, 4, 0]


def test_average_precision_is_the_mean_precision_at_each_scored_onset():
    probabilities = np.array([0.9, 0.8, 0.7, 0.6, np.nan, 0.95]).reshape(6, 1, 1)
    is_onset = np.array([True, False, True, False, True, False]).reshape(6, 1, 1)
    totals = count_onsets(probabilities, is_onset, probabilities != 0.95)
    assert compute_average_precision(totals) == pytest.approx([(1 + 2 / 3 + 3 / 5) / 3])


def test_calibration_error_is_that_of_the_worst_band_with_enough_forecasts():
    probabilities = np.repeat([0.15, 0.55, 0.95], [1000, 1000, 10]).reshape(-1, 1, 1)
    is_onset = np.repeat([True, False, True, False], [150, 850, 450, 560]).reshape(-1, 1, 1)
    totals = count_onsets(probabilities, is_onset, np.ones_like(is_onset))
    assert compute_calibration_error(totals) == pytest.approx([0.1], abs=0.003)
