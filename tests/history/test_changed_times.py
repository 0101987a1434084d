"""`History.has_changed_before`, by which a reader of old means skips a version."""

import numpy as np

from splitcast.history.history import RECORDED_VERSION_COUNT, History
from splitcast.schema.readings import ReadingBlock
from splitcast.schema.region_parameters import RegionParameters
from splitcast.schema.time_grid import DAY_S, HOUR_S

END = 20_000 * DAY_S + 12 * HOUR_S
PARAMETERS = RegionParameters(region_id="r", seed=1, created_at=END, history_days=3)
DETECTOR_IDS = ("a", "b")


def create_readings(timestamps, seed=0):
    flows = np.random.default_rng(seed).poisson(20, (len(timestamps), 2)).astype(np.float32)
    return ReadingBlock(np.array(timestamps), DETECTOR_IDS, {"flow": flows})


def create_history(seed=0):
    history = History(PARAMETERS, DETECTOR_IDS)
    history.add_readings(create_readings(range(END - 2 * DAY_S, END, 60), seed))
    return history


def test_each_changed_mean_is_reported_for_every_earlier_version():
    history, times = create_history(), np.arange(END - 2 * DAY_S, END + HOUR_S, 60)
    changes = [
        lambda: history.add_readings(create_readings([END - 2 * HOUR_S], 1)),
        lambda: history.add_old_blocks([create_readings([END - DAY_S - HOUR_S], 2)]),
        lambda: history.replace_state(create_history(3)),
    ]
    for index, apply_change in enumerate(changes):
        version, means = history.version, history.read_means(times)
        apply_change()
        is_changed = np.fmax(history.read_means(times), -1) != np.fmax(means, -1)
        first_time = times[is_changed.any(axis=1)][0]
        for minute in range(RECORDED_VERSION_COUNT + 2):
            assert history.has_changed_before(first_time, version), (index, minute)
            history.add_readings(create_readings([END + 60 * minute], index))


def test_live_readings_change_no_earlier_hour():
    history = create_history()
    version = history.version
    for timestamp in (END, END + 60, END - 300):
        history.add_readings(create_readings([timestamp], 1))
    assert not history.has_changed_before(END - HOUR_S, version)
    assert not history.has_changed_before(END + HOUR_S, history.version)
