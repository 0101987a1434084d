"""Enroll independent sites, a third of them behind NAT, and change the membership under load.

It moves a site, rotates two keys, loses each relay, removes a member and stops the registrar, all
with the default poll interval. No file is copied between the parties. It needs root, for its own
network namespaces. It prints JSON, and exits with status 1 after a violation.
"""

import json
import subprocess
import sys
import threading
import time
import tomllib
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import click

from verification.alliance import network
from verification.alliance.clients import SiteClient
from verification.alliance.network import Host
from verification.harness.bandwidth import check_bandwidth
from verification.harness.commands import SPLITCAST, enter_namespaces, run_command, start_process

REGISTRAR_URL = f"http://{network.REGISTRAR_ADDRESS}"
MOVED_ADDRESS = "198.18.200.1"
DETECTOR_COUNT = 9
NEIGHBOR_OFFSETS = (1, 2, 3)  # in a ring; the third joins two outbound-only sites
EFFECT_TIMEOUT_S = 120.0
RELAY_LOSS_TIMEOUT_S = 20.0
SETTLING_S = 10.0


class Alliance:
    """The maintainer, the relays and the operators, each with a directory of its own."""

    def __init__(
        self, directory: Path, hosts: list[Host], peer_budget: int, stack: ExitStack
    ) -> None:
        self.peer_budget = peer_budget
        self.hosts = {host.site_id: host for host in hosts}
        self.manifest = directory / "maintainer" / "region.toml"
        self.clients: dict[str, SiteClient] = {}
        self.processes: dict[str, subprocess.Popen] = {}
        self.results: dict[str, dict] = {}
        self.violations: list[str] = []
        self.directory, self._stack = directory, stack
        self.neighbors: dict[str, set[str]] = {host.site_id: set() for host in hosts}
        rows = ["from_detector,to_detector"]
        for index, host in enumerate(hosts):
            for offset in NEIGHBOR_OFFSETS:
                other = hosts[(index + offset) % len(hosts)].site_id
                rows.append(f"{host.site_id}-{DETECTOR_COUNT - offset},{other}-{offset}")
                self.neighbors[host.site_id].add(other)
                self.neighbors[other].add(host.site_id)
        run_command(*SPLITCAST, "region", "init", self.manifest, "--time-zone", "UTC")
        self.manifest.with_name("links.csv").write_text("\n".join(rows))

    def start_service(self, name: str, *command: object, **options) -> subprocess.Popen:
        with (self.directory / f"{name}.log").open("a") as log:
            process = self.processes[name] = start_process(*command, stderr=log, **options)
        self._stack.callback(process.kill)
        return process

    def start_registrar_and_relays(self) -> None:
        command = *SPLITCAST, "region", "serve", self.manifest, self.manifest.with_name("public")
        options = "--host", network.REGISTRAR_ADDRESS, "--port", network.REGISTRAR_PORT
        registrar = self.start_service("registrar", *command, *options, stdout=subprocess.PIPE)
        registrar.stdout.readline()
        trust = registrar.stdout.readline().split()[-1].decode()
        for address in network.RELAY_ADDRESSES:
            options = "--trust", trust, "--host", address
            self.start_service(address, *SPLITCAST, "relay", REGISTRAR_URL, *options)

    def enroll_site(self, host: Host) -> None:
        """One command by the maintainer, and one by the operator."""
        site_id, links = host.site_id, self.manifest.with_name("links.csv")
        invitation = run_command(
            *SPLITCAST, "region", "invite", self.manifest, site_id, "--links", links
        )
        detector_ids = [f"{site_id}-{index}" for index in range(DETECTOR_COUNT)]
        (detectors := self.directory / f"{site_id}.csv").write_text(
            "\n".join(["detector_id", *detector_ids])
        )
        options = ["--detectors", detectors, "--accept-neighbors", "--advertise-host", host.address]
        options += ["--api-host", "0.0.0.0", "--plain-http", "--peer-budget", self.peer_budget]
        if host.is_outbound_only:
            options += ["--outbound-only", *(f"--relay={x}" for x in network.RELAY_ADDRESSES)]
        self.run_site_command(site_id, "enroll", invitation.strip(), *options)
        settings = self.read_document(site_id, "site.toml")
        tokens = {scope: settings[f"{scope}_tokens"][0] for scope in ("read", "write")}
        self.clients[site_id] = SiteClient(host, detector_ids, tokens)

    def start_site(self, site_id: str) -> None:
        command = *self.hosts[site_id].command_prefix, *SPLITCAST, "site", "run"
        self.start_service(site_id, *command, self.directory / site_id)

    def run_site_command(self, site_id: str, name: str, *arguments: object) -> str:
        prefix = *self.hosts[site_id].command_prefix, *SPLITCAST
        return run_command(*prefix, "site", name, self.directory / site_id, *arguments)

    def read_document(self, site_id: str, name: str) -> dict:
        return tomllib.loads((self.directory / site_id / name).read_text())

    def count_log_lines(self, names: set[str], text: str) -> int:
        return sum((self.directory / f"{name}.log").read_text().count(text) for name in names)

    def measure_delay(
        self,
        name: str,
        site_ids: set[str],
        is_done: Callable[[str], bool],
        timeout_s: float = EFFECT_TIMEOUT_S,
        start: float | None = None,
    ) -> None:
        """Record when the last of `site_ids` has met `is_done`. A timeout is a violation."""
        start, pending = start or time.time(), set(site_ids)
        while (pending := {key for key in pending if not is_done(key)}) and (
            time.time() < start + timeout_s
        ):
            time.sleep(0.2)
        self.results[name] = {"delay_s": round(time.time() - start, 1)}
        print(time.strftime("%T"), name, self.results[name], file=sys.stderr)
        if pending:
            self.violations.append(f"{name}: not done after {timeout_s} s at {sorted(pending)}")

    def is_joint(self, site_id: str) -> bool:
        steps = self.clients[site_id].forecast.get("neighbor_steps", {})
        return steps.keys() == self.neighbors[site_id]

    def check_uninterrupted(self, name: str, site_id: str, start: float) -> None:
        """Other edges are the control: an overloaded machine omits neighbors too."""
        time.sleep(SETTLING_S)
        edges = [
            site_id in (key, neighbor_id)
            for key, client in self.clients.items()
            for omission_time, neighbor_id in client.omissions
            if omission_time >= start
        ]
        self.results[name] |= {
            "forecasts_without_its_edges": sum(edges),
            "forecasts_without_other_edges": len(edges) - sum(edges),
        }
        if any(edges):
            self.violations.append(f"{name}: {sum(edges)} forecasts lack an edge of {site_id}")


def move_site(alliance: Alliance, site_id: str) -> None:
    """The old address stays reachable, so any interruption is due to the revision."""

    def has_new_address(key: str) -> bool:
        return alliance.read_document(key, "region.toml")["sites"][site_id]["host"] == MOVED_ADDRESS

    start, others = time.time(), set(alliance.hosts) - alliance.neighbors[site_id] - {site_id}
    reload_count = alliance.count_log_lines(others, "configuration reloaded")
    network.add_address(alliance.hosts[site_id], MOVED_ADDRESS)
    alliance.run_site_command(site_id, "update", "--advertise-host", MOVED_ADDRESS)
    alliance.measure_delay("move", alliance.neighbors[site_id], has_new_address, start=start)
    alliance.check_uninterrupted("move", site_id, start)
    if alliance.count_log_lines(others, "configuration reloaded") != reload_count:
        alliance.violations.append("move: a site that is no neighbor reloaded its configuration")


def rotate_key(alliance: Alliance, site_id: str) -> None:
    def has_only_new_key(key: str) -> bool:
        approved = alliance.read_document(key, "site.toml")["approved_fingerprints"]
        return approved.get(site_id) == [fingerprint]

    start, name = time.time(), f"rotation of {site_id}"
    fingerprint = alliance.run_site_command(site_id, "rotate-certificate").split()[1]
    alliance.measure_delay(name, alliance.neighbors[site_id], has_only_new_key, start=start)
    alliance.check_uninterrupted(name, site_id, start)


def lose_relay(alliance: Alliance, address: str) -> None:
    start, name = time.time(), f"loss of relay {address}"
    with network.drop_packets(address):
        time.sleep(3)  # until the relayed embeddings have expired
        site_ids = set(alliance.hosts)
        affected_count = sum(not alliance.is_joint(key) for key in site_ids)
        alliance.measure_delay(name, site_ids, alliance.is_joint, RELAY_LOSS_TIMEOUT_S, start)
    alliance.results[name]["affected_sites"] = affected_count


def remove_member(alliance: Alliance, site_id: str) -> None:
    """The removed site has stopped following revisions, and so keeps dialing."""

    def has_dropped_it(key: str) -> bool:
        return site_id not in alliance.clients[key].get_status()["neighbors"]

    start, former_ids = time.time(), alliance.neighbors[site_id]
    (alliance.directory / site_id / "membership.toml").unlink()
    run_command(*SPLITCAST, "region", "remove", alliance.manifest, site_id)
    alliance.measure_delay("removal", former_ids, has_dropped_it, start=start)
    for key in former_ids:
        alliance.neighbors[key].remove(site_id)
    alliance.neighbors[site_id] = set()
    time.sleep(SETTLING_S)
    if steps := alliance.clients[site_id].forecast.get("neighbor_steps"):
        alliance.violations.append(f"P6: the removed site still gets embeddings: {steps}")


def stop_registrar(alliance: Alliance, restarted_ids: set[str]) -> None:
    def reports_it(key: str) -> bool:
        problems = alliance.clients[key].get_status()["problem_details"]
        codes = {item["code"] for item in problems if item["severity"] == "warning"}
        return "manifest_not_refreshed" in codes

    alliance.processes["registrar"].kill()
    member_ids = {key for key, neighbor_ids in alliance.neighbors.items() if neighbor_ids}
    alliance.measure_delay("warning without the registrar", member_ids, reports_it)
    for site_id in restarted_ids:
        alliance.clients[site_id].is_expected_down = True
        alliance.processes[site_id].kill()
    time.sleep(2)
    for site_id in restarted_ids:
        alliance.start_site(site_id)
    alliance.measure_delay("restart without the registrar", member_ids, alliance.is_joint)


def run_check(alliance: Alliance, stack: ExitStack) -> dict:
    site_ids, start = list(alliance.hosts), time.time()
    alliance.start_registrar_and_relays()
    stop = threading.Event()
    stack.callback(stop.set)
    with network.capture_peer_packets() as packets:
        with ThreadPoolExecutor(3) as executor:
            enrollments = executor.map(alliance.enroll_site, alliance.hosts.values())
            for site_id, _ in zip(site_ids, enrollments, strict=True):
                alliance.start_site(site_id)
                run_requests = alliance.clients[site_id].run_requests
                threading.Thread(target=run_requests, args=(stop,), daemon=True).start()
        alliance.results["enrollment"] = {"delay_s": round(time.time() - start, 1)}
        alliance.measure_delay("joint after the last enrollment", {*site_ids}, alliance.is_joint)
        for client in alliance.clients.values():
            client.is_expected_down = False
        time.sleep(3 * SETTLING_S)  # until every site has polled the last enrollment
        move_site(alliance, site_ids[1])
        rotate_key(alliance, site_ids[2])
        rotate_key(alliance, site_ids[3])  # outbound-only, with direct and relayed edges
        for address in network.RELAY_ADDRESSES:
            lose_relay(alliance, address)
        remove_member(alliance, site_ids[6])
        stop_registrar(alliance, {site_ids[1], site_ids[9]})
    stop.set()
    omissions = {key: client.omissions for key, client in alliance.clients.items()}
    (alliance.directory / "omissions.json").write_text(json.dumps(omissions))
    findings, peaks = check_bandwidth(packets, alliance.peer_budget, [])
    clients = alliance.clients.values()
    violations = [text for client in clients for text in client.violations] + alliance.violations
    violations += [f"P7: {text}" for finding in findings for text in finding.examples]
    return {
        "site_count": len(site_ids),
        "captured_site_count": len(packets),
        "forecast_count": sum(client.counts["forecasts"] for client in clients),
        "post_count": sum(client.counts["posts"] for client in clients),
        "events": alliance.results,
        "peak_bytes_by_window_s": peaks["run"],
        "violation_count": len(violations),
        "violations": violations[:30],
    }


@click.command(help=__doc__, context_settings={"show_default": True})
@click.argument("directory", type=click.Path(exists=False, path_type=Path))
@click.option("--sites", "site_count", type=click.IntRange(12, 400), default=100)
@click.option("--peer-budget", default=50_000, help="Of each site, in bytes per second.")
def main(directory: Path, site_count: int, peer_budget: int) -> None:
    if not enter_namespaces():
        raise click.ClickException("this check must be able to create network namespaces")
    directory.mkdir(parents=True)
    with ExitStack() as stack:
        alliance = Alliance(
            directory.absolute(), network.create_hosts(site_count), peer_budget, stack
        )
        result = run_check(alliance, stack)
    click.echo(json.dumps(result, indent=2))
    sys.exit(bool(result["violation_count"]))


if __name__ == "__main__":
    main()
