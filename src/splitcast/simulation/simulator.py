"""A deterministic discrete-event simulation of a region: the same schedule gives the same bits."""

import heapq
import itertools
import random
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, replace
from functools import partial

from splitcast.simulation import liveness_checks
from splitcast.simulation.host import Host
from splitcast.simulation.network import SimulatedNetwork
from splitcast.simulation.region import PARAMETERS, START_WALL_TIME, build_region
from splitcast.simulation.schedule import (
    REPEAT_KINDS,
    RESTART_KINDS,
    CrashPoint,
    Fault,
    FaultKind,
    Schedule,
)
from splitcast.simulation.site import SimulatedSite
from splitcast.simulation.violations import ViolationError

MAX_REQUEST_GAP_S = 0.8
TAG_CORRUPTING_KINDS = (FaultKind.ABSURD_STEPS, FaultKind.WRONG_SIZES)

Task = Iterator[float]  # a coroutine that yields sleep times in seconds


@dataclass(frozen=True)
class Outcome:
    violation: str | None
    counts: Counter[str]


class Simulator:
    """Owns the event queue, the network and the sites of one schedule."""

    def __init__(self, schedule: Schedule) -> None:
        self.schedule = schedule
        self._generator = random.Random(f"{schedule.seed}:tasks")
        self._sequence_numbers = itertools.count()
        self._events: list[tuple[float, int, SimulatedSite, Task, bool]] = []
        self._sleeping_trainers: dict[SimulatedSite, tuple[int, Task]] = {}
        self._cancelled_numbers: set[int] = set()
        self.network, self.sites = _create_sites(schedule)
        for site in self.sites.values():
            self._add_task(0.0, site, self._feed_readings(site))
            self._add_task(0.0, site, site.start_process(FaultKind.CRASH))
            self._add_task(0.0, site, self._request_forecasts(site))
            site.transport.on_wake = partial(self._wake_trainer, site)
            for fault in site.host.faults:
                if fault.kind in RESTART_KINDS:
                    self._add_task(fault.start, site, self._restart_site(site, fault), False)

    @property
    def time(self) -> float:
        return self.network.time

    def run_until(self, end_time: float) -> None:
        """Raise ViolationError at the first failed check."""
        while min(self._events[0][0], self.network.get_next_time()) <= end_time:
            if self.network.get_next_time() < self._events[0][0]:
                self.network.run_next_event()
                continue
            self.network.time, number, site, task, is_pausable = heapq.heappop(self._events)
            if number in self._cancelled_numbers:
                self._cancelled_numbers.remove(number)
                continue
            if self._sleeping_trainers.get(site, (None,))[0] == number:
                del self._sleeping_trainers[site]
            if is_pausable and (pause := site.host.find_fault(FaultKind.PAUSE, self.time)):
                # The threads of a resumed process run in any order.
                self._add_task(pause.end + self._generator.uniform(0, 1e-3), site, task)
                continue
            site.time = self.time
            site.is_polling = False
            if (sleep_s := next(task, None)) is not None:
                number = self._add_task(self.time + sleep_s, site, task, is_pausable)
                if site.is_polling:
                    self._sleeping_trainers[site] = (number, task)
        self.network.time = end_time
        for site in self.sites.values():
            site.time = end_time

    def run_to_completion(self) -> None:
        """Run until the faults have ended and every site has been healthy for a whole window."""
        sites = list(self.sites.values())
        self.run_until(self.schedule.fault_end + 0.01)
        if all(map(liveness_checks.is_waiting_for_neighbor, sites)):
            sites[0].force_recovery()
            self._add_task(self.time, sites[0], sites[0].start_process(FaultKind.CRASH))
        window_s = liveness_checks.get_training_window(self.schedule, sites)
        self.run_until(self.time + window_s)
        while violation := self._find_recovery_violation(self.time - window_s):
            if self.time - window_s >= liveness_checks.get_rejoin_time(self.schedule):
                raise violation
            self.run_until(self.time + 1.0)

    def _find_recovery_violation(self, start_time: float) -> ViolationError | None:
        for site_id, site in self.sites.items():
            if problem := liveness_checks.find_recovery_problem(site, self.schedule, start_time):
                return ViolationError("liveness", site_id, problem)
        return None

    def _add_task(
        self, time: float, site: SimulatedSite, task: Task, is_pausable: bool = True
    ) -> int:
        number = next(self._sequence_numbers)
        heapq.heappush(self._events, (time, number, site, task, is_pausable))
        return number

    def _wake_trainer(self, site: SimulatedSite) -> None:
        if sleeping := self._sleeping_trainers.pop(site, None):
            self._cancelled_numbers.add(sleeping[0])
            self._add_task(self.time, site, sleeping[1])

    def _feed_readings(self, site: SimulatedSite) -> Task:
        while True:
            site.feed_readings()
            elapsed_s = (START_WALL_TIME + self.time) % PARAMETERS.interval_s
            yield PARAMETERS.interval_s - elapsed_s + self._generator.uniform(0.01, 3.0)

    def _request_forecasts(self, site: SimulatedSite) -> Task:
        while True:
            site.request_forecast()
            liveness_checks.check_progress(site)
            yield self._generator.uniform(0, MAX_REQUEST_GAP_S)

    def _restart_site(self, site: SimulatedSite, fault: Fault) -> Task:
        site.crash_point = fault.crash_point
        if fault.crash_point is CrashPoint.IMMEDIATELY:
            site.crash_process()
        yield fault.end - fault.start
        self._add_task(self.time, site, site.start_process(fault.kind))


def run_schedule(schedule: Schedule) -> Outcome:
    """Run `schedule`, and again without its duplicates and replays to compare the weights."""
    simulator = Simulator(schedule)
    violation = None
    try:
        simulator.run_to_completion()
        if schedule.select_faults(*REPEAT_KINDS):
            _check_without_copies(simulator)
    except ViolationError as error:
        violation = f"{error} (at {simulator.time:.3f} s)"
    counts = Counter(faults=len(schedule.faults))
    for site in simulator.sites.values():
        counts.update(site.counts, **site.rollbacks.counts)
    return Outcome(violation, counts)


def _check_without_copies(simulator: Simulator) -> None:
    faults = tuple(
        replace(fault, site_indices=()) if fault.kind in REPEAT_KINDS else fault
        for fault in simulator.schedule.faults
    )
    control = Simulator(replace(simulator.schedule, faults=faults))
    control.run_to_completion()
    for site_id, site in simulator.sites.items():
        is_identical = site.steps.saved_steps == control.sites[site_id].steps.saved_steps
        site.steps.require(is_identical, "P2", "has other weights without duplicates and replays")


def _create_sites(schedule: Schedule) -> tuple[SimulatedNetwork, dict[str, SimulatedSite]]:
    region = build_region(schedule)
    faults = defaultdict(list)
    for fault in schedule.faults:
        for index in fault.site_indices:
            faults[index].append(fault)
    hosts = {
        site_id: Host(faults[index], random.Random(f"{schedule.seed}:host:{site_id}"))
        for index, site_id in enumerate(region)
    }
    network = SimulatedNetwork(schedule, hosts)
    sites = {
        site_id: SimulatedSite(site_id, manifest, readings, schedule, hosts[site_id], network)
        for site_id, (manifest, readings) in region.items()
    }
    for site in sites.values():
        site.rollbacks.neighbors = {key: sites[key].rollbacks for key in site.neighbor_ids}
        site.transport.neighbors = {key: sites[key].transport for key in site.neighbor_ids}
        if not any(fault.kind in TAG_CORRUPTING_KINDS for fault in site.host.faults):
            for neighbor_id in site.neighbor_ids:
                sites[neighbor_id].steps.neighbors[site.site_id] = site.steps
    return network, sites
