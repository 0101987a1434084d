"""The Python client and deploy/haproxy.cfg in front of three real replicas, over HTTPS."""

import signal
import ssl
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager
from datetime import UTC, datetime
from http.client import HTTPConnection

import pytest
from msgspec.structs import replace

from splitcast.client import ApiError, Client, Reading
from splitcast.ingest.samples.timestamps import format_timestamp
from tests.support.cluster import (
    create_two_site_region,
    run_cluster,
    run_command,
    send_request,
    wait_until,
)
from tests.support.proxy import run_haproxy
from tests.support.replicas import export_readings, list_replicas, post_reading, wait_for_roles
from verification.signals import signal_site

PAST_TIMESTAMP = int(time.time()) // 60 * 60 - 86_400


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("failover")
    options = ("--site-replicas", "a", 3, "--https")
    with run_cluster(create_two_site_region(directory, *options)) as running:
        wait_for_roles(list_replicas(running, "a"))
        yield running


def create_client(cluster, token_name="read_token"):
    site = cluster.sites["a"]
    return Client([each.url for each in site.replicas], getattr(site, token_name), site.ca_file)


@contextmanager
def signal_trainer(cluster, signal_number):
    wait_for_roles(list_replicas(cluster, "a"))
    trainer, followers = wait_for_roles(list_replicas(cluster, "a"))  # with the current pids
    signal_site(trainer.pid, signal_number)
    try:
        yield followers
    finally:
        if signal_number == signal.SIGSTOP:
            signal_site(trainer.pid, signal.SIGCONT)


def test_client_selects_forecasts_and_reports_refusals(cluster):
    site = cluster.sites["a"]
    with create_client(cluster) as client:
        forecast = client.get_forecast(["a2", "a1"], horizons=[60, 15])
        assert (list(forecast.forecasts), forecast.horizons_min) == (["a2", "a1"], [60, 15])
        assert list(client.get_forecast("a3").forecasts) == ["a3"]
        assert client.get_json("/v1/status")["site_id"] == "a"
        with pytest.raises(ApiError, match=r"400.*unknown detector"):
            client.get_forecast(["a1&b"])
        with pytest.raises(ApiError, match="403"):
            client.post_readings([])
    with create_client(cluster, "write_token") as client:
        body = f"timestamp,detector_id,flow\n{PAST_TIMESTAMP},a5,3\n{PAST_TIMESTAMP},x,3\n"
        reply = client.post_readings(body.encode(), "text/csv", dry_run=True)
        assert (reply.accepted, reply.unknown_detectors, reply.dry_run) == (1, ["x"], True)
    client = Client(site.url, site.read_token, cluster.sites["b"].ca_file)
    with client, pytest.raises(ssl.SSLCertVerificationError):
        client.get_forecast()


@pytest.mark.parametrize("signal_number", [signal.SIGSTOP, signal.SIGKILL])
def test_client_fails_over(cluster, signal_number):
    timestamp = PAST_TIMESTAMP + 60 * signal_number
    with create_client(cluster) as reader, create_client(cluster, "write_token") as writer:
        steps = [reader.get_forecast().step for _ in range(20)]
        with signal_trainer(cluster, signal_number) as followers:
            for flow in range(10):
                reading = Reading(datetime.fromtimestamp(timestamp, UTC).isoformat(), "a0", flow)
                assert writer.post_readings([reading]).accepted == 1
                steps.append(reader.get_forecast().step)
    assert steps == sorted(steps)
    row = f"{datetime.fromtimestamp(timestamp, UTC):%FT%TZ},a0,9"
    wait_until(lambda: row in export_readings(followers[0]))


def test_late_attempt_does_not_overwrite_a_correction_after_a_failover(cluster, monkeypatch):
    timestamp = PAST_TIMESTAMP - 60

    def post_flow(replica, flow, key):
        monkeypatch.setattr("secrets.token_hex", lambda _: key)
        with Client(replica.url, replica.write_token, replica.ca_file) as client:
            return client.post_readings([Reading(timestamp, "a2", flow)])

    trainer, followers = wait_for_roles(list_replicas(cluster, "a"))
    post_flow(trainer, 1, "first")
    assert post_flow(followers[0], 2, "correction").overwritten == 1
    with signal_trainer(cluster, signal.SIGSTOP):
        assert post_flow(followers[1], 1, "first").superseded
        exported = run_command("site", "export", followers[1].directory, "--detectors", "a2").stdout
    assert f"{format_timestamp(timestamp)},a2,2" in exported


@pytest.mark.parametrize("signal_number", [signal.SIGSTOP, signal.SIGKILL])
def test_haproxy_fails_over(cluster, signal_number):
    site = cluster.sites["a"]
    addresses = [replica.url.removeprefix("https://") for replica in site.replicas]
    wait_for_roles(list_replicas(cluster, "a"))
    with run_haproxy(addresses, site.ca_file) as address:
        proxy = replace(site, url=f"http://{address}", ca_file=None)
        wait_until(lambda: send_request(proxy, "/readyz").status == 200)
        with closing(HTTPConnection(address, timeout=20)) as connection:
            headers = {"Authorization": f"Bearer {site.read_token}"}
            connection.request("GET", "/v1/forecast/stream", headers=headers)
            assert any(line.startswith(b"data:") for line in connection.getresponse())
        with signal_trainer(cluster, signal_number), ThreadPoolExecutor(12) as executor:
            timestamps = [PAST_TIMESTAMP + 60 * index for index in range(6)]
            posts = [executor.submit(post_reading, proxy, each, 5, "a1") for each in timestamps]
            reads = list(executor.map(send_request, [proxy] * 30, ["/v1/forecast"] * 30))
            assert [post.result().status for post in posts] == [200] * 6
        assert [response.status for response in reads] == [200] * 30
