"""python -m pretraining ASTGNN/data transdim/datasets OUTPUT.npz"""

from pathlib import Path
from typing import Any

import click
import numpy as np

from pretraining.motorway import simulate_motorways
from pretraining.networks import load_networks
from pretraining.training import Task, TrainingOptions, train_weights

SIMULATION_COUNT = 3
SHARES = (
    ("PEMS03", "flow", 0.25),
    ("PEMS07", "flow", 0.3),
    ("Portland", "flow", 0.07),
    ("Portland", "speed", 0.03),
    ("Portland", "occupancy", 0.02),
    ("Seattle", "speed", 0.13),
    ("Guangzhou", "speed", 0.06),
)
SIMULATED_SHARES = (("flow", 0.08), ("speed", 0.06))


@click.command()
@click.argument("astgnn", type=click.Path(exists=True, path_type=Path))
@click.argument("transdim", type=click.Path(exists=True, path_type=Path))
@click.argument("output", type=click.Path(path_type=Path))
@click.option("--joint/--local", "is_joint", default=True, help="--local trains the control.")
@click.option("--steps", "step_count", default=15_000, show_default=True)
@click.option("--processes", "process_count", default=6, show_default=True)
@click.option("--learning-rate", default=4e-3, show_default=True)
@click.option("--frozen-width", default=96, show_default=True)
@click.option("--online-width", default=48, show_default=True)
@click.option("--seed", default=0, show_default=True)
def main(astgnn: Path, transdim: Path, output: Path, **options: Any) -> None:
    """Pretrain the split network and write its weights to OUTPUT."""
    networks = load_networks(astgnn, transdim)
    tasks: list[Task] = [(networks[name], target, share) for name, target, share in SHARES]
    for motorways in map(simulate_motorways, range(SIMULATION_COUNT)):
        tasks += [
            (motorways, target, share / SIMULATION_COUNT) for target, share in SIMULATED_SHARES
        ]
    np.savez(output, **train_weights(tasks, TrainingOptions(**options)))


if __name__ == "__main__":
    main()
