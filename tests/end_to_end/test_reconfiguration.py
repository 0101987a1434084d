"""Changes to running sites keep their process, weights and history, and are diagnosed."""

import json
import re
from datetime import datetime
from pathlib import Path

import msgspec
import pytest
from msgspec.structs import replace

from splitcast.admin import diagnosis
from splitcast.region.manifest_file import read_manifest, write_manifest
from splitcast.schema.status import SiteStatus
from splitcast.settings.site_configuration import load_site_configuration
from tests.support.cluster import (
    create_two_site_region,
    list_problems,
    run_cluster,
    run_command,
    send_request,
    wait_until,
    wait_until_connected,
    wait_until_mode,
)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = create_two_site_region(tmp_path_factory.mktemp("region"), "--https")
    with run_cluster(directory, "--no-restart") as cluster:
        yield cluster


@pytest.fixture
def sites(cluster):
    """The two sites. After each test both must train jointly again, with the same model."""
    cluster.wait_until_connected()
    wait_until_mode(cluster.sites["a"], "joint")
    if "a0" in cluster.get_forecast("a")["forecasts"]:  # or a's pools have lost a member
        wait_until_mode(cluster.sites["b"], "joint")
    statuses = {site_id: cluster.get_status(site_id) for site_id in cluster.site_ids}
    yield list(cluster.sites.values())
    for site_id, previous in statuses.items():
        wait_for_increase(cluster, site_id, "gradients_applied", 2)
        status = cluster.get_status(site_id)
        assert status["model_id"] == previous["model_id"]
        assert status["update_count"] > previous["update_count"]
        assert status["latest_reading"] == previous["latest_reading"]
        assert list_problems(status) == []


def wait_for_increase(cluster, site_id, counter, increase):
    expected = cluster.get_status(site_id)[counter] + increase
    wait_until(lambda: cluster.get_status(site_id)[counter] >= expected)


def run_site_command(name, site, *arguments):
    return run_command("site", name, site.directory, *arguments).stdout


def publish_card(cluster, site):
    manifest_path = cluster.directory / "region.toml"
    run_command("region", "add", manifest_path, Path(site.directory, "card.toml"))
    for member in cluster.sites.values():
        run_site_command("join", member, manifest_path, "--yes")


def diagnose_neighbor(site):
    report = run_command("site", "doctor", site.directory, "--json", check=False).stdout
    return json.loads(report)["findings"][-1]["cause"]


def test_blocked_neighbor_receives_nothing(cluster, sites):
    site, neighbor = sites
    run_site_command("block", site, neighbor.site_id)
    wait_until_mode(neighbor, "local_only")
    blocked_step = wait_until_mode(site, "local_only")["step"]
    assert (diagnose_neighbor(site), diagnose_neighbor(neighbor)) == (
        "blocked",
        "certificate_rejected",
    )
    wait_for_increase(cluster, site.site_id, "update_count", 1)

    audit = json.loads(run_site_command("audit", site, "--json"))
    messages = [message for step in audit["steps"] for message in step["messages_sent"]]
    assert max(message["step"] for message in messages) < blocked_step < audit["steps"][-1]["step"]
    byte_count = sum(message["bytes"] for message in messages)
    assert audit["neighbors"][neighbor.site_id]["message_bytes"] == byte_count
    assert str(byte_count) in run_site_command("audit", site).split()
    run_site_command("unblock", site, neighbor.site_id)


def test_api_credential_rotation(cluster, sites):
    site = sites[0]
    new_token = run_site_command("rotate-token", site, "read", "--keep-old").strip()
    wait_until(lambda: send_request(site, "/v1/status", token=new_token).status == 200)
    assert send_request(site, "/v1/status").status == 200
    run_site_command("rotate-api-certificate", site)
    run_site_command("rotate-token", site, "read", "--finish")
    wait_until(lambda: send_request(site, "/v1/status").status == 401)
    wait_until(lambda: cluster.sites[site.site_id].read_token == new_token)


def test_peer_certificate_rotation(cluster, sites):
    site = sites[0]
    manifest_path = Path(sites[1].directory, "region.toml")
    (old_certificate,) = read_manifest(manifest_path).sites[site.site_id].certificates
    run_site_command("rotate-certificate", site)
    publish_card(cluster, site)
    run_site_command("rotate-certificate", site, "--finish")
    publish_card(cluster, site)
    (new_certificate,) = read_manifest(manifest_path).sites[site.site_id].certificates
    assert new_certificate != old_certificate


def test_detector_change(cluster, sites, tmp_path):
    site = sites[0]
    history = run_site_command("export", site)
    detector_ids = ["added", *list(cluster.get_forecast(site.site_id)["forecasts"])[1:]]
    (tmp_path / "detectors.csv").write_text("\n".join(["detector_id", *detector_ids]))
    run_site_command("update", site, "--detectors", tmp_path / "detectors.csv")
    publish_card(cluster, site)
    wait_until(lambda: list(cluster.get_forecast(site.site_id)["forecasts"]) == detector_ids)
    assert run_site_command("export", site).splitlines() == history.splitlines()


def test_own_detectors_change_without_a_manifest_and_without_interrupting_the_edge(
    cluster, sites, tmp_path
):
    site, neighbor = sites
    before = cluster.get_forecast(site.site_id)
    *kept_ids, retired_id = before["forecasts"]
    (tmp_path / "detectors.csv").write_text("\n".join(["detector_id", *kept_ids, "local"]))
    run_site_command("update", site, "--detectors", tmp_path / "detectors.csv")
    wait_until(
        lambda: list(cluster.get_forecast(site.site_id)["forecasts"]) == [*kept_ids, "local"]
    )

    latest_time = int(datetime.fromisoformat(before["latest_reading"]).timestamp())
    readings = [
        {
            "timestamp": latest_time - age * before["interval_s"],
            "detector_id": key,
            "flow": 17 + age,
        }
        for age in range(6)
        for key in ("local", retired_id)
    ]
    reply = send_request(
        site, "/v1/readings", {"readings": readings}, token=site.write_token
    ).json()
    assert reply["accepted"] == 6
    wait_until(lambda: None not in cluster.get_forecast(site.site_id)["forecasts"]["local"])
    for member in sites:
        wait_for_increase(cluster, member.site_id, "gradients_applied", 2)
        assert wait_until_connected(member)
    assert wait_until_mode(site, "joint")
    assert diagnose_neighbor(neighbor) == diagnose_neighbor(site) == "fresh"
    run_site_command("join", site, cluster.directory / "region.toml")  # which lacks the change
    assert (
        "local"
        in load_site_configuration(Path(site.directory)).manifest.sites[site.site_id].detectors
    )


def test_doctor_names_a_manifest_mismatch(cluster, sites):
    manifest_path = cluster.directory / "region.toml"
    manifest = read_manifest(manifest_path)
    write_manifest(
        manifest_path, replace(manifest, parameters=replace(manifest.parameters, history_days=4))
    )
    run_site_command("join", sites[0], manifest_path)
    wait_until(lambda: [diagnose_neighbor(site) for site in sites] == ["manifest_mismatch"] * 2)
    for site in sites:
        wait_until_mode(site, "local_only")
    run_site_command("join", sites[1], manifest_path)


def test_doctor_names_a_clock_skew(cluster):
    site, neighbor = cluster.sites.values()
    cluster.wait_until_connected()
    status = msgspec.convert(cluster.get_status(site.site_id), SiteStatus)
    status.neighbors[neighbor.site_id].state = "wall_clock_skew"
    configuration = load_site_configuration(Path(site.directory))
    finding = diagnosis.diagnose_neighbor(configuration, status, neighbor.site_id)
    assert (finding.ok, finding.cause) == (False, "wall_clock_skew")
    assert "NTP" in finding.detail


def test_alert_rules_use_exported_metrics(cluster):
    cluster.wait_until_connected()
    metrics = send_request(cluster.sites["a"], "/metrics").body.decode()
    rules = (Path(__file__).parents[2] / "deploy" / "alerts.yml").read_text()
    assert set(re.findall(r"splitcast_\w+", rules)) <= set(re.findall(r"# TYPE (\w+)", metrics))
