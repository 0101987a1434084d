"""Run a small fed region under load, and print its largest site's memory and disk use over time."""

import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from os import sched_getaffinity
from pathlib import Path

import click

from benchmarks.reference_load.deployment import create_region, run_splitcast, wait_until_joint
from benchmarks.reference_load.sampling import list_processes
from splitcast.cluster.inventory import read_inventory

REQUESTS_PER_SITE_S = 50


@click.command(help=__doc__, context_settings={"show_default": True})
@click.option("--sites", "site_count", default=9)
@click.option("--minutes", default=60)
@click.option("--base-port", default=23500)
def main(site_count, minutes, base_port):
    cpus = sorted(sched_getaffinity(0))
    with ExitStack() as stack:
        root = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        directory, log_path = root / "region", root / "commands.log"
        create_region(directory, ["--sites", site_count, "--base-port", base_port], cpus, log_path)
        arguments = ["cluster", "up", directory, "--no-restart"]
        wait_until_joint(
            directory, stack.enter_context(run_splitcast(arguments, cpus, log_path)), log_path
        )
        stack.enter_context(run_splitcast(["feed", directory], cpus, log_path))
        command = [sys.executable, "-m", "benchmarks.load_generator", directory, root / "record"]
        command += [f"--rate={REQUESTS_PER_SITE_S * site_count}", f"--duration={60 * minutes}"]
        stack.enter_context(subprocess.Popen([*command, f"--connections={10 * site_count}"]))
        sites = read_inventory(directory)
        for minute in range(1, minutes + 1):
            time.sleep(60)
            memory_maps = [
                [item for process in list_processes(site) for item in process.memory_maps()]
                for site in sites
            ]
            line = f"minute={minute}"
            # PSS also moves with the page cache, and with other processes that share the libraries.
            for field in ("pss", "anonymous"):
                size = max(sum(getattr(item, field) for item in items) for items in memory_maps)
                line += f" {field}_mb={size / 1e6:.2f}"
            for store in ("checkpoints", "readings"):
                paths = directory.glob(f"sites/*/state/{store}/data.mdb")
                line += f" {store}_mb={max(path.stat().st_size for path in paths) / 1e6:.2f}"
            print(line, flush=True)


if __name__ == "__main__":
    main()
