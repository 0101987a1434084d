"""Lost readings of a replicated site stay reported after an election."""

import shutil
import signal
from pathlib import Path

import pytest

from splitcast.storage.readings.loss_report import GAP_FILE, LOSS_FILE
from tests.support.cluster import get_json, run_command, wait_until
from tests.support.replicas import (
    confirm_reading,
    list_problem_codes,
    run_site,
    stop_replicas,
    wait_for_roles,
)
from verification.signals import signal_site


def test_loss_that_a_late_neighbor_shows_outlasts_the_trainer_until_it_is_dismissed(tmp_path):
    def get_step():
        return get_json(site.replicas[0], "/v1/forecast").get("step", 0)

    def wait_for_neighbor(step):
        def get_received_step():
            """After its loss, the site withholds its pools, so that no forecast has its tag."""
            status = get_json(site.neighbor, "/v1/status").get("neighbors", {}).get("a", {})
            return status["step"] if status.get("state") == "fresh" else 0

        wait_until(lambda: get_received_step() > step)

    def list_reporting_replicas():
        return [item for item in site.replicas if Path(item.directory, "state", LOSS_FILE).exists()]

    with run_site(tmp_path, 3) as site:
        wait_for_roles(site.replicas)
        stop_replicas(site, *site.replicas)
        for index, replica in enumerate(site.replicas):
            shutil.copytree(replica.directory, tmp_path / str(index))
        site.start_replicas(*site.replicas)
        wait_for_neighbor(wait_until(get_step) + 4)
        stop_replicas(site, *site.replicas)
        for index, replica in enumerate(site.replicas):
            shutil.rmtree(replica.directory), (tmp_path / str(index)).rename(replica.directory)

        signal_site(site.get_pid(site.neighbor), signal.SIGSTOP)
        site.start_replicas(*site.replicas)
        step = wait_until(get_step)
        wait_until(lambda: get_step() > step + 2)  # from then on, maintenance passes are rare
        signal_site(site.get_pid(site.neighbor), signal.SIGCONT)
        wait_until(list_reporting_replicas)
        wait_for_neighbor(get_step())
        trainer, followers = wait_for_roles(site.replicas)
        site.kill_replicas(trainer)
        successor, _ = wait_for_roles(followers)
        wait_until(lambda: "readings_lost" in list_problem_codes(successor), 15)

        [follower] = [replica for replica in followers if replica != successor]
        assert "Dismissed" in run_command("site", "dismiss-loss", follower.directory).stdout
        site.start_replicas(trainer)  # it has the file, and missed the dismissal
        wait_until(lambda: not list_reporting_replicas())
        wait_for_roles(site.replicas)
        for replica in site.replicas:
            wait_until(lambda replica=replica: "readings_lost" not in list_problem_codes(replica))


@pytest.mark.parametrize("is_rolled_back", [False, True])
def test_start_of_copies_is_reported_until_it_is_verified_or_dismissed(tmp_path, is_rolled_back):
    def count_reports():
        return sum(Path(item.directory, "state", GAP_FILE).exists() for item in site.replicas)

    with run_site(tmp_path, 3) as site:
        wait_for_roles(site.replicas)
        stop_replicas(site, *site.replicas)
        signal_site(site.get_pid(site.neighbor), signal.SIGSTOP)
        for index, replica in enumerate(site.replicas):
            shutil.copytree(replica.directory, tmp_path / str(index))
        if is_rolled_back:
            site.start_replicas(*site.replicas)
            confirm_reading(site.replicas[0], 41)
            wait_until(lambda: get_json(site.replicas[0], "/v1/forecast"))
            stop_replicas(site, *site.replicas)
            assert not count_reports()
        for index, replica in enumerate(site.replicas):
            shutil.rmtree(replica.directory), (tmp_path / str(index)).rename(replica.directory)

        site.start_replicas(*site.replicas)
        for replica in site.replicas:
            wait_until(lambda each=replica: "readings_unverified" in list_problem_codes(each), 40)
        wait_until(lambda: count_reports() == 3)
        if is_rolled_back:
            run_command("site", "dismiss-loss", site.replicas[0].directory)
        else:
            signal_site(site.get_pid(site.neighbor), signal.SIGCONT)
        wait_until(lambda: not count_reports())
