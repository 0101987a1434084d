"""QA3: a new trainer or worker without a majority of free disks never moves the origin.

Both followers' disks fill, and the trainer's worker is killed. The control keeps that worker.
With --order 01, no process is killed: the disks of the trainer (0) and of a follower fill, --gap
seconds apart, and the handover starts the new engine. That depends on the logs' free pages.
The script needs root, for a tmpfs in its own mount namespace.
"""

import argparse
import signal
import time
from datetime import datetime

from support import enter_namespace, find_trainer, run_scenario, send_request, start_servers

INTERVAL_S = 10
WAIT_S = 35


def check_origin(scenario):
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--order", default="")
    parser.add_argument("--gap", type=float, default=0)
    parser.add_argument("--control", action="store_true")
    options = parser.parse_args()
    replicas, neighbors = scenario.create_region(
        "region",
        *("--sites", 2, "--detectors-per-site", 8, "--site-replicas", "s000", 3, "--https"),
        *("--history-days", 2, "--interval", INTERVAL_S),
    )
    for replica in replicas:
        scenario.mount_volume(replica)
    start_servers(replicas + neighbors)
    proxy_port, trainer = scenario.start_haproxy(replicas), find_trainer(replicas)
    replicas.sort(key=lambda each: each is not trainer)
    time.sleep(12)  # after which no replica has a recent fault
    for index in options.order or "12":
        replicas[int(index)].fill_volume()
        time.sleep(options.gap)
    if not options.order:
        time.sleep(20)  # in which the followers' logs use up their free pages
        if not options.control:
            trainer.send_signal(signal.SIGKILL, slice(1, None))
    time.sleep(WAIT_S)
    ages_s = []
    for replica in replicas:
        forecast = replica.get_json("/v1/forecast")
        ages_s.append(round(time.time() - datetime.fromisoformat(forecast["origin"]).timestamp()))
        print(replica.name, replica.get_role(), forecast["step"], replica.list_problems())
        for line in replica.log_path.read_text().splitlines():
            if any(text in line for text in ("handing over", "elected", "serving forecasts")):
                print(f"    {line:.200}")
    status, _ = send_request(proxy_port, "/v1/forecast", trainer.get_token("/v1/forecast"))
    return max(ages_s) > 2 * INTERVAL_S or status != 200, (
        f"at an interval of {INTERVAL_S} s, the replicas answer 200 with origins that are "
        f"{ages_s} s old, and HAProxy answers {status}"
    )


enter_namespace()
run_scenario(check_origin)
