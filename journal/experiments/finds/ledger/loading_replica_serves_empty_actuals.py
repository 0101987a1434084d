"""QA2: a replica that is loading its history is ready, and answers queries from the empty blocks.

A site has 1,100 detectors, of which one in 50 is stuck. Its serving-only replica restarts without
valid history files, as after an upgrade. The control keeps those files.
"""

import shutil
import time

import numpy as np
from support import IS_CONTROL, run_scenario, start_servers, wait_until

DETECTOR_IDS = [f"a-{number:04}" for number in range(1100)]
DAY_COUNT = 28


def describe_answers(server):
    """Return the numbers of known actuals and of stuck suspects, or None without a 200."""
    actuals, detectors = server.get_json("/v1/actuals"), server.get_json("/v1/detectors")
    if not (actuals and detectors):
        return None
    known_count = sum(value is not None for value in actuals["actuals"].values())
    return known_count, sum(each["reason"] == "stuck" for each in detectors["suspects"])


def is_loaded(server):
    replication = server.get_json("/v1/status").get("replication") or {}
    has_fault = any(each["fault"] for each in replication.get("replicas", {}).values())
    return not has_fault and (describe_answers(server) or [0])[0] >= 0.97 * len(DETECTOR_IDS)


def check_queries(scenario):
    end = int(time.time()) // 60 * 60
    timestamps = np.arange(end - DAY_COUNT * 86_400, end, 60)
    flows = np.random.default_rng(1).poisson(20, (len(timestamps), len(DETECTOR_IDS)))
    flows[-180:, ::50] = 23
    options = scenario.write_history("region", DETECTOR_IDS, timestamps, flow=flows)
    ((first,),) = scenario.create_region("region", *options)
    start_servers([first])
    wait_until(lambda: is_loaded(first), 200, "the first replica has not loaded")
    added = scenario.add_replica(first, "added", "--serving-only")
    start_servers([added])
    wait_until(lambda: is_loaded(added), 200, "the added replica has not loaded")
    added.stop_process()
    if not IS_CONTROL:
        shutil.rmtree(added.directory / "state/history")
    start_servers([added])
    expected, start, wrong_answers = describe_answers(first), time.monotonic(), []
    while (answers := describe_answers(added)) != expected and time.monotonic() < start + 200:
        if answers and added.is_ready():
            wrong_answers.append((round(time.monotonic() - start, 1), answers))
        time.sleep(0.5)
    return bool(wrong_answers), (
        f"(known actuals, stuck suspects) are {expected} at the trainer; the ready replica gave "
        f"{len(wrong_answers)} other answers with 200: {wrong_answers[:1] + wrong_answers[-1:]}"
    )


run_scenario(check_queries)
