"""Replicated sites whose members, disks or workers change or fail, as real processes."""

import json
import resource
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil
import pytest
from msgspec.structs import replace

from splitcast.admin.replica_directory import convert_site
from splitcast.replica.keys import read_registry
from splitcast.settings.replica_settings import (
    ReplicaSettings,
    read_replica_settings,
    write_replica_settings,
)
from splitcast.storage.replica_log import witness
from splitcast.system.files import replace_file
from tests.support.cluster import (
    get_json,
    reserve_ports,
    run_command,
    send_request,
    start_command,
    wait_until,
    wait_until_mode,
)
from tests.support.replicas import (
    export_readings,
    get_name,
    get_status,
    post_reading,
    run_site,
    wait_for_problem,
    wait_for_roles,
)
from verification.commands import faults
from verification.signals import signal_site

TIMESTAMP = int(time.time()) // 60 * 60 - 86_400


@pytest.fixture
def site(tmp_path):
    with run_site(tmp_path, 3) as site:
        yield site


def get_token_status(replica, token):
    return send_request(replica, "/v1/forecast", token=token).status


def test_site_waits_for_the_last_holder_of_rolled_back_changes(site, tmp_path):
    holder, (rolled_back, lagging) = wait_for_roles(site.replicas)
    revoked = run_command("site", "add-token", holder.directory, "revoked").stdout.strip()
    site.kill_replicas(lagging)
    signal_site(site.get_pid(rolled_back), signal.SIGSTOP)
    faults.save_image(Path(rolled_back.directory), tmp_path / "image")
    signal_site(site.get_pid(rolled_back), signal.SIGCONT)
    wait_until(lambda: post_reading(holder, TIMESTAMP, 41).status == 200)
    run_command("site", "revoke-token", lagging.directory, "revoked")  # it asks a running one
    granted = run_command("site", "add-token", holder.directory, "granted").stdout.strip()
    site.kill_replicas(holder, rolled_back)
    faults.restore_image(tmp_path / "image", Path(rolled_back.directory))
    site.start_replicas(rolled_back, lagging)
    cause = f"an election needs all of them; no answer from {get_name(holder)}"
    wait_until(lambda: cause in str(get_status(rolled_back)))
    deadline = time.monotonic() + 5
    while time.monotonic() < deadline:
        assert post_reading(rolled_back, TIMESTAMP + 60, 42).status == 503
        assert get_token_status(rolled_back, revoked) != 200
        time.sleep(0.1)
    refused = run_command("replica", "remove", rolled_back.directory, get_name(holder), check=False)
    assert "the site has no trainer" in refused.stderr
    site.start_replicas(holder)
    wait_for_roles(site.replicas)
    for replica in site.replicas:
        assert get_token_status(replica, revoked) == 401
        wait_until(lambda each=replica: get_token_status(each, granted) == 200)
        assert {"41", "42"} & set(export_readings(replica).split(",")) == {"41"}


def test_changes_that_a_crashed_trainer_never_committed_have_no_effect(site):
    trainer, followers = wait_for_roles(site.replicas)
    wait_until(lambda: post_reading(trainer, TIMESTAMP, 10).status == 200)
    token = run_command("site", "token", trainer.directory, "write").stdout
    assert post_reading(trainer, TIMESTAMP, 77).status == 200
    listing = json.loads(run_command("site", "changes", trainer.directory, "--json").stdout)
    change_id = listing["changes"][-1]["change_id"]
    for follower in followers:  # they renew the trainer's lease, and write nothing
        # The limit also applies to the witness in /dev/shm. At 0, a commit in progress would lose
        # it, the restart would count as a reboot, and the election would need the trainer too.
        limits = witness.NUMBER_SIZE, resource.RLIM_INFINITY
        psutil.Process(site.get_pid(follower)).rlimit(resource.RLIMIT_FSIZE, limits)
    with ThreadPoolExecutor() as executor:
        post = executor.submit(post_reading, trainer, TIMESTAMP + 60, 54)
        rotation = run_command("site", "rotate-token", trainer.directory, "write", check=False)
    assert post.result().status == 503
    assert "not confirmed" in rotation.stderr
    site.kill_replicas(*site.replicas)
    site.start_replicas(*followers)
    wait_for_roles(followers)
    run_command("site", "undo", followers[0].directory, change_id)
    site.start_replicas(trainer)
    wait_for_roles(site.replicas)
    for replica in site.replicas:
        assert {"10", "54", "77"} & set(export_readings(replica).split(",")) == {"10"}
        assert run_command("site", "token", replica.directory, "write").stdout == token
        assert not (Path(replica.directory) / "state/diverged").exists()


def test_serving_replica_keeps_and_reports_what_all_voters_have_lost(tmp_path):
    with run_site(tmp_path, 2) as site:
        trainer, _ = wait_for_roles(site.replicas)
        directory, port = tmp_path / "serving", reserve_ports(3)
        options = "--host", "127.0.0.1", "--base-port", port, "--serving-only"
        run_command("replica", "add", trainer.directory, directory, *options)
        site.kill_replicas(*site.replicas)
        for voter in site.replicas:
            faults.save_image(Path(voter.directory), tmp_path / get_name(voter))
        serving = replace(trainer, directory=str(directory), url=f"http://127.0.0.1:{port + 1}")
        site.start_replicas(serving, *site.replicas)
        wait_until(lambda: post_reading(serving, TIMESTAMP, 41).status == 200)
        wait_until(lambda: post_reading(serving, TIMESTAMP + 60, 42).status == 200)
        site.kill_replicas(serving, *site.replicas)
        for voter in site.replicas:
            faults.restore_image(tmp_path / get_name(voter), Path(voter.directory))
        site.start_replicas(serving, *site.replicas)
        wait_for_problem(serving, "replica_diverged", serving)
        (kept,) = directory.glob("state/diverged/*")
        assert {"41", "42"} <= set(run_command("site", "export", kept).stdout.split(","))


def test_site_recovers_after_all_of_its_disks_are_rolled_back(site, tmp_path):
    wait_for_roles(site.replicas)
    site.kill_replicas(*site.replicas)
    for replica in site.replicas:
        shutil.copytree(replica.directory, tmp_path / "copies" / get_name(replica))
    for _ in range(3):  # so that the neighbor remembers an epoch that no single election reaches
        site.start_replicas(*site.replicas)
        epoch = get_json(wait_for_roles(site.replicas)[0], "/v1/status")["replication"]["epoch"]
        site.kill_replicas(*site.replicas)
    for replica in site.replicas:
        copy = tmp_path / "copies" / get_name(replica)
        shutil.rmtree(replica.directory)
        copy.rename(replica.directory)
    site.start_replicas(*site.replicas)
    assert get_json(wait_for_roles(site.replicas)[0], "/v1/status")["replication"]["epoch"] > epoch


def test_only_voter_keeps_its_corrupt_store_beside_a_serving_replica(tmp_path):
    with run_site(tmp_path, 2) as site:
        voter, (removed,) = wait_for_roles(site.replicas)
        directory, port = tmp_path / "serving", reserve_ports(3)
        options = "--host", "127.0.0.1", "--base-port", port, "--serving-only"
        run_command("replica", "add", voter.directory, directory, *options)
        run_command("replica", "remove", voter.directory, get_name(removed))
        serving = replace(voter, directory=str(directory), url=f"http://127.0.0.1:{port + 1}")
        site.start_replicas(serving)
        wait_until(lambda: post_reading(serving, TIMESTAMP, 41).status == 200)
        site.kill_replicas(voter)
        (path := Path(voter.directory, "state/readings/data.mdb")).write_bytes(b"damaged")
        with start_command("site", "run", voter.directory) as process:
            assert process.wait(60) == 1
        assert path.read_bytes() == b"damaged"


def test_follower_reports_a_trainer_without_a_worker(tmp_path):
    with run_site(tmp_path, 1) as site:
        (voter,) = site.replicas
        wait_until_mode(voter, "joint")
        directory, port = tmp_path / "serving", reserve_ports(4)
        options = "--host", "127.0.0.1", "--base-port", port, "--serving-only"
        run_command("replica", "add", voter.directory, directory, *options)
        serving = replace(voter, directory=str(directory), url=f"http://127.0.0.1:{port + 1}")
        site.start_replicas(serving)
        wait_for_roles([voter, serving])
        shutil.rmtree(Path(voter.directory, "state/readings"))
        for replica in (voter, serving):
            wait_for_problem(replica, "replica_stalled", voter)


def test_corrupt_and_stalled_trainers_hand_over(site):
    trainer, (emptied, healthy) = wait_for_roles(site.replicas)
    for timestamp, flow in ((TIMESTAMP - 90 * 86_400, 37.123), (TIMESTAMP, 1)):
        assert post_reading(trainer, timestamp, flow).status == 200
    assert faults.flip_bits(Path(trainer.directory), 37.123)
    site.kill_replicas(emptied)
    shutil.rmtree(Path(emptied.directory) / "state")
    site.start_replicas(emptied)
    wait_for_problem(healthy, "replica_store_corrupt", trainer)
    for replica in site.replicas:
        wait_until(
            lambda each=replica: (
                ",a0,37.123" in run_command("site", "export", each.directory, check=False).stdout
            )
        )

    trainer, followers = wait_for_roles(site.replicas)

    def stop_workers():
        for worker in psutil.Process(site.get_pid(trainer)).children():
            worker.suspend()
        return any(
            get_json(each, "/v1/status")["replication"]["role"] == "trainer" for each in followers
        )

    wait_until(stop_workers)
    wait_for_problem(followers[0], "replica_stalled", trainer)
    wait_until_mode(trainer, "joint")  # its server serves the successor's forecasts


def test_replicas_are_removed_down_to_one_and_know_it(site, tmp_path):
    trainer, (moved, last) = wait_for_roles(site.replicas)
    site.kill_replicas(moved)
    refused = run_command("replica", "recover", moved.directory, "--yes", check=False)
    assert "is running" in refused.stderr
    settings = read_replica_settings(Path(moved.directory))
    write_replica_settings(Path(moved.directory), replace(settings, port=reserve_ports(1)))
    site.start_replicas(moved)
    wait_for_problem(moved, "replica_address_changed", moved)
    for removed in (moved, trainer):
        run_command("replica", "remove", last.directory, get_name(removed))
        wait_for_problem(removed, "replica_removed", removed)
    wait_for_roles([last])
    site.kill_replicas(*site.replicas)
    refused = run_command("replica", "recover", trainer.directory, "--yes", check=False)
    assert "was removed" in refused.stderr
    site.start_replicas(last)
    wait_for_roles([last])
    assert post_reading(last, TIMESTAMP, 1).status == 200
    arguments = tmp_path / "new", "--host", "127.0.0.1", "--base-port", reserve_ports(3)
    assert "Added r4" in run_command("replica", "add", last.directory, *arguments).stdout
    registry_path = Path(last.directory, ".shared/replica-keys.json")
    wait_until(lambda: get_name(trainer) in read_registry(registry_path.parent).removed_names)
    replace_file(Path(trainer.directory, ".shared", registry_path.name), registry_path.read_bytes())
    site.start_replicas(trainer)  # its own commands still reach it
    wait_for_problem(trainer, "replica_removed", trainer)


def test_commands_work_at_a_site_whose_advertised_host_does_not_reach_it(tmp_path):
    with run_site(tmp_path, 1) as site:
        directory = Path(site.replicas[0].directory)
        wait_until_mode(site.replicas[0], "joint")
        manifest = (directory / "region.toml").read_text()
        (directory / "region.toml").write_text(manifest.replace("127.0.0.1", "127.0.1.1"))
        options = tmp_path / "r2", "--host", "127.0.0.1", "--base-port", reserve_ports(4)
        refused = run_command("replica", "add", directory, *options, check=False)
        assert "nothing was changed" in refused.stderr
        assert read_replica_settings(directory) is None
        convert_site(directory, ReplicaSettings(name="r1", host="127.0.1.1", port=options[-1]))
        run_command("site", "rotate-token", directory, "read")
