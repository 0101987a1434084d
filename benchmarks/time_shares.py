"""Print where the time of this machine's sites goes, every --interval seconds until interrupted.

The first columns divide the --cpus into cores that ran user code, the kernel and the network
stack, or were idle with and without a pending disk request. For each role, the others give the
threads that ran and those that waited for a core, as means. --site has roles of its own.
"""

import time
from collections import defaultdict
from contextlib import suppress
from pathlib import Path

import click
import numpy as np
import psutil

from splitcast.cli.cluster import parse_cpu_list

CPU_FIELDS = {
    "user": ("user", "nice"),
    "kernel": ("system",),
    "network": ("softirq",),
    "disk": ("iowait",),
    "idle": ("idle",),
    "stolen": ("steal",),
}
ROLES = ("servers", "workers", "site_servers", "site_worker")


def find_roles(site_id):
    """Return the role of each process by its id. A site's first server is its worker's parent."""
    roles = {}
    for process in psutil.process_iter(["cmdline", "ppid"]):
        title = " ".join(process.info["cmdline"] or ()).strip()
        server_role, worker_role = ROLES[2:] if title.endswith(f"/{site_id}") else ROLES[:2]
        if title.startswith("splitcast worker "):
            roles |= {process.pid: worker_role, process.info["ppid"]: server_role}
        elif title.startswith("splitcast server "):
            roles[process.pid] = server_role
    return roles


def read_thread_times(site_id):
    """Return the seconds for which each thread has run and waited for a core, by role and id."""
    times = {}
    for process_id, role in find_roles(site_id).items():
        with suppress(OSError):  # the process has exited
            for path in Path(f"/proc/{process_id}/task").iterdir():
                fields = (path / "schedstat").read_text().split()
                times[role, path.name] = np.array(fields[:2], float) / 1e9
    return times


def read_cpu_times(cpus):
    times = psutil.cpu_times(percpu=True)
    return np.array(
        [sum(getattr(times[cpu], x) for cpu in cpus for x in xs) for xs in CPU_FIELDS.values()]
    )


@click.command(help=__doc__)
@click.option("--cpus", type=parse_cpu_list, required=True, metavar="LIST")
@click.option("--site", "site_id", help="The id of a site to list apart, such as the hub.")
@click.option("--interval", "interval_s", default=5.0, show_default=True)
def main(cpus, site_id, interval_s) -> None:
    click.echo("\t".join(["time", *CPU_FIELDS, *(f"{x}_running\t{x}_waiting" for x in ROLES)]))
    previous = time.monotonic(), read_cpu_times(cpus), read_thread_times(site_id)
    while True:
        time.sleep(interval_s)
        current = time.monotonic(), read_cpu_times(cpus), read_thread_times(site_id)
        totals = defaultdict(lambda: np.zeros(2))
        for key in current[2].keys() & previous[2].keys():
            totals[key[0]] += current[2][key] - previous[2][key]
        values = np.concatenate([current[1] - previous[1], *(totals[role] for role in ROLES)])
        cells = (f"{value:.2f}" for value in values / (current[0] - previous[0]))
        click.echo("\t".join([time.strftime("%H:%M:%S"), *cells]))
        previous = current


if __name__ == "__main__":
    main()
