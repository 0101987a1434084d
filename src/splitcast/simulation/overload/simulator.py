"""Runs a region whose sites share processors, and measures what overload costs it.

Links are perfect and instant here. The fault simulator checks the promises under shedding.
"""

import heapq
import itertools
import math
import random
from collections.abc import Sequence
from operator import attrgetter
from typing import NamedTuple

from splitcast.engine.checkpoint import SavedState
from splitcast.engine.engine import Engine, EngineOptions
from splitcast.history.history import History
from splitcast.protocol.codec import FrameDecoder, FrameEncoder
from splitcast.protocol.messages import Frame, Hello
from splitcast.region.manifest import Manifest
from splitcast.schema.instant import Instant
from splitcast.schema.readings import ReadingBlock
from splitcast.simulation.overload.costs import COSTS_MS, DISK_WAIT_S, CountedModel
from splitcast.simulation.overload.processor import Processor, Task, Work
from splitcast.simulation.region import PARAMETERS, START_WALL_TIME, build_region, select_readings
from splitcast.simulation.schedule import Schedule

POST_SPREAD_S = 2.0  # within which the feed posts to every site, from the start of an interval


class SiteFigures(NamedTuple):
    update_share: float  # of the slots
    neighbor_share: float  # in the served forecast, averaged over time
    gradient_share: float  # of one per update and neighbor
    forecast_count: int  # computed by the model


def _read_clocks(time: float) -> Instant:
    return Instant(time, START_WALL_TIME + time)


class SimulatedWorker:
    """Owns one site's engine and inbox, and is charged the CPU time of its model calls."""

    def __init__(
        self, simulator: "OverloadSimulator", manifest: Manifest, site_id: str, block: ReadingBlock
    ) -> None:
        self._simulator, self._readings = simulator, block
        history = History(manifest.parameters, manifest.sites[site_id].detectors, manifest.links)
        history.add_readings(select_readings(block, -3600, 0))
        options = EngineOptions(model_type=CountedModel)
        self.engine = Engine(manifest, site_id, history, options, SavedState(), 1, _read_clocks(0))
        assert isinstance(self.engine.model, CountedModel)
        self._calls = self.engine.model.calls
        self._charged_s, period_s = 0.0, manifest.parameters.step_period_s
        self._codecs = {
            key: (FrameEncoder(period_s), FrameDecoder(period_s, Hello(0, 1, 1)))
            for key in self.engine.neighbors
        }
        self.inbox: list[tuple[str, Frame, Instant]] = []
        self._neighbor_time_s = self._served_time = self._expiry_time = self._used_count = 0.0

    def run_steps(self) -> Task:
        engine, simulator = self.engine, self._simulator
        while True:
            if (step_time := engine.get_next_step_time()) > simulator.time:
                yield step_time
            yield self._charge_calls("receive")
            for neighbor_id, frame, arrival in self.inbox:
                engine.exchange.receive_frame(neighbor_id, frame, arrival)
            self.inbox.clear()
            if engine.run_steps(_read_clocks(simulator.time)):
                yield self._charge_calls("step", "commit")
                yield simulator.time + DISK_WAIT_S
                engine.confirm_steps(_read_clocks(simulator.time))
            yield self._charge_calls("send") if engine.exchange.unsent_costs else Work(0.0)
            now = _read_clocks(simulator.time)
            frames = engine.exchange.take_frames(list(engine.exchange.unsent_costs), now)
            for neighbor_id, sent in frames.items():
                encoder, decoder = self._codecs[neighbor_id]
                [frame] = decoder.decode_frames(encoder.encode_frame(sent))
                simulator.workers[neighbor_id].inbox.append((engine.site_id, frame, now))
            engine.publish_step()
            if forecast := engine.publisher.get_forecast(now.monotonic, now.wall):
                engine.publisher.get_fallback_forecast()
                expiry_time = engine.publisher.get_expiry_time()
                yield self._charge_calls()
                self._count_served_time()
                self._used_count, self._expiry_time = len(forecast.neighbor_steps), expiry_time

    def ingest_readings(self, delay_s: float) -> Task:
        interval_s = PARAMETERS.interval_s
        for end in itertools.count(-START_WALL_TIME % interval_s, interval_s):
            yield end + delay_s
            yield Work((COSTS_MS["post"] + COSTS_MS["features"]) / 1e3)
            self.engine.history.add_readings(select_readings(self._readings, end - interval_s, end))

    def count_totals(self) -> tuple[int, float, int, int]:
        """Return the updates, neighbor-seconds served, gradients and forecasts since the start."""
        self._count_served_time()
        checkpoint = self.engine.checkpoint
        gradient_count = sum(checkpoint.gradient_counts.values())
        return (
            checkpoint.update_count,
            self._neighbor_time_s,
            gradient_count,
            self._calls["forecast"],
        )

    def _count_served_time(self) -> None:
        time = self._simulator.time
        valid_s = max(min(time, self._expiry_time) - self._served_time, 0.0)
        self._neighbor_time_s += self._used_count * valid_s
        self._served_time = time

    def _charge_calls(self, *names: str) -> Work:
        """Return the work of `names`, and of the model's calls since the last charge."""
        self._calls.update(names)
        total_s = sum(COSTS_MS[name] * count for name, count in self._calls.items()) / 1e3
        work, self._charged_s = Work(total_s - self._charged_s), total_s
        return work


class OverloadSimulator:
    """Owns the simulated time, the processors and the workers that share them."""

    def __init__(self, site_count: int, machine_count: int = 1, uneven: bool = False) -> None:
        """Sites are assigned to the machines in turn, so that neighbors are on different ones."""
        self.time = 0.0
        self._processors = [Processor(math.inf) for _ in range(machine_count)]
        self._sleeping: list[tuple[float, int, Task]] = []
        self._sequence_numbers = itertools.count()
        self._task_processors: dict[Task, Processor] = {}
        self.workers: dict[str, SimulatedWorker] = {}
        generator = random.Random(0)
        region = build_region(Schedule(0, site_count, uneven=uneven))
        for index, (site_id, (manifest, readings)) in enumerate(region.items()):
            worker = self.workers[site_id] = SimulatedWorker(self, manifest, site_id, readings)
            delay_s = generator.uniform(0, POST_SPREAD_S)
            for task in (worker.run_steps(), worker.ingest_readings(delay_s)):
                self._task_processors[task] = self._processors[index % machine_count]
                self._add_sleeper(0.0, task)

    def run_phase(self, duration_s: float, free_cores: Sequence[float]) -> list[SiteFigures]:
        """`free_cores` is what serving leaves on each machine. Return the figures of each site."""
        for processor, cores in zip(self._processors, free_cores, strict=True):
            processor.free_cores = cores
        starts = [worker.count_totals() for worker in self.workers.values()]
        self._run_until(self.time + duration_s)
        figures = []
        for worker, start in zip(self.workers.values(), starts, strict=True):
            updates, neighbor_time_s, gradients, forecasts = (
                last - first for first, last in zip(start, worker.count_totals(), strict=True)
            )
            degree = len(worker.engine.neighbors)
            figures.append(
                SiteFigures(
                    updates * PARAMETERS.step_period_s / duration_s,
                    neighbor_time_s / (degree * duration_s),
                    gradients / (degree * max(updates, 1)),
                    int(forecasts),
                )
            )
        return figures

    def _run_until(self, end_time: float) -> None:
        while True:
            processor = min(self._processors, key=attrgetter("event_time"))
            wake_time = self._sleeping[0][0] if self._sleeping else math.inf
            self.time = min(processor.event_time, wake_time, end_time)
            if self.time == processor.event_time:
                if sleeper := processor.run_event():
                    self._add_sleeper(*sleeper)
            elif self.time == wake_time:
                task = heapq.heappop(self._sleeping)[2]
                self._task_processors[task].wake_task(self.time, task)
            else:
                return

    def _add_sleeper(self, wake_time: float, task: Task) -> None:
        entry = (max(wake_time, self.time), next(self._sequence_numbers), task)
        heapq.heappush(self._sleeping, entry)
