"""Upgrade a replicated site, with the stored features and the client that release 0.4.0 added."""

import json
import signal
import subprocess
import time
from contextlib import ExitStack
from dataclasses import replace
from pathlib import Path

from tests.support.cluster import reserve_ports, wait_until
from verification.upgrade_client import (
    Checks,
    Installation,
    SiteClient,
    list_fields,
    wait_until_resumed,
)

# The example of docs/client.md. Its arguments are two tokens, a reading's time, and the URLs.
CLIENT_SCRIPT = """
import sys
from splitcast.client import Client, Reading

read_token, write_token, timestamp, *urls = sys.argv[1:]
with Client(urls, read_token, timeout_s=2) as client:
    detector_id = list(client.get_forecast().forecasts)[1]
    forecast = client.get_forecast([detector_id], horizons=[15, 60])
    assert len(forecast.forecasts[detector_id]) == 2, forecast
    client.get_json("/v1/status")["problems"]
with Client(urls, write_token) as client:
    reply = client.post_readings([Reading(timestamp, detector_id, flow=21)])
    assert (reply.accepted, reply.rejected) == (1, []), reply
"""
LISTING_COMMANDS = ("annotations", "changes", "source", "list-tokens")


def create_replicated_region(old: Installation) -> tuple[list[SiteClient], SiteClient]:
    """Return a client per replica of the first site, and one of its neighbor."""
    old.run_command(
        "region create region --sites 2 --detectors-per-site 8 --history-days 3 "
        f"--site-replicas s000 3 --base-port {reserve_ports(20)}"
    )
    entries = json.loads(old.run_command("cluster inventory region"))["sites"]
    *replicas, neighbor = (
        SiteClient(
            entry["site_id"],
            Path(replica["directory"]),
            replica["url"],
            entry["read_token"],
            entry["write_token"],
        )
        for entry in entries
        for replica in entry["replicas"]
    )
    for index, replica in enumerate(replicas):
        replica.detector_index = 2 + index
    return replicas, neighbor


def change_site(old: Installation, client: SiteClient) -> tuple[str, str]:
    """Make one change of each kind. Return a valid and a revoked named token."""
    site, detector_id = client.directory, next(iter(client.get_json("/v1/forecast")["forecasts"]))
    tokens = [old.run_command(f"site add-token {site} {x}").strip() for x in ("valid", "revoked")]
    table = f"timestamp,detector_id,flow\n2024-01-01T00:00:00Z,{detector_id},7\n"
    (old.working_directory / "import.csv").write_text(table)
    start = time.strftime("%Y-%m-%dT%H:00", time.gmtime(time.time() + 86_400))
    for command in (
        f"revoke-token {site} revoked",
        f"plan {site} closure --detectors {detector_id} --start {start} --end {start[:-2]}30",
        f"source {site} loops --flow-unit veh/h",
        f"import {site} import.csv",
    ):
        old.run_command(f"site {command}")
        time.sleep(1)  # that release replicates whole files, and loses a quicker edit
    return tokens[0], tokens[1]


def check_client_script(
    checks: Checks, installation: Installation, replicas: list[SiteClient], timestamp: str
) -> None:
    first, python = replicas[0], installation.checkout / ".venv/bin/python"
    arguments = first.read_token, first.write_token, timestamp, *(each.url for each in replicas)
    result = subprocess.run([python, "-Bc", CLIENT_SCRIPT, *arguments], capture_output=True)
    checks.expect(not result.returncode, f"the client of {installation.checkout}", result.stderr)


def check_replicas(checks: Checks, old: Installation, new: Installation) -> None:
    """One replica is upgraded too early, as a restart after the installation would do."""
    replicas, neighbor = create_replicated_region(old)
    first = replicas[0]
    with ExitStack() as stack:
        processes: dict[str, subprocess.Popen[bytes]] = {}

        def restart_sites(installation: Installation, clients: list[SiteClient]) -> None:
            for client in clients:
                if process := processes.get(client.url):  # one is upgraded after a crash
                    process.send_signal(signal.SIGKILL if client is first else signal.SIGTERM)
                    process.wait(20)
            for client in clients:
                command = installation.start_command(f"site run {client.directory}")
                processes[client.url] = stack.enter_context(command)

        def wait_until_joint(clients: list[SiteClient]) -> None:
            for client in clients:
                wait_until(lambda x=client: x.get_mode() == "joint", description=client.url)

        def list_state(installation: Installation, client: SiteClient) -> list[str]:
            commands = (f"site {name} {client.directory}" for name in LISTING_COMMANDS)
            return list(map(installation.run_command, commands))

        def list_archived_origins() -> set[str]:
            return {each["origin"] for each in first.get_json("/v1/archive")["entries"]}

        restart_sites(old, [*replicas, neighbor])
        wait_until_joint(replicas)
        tokens = change_site(old, first)
        origins = wait_until(list_archived_origins)
        state, fields = list_state(old, first), list_fields(first)
        expected = old.export_readings(first.directory)
        old.run_command(f"site backup {first.directory} old.zip")
        backed_up = dict(expected)
        with ExitStack() as traffic:
            for client in replicas:
                traffic.enter_context(client.run_traffic())
            time.sleep(3)
            restart_sites(new, replicas[2:])
            time.sleep(5)
            counts = [len(each.acknowledged) for each in replicas]
            time.sleep(3)
            progress = [
                len(each.acknowledged) > x for each, x in zip(replicas, counts, strict=True)
            ]
            checks.expect(progress == [True, True, False], "the old majority goes on", progress)
            step = first.get_json("/v1/forecast")["step"]
            for client in replicas:
                client.step = max(client.step, step)
            restart_sites(new, replicas[:2])
            wait_until(lambda: all(each.get_mode() for each in replicas), description="no answer")
            restart_sites(new, [neighbor])
            wait_until_resumed([*replicas, neighbor])
        for client in replicas:
            expected |= client.acknowledged
        for client in replicas:
            name = client.directory.name
            checks.expect(not client.errors, f"{name}: {client.describe_traffic()}", client.errors)
            stored = new.export_readings(client.directory)
            checks.expect(stored == expected, f"{name} has exactly the {len(expected):,} readings")
            listed = list_state(new, client)
            checks.expect(listed == state, f"{name} keeps its {LISTING_COMMANDS}", (state, listed))
            statuses = [
                replace(client, read_token=x).send_request("/v1/forecast")[0] for x in tokens
            ]
            checks.expect(statuses == [200, 401], f"{name} keeps a revocation", statuses)
        lost_fields = fields - list_fields(first)
        checks.expect(not lost_fields, "a replica keeps every field and metric", lost_fields)
        checks.expect(origins <= list_archived_origins(), "the archive keeps its forecasts")
        (change,) = json.loads(new.run_command(f"site changes {first.directory} --json"))["changes"]
        new.run_command(f"site undo {first.directory} {change['change_id']}")
        undone = expected.keys() - new.export_readings(first.directory).keys()
        checks.expect(len(undone) == 1, "the old release's import can be undone", undone)
        for minute, installation in enumerate((old, new)):
            check_client_script(checks, installation, replicas, f"2024-02-01T00:0{minute}:00Z")
        new.run_command("site restore restored old.zip --restore-access")
        checks.expect(new.export_readings("restored") == backed_up, "a replica's backup restores")
