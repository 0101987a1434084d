"""Helpers for running sites that have replicas."""

import http.client
import signal
import threading
import time
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from types import SimpleNamespace

import psutil
from msgspec import json, msgpack
from msgspec.structs import replace

from splitcast.cluster.inventory import build_inventory
from splitcast.errors import StorageError
from splitcast.replica import control
from splitcast.settings.replica_settings import read_replica_settings
from tests.support.cluster import (
    create_two_site_region,
    get_json,
    reserve_ports,
    run_command,
    send_request,
    start_command,
    wait_until,
)
from verification.signals import signal_site

TIMESTAMP = int(time.time()) // 60 * 60 - 86_400


def list_replicas(cluster, site_id):
    return cluster.sites[site_id].list_replicas()


def get_status(replica):
    """Like `site doctor`, it also gets the status of a replica without a lease."""
    if status := get_json(replica, "/v1/status"):
        return status
    directory = Path(replica.directory)
    with suppress(StorageError):
        if settings := read_replica_settings(directory):
            reply = control.send_request(directory, settings, control.GetSiteStatus())
            return json.decode(json.encode(msgpack.decode(reply.result)))
    return {}


def get_role(replica):
    return get_status(replica)["replication"]["role"]


def wait_for_roles(replicas):
    """Return the trainer and the followers, once all serve joint forecasts."""

    def are_joint():
        return all(get_json(each, "/v1/forecast").get("mode") == "joint" for each in replicas)

    def find_roles():
        if not are_joint():
            return None
        roles = [get_role(replica) for replica in replicas]
        if sorted(roles) != ["follower"] * (len(roles) - 1) + ["trainer"]:
            return None
        if not are_joint():  # a status waits for the election, so the first modes may precede it
            return None
        trainer = replicas[roles.index("trainer")]
        return trainer, [replica for replica in replicas if replica is not trainer]

    return wait_until(find_roles, description="the replicas have no trainer")


def post_reading(replica, timestamp, flow, detector_id="a0"):
    reading = {"timestamp": timestamp, "detector_id": detector_id, "flow": flow}
    return send_request(replica, "/v1/readings", {"readings": [reading]})


def export_readings(replica):
    return run_command("site", "export", replica.directory).stdout


@contextmanager
def observe_steps(replicas):
    """Ask the replicas in turn, and check that no step is below one that was received before."""
    answers, stop_event = [], threading.Event()  # (send time, receive time, step)

    def poll_replica(replica):
        while not stop_event.wait(0.003):
            send_time = time.monotonic()
            try:
                forecast = get_json(replica, "/v1/forecast")
            except (OSError, http.client.HTTPException):
                continue
            if forecast:
                answers.append((send_time, time.monotonic(), forecast["step"]))

    threads = [threading.Thread(target=poll_replica, args=[each], daemon=True) for each in replicas]
    for thread in threads:
        thread.start()
    try:
        yield answers
    finally:
        stop_event.set()
    events = sorted(
        event
        for sent, received, step in answers
        for event in ((sent, 0, step), (received, 1, step))
    )
    highest_step = 0
    for _, is_receipt, step in events:
        assert is_receipt or step >= highest_step
        highest_step = max(highest_step, step) if is_receipt else highest_step
    assert answers


@contextmanager
def run_site(directory, replica_count, age_s=0):
    region = create_two_site_region(directory, "--site-replicas", "a", replica_count, age_s=age_s)
    servers = {}
    site, neighbor = build_inventory(region)
    with ExitStack() as stack:

        def start_replicas(*replicas):
            for each in replicas:
                servers[each.url] = stack.enter_context(
                    start_command("site", "run", each.directory)
                )

        def kill_replicas(*replicas):
            for each in replicas:
                signal_site(servers[each.url].pid, signal.SIGKILL)
                servers[each.url].wait()

        start_replicas(neighbor, *site.list_replicas())
        yield SimpleNamespace(
            neighbor=neighbor,
            replicas=site.list_replicas(),
            start_replicas=start_replicas,
            kill_replicas=kill_replicas,
            wait_for_exit=lambda replica: servers[replica.url].wait(60),
            get_pid=lambda replica: servers[replica.url].pid,
        )


def get_name(replica):
    return read_replica_settings(Path(replica.directory)).name


def wait_for_problem(replica, code, subject):
    def list_problems():
        details = get_status(replica).get("problem_details", [])
        return [(problem["code"], problem["subject"]) for problem in details]

    wait_until(lambda: (code, get_name(subject)) in list_problems(), description=code)


def confirm_reading(replica, flow, timestamp=TIMESTAMP):
    wait_until(lambda: post_reading(replica, timestamp, flow).status == 200)


def get_refusal(*arguments):
    result = run_command(*arguments, check=False)
    assert result.returncode == 1
    return result.stderr


def list_problem_codes(replica):
    return [each["code"] for each in get_status(replica).get("problem_details", [])]


def stop_replicas(site, *replicas):
    """Unlike after a kill, their logs then record what their stores hold."""
    for replica in replicas:
        psutil.Process(site.get_pid(replica)).terminate()
        site.wait_for_exit(replica)


def add_replica(site, source, directory, *options):
    port = reserve_ports(4)
    options += "--host", "127.0.0.1", "--base-port", port
    run_command("replica", "add", source.directory, directory, *options)
    added = replace(source, directory=str(directory), url=f"http://127.0.0.1:{port + 1}")
    site.start_replicas(added)
    return added
