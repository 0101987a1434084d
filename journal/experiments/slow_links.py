"""Neighbor use and applied gradients on slow links, per step period, in the fault simulator."""

from splitcast.simulation.schedule import Fault, FaultKind, Schedule
from splitcast.simulation.simulator import Simulator

SITE_COUNT, START_S, END_S = 12, 15, 45

for period_s in (0.5, 1.0):
    for delay_s in (0.05, 0.15, 0.3, 0.6):
        # Only every other site has the fault, since those of an edge's two ends would add up.
        faults = (Fault(FaultKind.DELAY, tuple(range(0, SITE_COUNT, 2)), 0, END_S, delay_s),)
        simulator = Simulator(
            Schedule(0, SITE_COUNT, faults, step_period_s=period_s, digest_model=True)
        )
        sites, used_count = simulator.sites.values(), 0
        simulator.run_until(START_S)
        first_count = sum(site.counts["gradients"] for site in sites)
        for index in range(10 * (END_S - START_S)):
            simulator.run_until(START_S + index / 10)
            used_count += sum(len(site.request_forecast().neighbor_steps) for site in sites)
        edge_time_s = sum(len(site.neighbor_ids) for site in sites) * (END_S - START_S)
        gradient_count = sum(site.counts["gradients"] for site in sites) - first_count
        print(
            f"{period_s} s steps, delay {delay_s} s: neighbors {used_count / edge_time_s / 10:.1%},"
            f" gradients {gradient_count * period_s / edge_time_s:.1%}"
        )
