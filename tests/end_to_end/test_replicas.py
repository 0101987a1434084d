"""Replicated sites as real processes. Site `a` has replicas; its neighbor is `b`."""

import json
import os
import shutil
import signal
import time
import tomllib
from contextlib import ExitStack
from pathlib import Path

import pytest

from splitcast.cluster.inventory import build_inventory
from tests.support.cluster import (
    create_two_site_region,
    get_json,
    reserve_ports,
    run_cluster,
    run_command,
    send_request,
    start_command,
    wait_until,
    wait_until_mode,
)
from tests.support.replicas import (
    export_readings,
    get_role,
    get_status,
    list_replicas,
    observe_steps,
    post_reading,
    wait_for_roles,
)
from verification.signals import signal_site


@pytest.fixture
def timestamp():
    return int(time.time()) // 60 * 60 - 86_400


def write_readings(path, timestamp, flow):
    path.write_text(f"timestamp,detector_id,flow\n{timestamp},a1,{flow}\n")
    return path


def kill_replica(replica):
    os.kill(replica.pid, signal.SIGKILL)
    wait_until(lambda: not Path(f"/proc/{replica.pid}").exists())


def test_site_survives_the_loss_of_its_trainer_and_of_a_disk(tmp_path, timestamp):
    region = create_two_site_region(tmp_path, "--replicas", 3, "--https")
    csv_path = write_readings(tmp_path / "before.csv", timestamp - 600, 41)
    run_command("site", "import", region / "sites" / "a", csv_path)
    with run_cluster(region, "--no-restart") as cluster, ExitStack() as stack:
        trainer, followers = wait_for_roles(list_replicas(cluster, "a"))
        neighbor_trainer, neighbor_followers = wait_for_roles(list_replicas(cluster, "b"))
        with observe_steps([trainer, *followers]):
            assert post_reading(followers[0], timestamp, 42).json()["accepted"] == 1
            status = get_json(trainer, "/v1/status")
            kill_replica(trainer)
            kill_replica(neighbor_trainer)
            shutil.rmtree(Path(trainer.directory) / "state")
            successor, _ = wait_for_roles(followers)
            wait_for_roles(neighbor_followers)
            health = run_command("region", "health", region / "region.toml", "--json", check=False)
            assert [site["mode"] for site in json.loads(health.stdout)["sites"]] == ["joint"] * 2
            new_status = get_json(successor, "/v1/status")
            assert new_status["model_id"] == status["model_id"]
            assert new_status["update_count"] > status["update_count"]
            assert new_status["replication"]["epoch"] > status["replication"]["epoch"]
            csv_path = write_readings(tmp_path / "after.csv", timestamp + 600, 43)
            run_command("site", "import", followers[1].directory, csv_path)
            stack.enter_context(start_command("site", "run", trainer.directory))
            wait_for_roles([trainer, *followers])
        exports = {export_readings(replica) for replica in (trainer, *followers)}
        assert len(exports) == 1
        assert all(f",{flow}" in next(iter(exports)) for flow in ("a1,41", "a0,42", "a1,43"))


def test_minority_answers_503_and_settings_replicate(tmp_path, timestamp):
    region = create_two_site_region(tmp_path, "--site-replicas", "a", 3)
    with run_cluster(region) as cluster:
        trainer, followers = wait_for_roles(list_replicas(cluster, "a"))
        with observe_steps([trainer, *followers]):
            for follower in followers:
                signal_site(follower.pid, signal.SIGSTOP)
            wait_until(lambda: send_request(trainer, "/v1/forecast").status == 503)
            assert post_reading(trainer, timestamp, 1).status == 503
            assert "no majority" in get_status(trainer)["problems"][0]
            assert send_request(trainer, "/v1/status").status == 503
            wait_until_mode(cluster.sites["b"], "local_only")
            for follower in followers:
                signal_site(follower.pid, signal.SIGCONT)
            trainer, followers = wait_for_roles([trainer, *followers])

        doctor_output = run_command("site", "doctor", followers[0].directory, check=False).stdout
        assert doctor_output.count("entries behind") == 3
        assert b"splitcast_replica_trainer 1" in send_request(trainer, "/metrics").body
        run_command("site", "backup", followers[0].directory, tmp_path / "backup.zip")
        restored = run_command(
            "site", "restore", trainer.directory, tmp_path / "backup.zip", check=False
        )
        assert "is a replica" in restored.stderr

        run_command("site", "rotate-certificate", followers[0].directory)
        run_command("site", "source", followers[0].directory, "feed", "--flow-column", "n")
        run_command("site", "join", followers[1].directory, region / "region.toml")
        for name in ("identity-next.pem", "card.toml", "sources.toml"):
            paths = [Path(each.directory, ".shared", name) for each in followers]
            assert len({path.read_bytes() for path in paths}) == 1
        run_command("site", "block", followers[0].directory, "b")
        wait_until_mode(trainer, "local_only")
        text = run_command("site", "settings", followers[0].directory).stdout
        (tmp_path / "edited.toml").write_text(text.replace(trainer.read_token, "x" * 16))
        run_command("site", "apply", followers[1].directory, tmp_path / "edited.toml")
        for replica in (trainer, *followers):
            wait_until(lambda each=replica: send_request(each, "/v1/status").status == 401)
            assert send_request(replica, "/v1/status", token="x" * 16).status == 200


def test_running_site_gains_and_loses_replicas(tmp_path, timestamp):
    region = create_two_site_region(tmp_path)
    first_directory, port = region / "sites" / "a", reserve_ports(8)
    with run_cluster(region) as cluster:
        cluster.wait_until_joint()
        pid, model_id = cluster.sites["a"].pid, cluster.get_status("a")["model_id"]
        with observe_steps([cluster.sites["a"]]):
            for name, base_port in (("r2", port), ("r3", port + 4)):
                arguments = (region / "replicas" / "a" / name, "--host", "127.0.0.1")
                run_command("replica", "add", first_directory, *arguments, "--base-port", base_port)
            wait_until(lambda: sum(bool(each.pid) for each in cluster.sites["a"].replicas) == 3)
            first, *others = replicas = list_replicas(cluster, "a")
            wait_for_roles(replicas)

        def list_voters():
            status = json.loads(
                run_command("replica", "list", others[0].directory, "--json").stdout
            )
            return [name for name, member in status["replicas"].items() if member["has_vote"]]

        wait_until(lambda: list_voters() == ["r1", "r2", "r3"])
        assert first.pid == pid
        assert post_reading(first, timestamp, 42).status == 200
        run_command("replica", "remove", first_directory, "r1")
        trainer, _ = wait_for_roles(others)
        assert list_voters() == ["r2", "r3"]
        assert get_json(trainer, "/v1/status")["model_id"] == model_id
        assert ",a0,42" in export_readings(trainer)
        wait_until(lambda: send_request(first, "/v1/forecast").status == 503)
        card = tomllib.loads((Path(trainer.directory) / "card.toml").read_text())
        assert (card["peer_port"], card["replica_addresses"]) == (port, [["127.0.0.1", port + 4]])


def test_lost_majority_needs_the_recovery_command(tmp_path, timestamp):
    region = create_two_site_region(tmp_path, "--site-replicas", "a", 3)
    with run_cluster(region, "--no-restart") as cluster, ExitStack() as stack:
        trainer, followers = wait_for_roles(list_replicas(cluster, "a"))
        survivor = followers[0]
        assert post_reading(survivor, timestamp, 42).status == 200
        step = get_json(survivor, "/v1/forecast")["step"]
        for replica in (trainer, *followers):
            kill_replica(replica)
        csv_path = write_readings(tmp_path / "later.csv", timestamp + 600, 43)
        for command, argument in (("import", csv_path), ("block", "b")):
            refused = run_command("site", command, survivor.directory, argument, check=False)
            assert "nothing was changed" in refused.stderr
        assert run_command("replica", "recover", survivor.directory, check=False).returncode == 1
        run_command("replica", "recover", survivor.directory, "--yes")
        for replica in (trainer, survivor):  # the former one can no longer reach the survivor
            stack.enter_context(start_command("site", "run", replica.directory))
        assert wait_until_mode(survivor, "joint")["step"] > step
        assert get_role(trainer) == "unreachable"
        run_command("site", "import", survivor.directory, csv_path)
        assert ",a1,43" in export_readings(survivor)
        assert ",a0,42" in export_readings(survivor)


def test_replicas_get_distinct_hosts_and_ports(tmp_path):
    hosts = [f"10.0.0.{index}" for index in range(1, 5)]
    region = create_two_site_region(tmp_path, "--replicas", 3, "--hosts", ",".join(hosts))
    sites = build_inventory(region)
    assert len({replica.url for site in sites for replica in site.replicas}) == 6
    for site in sites:
        assert len({replica.host for replica in site.replicas}) == 3
        assert (site.url, site.directory) == (site.replicas[0].url, site.replicas[0].directory)
    assert [site.site_id for site in build_inventory(region, hosts[3])] == ["b"]
