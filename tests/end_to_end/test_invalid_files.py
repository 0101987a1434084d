"""Files that are invalid, unreadable or changed during a pause, at a running site."""

import os
import signal
import socket
from contextlib import ExitStack, contextmanager
from pathlib import Path
from urllib.parse import urlsplit

import pytest

from splitcast.settings.site_configuration import load_site_configuration
from splitcast.storage.backup import backup_file
from tests.support.cluster import (
    create_two_site_region,
    get_json,
    run_cluster,
    run_command,
    send_request,
    wait_until,
)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = create_two_site_region(tmp_path_factory.mktemp("region"), "--https")
    run_command("site", "source", directory / "sites/a", "feed", "--flow-column", "cars")
    with run_cluster(directory) as cluster:
        cluster.wait_until_joint()
        yield cluster


@pytest.fixture
def site(cluster):
    return cluster.sites["a"]


def is_rejected(site):
    problems = get_json(site, "/v1/status")["problem_details"]
    return any(problem["code"] == "configuration_rejected" for problem in problems)


@contextmanager
def write_rejected_file(site, name, transform):
    path = Path(site.directory, name)
    content = path.read_text() if path.exists() else ""
    path.write_text(transform(content))
    try:
        wait_until(lambda: is_rejected(site), 20)
        yield
    finally:
        path.write_text(content) if content else path.unlink()
    wait_until(lambda: not is_rejected(site))


@pytest.mark.parametrize("name", ["sources.toml", "detectors.toml", "api-key.pem"])
def test_invalid_file_is_reported_and_ignored(site, name):
    body = "timestamp,detector_id,cars\n2024-01-08T07:30:00Z,a0,12\n"
    with write_rejected_file(site, name, lambda _: "a note"):
        response = send_request(site, "/v1/readings?source=feed", body, "text/csv")
        assert response.json()["accepted"] == 1
        assert send_request(site, "/v1/detectors").status == 200


def test_empty_weights_file_does_not_end_the_site(cluster, site, tmp_path):
    (tmp_path / "weights.npz").touch()
    table = f'[model]\nweights = "{tmp_path / "weights.npz"}"'
    with write_rejected_file(site, "site.toml", lambda text: text.replace("[model]", table)):
        assert get_json(site, "/v1/forecast")
    assert cluster.sites["a"].pid == site.pid


def test_edit_of_a_fixed_parameter_is_rejected_after_a_restart(cluster, site, tmp_path):
    with write_rejected_file(
        site, "region.toml", lambda text: text.replace('"UTC"', '"Asia/Tokyo"')
    ):
        pid = cluster.send_signal("a", signal.SIGKILL)
        wait_until(lambda: cluster.sites["a"].pid not in (pid, None))
        assert wait_until(lambda: get_json(site, "/v1/detectors"))["time_zone"] == "UTC"
        assert is_rejected(site)
        backup = run_command("site", "backup", site.directory, tmp_path, check=False)
        assert "changes time_zone" in backup.stderr


def test_token_that_was_rotated_during_a_pause_is_refused(site):
    address = urlsplit(site.url)
    wait_until(lambda: get_json(site, "/v1/forecast"))
    headers = f"Host: a\r\nAuthorization: Bearer {site.operator_token}\r\n\r\n"
    request = f"GET /v1/forecast HTTP/1.1\r\n{headers}".encode()
    with ExitStack() as stack:
        connection = socket.create_connection((address.hostname, address.port), 20)
        context = site.create_tls_context()
        client = stack.enter_context(
            context.wrap_socket(connection, server_hostname=address.hostname)
        )
        for _ in range(2):  # the second one takes the cached path
            client.sendall(request)
            assert client.recv(65536).startswith(b"HTTP/1.1 200")
        stack.callback(os.kill, site.pid, signal.SIGCONT)
        os.kill(site.pid, signal.SIGSTOP)
        run_command("site", "rotate-token", site.directory, "operator")
        client.sendall(request)
        os.kill(site.pid, signal.SIGCONT)
        assert client.recv(65536).startswith(b"HTTP/1.1 401")


def test_cluster_starts_the_valid_sites_and_the_other_once_it_is_repaired(tmp_path):
    path = create_two_site_region(tmp_path) / "sites/b/site.toml"
    content = path.read_text()
    path.write_text("x = [")
    with run_cluster(tmp_path) as cluster:
        wait_until(lambda: cluster.get_forecast("a"))
        path.write_text(content)
        wait_until(lambda: cluster.get_forecast("a")["mode"] == "joint")


def test_block_does_not_wait_for_a_paused_server(cluster, site):
    cluster.wait_until_joint()
    os.kill(site.pid, signal.SIGSTOP)
    try:
        run_command("site", "block", site.directory, "b")
        wait_until(
            lambda: cluster.get_status("b")["neighbors"]["a"]["connection"] != "connected", 20
        )
    finally:
        os.kill(site.pid, signal.SIGCONT)
        run_command("site", "unblock", site.directory, "b")


def test_restored_site_rejects_an_edit_before_its_first_start(site, tmp_path):
    run_command("site", "backup", site.directory, tmp_path / "backup.zip")
    run_command("site", "restore", tmp_path / "copy", tmp_path / "backup.zip")
    path = tmp_path / "copy/region.toml"
    path.write_text(path.read_text().replace('"UTC"', '"Asia/Tokyo"'))
    assert load_site_configuration(path.parent).manifest.parameters.time_zone == "UTC"


def test_interrupted_restore_leaves_no_site_without_recorded_parameters(
    site, tmp_path, monkeypatch
):
    def interrupt_after_settings(path, *arguments, replace_file=backup_file.replace_file):
        replace_file(path, *arguments)
        if path == tmp_path / "copy/site.toml":
            raise KeyboardInterrupt

    run_command("site", "backup", site.directory, tmp_path / "backup.zip")
    monkeypatch.setattr(backup_file, "replace_file", interrupt_after_settings)
    with pytest.raises(KeyboardInterrupt):
        backup_file.restore_backup(
            backup_path=tmp_path / "backup.zip", site_directory=tmp_path / "copy"
        )
    path = tmp_path / "copy/region.toml"
    path.write_text(path.read_text().replace('"UTC"', '"Asia/Tokyo"'))
    assert load_site_configuration(path.parent).manifest.parameters.time_zone == "UTC"
