"""Run the national load on several machines. docs/testing.md has the order of the commands.

REGION is a machine's copy of the directory from `create`, and RECORD its record directory, which
must be on a disk that the faults spare. Times are Unix times.
"""

import json
import resource
import signal
import socket
import subprocess
import sys
import threading
from dataclasses import replace
from pathlib import Path

import click

from benchmarks.several_machines import clients, host, monitor, plan, report, timing
from verification.clock import get_time
from verification.collect import collect_evidence
from verification.harness.commands import SPLITCAST, run_command
from verification.load_generator.runner import Workload
from verification.peer_traffic import capture_packets
from verification.record import Fault, append_events
from verification.threads import run_threads

PATH = click.Path(resolve_path=True, path_type=Path)
region_argument = click.argument(
    "region", type=PATH, callback=lambda _context, _parameter, path: plan.read_plan(path)
)
record_argument = click.argument("record", type=PATH)
host_option = click.option("--host", "host_name", default=socket.gethostname())
port_option = click.option("--time-port", default=7000, help="Of `monitor`.")
start_option = click.option("--start-at", required=True, type=float, help="Of the requests.")
duration_option = click.option("--duration", "duration_s", default=120.0)
index_option = click.option(
    "--part", nargs=2, default=(0, 1), help="This machine's index, and the number of such machines."
)


@click.group(help=__doc__, context_settings={"show_default": True})
def main() -> None:
    _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    signal.signal(signal.SIGTERM, signal.default_int_handler)


@main.command("create", help="Create the region without history. Then copy it to all machines.")
@click.argument("directory", type=PATH)
@click.option("--sites", "site_count", default=400)
@click.option("--size", default=1.0, help="Factor on the large sites' detectors.")
@click.option("--seed", default=0)
@click.option("--base-port", default=7100)
@click.option("--hub-hosts", help="One per replica. Without it, all sites are equal.")
@click.option("--city-hosts", help="Default: those of the small sites.")
@click.option("--hosts", required=True, help="Of the small sites. Each list is comma-separated.")
def create_region(directory, site_count, size, seed, base_port, hub_hosts, city_hosts, hosts):
    texts = {"hub": hub_hosts, "cities": hub_hosts and (city_hosts or hosts), "small sites": hosts}
    groups = {name: text.split(",") for name, text in texts.items() if text}
    plan.create_plan(directory, site_count, hub_hosts and size, seed, base_port, groups)


@main.command("history", help="Generate the history of this machine's sites.")
@region_argument
@host_option
def write_history(region, host_name) -> None:
    if region.size:
        plan.write_local_history(region, host_name)
    else:
        run_command(*SPLITCAST, "region", "generate-history", region.directory, "--host", host_name)


@main.command("monitor", help="Sample this machine's counters, and answer requests for the time.")
@record_argument
@host_option
@port_option
def monitor_host(record, host_name, time_port) -> None:
    stopped = threading.Event()
    thread = threading.Thread(target=monitor.sample_host, args=(host_name, record, stopped))
    address = socket.gethostbyname(host_name) if host_name[0].isdigit() else "", time_port
    with monitor.TimeServer(address, monitor.TimeHandler) as server, run_threads([thread], stopped):
        server.serve_forever()


@main.command("clock", help="Print the RECORD_CLOCK_OFFSET_US that agrees with HOST_NAME's clock.")
@click.argument("host_name")
@port_option
def print_clock_offset(host_name, time_port) -> None:
    print(monitor.measure_clock_offset_us(host_name, time_port))


@main.command("serve", help="Run this machine's sites, and time their start.")
@region_argument
@record_argument
@host_option
@click.option("--after", "fault_name", help="The name of the power loss that ended the last run.")
@click.option("--start-at", default=0.0, help="Of the sites.")
def serve_sites(region, record, host_name, fault_name, start_at) -> None:
    clients.sleep_until(start_at)
    if fault_name:
        host.record_outage(host_name, fault_name, record)
    start, stopped = get_time(), threading.Event()
    tasks = [(host.write_heartbeats, host_name, record)] + [
        (host.time_start, replica, fault_name or "start", start, record)
        for replica in region.list_local_replicas(host_name)
    ]
    threads = [threading.Thread(target=task[0], args=(*task[1:], stopped)) for task in tasks]
    command = [*SPLITCAST, "cluster", "up", region.directory, "--host", host_name]
    with subprocess.Popen(command) as supervisor, run_threads(threads, stopped):
        try:
            supervisor.wait()
        finally:
            supervisor.terminate()


@main.command("capture", help="Record the peer packets of this machine's sites.")
@region_argument
@record_argument
@host_option
def capture_peer_packets(region, record, host_name) -> None:
    capture_packets(region.region, host_name, record / f"packets-{host_name}.bin")


@main.command("change", help="Add and retire the detectors of this machine's sites.")
@region_argument
@record_argument
@host_option
@start_option
@duration_option
def change_detectors(region, record, host_name, start_at, duration_s) -> None:
    host.change_detectors(region, host_name, record, start_at, duration_s)


@main.command("feed", help="Feed, poll and probe a part of the sites.")
@region_argument
@record_argument
@index_option
@start_option
@duration_option
@click.option("--faults", "has_faults", is_flag=True, help="Probe for losses instead of delays.")
def feed_sites(region, record, part, start_at, duration_s, has_faults) -> None:
    sites = region.region.sites[part[0] :: part[1]]
    clients.feed_sites(region, sites, record, start_at, duration_s, has_faults)


@main.command("request", help="Send a part of the forecast requests.")
@region_argument
@record_argument
@index_option
@start_option
@duration_option
@port_option
@click.option("--rate", default=100_000.0, help="Requests per second of all machines.")
@click.option(
    "--connections",
    "connection_count",
    default=16_000,
    help="Of all machines, besides the hub's. Each has one request in flight.",
)
def send_requests(region, record, part, start_at, duration_s, time_port, rate, connection_count):
    index, count = part
    workload = Workload(rate / count, duration_s, seed=region.seed, start_at=start_at)
    workload = replace(
        workload, connection_count=connection_count // count, process_count=1, name=f"{index}"
    )
    clients.send_requests(region, workload, record, time_port)


@main.command("fault", help="Record a fault other than a power loss, on HOSTS or on all.")
@region_argument
@record_argument
@click.argument("name")
@click.argument("kind")
@click.argument("start", type=float)
@click.argument("end", type=float)
@click.argument("hosts", nargs=-1)
def record_fault(region, record, name, kind, start, end, hosts) -> None:
    site_ids = [site.site_id for site in region.region.sites if site.host in (hosts or [site.host])]
    append_events(record, [Fault(name, kind, site_ids, start, end)])


@main.command("collect", help="Add this machine's audit logs and exports. It needs the posts.")
@region_argument
@record_argument
@host_option
def collect_sites(region, record, host_name) -> None:
    collect_evidence(region.region, record, host_name)


@main.command("check", help="Check the merged record, and print its tables.")
@region_argument
@record_argument
def check_record(region, record) -> None:
    timeline = report.load_merged_timeline(region, record)
    print(timing.format_tables(region, record, timeline), flush=True)
    result = report.check_promises(record, timeline)
    (record / "result.json").write_text(json.dumps(result))
    print(report.format_report(region, timeline, result))
    sys.exit(bool(result["violated_promises"]))


@main.command("time", help="Print the phases and the machines' time of a record without requests.")
@region_argument
@record_argument
def print_times(region, record) -> None:
    print(timing.format_tables(region, record, None))


if __name__ == "__main__":
    main()
