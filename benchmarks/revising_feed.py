"""Measures the reading store under a feed whose every post overwrites stored values.

Each minute the feed sends a window of recent intervals, and revises all older rows of it. The
times are CPU time of this process, so they omit the waits for the disk.
"""

import argparse
import json
import tempfile
import time
from collections.abc import Callable
from contextlib import closing
from pathlib import Path

import numpy as np

from splitcast.schema.readings import ReadingBlock
from splitcast.storage.readings.changes import ChangePlanner, run_operations
from splitcast.storage.readings.operations import StoreReadings
from splitcast.storage.readings.store import ReadingStore

INTERVAL_S = 60
DAY_S = 86_400


def measure_cpu_s(function: Callable[[], object]) -> float:
    start = time.process_time()
    function()
    return round(time.process_time() - start, 4)


def measure_feed(directory: Path, options: argparse.Namespace) -> dict[str, object]:
    generator, post_cpu_s = np.random.default_rng(0), []
    minute_count = round(options.days * DAY_S / INTERVAL_S)
    end = int(time.time()) // INTERVAL_S * INTERVAL_S
    groups = np.array_split([f"d{x}" for x in range(options.detectors)], options.posts_per_minute)
    with closing(ReadingStore(directory, INTERVAL_S)) as store:
        for now in range(end - minute_count * INTERVAL_S, end, INTERVAL_S):
            timestamps = now - INTERVAL_S * np.arange(options.window, 0, -1)
            for group in groups:
                flow, speed, occupancy = generator.random((3, options.window, len(group)), "f")
                values = {"flow": flow, "speed": speed, "occupancy": occupancy}
                block = ReadingBlock(timestamps, tuple(group.tolist()), values)
                start = time.process_time()
                store.apply_operation(StoreReadings(time=now, block=block))
                post_cpu_s.append(time.process_time() - start)
        planner = ChangePlanner(store, options.detectors)
        report: dict[str, object] = {
            "post_count": len(post_cpu_s),
            "post_ms_first_tenth": round(1e3 * np.mean(post_cpu_s[: len(post_cpu_s) // 10]), 2),
            "post_ms_last_tenth": round(1e3 * np.mean(post_cpu_s[-len(post_cpu_s) // 10 :]), 2),
            "post_ms_p99": round(1e3 * np.percentile(post_cpu_s, 99), 2),
            "file_mb": round((directory / "readings/data.mdb").stat().st_blocks * 512 / 1e6, 1),
            "list_recent_s": measure_cpu_s(lambda: planner.list_recent_changes(50)),
            "list_all_s": measure_cpu_s(lambda: planner.list_changes(None, None)),
            "idle_retention_s": measure_cpu_s(lambda: list(planner.plan_retention(0, end - DAY_S))),
        }
        last_hour = planner.list_changes(end - 3600, None)
        plans = {
            "check_one_s": planner.plan_repetition_reversal(last_hour[:1]),
            "undo_one_s": planner.plan_reversal(last_hour[:1], True),
            "check_hour_s": planner.plan_repetition_reversal(last_hour),
            "undo_hour_s": planner.plan_reversal(last_hour, True),
            "finalize_hour_s": planner.plan_finalization(last_hour, end),
        }
        for name, plan in plans.items():
            start = time.process_time()
            run_operations(store.apply_operation, plan)
            report[name] = round(time.process_time() - start, 3)
    return report


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--detectors", type=int, default=50)
    parser.add_argument("--days", type=float, default=90)
    parser.add_argument("--window", type=int, default=2, help="intervals per post")
    parser.add_argument("--posts-per-minute", type=int, default=1)
    with tempfile.TemporaryDirectory() as directory:
        print(json.dumps(measure_feed(Path(directory), parser.parse_args()), default=float))


if __name__ == "__main__":
    main()
