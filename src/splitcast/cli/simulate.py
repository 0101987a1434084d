"""`simulate`."""

import os
from collections import Counter
from concurrent.futures import ProcessPoolExecutor

import click
from rich.console import Console
from rich.progress import track

from splitcast.simulation.replicas.schedule import ReplicaSchedule, generate_replica_schedule
from splitcast.simulation.replicas.simulator import ReplicaOutcome, run_replica_schedule
from splitcast.simulation.schedule import Schedule, generate_schedule
from splitcast.simulation.simulator import Outcome, run_schedule

MAX_SITE_COUNT = 2000


@click.command(context_settings={"show_default": True})
@click.option("--schedules", type=click.IntRange(1, 10**6), default=100, help="Number of runs.")
@click.option("--seed", type=int, default=0, help="Seed of the first schedule; the rest count up.")
@click.option(
    "--sites",
    type=click.IntRange(1, MAX_SITE_COUNT),
    show_default="2 to 6, by seed",
    help="Sites per schedule.",
)
@click.option(
    "--workers",
    type=click.IntRange(min=1),
    show_default="one per core",
    help="Number of processes.",
)
@click.option("--digest-model", is_flag=True, help="Replace the model by a hash of its inputs.")
@click.option("--replicas", is_flag=True, help="Simulate the replicas of one site instead.")
@click.option("--show-faults", is_flag=True, help="Print the faults of each schedule.")
def run_simulation(
    schedules: int,
    seed: int,
    sites: int | None,
    workers: int | None,
    digest_model: bool,
    replicas: bool,
    show_faults: bool,
) -> None:
    """Check the promises under seeded faults, in simulated time. Exits with 1 on a violation."""
    generated = [
        generate_replica_schedule(each)
        if replicas
        else generate_schedule(each, sites, digest_model)
        for each in range(seed, seed + schedules)
    ]
    counts = Counter(schedules=schedules, violations=0)
    console = Console(stderr=True)
    with ProcessPoolExecutor(min(workers or len(os.sched_getaffinity(0)), schedules)) as executor:
        results = zip(generated, executor.map(_run_with_seed_note, generated), strict=True)
        for schedule, outcome in track(results, "Simulating", schedules, console=console):
            counts.update(outcome.counts)
            for fault in schedule.faults if show_faults else ():
                click.echo(f"seed {schedule.seed}: {fault}")
            if outcome.violation:
                counts["violations"] += 1
                click.echo(f"seed {schedule.seed}: {outcome.violation}")
    for name, count in counts.items():
        click.echo(f"{name.replace('_', ' ')}: {count:,}")
    if counts["violations"]:
        raise SystemExit(1)


def _run_with_seed_note(schedule: Schedule | ReplicaSchedule) -> Outcome | ReplicaOutcome:
    try:
        if isinstance(schedule, ReplicaSchedule):
            return run_replica_schedule(schedule)
        return run_schedule(schedule)
    except Exception as error:
        error.add_note(f"schedule seed: {schedule.seed}")
        raise
