"""A replica that is not current neither answers nor acts as if it were."""

import resource
import shutil
import signal
import time
from contextlib import closing, suppress
from datetime import datetime
from functools import partial
from importlib.resources import files
from pathlib import Path
from types import SimpleNamespace

import psutil
import pytest
from msgspec import msgpack
from msgspec.structs import replace

from splitcast.admin.document_editing import edit_settings, edit_site
from splitcast.region.manifest_file import read_manifest, write_manifest
from splitcast.region.membership import read_card
from splitcast.settings.replica_settings import read_replica_settings
from splitcast.settings.site_configuration import read_settings
from splitcast.storage.common.checksums import add_checksum
from splitcast.storage.common.lock import lock_site_directory
from splitcast.storage.readings.records import Metadata
from splitcast.storage.readings.store import ReadingStore
from splitcast.storage.replica_log.store import read_log
from tests.support.cluster import (
    create_two_site_region,
    get_json,
    reserve_ports,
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
    get_name,
    get_refusal,
    get_role,
    get_status,
    list_problem_codes,
    post_reading,
    run_site,
    stop_replicas,
    wait_for_problem,
    wait_for_roles,
)
from verification.signals import signal_site


@pytest.fixture
def site(tmp_path):
    with run_site(tmp_path, 3) as site:
        yield site


def test_commands_at_a_replica_that_is_behind(site, tmp_path):
    trainer, (outdated, newer) = wait_for_roles(site.replicas)
    site.kill_replicas(outdated)
    confirm_reading(trainer, 41)
    for command, *arguments in (["export"], ["changes"], ["backup", tmp_path / "backup.zip"]):
        assert "may be outdated" in get_refusal("site", command, outdated.directory, *arguments)
        run_command("site", command, outdated.directory, *arguments, "--allow-outdated")
    source = "site", "source", outdated.directory, "loops"
    run_command(*source, "--flow-unit", "veh/h")
    assert "veh/h" in run_command(*source, "--source", "loops", "--source-interval", 60).stdout
    token = run_command("site", "rotate-token", trainer.directory, "operator").stdout
    assert run_command("site", "token", outdated.directory, "operator").stdout == token
    (tmp_path / "own.csv").write_text("detector_id\n" + "".join(f"a{n}\n" for n in range(7)))
    run_command("site", "update", outdated.directory, "--detectors", tmp_path / "own.csv")
    manifest_path = tmp_path / "region.toml"
    run_command("region", "add", manifest_path, Path(outdated.directory) / "card.toml")
    assert "a6" in manifest_path.read_text().split('"')
    run_command("site", "join", outdated.directory, manifest_path, "--yes")
    options = (
        "--detectors",
        "a6",
        "--end",
        datetime.fromtimestamp(TIMESTAMP + 3 * 86_400).isoformat(),
    )
    run_command("site", "plan", outdated.directory, "closure", *options)

    recover = "replica", "recover", outdated.directory, "--yes"
    site.kill_replicas(trainer)
    signal_site(site.get_pid(newer), signal.SIGSTOP)
    assert "is paused" in get_refusal(*recover)
    signal_site(site.get_pid(newer), signal.SIGCONT)
    state_directory = Path(outdated.directory) / "state"
    state_directory.rename(tmp_path / "state")
    assert "its log is empty" in get_refusal(*recover)
    shutil.rmtree(state_directory)
    shutil.copytree(tmp_path / "state", state_directory)
    site.start_replicas(outdated)
    remedy = f"`replica recover` on {get_name(newer)}"
    wait_until(lambda: remedy in str(get_status(outdated)))
    wait_until(lambda: read_log(state_directory).get_newer_replica())
    site.kill_replicas(outdated, newer)
    assert f"{get_name(newer)} has a newer log" in get_refusal(*recover)
    run_command("replica", "recover", newer.directory, "--yes")
    assert "may be outdated" in get_refusal("site", "export", newer.directory)
    assert ",41," in run_command("site", "export", newer.directory, "--allow-outdated").stdout
    card = read_card(Path(newer.directory) / "card.toml")
    assert (card.peer_port + 1, card.replica_addresses) == (int(newer.url.split(":")[-1]), ())


def test_query_at_a_follower_has_what_it_has_only_just_applied(site):
    trainer, (follower, _) = wait_for_roles(site.replicas)
    answers = {}
    with closing(ReadingStore(Path(follower.directory) / "state", 60)) as store:
        for flow in range(20, 26):
            version, timestamp = store.get_version(), int(time.time()) // 60 * 60 - 60
            # Any 5 consecutive minutes have the mean `flow`. Equal values would be masked as stuck.
            rows = (f"{timestamp - 60 * age},a0,{flow + age % 5 - 2}\n" for age in range(8))
            body = "timestamp,detector_id,flow\n" + "".join(rows)
            post = partial(send_request, trainer, "/v1/readings", body, "text/csv")
            wait_until(lambda post=post: post().status == 200)
            wait_until(lambda version=version: store.get_version() > version)
            query = partial(send_request, follower, "/v1/actuals", token=follower.operator_token)
            answers[flow] = wait_until(lambda query=query: query().json().get("actuals"))["a0"]
    assert any(answers.values())  # None is possible while the origin moves
    assert all(answer in (flow, None) for flow, answer in answers.items()), answers


def test_trainer_loads_a_followers_post_without_the_maintenance_delay(tmp_path, monkeypatch):
    patch = "from splitcast.worker import maintenance\nmaintenance.MIN_PERIOD_S = 3600\n"
    (tmp_path / "sitecustomize.py").write_text(patch)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=":")
    with run_site(tmp_path, 2, age_s=14_400) as site:
        _, (follower,) = wait_for_roles(site.replicas)

        def get_latest_reading():
            text = get_json(follower, "/v1/forecast").get("latest_reading")
            return text and datetime.fromisoformat(text).timestamp()

        for timestamp in range(TIMESTAMP + 82_800, TIMESTAMP + 82_980, 60):
            confirm_reading(follower, 20, timestamp)
            wait_until(lambda timestamp=timestamp: get_latest_reading() == timestamp)


def test_lost_store_needs_consent_and_is_reported_by_later_trainers(site, tmp_path):
    survivor, _ = wait_for_roles(site.replicas)
    confirm_reading(survivor, 41)
    stop_replicas(site, *site.replicas)
    shutil.rmtree(Path(survivor.directory) / "state/readings")
    recover = "replica", "recover", survivor.directory, "--yes"
    assert "reading store is older" in get_refusal(*recover)
    run_command(*recover, "--accept-loss")
    site.start_replicas(survivor)
    wait_until(lambda: "readings_lost" in list_problem_codes(survivor))
    added = [add_replica(site, survivor, tmp_path / name) for name in ("r4", "r5")]
    wait_until(
        lambda: (
            run_command("replica", "list", survivor.directory).stdout.count(
                " 0 entries behind; voter"
            )
            == 3
        )
    )
    site.kill_replicas(survivor)
    successor, _ = wait_for_roles(added)
    wait_until(lambda: "readings_lost" in list_problem_codes(successor))


def test_only_voter_exits_if_a_store_is_missing(tmp_path):
    with run_site(tmp_path, 2) as site:
        voter, (removed,) = wait_for_roles(site.replicas)
        run_command("replica", "remove", voter.directory, get_name(removed))
        confirm_reading(voter, 41)
        # Until the log records a flush, it has every step, and the store is not missed.
        wait_until(lambda: read_log(Path(voter.directory) / "state").mark.step)
        stop_replicas(site, voter)
        for store, survivor in (("checkpoints", "this one"), ("readings", "a serving one")):
            shutil.rmtree(Path(voter.directory) / "state" / store)
            assert f"`replica recover` on {survivor}" in get_refusal("site", "run", voter.directory)
            if store == "checkpoints":
                run_command("replica", "recover", voter.directory, "--yes")
                site.start_replicas(voter)
                wait_for_roles([voter])
                assert ",41," in export_readings(voter)
                stop_replicas(site, voter)


def test_serving_replica_does_not_silently_replace_the_only_voter(tmp_path):
    with run_site(tmp_path, 1) as site:
        (voter,) = site.replicas
        wait_until_mode(voter, "joint")
        serving = add_replica(site, voter, tmp_path / "r2", "--serving-only")
        wait_for_roles([voter, serving])
        stop_replicas(site, serving)
        confirm_reading(voter, 41)
        stop_replicas(site, voter)
        recover = "replica", "recover", serving.directory, "--yes"
        assert "voter r1 has had every confirmed change" in get_refusal(*recover)
        site.start_replicas(serving)
        wait_until(lambda: "recover` on a voter" in str(get_status(serving)))
        stop_replicas(site, serving)
        run_command(*recover, "--accept-loss")


def test_replica_without_the_weights_file_serves_and_hands_over(tmp_path):
    with run_site(tmp_path, 2) as site:
        other, (owner,) = wait_for_roles(site.replicas)
        directory, model = Path(owner.directory), {"weights": "own.npz"}
        shutil.copy(files("splitcast.model") / "weights/joint.npz", directory / "own.npz")
        edit_settings(directory, lambda settings: replace(settings, model=model))
        wait_until(lambda: get_role(owner) == "trainer")
        wait_for_problem(owner, "replica_stalled", other)
        stop_replicas(site, other)
        assert read_settings(Path(other.directory)).model == model
        site.start_replicas(other)
        assert wait_for_roles(site.replicas)[0] is owner
        confirm_reading(other, 41)
        assert "configuration_rejected" in list_problem_codes(other)


def test_commands_with_full_volumes(site, monkeypatch):
    trainer, (full, other) = wait_for_roles(site.replicas)
    with monkeypatch.context() as full_memory:
        full_memory.setattr(shutil, "disk_usage", lambda _: SimpleNamespace(free=0))
        assert edit_site(Path(full.directory), lambda files: str(files.parent)) == full.directory
    limits = 0, resource.RLIM_INFINITY
    psutil.Process(site.get_pid(full)).rlimit(resource.RLIMIT_FSIZE, limits)
    wait_for_problem(trainer, "replica_disk_failed", full)
    site.kill_replicas(trainer, other)
    assert run_command("site", "token", full.directory, "read").stdout.strip() == full.read_token


def test_last_copy_is_not_set_aside_and_an_intact_one_comes_back(site):
    wait_for_roles(site.replicas)
    for replica in site.replicas:
        confirm_reading(replica, 41)
    stop_replicas(site, *site.replicas)
    first, *others = (Path(each.directory) / "state/readings" for each in site.replicas)
    with (first / "data.mdb").open("r+b") as file:
        file.write(bytes(8192))
    site.start_replicas(site.replicas[0])
    assert site.wait_for_exit(site.replicas[0]) == 1
    assert not list(first.parent.glob("*.corrupt-*"))
    for store in others:
        store.rename(store.with_name("readings.corrupt-1"))
    site.start_replicas(*site.replicas[1:])
    wait_for_roles(site.replicas[1:])
    site.start_replicas(site.replicas[0])
    wait_for_roles(site.replicas)
    for replica in site.replicas:
        assert ",41," in export_readings(replica)

    (worker,) = psutil.Process(site.get_pid(site.replicas[0])).children()
    worker.suspend()
    with (first / "data.mdb").open("r+b") as file:
        file.write(bytes(8192))
    worker.kill()  # its successor finds the damage while the server has the log open
    confirm_reading(site.replicas[0], 42)
    assert len(list(first.parent.glob("readings.corrupt-*"))) == 2


def test_trainer_with_outdated_files_hands_over_and_is_not_relied_on(site, tmp_path):
    trainer, followers = wait_for_roles(site.replicas)
    blocking_path = Path(trainer.directory) / ".shared/annotations.toml"
    run_command("site", "add-token", trainer.directory, "first")  # its files are now written
    blocking_path.mkdir()  # so that no later document is written
    run_command("site", "add-token", followers[0].directory, "second")
    wait_until(lambda: "trainer" in map(get_role, followers))
    wait_for_problem(followers[0], "replica_disk_failed", trainer)
    assert "may be outdated" in get_refusal("site", "backup", trainer.directory, tmp_path)
    assert "second" in run_command("site", "list-tokens", trainer.directory).stdout
    assert "cannot write" in get_refusal("site", "rotate-certificate", trainer.directory)
    limits = 0, resource.RLIM_INFINITY
    psutil.Process(site.get_pid(trainer)).rlimit(resource.RLIMIT_FSIZE, limits)
    remove = "replica", "remove", followers[0].directory
    assert "no majority" in get_refusal(*remove, get_name(followers[1]))
    for replica in site.replicas:
        wait_until_mode(replica, "joint")
    run_command(*remove, get_name(trainer))
    confirm_reading(followers[0], 41)


def test_dropped_files_are_reported_and_apply_only_by_command(site):
    _, (edited, other) = wait_for_roles(site.replicas)
    directory, token = Path(edited.directory), "new-token-" * 4
    closure = {"kind": "closure", "detectors": ["a0"], "end": "2100-01-01T00:00:00Z"}
    request_annotations = partial(send_request, path="/v1/annotations", token=other.operator_token)
    text = run_command("site", "settings", directory).stdout.partition("\n")[2]
    (directory / "site.toml").write_text(text.replace(edited.read_token, token))
    with (directory / "annotations.toml").open("w"):
        assert request_annotations(other, body=closure).status == 200
        wait_for_problem(edited, "replica_file_ignored", edited)
        assert post_reading(edited, TIMESTAMP, 41).status == 200
    site.kill_replicas(edited)
    assert "site apply" in run_command("site", "doctor", directory, check=False).stdout
    site.start_replicas(edited)
    wait_for_roles(site.replicas)
    for replica in site.replicas:
        assert len(request_annotations(replica).json()["annotations"]) == 1
        assert send_request(replica, "/v1/forecast", token=token).status == 401
    apply = "site", "apply", directory, directory / "site.toml"
    assert "--overwrite" in get_refusal(*apply)
    run_command(*apply, "--overwrite")
    for replica in site.replicas:
        assert send_request(replica, "/v1/status").status == 401
        assert send_request(replica, "/v1/status", token=token).status == 200
    for name in ("site.toml", "annotations.toml"):
        (directory / name).unlink()
    wait_until(
        lambda: "replica_file_ignored" not in list_problem_codes(replace(edited, read_token=token))
    )


def test_replica_that_cannot_write_a_new_manifest_serves_no_forecast(site):
    trainer, (failing, other) = wait_for_roles(site.replicas)
    (blocking_path := Path(failing.directory) / ".shared/identity-next.pem").mkdir()

    def set_speed_unit(files):
        manifest = read_manifest(files / "region.toml")
        parameters = replace(manifest.parameters, speed_unit="mph")
        write_manifest(files / "region.toml", replace(manifest, parameters=parameters))

    edit_site(Path(trainer.directory), set_speed_unit)
    wait_until(lambda: send_request(failing, "/v1/forecast").status == 503, 20)
    assert send_request(failing, "/readyz").status == 503
    assert "replica_files_differ" in list_problem_codes(failing)
    assert wait_until(lambda: get_json(other, "/v1/forecast?include=speed"))["speed_unit"] == "mph"
    for replica in (failing, trainer):
        site.kill_replicas(replica)
        site.start_replicas(replica)
        deadline = time.monotonic() + 4
        while time.monotonic() < deadline:
            with suppress(ConnectionError):
                assert send_request(failing, "/v1/forecast").status == 503
            time.sleep(0.02)
    blocking_path.rmdir()
    forecast = wait_until(lambda: get_json(failing, "/v1/forecast?include=speed"))
    assert forecast["speed_unit"] == "mph"


@pytest.mark.parametrize("is_renamed", [False, True])
def test_directory_of_a_removed_replica_changes_nothing(site, is_renamed):
    trainer, (removed, _) = wait_for_roles(site.replicas)
    site.kill_replicas(removed)
    run_command("replica", "remove", trainer.directory, get_name(removed))
    if is_renamed:
        shutil.copy(Path(trainer.directory) / "replica.toml", removed.directory)
    assert "was removed" in get_refusal("site", "rotate-token", removed.directory, "operator")


def test_removed_replica_cannot_pose_as_a_member_with_a_new_key(site, tmp_path):
    trainer, (removed, absent) = wait_for_roles(site.replicas)
    site.kill_replicas(removed)
    run_command("replica", "remove", trainer.directory, get_name(removed))
    added = add_replica(site, trainer, tmp_path / "r4")
    wait_for_roles([trainer, absent, added])
    wait_until(lambda: get_status(trainer)["replication"]["replicas"]["r4"]["has_vote"])
    site.kill_replicas(absent)
    for name in ("replica.toml", "listen.toml"):
        shutil.copy(Path(absent.directory) / name, removed.directory)
    (Path(removed.directory) / "replica-key.pem").unlink()
    refusal = get_refusal("site", "rotate-token", removed.directory, "operator")
    assert f"is not the key of replica {get_name(absent)}" in refusal
    site.start_replicas(removed)
    wait_for_problem(trainer, "replica_key_refused", trainer)
    confirm_reading(trainer, 41)
    wait_until(lambda: send_request(absent, "/healthz").status == 200)  # the impostor's port
    assert send_request(absent, "/v1/forecast").status == 503
    site.kill_replicas(removed)
    assert ",41," not in run_command("site", "export", removed.directory, "--allow-outdated").stdout
    site.start_replicas(absent)
    wait_for_roles([trainer, absent, added])


def test_absent_replica_follows_a_trainer_that_was_added_meanwhile(site, tmp_path):
    trainer, (absent, other) = wait_for_roles(site.replicas)
    site.kill_replicas(absent)
    added, source = [], trainer
    for name in ("r4", "r5"):
        added.append(source := add_replica(site, source, tmp_path / name))
        wait_until(lambda x=name: get_status(other)["replication"]["replicas"][x]["has_vote"])
        wait_until_mode(source, "joint")
    for replica in (other, trainer):
        wait_until(
            lambda x=replica: (
                not run_command(
                    "replica", "remove", source.directory, get_name(x), check=False
                ).returncode
            )
        )
        site.kill_replicas(replica)
    site.start_replicas(absent)
    wait_for_roles([absent, *added])


def test_rotated_token_reads_no_status_at_a_replica_without_a_majority(site):
    trainer, (outdated, follower) = wait_for_roles(site.replicas)
    site.kill_replicas(outdated)
    run_command("site", "rotate-token", trainer.directory, "read")
    site.kill_replicas(trainer, follower)
    site.start_replicas(outdated)
    wait_until(lambda: send_request(outdated, "/healthz").status == 200)
    for path in ("/v1/status", "/metrics"):
        assert send_request(outdated, path).status == 503
    assert (
        "replica recover" in run_command("site", "doctor", outdated.directory, check=False).stdout
    )


@pytest.mark.parametrize("is_empty", [False, True])
def test_site_that_runs_an_earlier_release_gets_no_replica(tmp_path, is_empty):
    directory = create_two_site_region(tmp_path) / "sites/a"
    options = "--host", "127.0.0.1", "--base-port", reserve_ports(4)
    with (
        closing(ReadingStore(directory / "state", 60)) as store,
        store.open_records(False) as records,
    ):
        records.transaction.put(b"m", add_checksum(msgpack.encode(Metadata(3, 60, version=0))))
    if is_empty:
        shutil.rmtree(directory / "state/readings")
    with lock_site_directory(directory):
        result = run_command("replica", "add", directory, tmp_path / "r2", *options, check=False)
    assert read_replica_settings(directory) is None
    assert "earlier release" in result.stderr


def test_running_trainer_outlasts_invalid_peer_keys(site):
    trainer, followers = wait_for_roles(site.replicas)
    for replica in (trainer, *followers):
        (Path(replica.directory) / "identity.pem").write_text("invalid")
        wait_for_problem(replica, "replica_file_ignored", replica)
    step = get_json(trainer, "/v1/status")["step"]
    wait_until(lambda: get_json(trainer, "/v1/status")["step"] > step + 6)
    wait_until(lambda: "replica_stalled" not in list_problem_codes(trainer))
    wait_until_mode(followers[0], "joint")
