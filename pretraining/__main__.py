"""python -m pretraining collect SOURCES CORPUS, then python -m pretraining train CORPUS OUTPUT"""

import os
from pathlib import Path
from typing import Any

import click

from pretraining.networks import read_corpus, write_corpus
from pretraining.peers import Peers
from pretraining.reliability.training import ReliabilityOptions, train_reliability
from pretraining.sources import load_networks
from pretraining.tasks import build_tasks
from pretraining.training import TrainingOptions, train_weights


@click.group()
def main() -> None:
    """Pretrain the split network on public data."""


@main.command("collect")
@click.argument("sources", type=click.Path(exists=True, file_okay=False, path_type=Path))
@click.argument("corpus", type=click.Path(dir_okay=False, path_type=Path))
def collect_corpus(sources: Path, corpus: Path) -> None:
    """Write the networks of the repositories in the directory SOURCES to the file CORPUS."""
    write_corpus(corpus, load_networks(sources))


@main.command("train", context_settings={"show_default": True})
@click.argument("corpus", type=click.Path(exists=True, dir_okay=False, path_type=Path))
@click.argument("output", type=click.Path(file_okay=False, path_type=Path))
@click.option("--steps", "step_count", default=18_000)
@click.option("--learning-rate", default=3e-3)
@click.option("--trunk-width", default=128)
@click.option("--frozen-width", default=96)
@click.option("--online-width", default=48)
@click.option("--processes", "process_count", default=len(os.sched_getaffinity(0)))
@click.option("--hosts", default="localhost", help="All machines of the run, separated by commas.")
@click.option("--host-index", default=0, help="This machine's index in --hosts.")
@click.option("--port", default=7400, help="Of the first machine; each next one adds 1.")
@click.option("--seed", default=0)
@click.option(
    "--initial",
    "initial_directory",
    type=click.Path(exists=True, file_okay=False, path_type=Path),
    help="A directory of weights to fine-tune.",
)
@click.option("--batches", "batch_count", default=1, help="Per update and process.")
def train_network(
    corpus: Path, output: Path, hosts: str, host_index: int, port: int, **options: Any
) -> None:
    """Write joint.npz and local.npz to the directory OUTPUT, at every report and at the end.

    With several machines, run the same command on each, in a network that you trust.
    """
    output.mkdir(parents=True, exist_ok=True)
    tasks = build_tasks(read_corpus(corpus), options["process_count"])
    with Peers(hosts.split(","), host_index, port) as peers:
        train_weights(tasks, TrainingOptions(**options), peers, output)


@main.command("train-reliability", context_settings={"show_default": True})
@click.argument("corpus", type=click.Path(exists=True, dir_okay=False, path_type=Path))
@click.argument("output", type=click.Path(dir_okay=False, path_type=Path))
@click.option("--steps", "step_count", default=20_000)
@click.option("--learning-rate", default=6e-3)
@click.option("--processes", "process_count", default=len(os.sched_getaffinity(0)))
@click.option("--seed", default=0)
@click.option(
    "--initial",
    "initial_path",
    type=click.Path(exists=True, dir_okay=False, path_type=Path),
    help="A file of weights to fine-tune.",
)
def train_reliability_network(corpus: Path, output: Path, **options: Any) -> None:
    """Write the weights of the reliability network to the file OUTPUT."""
    tasks = build_tasks(read_corpus(corpus), options["process_count"])
    train_reliability(tasks, ReliabilityOptions(**options), output)


if __name__ == "__main__":
    main()
