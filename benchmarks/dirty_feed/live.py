"""Replays a scenario through the API of a local cluster."""

import time
from datetime import datetime

import numpy as np

from benchmarks.dirty_feed.backtest import Served
from benchmarks.dirty_feed.faults import Sender
from benchmarks.live_accuracy import run_cluster
from splitcast.cluster.site_requests import request_json


def replay_scenario(topology, manifest, scenario, schedule, base_port):
    """Return {site id: Served}, and {site id: the problem codes that its status has shown}."""
    dataset, rows = scenario.sent, schedule.scored_rows
    step_period_s = manifest.parameters.step_period_s
    senders = {
        site_id: Sender(dataset.select_detectors(site.detectors), site_id, scenario.is_late)
        for site_id, site in manifest.sites.items()
    }
    served = {site_id: Served() for site_id in senders}
    problem_codes = {site_id: set() for site_id in senders}
    for sender in senders.values():
        sender.advance_to(rows.start - 1)
    with run_cluster(topology, dataset.get_block(0, rows.start - 1), base_port) as sites:
        time.sleep(schedule.initial_updates * step_period_s)
        for row in rows:
            counts = [post_block(site, senders[site.site_id].advance_to(row)) for site in sites]
            if any(counts):  # two steps carry a reading to the neighbors' forecasts
                time.sleep(2 * step_period_s)
            for site in sites:
                forecast, result = request_json(site, "/v1/forecast"), served[site.site_id]
                origin = int(datetime.fromisoformat(forecast["origin"]).timestamp())
                result.origin_rows.append((origin - dataset.start) // dataset.parameters.interval_s)
                result.values.append(np.array(list(forecast["forecasts"].values()), np.float32))
                result.flags.append(forecast.get("detector_flags", {}))
                problems = request_json(site, "/v1/status")["problem_details"]
                problem_codes[site.site_id].update(problem["code"] for problem in problems)
    return served, problem_codes


def post_block(site, block):
    """Return the number of readings."""
    readings = [
        {"timestamp": int(block.timestamps[row]), "detector_id": block.detector_ids[column]}
        | {
            quantity: float(values[row, column])
            for quantity, values in block.values.items()
            if np.isfinite(values[row, column])
        }
        for row, column in np.argwhere(np.isfinite(block.values["flow"]))
    ]
    if readings:
        reply = request_json(site, "/v1/readings", {"readings": readings})
        assert reply["accepted"] + reply["rejected_count"] == len(readings), reply
    return len(readings)
