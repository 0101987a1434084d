"""Checks that sites make progress: P8 during faults, and full recovery after them."""

import math
from collections.abc import Collection

from splitcast.engine.checkpoint import Provenance
from splitcast.settings.site_configuration import DEFAULT_PEER_BUDGET
from splitcast.simulation.schedule import CLOCK_KINDS, FaultKind, Schedule
from splitcast.simulation.site import SimulatedSite

START_TIMEOUT_S = 5.0
REJOIN_TIMEOUT_S = 10.0
# A bad clock is distrusted for 15 s more, and then so may be the sites that jump to follow it.
CLOCK_REJOIN_TIMEOUT_S = 40.0
MAX_UPDATE_GAP_STEPS = 1.1
OWN_FAULT_MARGIN_STEPS = 2
SHEDDING_MARGIN_STEPS = 12
STALLING_KINDS = (
    FaultKind.PAUSE,
    FaultKind.SLOW_DISK,
    FaultKind.FULL_DISK,
    FaultKind.CLOCK_RATE,
    FaultKind.OVERLOAD,
)


def get_rejoin_time(schedule: Schedule) -> float:
    """Return the time from which the region must behave as if no fault had occurred."""
    timeout_s = CLOCK_REJOIN_TIMEOUT_S if schedule.select_faults(*CLOCK_KINDS) else REJOIN_TIMEOUT_S
    return schedule.fault_end + timeout_s


def get_training_window(schedule: Schedule, sites: Collection[SimulatedSite]) -> float:
    """Return the seconds within which each edge must apply a gradient in each direction."""
    max_degree = max(len(site.neighbor_ids) for site in sites)
    return max(3.0, 20_000 * max_degree / schedule.budget_bytes_per_s)


def is_waiting_for_neighbor(site: SimulatedSite) -> bool:
    return site.host.saved_state.provenance in (Provenance.LOST, Provenance.RESTORED)


def check_progress(site: SimulatedSite) -> None:
    """A running site with a healthy host saves an update in every slot, whatever others do."""
    if site.engine is None or is_waiting_for_neighbor(site):
        return
    period_s = site.engine.parameters.step_period_s
    begun = [fault for fault in site.host.faults if fault.start <= site.time]
    fault_end = max((item.end for item in begun if item.kind in STALLING_KINDS), default=-math.inf)
    jump_times = [item.start for item in begun if item.kind is FaultKind.MONOTONIC_JUMP]
    late_time = max([fault_end, *jump_times])  # to the site, such a jump is a pause
    may_shed = site.shed_time <= late_time + SHEDDING_MARGIN_STEPS * period_s
    site.steps.require(may_shed, "P8", f"shed an update at {site.shed_time:.2f} s")
    if site.time < fault_end + OWN_FAULT_MARGIN_STEPS * period_s:
        return
    if site.save_time > site.start_time or site.time > site.start_time + START_TIMEOUT_S:
        gap_s = site.time - site.save_time
        site.steps.require(
            gap_s <= MAX_UPDATE_GAP_STEPS * period_s, "P8", f"saved no step for {gap_s:.2f} s"
        )


def find_recovery_problem(site: SimulatedSite, schedule: Schedule, start_time: float) -> str | None:
    """Describe how `site` has differed from a healthy site since `start_time`."""
    if site.request_forecast() is None:
        return "does not serve"
    # A reduced budget need not fit a live embedding for every neighbor in every step.
    has_full_budget = schedule.budget_bytes_per_s >= DEFAULT_PEER_BUDGET
    if has_full_budget and site.neighbor_ids and site.degraded_time >= start_time:
        return f"was not joint at {site.degraded_time:.2f} s"
    times = site.steps.gradient_times
    idle_ids = [key for key in site.neighbor_ids if times.get(key, 0.0) <= start_time]
    return f"applied no gradient from {idle_ids}" if idle_ids else None
