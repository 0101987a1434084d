"""The mixture of networks and quantities from which episodes are drawn."""

import multiprocessing

from pretraining.motorway import simulate_motorways
from pretraining.networks import RoadNetwork
from splitcast.schema.quantities import Quantity

SHARES: tuple[tuple[str, Quantity, float], ...] = (
    ("PEMS03", "flow", 0.15),
    ("PEMS07", "flow", 0.21),
    ("Portland", "flow", 0.06),
    ("Aarhus", "flow", 0.03),
    ("Melbourne", "flow", 0.02),
    ("PEMS-BAY", "speed", 0.23),
    ("Seattle", "speed", 0.08),
    ("Portland", "speed", 0.04),
    ("Guangzhou", "speed", 0.03),
    ("Aarhus", "speed", 0.015),
    ("Portland", "occupancy", 0.015),
)
SIMULATION_COUNT = 16
SIMULATED_SHARES: tuple[tuple[Quantity, float], ...] = (("flow", 0.04), ("speed", 0.08))

Task = tuple[RoadNetwork, Quantity, float]  # the last is its sampling weight


def build_tasks(networks: dict[str, RoadNetwork], process_count: int) -> list[Task]:
    tasks = [(networks[name], target, share) for name, target, share in SHARES]
    with multiprocessing.get_context("fork").Pool(process_count) as workers:
        simulations = workers.map(simulate_motorways, range(SIMULATION_COUNT))
    for target, share in SIMULATED_SHARES:
        tasks += [(motorways, target, share / SIMULATION_COUNT) for motorways in simulations]
    return tasks
