"""Print a digest of all screening results for each of some random faulty sites.

    python screening_digests.py FIRST_SEED STOP_SEED

Two versions screen alike if they print the same lines. Each site is screened in bulk, then follows
live posts, and then gets a correction and annotations.
"""

import sys
from datetime import UTC, datetime
from itertools import pairwise

import splitcast  # noqa: F401  # it configures NumPy

# isort: split
import numpy as np
import xxhash

from splitcast.history.history import History
from splitcast.history.screening.snapshot import encode_snapshot
from splitcast.region.manifest import Link
from splitcast.schema.readings import ReadingBlock
from splitcast.schema.region_parameters import RegionParameters
from splitcast.settings.annotations import Annotation


def generate_values(random, times, width, interval_s):
    profile = 1.05 + np.sin(times / 86400 * 2 * np.pi + random.random() * 6)[:, None]
    means = profile * random.uniform(0.3, 1, width) * random.choice([3, 30]) * interval_s / 60
    flow = random.poisson(means).astype("f4")
    speed = (
        random.uniform(80, 120, width) - 15 * profile + random.normal(0, 2, flow.shape)
    ).round()
    values = {"flow": flow, "speed": speed, "occupancy": (flow / interval_s / speed * 9).round(3)}
    for _ in range(random.choice([3, 30, 150])):
        start = random.integers(len(times))
        rows = slice(
            start, start + 1 + int(random.choice([600, 9000, 1e5]) * random.random()) // interval_s
        )
        first = random.integers(width)
        columns = (
            slice(None)
            if random.random() < 0.06
            else slice(first, first + random.choice([1, 1, 4]))
        )
        kind, names = random.integers(7), [*values]
        for name in names if random.random() < 0.4 else [random.choice(names)]:
            part = values[name][rows, columns]
            factor = random.choice([0.02, 0.3, 1.609, 5, 3600 / interval_s])
            part[:] = [np.nan, 0, 0, part[0], part[0] // 3, part * factor, 255][kind]
    for array in values.values():
        array[random.random(array.shape) < random.choice([0, 0.02, 0.3])] = np.nan
    return {name: array.astype("f4") for name, array in values.items()}


def add_results(digest, history):
    readings = history._readings
    screener = readings.screener
    rings = *readings._readings.values(), *readings.means.values(), readings.hour_means
    for ring in (*rings, screener.causes, screener.speed_causes):
        digest.update(ring._values.tobytes())
    snapshot = screener.create_snapshot(history.detector_ids)
    snapshot.checkpoints[-1] = screener.state
    digest.update(encode_snapshot(snapshot))
    digest.update(repr(history.get_detector_flags(history.latest_timestamp or 0)).encode())


def screen_site(seed):
    random, digest = np.random.default_rng(seed), xxhash.xxh3_64()
    interval_s, width = (
        int(random.choice([60, 300, 300, 900, 3600])),
        int(random.choice([1, 3, 14, 33, 70, 160, 300])),
    )
    target = str(random.choice(["flow", "flow", "speed", "occupancy"]))
    parameters = RegionParameters(
        region_id="r",
        seed=0,
        created_at=0,
        interval_s=interval_s,
        target=target,
        history_days=9,
        time_zone="Europe/Amsterdam",
    )
    times = np.arange(1_774_000_800, 1_774_000_800 + 12 * 86400, interval_s)
    ids = tuple(f"d{index}" for index in range(width))
    values = generate_values(random, times, width, interval_s)
    values = {x: y for x, y in values.items() if x == target or random.random() < 0.7}
    history = History(parameters, ids, [Link(x, y, 500) for x, y in pairwise(ids)])

    def select_rows(start, stop, factor=1):
        return ReadingBlock(
            times[start:stop], ids, {x: y[start:stop] * factor for x, y in values.items()}
        )

    history.add_unscreened_readings(select_rows(0, -60))
    history.screen_readings()
    add_results(digest, history)
    for start in range(len(times) - 60, len(times), 2):
        history.add_readings(select_rows(start, start + 2))
    add_results(digest, history)
    history.add_readings(select_rows(len(times) * 3 // 4, len(times) * 3 // 4 + 9, 7))
    annotations = []
    for index, kind in enumerate(["closure", "event", "confirmed_level"] * 2):
        start, first = int(random.choice(times)), random.integers(width)
        start_time, end_time = (datetime.fromtimestamp(x, UTC) for x in (start, start + 40_000))
        end_time = None if kind == "confirmed_level" else end_time
        annotations.append(
            Annotation(
                id=str(index), kind=kind, detectors=ids[first:], start=start_time, end=end_time
            )
        )
    history.set_annotations(annotations)
    add_results(digest, history)
    causes = np.unique(history._readings.screener.causes._values)
    return f"{seed} {target} {interval_s} {width} causes {causes.tolist()} {digest.hexdigest()}"


if __name__ == "__main__":
    for seed in range(*map(int, sys.argv[1:])):
        print(screen_site(seed), flush=True)
