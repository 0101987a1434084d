"""A replica that is restored from an old disk image confirms no post."""

import time
from pathlib import Path

import psutil
import pytest

from splitcast.region.certificates import generate_peer_identity
from splitcast.system.files import replace_file
from splitcast.worker import fencing
from tests.support.cluster import (
    get_json,
    run_command,
    send_request,
    wait_until,
    wait_until_mode,
)
from tests.support.replicas import (
    TIMESTAMP,
    add_replica,
    confirm_reading,
    export_readings,
    get_refusal,
    get_role,
    get_status,
    list_problem_codes,
    post_reading,
    run_site,
    wait_for_roles,
)
from verification.commands import faults


def roll_back_to_a_site_without_replicas(site, tmp_path, is_rebooted=True):
    (first,) = site.replicas
    wait_until_mode(first, "joint")
    site.kill_replicas(first)
    faults.save_image(Path(first.directory), tmp_path / "image")
    site.start_replicas(first)
    wait_until_mode(first, "joint")
    added = site.added = add_replica(site, first, tmp_path / "r2")
    wait_for_roles([first, added])
    confirm_reading(added, 41)
    step = get_json(added, "/v1/status")["step"]
    wait_until(lambda: get_json(site.neighbor, "/v1/status")["neighbors"]["a"]["step"] > step)
    site.kill_replicas(first)
    faults.restore_image(tmp_path / "image", Path(first.directory))
    if is_rebooted:
        fencing.get_mark_path(Path(first.directory)).unlink()
    return first


def get_first_post_status(site, replica):
    """Return None if the replica exits without an answer."""
    site.start_replicas(replica)
    process = psutil.Process(site.get_pid(replica))

    def send_post():
        has_exited = process.status() == psutil.STATUS_ZOMBIE
        return [None if has_exited else post_reading(replica, TIMESTAMP, 42).status]

    return wait_until(send_post)[0]


def test_image_from_before_the_first_replica_confirms_nothing(tmp_path):
    with run_site(tmp_path, 1) as site:
        first = roll_back_to_a_site_without_replicas(site, tmp_path)
        assert get_first_post_status(site, first) != 200
        assert site.wait_for_exit(first) == 1
        (Path(first.directory) / ".generation.toml").unlink()  # as if it were restored again
        assert get_first_post_status(site, first) != 200
        assert site.wait_for_exit(first) == 1
        cause = "from before the site got replicas"
        assert cause in get_refusal("site", "run", first.directory)
        assert cause in get_refusal("site", "export", first.directory)
        run_command("replica", "recover", first.directory, "--yes", "--accept-loss")
        site.start_replicas(first)
        wait_until_mode(first, "joint")


def test_image_from_before_the_first_replica_confirms_nothing_without_a_neighbor(tmp_path):
    with run_site(tmp_path, 1) as site:
        first = roll_back_to_a_site_without_replicas(site, tmp_path)
        site.kill_replicas(site.neighbor)
        assert get_first_post_status(site, first) != 200
        assert site.wait_for_exit(first) == 1
        run_command("replica", "recover", first.directory, "--yes", "--accept-loss")
        assert get_first_post_status(site, first) == 200  # although the notices continue


def test_isolated_image_confirms_nothing_before_a_reboot(tmp_path):
    with run_site(tmp_path, 1) as site:
        first = roll_back_to_a_site_without_replicas(site, tmp_path, is_rebooted=False)
        site.kill_replicas(site.neighbor, site.added)
        assert get_first_post_status(site, first) != 200
        assert site.wait_for_exit(first) == 1
        run_command("replica", "recover", first.directory, "--yes", "--accept-loss")
        assert get_first_post_status(site, first) == 200


def test_image_with_a_former_peer_key_confirms_nothing(tmp_path):
    with run_site(tmp_path, 1) as site:
        first = roll_back_to_a_site_without_replicas(site, tmp_path)
        site.kill_replicas(site.neighbor)
        wait_until(lambda: get_role(site.added) == "unreachable")  # so it cannot restore the key
        identity = generate_peer_identity().encode_pem()
        replace_file(Path(site.added.directory) / ".shared/identity.pem", identity)
        assert get_first_post_status(site, first) != 200
        assert site.wait_for_exit(first) == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="RP6: it equals a site's reboot")
def test_isolated_image_confirms_nothing_after_a_reboot(tmp_path):
    with run_site(tmp_path, 1) as site:
        first = roll_back_to_a_site_without_replicas(site, tmp_path)
        site.kill_replicas(site.neighbor, site.added)
        assert get_first_post_status(site, first) != 200


def test_isolated_image_keeps_its_posts_until_a_replica_stops_it(tmp_path):
    """After a reboot, nothing tells it from a site that never had replicas."""
    with run_site(tmp_path, 1) as site:
        first = roll_back_to_a_site_without_replicas(site, tmp_path)
        site.kill_replicas(site.neighbor, site.added)
        assert get_first_post_status(site, first) == 200
        site.start_replicas(site.added)
        assert site.wait_for_exit(first) == 1
        assert ",42," in run_command("site", "export", first.directory, "--allow-outdated").stdout


@pytest.mark.parametrize(("added_count", "has_key"), [(1, False), (2, False), (2, True)])
def test_image_of_a_sole_voter_confirms_nothing_beside_later_voters(tmp_path, added_count, has_key):
    """An image from release 0.6.0 or earlier has no key, so the later voters refuse it."""
    with run_site(tmp_path, 1) as site:
        (first,) = site.replicas
        directory, image = Path(first.directory), tmp_path / "image"
        wait_until_mode(first, "joint")
        wait_for_roles([first, add_replica(site, first, tmp_path / "r2", "--serving-only")])
        site.kill_replicas(first)
        faults.save_image(directory, image)
        if not has_key:
            (image / "replica-key.pem").unlink()
        site.start_replicas(first)
        voters = []
        for name in ("r3", "r4")[:added_count]:
            wait_until_mode(first, "joint")
            voters.append(added := add_replica(site, first, tmp_path / name))
            wait_until(lambda x=name: get_status(first)["replication"]["replicas"][x]["has_vote"])
        confirm_reading(added, 41)
        site.kill_replicas(first, site.neighbor)
        faults.restore_image(image, directory)
        site.start_replicas(first)
        wait_until(lambda: send_request(first, "/healthz").status == 200)
        deadline, statuses = time.monotonic() + 8, []
        while time.monotonic() < deadline and 200 not in statuses:
            statuses.append(post_reading(first, TIMESTAMP + 60, 42).status)
        assert 200 not in statuses or ",42," in export_readings(added)
        if not has_key:
            assert "`replica recover` on r1" not in str(get_status(first))
            assert any("replica_key_refused" in list_problem_codes(each) for each in voters)
