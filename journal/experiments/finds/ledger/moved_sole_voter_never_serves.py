"""QA5: a site's only voter is never elected after its stopped directory was moved to another disk.

Such a move is a copy and a deletion. The control renames the directory within its file system.
"""

import shutil

from support import IS_CONTROL, run_command, run_scenario, start_servers, wait_until

WAIT_S = 30


def check_move(scenario):
    options = "--sites", 2, "--detectors-per-site", 8, "--history-days", 2
    (voter,), (neighbor,) = scenario.create_region("region", *options)
    start_servers([voter, neighbor])
    added = scenario.add_replica(voter, "added", "--serving-only")
    start_servers([added])
    voter.stop_process()
    destination = scenario.root / "moved"
    if IS_CONTROL:
        voter.directory.rename(destination)
    else:
        shutil.copytree(voter.directory, destination)
        shutil.rmtree(voter.directory)
    voter.directory = destination
    voter.start_process()
    is_ready = wait_until(voter.is_ready, WAIT_S)
    statuses = [each.send_request("/v1/forecast")[0] for each in (voter, added)]
    lines = run_command("site", "doctor", destination, check=False).stdout.splitlines()
    problems = [line for line in lines if "replica_no_majority" in line]
    return not is_ready, f"the voter and the serving-only replica answer {statuses} {problems}"


run_scenario(check_move)
