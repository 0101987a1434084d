"""QA4: a site with replicas serves no forecast after its voters restart on full disks.

It has one voter and a serving-only replica, or with --three-voters those. The control has no
replicas. The script needs root, for a tmpfs in its own mount namespace.
"""

import sys
import time

from support import IS_CONTROL, enter_namespace, run_scenario, start_servers, wait_until

HAS_THREE_VOTERS = "--three-voters" in sys.argv and not IS_CONTROL
WAIT_S = 30


def check_restart(scenario):
    voters, neighbors = scenario.create_region(
        "region",
        *("--sites", 2, "--detectors-per-site", 8, "--history-days", 2),
        *(("--site-replicas", "s000", 3) if HAS_THREE_VOTERS else ()),
    )
    for voter in voters:
        scenario.mount_volume(voter)
    start_servers(voters + neighbors)
    servers = list(voters)
    if not (IS_CONTROL or HAS_THREE_VOTERS):
        servers.append(scenario.add_replica(voters[0], "added", "--serving-only"))
        start_servers(servers[-1:])
    time.sleep(12)
    for _ in range(15):  # the site frees a few pages by itself
        for voter in voters:
            voter.fill_volume()
        time.sleep(1)
    before = [each.send_request("/v1/forecast")[0] for each in servers]
    for voter in voters:
        voter.stop_process()
    time.sleep(2)  # until all leases have expired
    for voter in voters:
        voter.fill_volume()
        voter.start_process()
    is_serving = wait_until(lambda: any(each.get_json("/v1/forecast") for each in servers), WAIT_S)
    after = [each.send_request("/v1/forecast")[0] for each in servers]
    return not is_serving, f"on full disks, the statuses are {before}, and after a restart {after}"


enter_namespace()
run_scenario(check_restart)
