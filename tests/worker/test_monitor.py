import os
import time
from contextlib import ExitStack, closing
from functools import partial
from unittest.mock import MagicMock

import numpy as np
import pytest
from msgspec.structs import replace

from splitcast.history.baselines import compute_typical
from splitcast.history.site_history import SiteHistory
from splitcast.schema.problems import Problem, ProblemClock
from splitcast.server.post_monitor import PostMonitor
from splitcast.storage.readings.changes import ChangePlanner, run_operations
from splitcast.storage.readings.store import ReadingStore
from splitcast.worker.history_loader import HistoryLoader
from splitcast.worker.monitors.feed_monitor import FeedMonitor, list_detector_problems
from splitcast.worker.monitors.site_monitor import SiteMonitor, _Sample, list_capacity_problems
from tests.history.support import get_labels
from tests.support.api import build_status
from tests.support.cluster import wait_until
from tests.support.readings import START, create_block, create_parameters
from tests.support.runtime import create_configurations, open_runtime


@pytest.fixture
def store(tmp_path):
    with closing(ReadingStore(tmp_path, 60)) as store:
        yield store


def create_loader(store):
    loader = HistoryLoader(store, SiteHistory(create_parameters(), ("a", "b")))
    loader.load_first_blocks()
    return loader


@pytest.mark.parametrize(
    ("delays_min", "batch_min", "expected_min"), [([0], 1, 6), ([2, 8, 5], 1, 16), ([0], 15, 31)]
)
def test_stopped_feed_is_reported_relative_to_its_usual_delay(delays_min, batch_min, expected_min):
    monitor, latest = FeedMonitor(60), -60
    arrivals = {
        minute: (minute // batch_min + 1) * batch_min + delays_min[minute % len(delays_min)]
        for minute in range(240)
    }
    for minute in range(max(arrivals.values()) + 1):
        assert not monitor.is_stopped(60 * minute, latest)
        latest = 60 * max((key for key, due in arrivals.items() if due <= minute), default=-1)
        monitor.observe_age(60 * minute, latest)
    silent_min = next(n for n in range(99) if monitor.is_stopped(latest + 60 + 60 * n, latest))
    assert silent_min == expected_min


def test_limit_of_a_stopped_feed_outlasts_a_restart(tmp_path):
    path = tmp_path / "feed_stop_delay"
    path.write_bytes(b"\0\0")
    monitor = FeedMonitor(60, path)
    assert not monitor.is_stopped(420, 0)
    for minute in range(10):
        monitor.observe_age(60 * minute + 60, 60 * minute)
    assert FeedMonitor(60, path).is_stopped(420, 0)


def test_rejections_are_a_warning_only_while_nothing_is_accepted():
    monitor, severities = PostMonitor(), []
    for accepted_count in (0, 1):
        monitor.count_rows(accepted_count, {"future": 3}, [])
        monitor.add_post_counters(status := build_status())
        severities += [item.severity for item in status.problem_details if "future" in item.message]
    assert (severities, status.rejected_rows) == (["warning", "info"], {"future": 6})


def test_rejection_names_the_first_unknown_ids():
    monitor = PostMonitor()
    monitor.count_rows(0, {"unknown_detector": 7}, list("abcdefg"))
    monitor.add_post_counters(status := build_status())
    [problem] = [item for item in status.problem_details if item.code == "rows_rejected"]
    assert problem.message.endswith("include 'a', 'b', 'c', 'd', 'e'")


def test_flags_become_problems_of_bounded_length():
    flags = {"implausible": list("abcdefg"), "stale": ["h"], "warming_up": ["i"]}
    implausible, silent = list_detector_problems(flags, 9)
    assert implausible.message.endswith("a, b, c, d, e and 2 more")
    assert (implausible.severity, silent.severity) == ("warning", "info")


@pytest.mark.parametrize(
    ("update_rate", "shed_count", "disk_share", "expected"),
    [
        (0.36, 0, 0.9, ["slow_disk"]),
        (0.1, 20, 0.9, ["slow_disk"]),
        (1.1, 4, 0.43, ["slow_disk"]),
        (0.8, 38, 0.35, ["slow_disk"]),
        (0.8, 58, 0.1, []),  # it saves every step, and `training_shed` explains the rest
        (0.36, 0, 0.01, ["training_slow"]),
        (1.1, 4, 0.01, ["training_slow"]),
        (1.9, 0, 0.5, []),
    ],
)
def test_slow_training_names_its_cause(
    tmp_path, monkeypatch, update_rate, shed_count, disk_share, expected
):
    with ExitStack() as stack:
        runtime = open_runtime(stack, create_configurations(tmp_path)[0])
        checkpoints, engine = runtime._checkpoints, runtime.engine
        monitor = SiteMonitor(runtime, checkpoints, runtime._readings)
        engine.recovery.is_complete = True
        monitor.observe_site()
        monkeypatch.setattr(time, "monotonic", partial(float, time.monotonic() + 50))
        monkeypatch.setattr(checkpoints, "get_commit_time_s", lambda: 50 * disk_share)
        engine.checkpoint = replace(
            engine.checkpoint, update_count=int(50 * update_rate), shed_count=shed_count
        )
        monitor.extend_status(status := runtime.get_status())
    assert [item.code for item in status.problem_details if "slow" in item.code] == expected


@pytest.mark.parametrize("is_loaded", [True, False])
def test_history_that_is_still_loading_is_no_missing_feed(tmp_path, is_loaded):
    with ExitStack() as stack:
        runtime = open_runtime(stack, create_configurations(tmp_path)[0])
        runtime.loader.history.blocks[0].is_loaded = is_loaded
        status = replace(runtime.get_status(), latest_reading=None)
        SiteMonitor(runtime, runtime._checkpoints, runtime._readings).extend_status(status)
    assert ("no_readings" in {item.code for item in status.problem_details}) == is_loaded


def test_commit_that_waits_for_a_cpu_is_no_slow_disk(tmp_path, monkeypatch):
    with ExitStack() as stack:
        runtime = open_runtime(stack, create_configurations(tmp_path)[0])
        checkpoints, engine = runtime._checkpoints, runtime.engine
        monitor = SiteMonitor(runtime, checkpoints, runtime._readings)
        engine.recovery.is_complete = True
        monitor.observe_site()
        wait_times = MagicMock(side_effect=[1.0, 21.0])
        monkeypatch.setattr(runtime._cpu_wait, "read_wait_s", wait_times)
        wait_until(lambda: runtime.run_step() or engine.checkpoint.step)
        monkeypatch.setattr(time, "monotonic", partial(float, time.monotonic() + 50))
        monkeypatch.setattr(checkpoints, "get_commit_time_s", lambda: 21)
        engine.checkpoint = replace(engine.checkpoint, update_count=40, shed_count=60)
        monitor.extend_status(status := runtime.get_status())
    codes = {item.code for item in status.problem_details}
    assert "training_shed" in codes and "slow_disk" not in codes


@pytest.mark.parametrize(("shed_count", "expected"), [(0, []), (2, ["info"]), (50, ["warning"])])
def test_shed_steps_are_named_for_a_minute(tmp_path, shed_count, expected, monkeypatch):
    with ExitStack() as stack:
        runtime = open_runtime(stack, create_configurations(tmp_path)[0])
        engine, monitor = (
            runtime.engine,
            SiteMonitor(runtime, runtime._checkpoints, runtime._readings),
        )
        engine.recovery.is_complete = True

        def list_severities():
            monitor.extend_status(status := runtime.get_status())
            return [
                item.severity for item in status.problem_details if item.code == "training_shed"
            ]

        monitor.observe_site()
        engine.checkpoint = replace(
            engine.checkpoint, update_count=100 - shed_count, shed_count=shed_count
        )
        assert list_severities() == expected
        monkeypatch.setattr("splitcast.worker.monitors.site_monitor.MAX_WINDOW_S", 0)
        monitor.observe_site()
        assert list_severities() == []


def test_history_after_an_undo_equals_one_that_never_saw_the_import(store):
    flows = np.random.default_rng(0).poisson(30, (4000, 2))
    store.write_block(create_block(range(4000), "ab", flow=flows), imported=True)
    clean, loader, planner = create_loader(store), create_loader(store), ChangePlanner(store, 2)
    wrong_block = create_block(range(300, 4300), "ab", flow=flows + 9)
    run_operations(store.apply_operation, planner.plan_import([wrong_block], "wrong"))
    loader.update_blocks()
    origins = START + 60 * np.arange(1000, 4000, 250)
    loader.history.read_means(origins)
    version = loader.history.version
    run_operations(store.apply_operation, planner.plan_reversal(store.list_changes()[0], True))
    loader.update_blocks()
    assert loader.history.version > version
    assert loader.history.latest_timestamp == clean.history.latest_timestamp
    for read in (get_labels, compute_typical):
        np.testing.assert_array_equal(read(loader.history, origins), read(clean.history, origins))


def test_history_follows_a_clock_that_is_corrected_in_either_direction(store, monkeypatch):
    future_minute = 40 * 1440
    store.write_block(create_block([0, 1, future_minute], flow=5), imported=False)
    loader = create_loader(store)
    for minute, expected_minute in [(2, 1), (future_minute + 1, future_minute), (2, 1)]:
        monkeypatch.setattr(time, "time", partial(float, START + 60 * minute))
        loader.load_changes()
        loader.update_blocks()
        assert loader.history.latest_timestamp == START + 60 * expected_minute
        assert bool(loader.future_timestamp) == (expected_minute == 1)


def test_problem_keeps_its_start_time_until_it_clears():
    clock, problem = ProblemClock(is_replay=True), Problem("slow_disk", "warning", "", "", "r1")
    other, dated = (
        Problem("slow_disk", "warning", "", "", "r2"),
        Problem("x", "info", "", "", since=5),
    )

    def list_starts(problems, origin):
        return [item.since for item in clock.add_start_times(problems, origin)]

    assert list_starts([problem], 60) == [60]
    assert list_starts([problem, other, dated], 120) == [60, 120, 5]
    assert list_starts([other], 180) == [120]
    assert list_starts([problem], 240) == [240]


@pytest.mark.parametrize(("update_count", "expected"), [(1, []), (0, ["training_slow"])])
def test_long_step_period_is_not_slow_training(update_count, expected):
    monitor = MagicMock(_samples=[_Sample(0.0, 0, 0, 0.0)])
    monitor._take_sample.return_value = _Sample(45.0, update_count, 0, 0.0)
    engine = monitor._runtime.engine
    engine.commit_error, engine.parameters.step_period_s = None, 25.0
    assert [problem.code for problem in SiteMonitor._list_training_problems(monitor)] == expected


@pytest.mark.parametrize(("size_gib", "expected"), [(47, []), (48, ["reading_store_nearly_full"])])
def test_reading_store_near_its_maximum_size_is_reported(
    store, tmp_path, monkeypatch, size_gib, expected
):
    monkeypatch.setattr("splitcast.storage.readings.store.MAX_MAP_SIZE", 64 << 30)
    os.truncate(tmp_path / "readings" / "data.mdb", size_gib << 30)  # a sparse file
    assert [problem.code for problem in list_capacity_problems(tmp_path)] == expected


@pytest.mark.parametrize(("interval_count", "is_reported"), [(1, False), (2, True)])
def test_withheld_future_is_a_problem_beyond_one_interval(tmp_path, interval_count, is_reported):
    with ExitStack() as stack:
        runtime = open_runtime(stack, create_configurations(tmp_path)[0])
        engine, status = runtime.engine, runtime.get_status()
        limit = status.origin + interval_count * engine.parameters.interval_s
        engine.model.withhold_unrecorded_pools(limit)
        SiteMonitor(runtime, runtime._checkpoints, runtime._readings).extend_status(status)
    assert ("embeddings_withheld" in {item.code for item in status.problem_details}) == is_reported
