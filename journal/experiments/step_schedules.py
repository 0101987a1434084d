"""Compare three step schedules on 400 sites while the central site is paused for 60 s.

The two blocking schedules are timing models with no cost beyond their waits. The clock schedule is
the production engine in the simulator. Usage: python journal/experiments/step_schedules.py
"""

import numpy as np

from splitcast.simulation.schedule import Fault, FaultKind, Schedule
from splitcast.simulation.simulator import Simulator

SITE_COUNT, PAUSED_INDEX = 400, 210
PERIOD_S, LATENCY_S, STEP_DURATION_S = 0.5, 0.05, 0.01
PAUSE_START, PAUSE_END, END = 10.0, 70.0, 81.0
REPORT_TIMES = (0, 2, 5, 10, 15, 20, 30, 60, 62, 70)  # relative to PAUSE_START


def simulate_blocking(neighbors, max_staleness):
    """Step k starts once each neighbor's step k - 1 - max_staleness has arrived."""
    starts = [np.random.default_rng(0).uniform(0, PERIOD_S, SITE_COUNT)]
    while starts[-1].min() < END:
        ready = starts[-1] + PERIOD_S
        if len(starts) > max_staleness:
            arrivals = starts[-1 - max_staleness] + STEP_DURATION_S + LATENCY_S
            ready = np.maximum(ready, [arrivals[indices].max() for indices in neighbors])
        if PAUSE_START <= ready[PAUSED_INDEX] < PAUSE_END:
            ready[PAUSED_INDEX] = PAUSE_END
        starts.append(ready)
    return list(np.array(starts).T)


def count_updates(update_times, start, end):
    counts = [np.count_nonzero((start < times) & (times <= end)) for times in update_times]
    return np.delete(counts, PAUSED_INDEX)


def print_row(name, update_times):
    cells = []
    for time in REPORT_TIMES:
        counts = count_updates(update_times, PAUSE_START + time - 1, PAUSE_START + time)
        cells.append(f"{np.count_nonzero(counts == 0)} / {counts.sum()}")
    rates = count_updates(update_times, PAUSE_START, PAUSE_END) / (PAUSE_END - PAUSE_START)
    print(f"| {name} | {' | '.join(cells)} | {rates.sum():.0f} | {rates.min():.2f} |", flush=True)


def main():
    pause = Fault(FaultKind.PAUSE, (PAUSED_INDEX,), PAUSE_START, PAUSE_END)
    simulator = Simulator(Schedule(0, SITE_COUNT, (pause,), latency_s=LATENCY_S, digest_model=True))
    indices = {site_id: index for index, site_id in enumerate(simulator.sites)}
    sites = simulator.sites.values()
    neighbors = [[indices[key] for key in site.neighbor_ids] for site in sites]
    print("Cells: stalled sites / updates in the second before", REPORT_TIMES)
    print_row("Strict lockstep", simulate_blocking(neighbors, 0))
    print_row("Blocking, staleness 3", simulate_blocking(neighbors, 3))
    simulator.run_until(END)
    times = [np.array([step.time for step in site.steps.saved_steps.values()]) for site in sites]
    print_row("Clock", times)


if __name__ == "__main__":
    main()
