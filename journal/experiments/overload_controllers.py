"""Compares schedules and controllers in the overload simulator. See ../overload-control.md.

Usage: overload_controllers.py [VARIANT...]. Cores are those that serving leaves to 400 sites.
"""

import itertools
import random
import sys
from collections import deque
from concurrent.futures import ProcessPoolExecutor

import numpy as np

from splitcast.engine import admission, publisher, shedding
from splitcast.engine.shedding import UpdateShedder
from splitcast.simulation.overload.costs import COSTS_MS
from splitcast.simulation.overload.processor import Work
from splitcast.simulation.overload.simulator import OverloadSimulator, Worker
from splitcast.simulation.region import START_WALL_TIME, select_readings

SITE_COUNT = 40
FREE_CORES = (6.1, 4.1, 3.1, 2.1, 1.6, 1.1)


class Never(UpdateShedder):
    def keeps_batch(self, batch_step):
        return True

    def record_start(self, lateness):
        pass


class WithoutStart(UpdateShedder):
    def record_start(self, lateness):
        self._start_lateness = np.inf


class Proportional(WithoutStart):
    """The share is a function of a statistic of the last latenesses."""

    def __init__(self, statistic=max, low=0.1, high=0.6):
        super().__init__()
        self.values, self.settings = deque([0] * 3, 3), (statistic, low, high)

    def record_save(self, lateness):
        statistic, low, high = self.settings
        self.values.append(min(lateness, 1.5))
        self.kept_count = min(max(12 * (high - statistic(self.values)) / (high - low), 1), 12)


class Aimd(WithoutStart):
    def record_save(self, lateness):
        count = self.kept_count
        self.kept_count = max(count * 0.7, 1) if lateness > 0.5 else min(count + 1, 12)


class RandomBatches(UpdateShedder):
    def __init__(self):
        super().__init__()
        self.seed = random.random()

    def keeps_batch(self, batch_step):
        return super().keeps_batch(random.Random(f"{self.seed}:{batch_step}").randrange(12))


class PowersOfTwo(UpdateShedder):
    def keeps_batch(self, batch_step):
        count = min(self.kept_count, self._step_limit)
        return batch_step % 2 ** min(round(np.log2(12 / count)), 3) == 0


def disable_renewal():
    publisher.ForecastPublisher.get_renewal_time = lambda self: np.inf
    publisher.RENEWAL_LEAD = 0.0
    return UpdateShedder()


def disable_admission():
    admission.FLAP_WINDOW_STEPS = -1
    return UpdateShedder()


def always_forecast():
    shedding.EXPIRY_LATENESS = np.inf
    return UpdateShedder()


def disable_reserve():
    shedding.MAX_RESERVE_COUNT = 0
    return UpdateShedder()


def disable_posts():
    COSTS_MS.update(post=0, features=0)
    return UpdateShedder()


def defer_posts(max_delay_s, probe_count=1, limit_s=0.025):
    """A post whose thread wakes up late sleeps for a random time, up to probe_count times."""

    def ingest_readings(self, delay_s):
        for end in itertools.count(-START_WALL_TIME % 60, 60):
            yield (wake_time := end + delay_s)
            for _ in range(probe_count):
                if self._simulator.time > wake_time + limit_s:
                    wake_time = self._simulator.time + random.uniform(0, max_delay_s / probe_count)
                    yield wake_time
                else:
                    break
            yield Work((COSTS_MS["post"] + COSTS_MS["features"]) / 1e3)
            self.engine.history.add_readings(select_readings(self._readings, end - 60, end))

    Worker.ingest_readings = ingest_readings
    return UpdateShedder()


def run_variant(expression, cores):
    random.seed(0)
    eval(expression)  # its patches apply from the start
    simulator, scale = OverloadSimulator(SITE_COUNT), SITE_COUNT / 400
    for worker in simulator.workers.values():
        worker.engine.shedder = eval(expression)
    simulator.run_phase(6, [10])
    simulator.run_phase(6, [cores * scale])
    figures = np.array(simulator.run_phase(60, [cores * scale]))
    updates, neighbors, _, forecasts = figures.mean(axis=0)
    gradients = np.average(figures[:, 2], weights=figures[:, 0] + 1e-9)
    shares = (updates, figures[:, 0].min(), neighbors, gradients, figures[:, 2].min())
    return "{:3.0f}/{:3.0f} {:5.1f} {:3.0f}/{:3.0f}".format(*100 * np.array(shares)) + (
        f" {forecasts:2.0f}"
    )


if __name__ == "__main__":
    print("updates mean/min, neighbors, gradients mean/min in %; forecasts per minute", FREE_CORES)
    with ProcessPoolExecutor(4, max_tasks_per_child=1) as pool:
        for variant in sys.argv[1:]:
            cells = pool.map(run_variant, [variant] * len(FREE_CORES), FREE_CORES)
            print(f"{variant:46}", " | ".join(cells), flush=True)
