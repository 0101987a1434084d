"""Helpers for running sites that have replicas."""

import http.client
import threading
import time
from contextlib import contextmanager

from tests.support.cluster import get_json, run_command, send_request, wait_until


def list_replicas(cluster, site_id):
    return cluster.sites[site_id].list_replicas()


def get_role(replica):
    return get_json(replica, "/v1/status")["replication"]["role"]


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
