"""`splitcast cluster`: run the sites of a region directory."""

import logging
import os
import re
import signal
from pathlib import Path

import click

from splitcast.cli.options import directory_argument
from splitcast.cli.servers_option import servers_option
from splitcast.cluster.inventory import build_inventory, encode_inventory
from splitcast.cluster.process_title import SERVER_COUNT_VARIABLE
from splitcast.cluster.supervisor import Supervisor
from splitcast.system.logs import BackgroundHandler


def parse_cpu_list(text: str) -> list[int]:
    if not re.fullmatch(r"\d+(-\d+)?(,\d+(-\d+)?)*", text):
        raise ValueError(f"{text!r} is not a CPU list such as 0-3,8")
    cpu_count = os.cpu_count() or 1
    cpus: list[int] = []
    for first, last in re.findall(r"(\d+)(?:-(\d+))?", text):
        if not int(first) <= int(last or first) < cpu_count:
            raise ValueError(f"{text!r} must have ascending ranges within 0-{cpu_count - 1}")
        cpus.extend(range(int(first), int(last or first) + 1))
    return cpus


@click.command()
@directory_argument
@click.option("--host", help="Run only the sites that the manifest assigns to this host.")
@click.option("--no-restart", is_flag=True, help="Do not restart a site that exits.")
@click.option(
    "--cpus",
    type=parse_cpu_list,
    metavar="LIST",
    help="Pin the sites to this set of CPUs, such as 0-3,8.",
)
@servers_option
def start_cluster(
    directory: Path,
    host: str | None,
    no_restart: bool,
    cpus: list[int] | None,
    server_count: int | None,
) -> None:
    """Start and supervise the sites until SIGINT or SIGTERM."""
    logging.basicConfig(
        level=logging.INFO, format="%(asctime)s %(message)s", handlers=[BackgroundHandler()]
    )
    received_signals: list[int] = []
    stop_signals = [signal.SIGINT, signal.SIGTERM]
    if signal.getsignal(signal.SIGHUP) != signal.SIG_IGN:  # nohup ignores it
        stop_signals.append(signal.SIGHUP)
    for signal_number in stop_signals:
        signal.signal(signal_number, lambda number, _: received_signals.append(number))
    if server_count:
        os.environ[SERVER_COUNT_VARIABLE] = str(server_count)
    if cpus:
        os.sched_setaffinity(0, cpus)
    Supervisor(directory, host, not no_restart).run(lambda: bool(received_signals))


@click.command()
@directory_argument
def print_inventory(directory: Path) -> None:
    """Print the addresses and tokens of all hosts' sites, in the format of cluster.json."""
    click.echo(encode_inventory(build_inventory(directory)))
