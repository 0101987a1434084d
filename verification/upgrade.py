"""Upgrade regions of an earlier release one site at a time, under a feed and a client.

    python -m verification.upgrade OLD_CHECKOUT

OLD_CHECKOUT is that release after `make install`; it is not changed. Everything follows its user
docs, except for the steps in CHANGELOG.md. The exit status is 1 if a check fails.
"""

import argparse
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

from tests.support.cluster import reserve_ports, wait_until
from verification import upgrade_commands, upgrade_replicas
from verification.upgrade_client import (
    HISTORY_DAYS,
    Checks,
    Installation,
    SiteClient,
    compute_resumption_time,
    list_fields,
    wait_until_resumed,
)

NEW_CHECKOUT = Path(__file__).parents[1]
SITE_IDS = ("city", "ring", "toll")
DETECTOR_COUNT = 8
HISTORY_MINUTES = HISTORY_DAYS * 1440
MIXED_DURATION_S = 8
FIRST_VERSION = "0.3.0"  # it has no replicas, and no cause version_mismatch


def create_operator_sites(old: Installation, directory: Path) -> list[SiteClient]:
    """Follow "Join a region" of docs/operations.md."""
    port, now = reserve_ports(2 * len(SITE_IDS)), int(time.time()) // 60 * 60
    for index, site_id in enumerate(SITE_IDS):
        ids = [f"{site_id}{number}" for number in range(DETECTOR_COUNT)]
        (directory / f"{site_id}.csv").write_text("\n".join(["detector_id", *ids]))
        rows = (
            f"{now - 60 * age},{key},{20 + (age * age + number) % 7}"
            for age in range(HISTORY_MINUTES, 0, -1)
            for number, key in enumerate(ids)
        )
        history = "\n".join(["timestamp,detector_id,flow", *rows])
        (directory / f"{site_id}-history.csv").write_text(history)
        old.run_command(
            f"site init {site_id} --site-id {site_id} --detectors {site_id}.csv "
            f"--peer-port {port + 2 * index} --api-port {port + 2 * index + 1}"
        )
    (directory / "links.csv").write_text("from_detector,to_detector\ncity7,ring0\nring7,toll0\n")
    old.run_command("region init region.toml --time-zone Europe/Amsterdam --holidays NL")
    cards = " ".join(f"{site_id}/card.toml" for site_id in SITE_IDS)
    old.run_command(f"region add region.toml {cards} --links links.csv")
    clients = []
    for index, site_id in enumerate(SITE_IDS):
        old.run_command(f"site join {site_id} region.toml --yes")
        old.run_command(f"site import {site_id} {site_id}-history.csv")
        tokens = [old.run_command(f"site token {site_id} {x}").strip() for x in ("read", "write")]
        url = f"http://127.0.0.1:{port + 2 * index + 1}"
        clients.append(SiteClient(site_id, directory / site_id, url, *tokens))
    return clients


def wait_until_joint(clients: list[SiteClient]) -> None:
    for client in clients:
        wait_until(lambda client=client: client.get_mode() == "joint", description="not joint")


def check_mixed_edges(
    checks: Checks,
    clients: list[SiteClient],
    upgraded: dict[str, float],
    old: Installation,
    new: Installation,
) -> None:
    """Each site must train with exactly the neighbors of its wire version, and name the others.

    `upgraded` has the time until which each site may send empty embeddings.
    """
    time.sleep(MIXED_DURATION_S / 2)
    withheld_edges = []
    earlier = [client.get_json("/v1/status") for client in clients]
    time.sleep(MIXED_DURATION_S / 2)
    for client, before in zip(clients, earlier, strict=True):
        status, forecast = client.get_json("/v1/status"), client.get_json("/v1/forecast")
        is_new = client.site_id in upgraded
        label = f"{client.site_id} with {sorted(upgraded)} upgraded"
        checks.expect(status["update_count"] > before["update_count"], f"{label} trains")
        for name, neighbor in status["neighbors"].items():
            is_mixed = is_new != (name in upgraded) and old.wire_version != new.wire_version
            is_missing = name in forecast["missing_neighbors"]
            is_withheld = neighbor["state"] == "fresh" and time.time() < upgraded.get(name, 0)
            if is_missing and is_withheld and not is_mixed:
                withheld_edges.append((client, name, label))
            else:
                description = f"{label} {'omits' if is_mixed else 'uses'} {name}"
                checks.expect(is_missing == is_mixed, description, neighbor)
            if is_mixed:
                has_cause = is_new or old.version != FIRST_VERSION
                cause = "version_mismatch" if has_cause else "manifest_mismatch"
                checks.expect(neighbor["connection"] == cause, f"{label} names {cause}", neighbor)
            else:
                counts = [x["neighbors"][name]["gradients_applied"] for x in (before, status)]
                checks.expect(
                    neighbor["connection"] == "connected" and counts[0] < counts[1],
                    f"{label} applies the gradients of {name}",
                    (counts, neighbor),
                )
    deadlines = {
        client.site_id: client.wait_for_origin(upgraded[client.site_id])
        for client in clients
        if any(name == client.site_id for _, name, _ in withheld_edges)
    }
    for client, name, label in withheld_edges:
        time.sleep(max(deadlines[name] - time.time(), 0))
        missing = client.get_json("/v1/forecast")["missing_neighbors"]
        checks.expect(name not in missing, f"{label} uses {name}", missing)


def upgrade_sites(checks, clients, old, new, restart_site) -> None:
    """`restart_site` stops one site and starts its new version."""
    wait_until_joint(clients)
    exports = {x.site_id: old.export_readings(x.directory) for x in clients}
    with ExitStack() as stack:
        for client in clients:
            stack.enter_context(client.run_traffic())
        time.sleep(3)
        old_fields = {client.site_id: list_fields(client) for client in clients}
        upgraded: dict[str, float] = {}
        for client in clients:
            client.backed_up = exports[client.site_id] | client.acknowledged
            old.run_command(f"site backup {client.directory} {client.site_id}-old.zip")
            restart_site(client)
            wait_until(client.get_mode, description=f"{client.site_id} does not serve")
            upgraded[client.site_id] = 0 if old.has_sent_digests else compute_resumption_time()
            check_mixed_edges(checks, clients, upgraded, old, new)
    for client in clients:
        name = client.site_id
        lost_fields = old_fields[name] - list_fields(client)
        checks.expect(not lost_fields, f"{name} keeps every field and metric", lost_fields)
        checks.expect(not client.errors, f"{name}: {client.describe_traffic()}", client.errors[:3])
        stored = new.export_readings(client.directory)
        expected = exports[name] | client.acknowledged
        checks.expect(stored == expected, f"{name} has exactly its {len(expected):,} readings")


def check_operators(checks: Checks, old: Installation, new: Installation) -> None:
    directory = old.working_directory
    clients = create_operator_sites(old, directory)
    with ExitStack() as stack:
        processes: dict[str, subprocess.Popen[bytes]] = {}

        def start_site(installation: Installation, name: str, site_directory: object) -> None:
            command = installation.start_command(f"site run {site_directory}")
            processes[name] = stack.enter_context(command)

        def stop_site(name: str) -> None:
            # One site is upgraded from the state that a crash leaves.
            processes[name].send_signal(signal.SIGKILL if name == "ring" else signal.SIGTERM)
            processes[name].wait(20)

        def restart_site(client: SiteClient) -> None:
            stop_site(client.site_id)
            start_site(new, client.site_id, client.directory)

        for client in clients:
            start_site(old, client.site_id, client.directory)
        upgrade_sites(checks, clients, old, new, restart_site)

        for client, target in zip(clients, ("city", "ring-restored"), strict=False):
            stored = new.export_readings(client.directory)
            stop_site(client.site_id)
            new.run_command(f"site restore {target} {client.site_id}-old.zip --dry-run")
            new.run_command(f"site restore {target} {client.site_id}-old.zip --restore-access")
            client.directory = directory / target
            restored = new.export_readings(client.directory)
            minimum = stored if target == client.site_id else client.backed_up
            lost_keys = [key for key, value in minimum.items() if restored.get(key) != value]
            checks.expect(not lost_keys, f"an old backup restores into {target}", lost_keys[:3])
            with client.run_traffic():
                start_site(new, client.site_id, client.directory)
                wait_until_resumed(clients)
            checks.expect(not client.errors, f"{target}: no step goes backward", client.errors[:3])
        upgrade_commands.check_site_commands(checks, new, clients, wait_until_joint)


def check_cluster(checks: Checks, old: Installation, new: Installation) -> None:
    """Upgrade under the old supervisor, whose installation a symbolic link replaces."""
    directory = old.working_directory
    link, inventory = directory / "installed", directory / "region/cluster.json"
    link.symlink_to(old.checkout)
    old.run_command(
        f"region create region --sites 3 --detectors-per-site {DETECTOR_COUNT} "
        f"--history-days {HISTORY_DAYS} --https --base-port {reserve_ports(6)}"
    )

    def read_entries() -> dict[str, dict]:
        sites = json.loads(inventory.read_text())["sites"] if inventory.exists() else []
        for entry in sites:
            for replica in entry.get("replicas", ()):
                del replica["pid"]
        return {entry["site_id"]: entry for entry in sites}

    def restart_site(client: SiteClient) -> None:
        link.unlink()
        link.symlink_to(NEW_CHECKOUT)
        os.kill(pid := read_entries()[client.site_id]["pid"], signal.SIGTERM)
        wait_until(lambda: read_entries()[client.site_id]["pid"] not in (None, pid))

    with Installation(directory, link).start_command("cluster up region"):
        old_entries = wait_until(read_entries)
        names = ("url", "read_token", "write_token", "ca_file")
        clients = [
            SiteClient(site_id, Path(entry["directory"]), *(entry[name] for name in names))
            for site_id, entry in old_entries.items()
        ]
        upgrade_sites(checks, clients, old, new, restart_site)
    with new.start_command("cluster up region"), clients[0].run_traffic():
        wait_until_joint(clients)
        for site_id, entry in read_entries().items():
            changed = {key for key, value in old_entries[site_id].items() if entry[key] != value}
            checks.expect(changed <= {"pid"}, f"cluster.json keeps {site_id}'s entry", changed)
        upgrade_commands.check_region_commands(checks, new)
    checks.expect(not clients[0].errors, "no step goes backward under the new supervisor")


def run_checks() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old_checkout", type=Path)
    old_checkout, checks = parser.parse_args().old_checkout.resolve(), Checks()
    for check in (upgrade_replicas.check_replicas, check_operators, check_cluster):
        with tempfile.TemporaryDirectory() as directory:
            old, new = (Installation(Path(directory), x) for x in (old_checkout, NEW_CHECKOUT))
            if check is not upgrade_replicas.check_replicas or old.version != FIRST_VERSION:
                check(checks, old, new)
    print(f"{checks.passed_count} checks passed, {checks.failed_count} failed")
    return int(checks.failed_count > 0)


if __name__ == "__main__":
    sys.exit(run_checks())
