"""A site with several server processes keeps its promises across all of them."""

import json
import os
import re
import shutil
import signal
import socket
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path
from urllib.parse import urlsplit

import psutil
import pytest
from msgspec.structs import replace

from splitcast.cluster.inventory import build_inventory
from splitcast.region.certificates import generate_api_identity
from splitcast.region.membership import read_card
from splitcast.server.extra_server import PROBLEM_TIMEOUT_S
from splitcast.system.files import write_toml
from tests.support import cluster
from tests.support.cluster import (
    create_two_site_region,
    get_json,
    run_command,
    start_command,
    wait_until,
    wait_until_mode,
)
from tests.support.replicas import export_readings, run_site, wait_for_roles
from tests.support.servers import ServerClient, connect_to_servers, list_servers

SERVER_COUNT = 3
SMALL_THRESHOLDS = f"""
import os
from splitcast.server import server_count
server_count.CONNECTIONS_PER_SERVER, server_count.MIN_QUIET_S = 20, 0.5
os.sched_getaffinity = lambda _: set(range({SERVER_COUNT}))
from splitcast.cli.main import main
main()
"""
SMALL_REPLICA_LIMIT = """
from splitcast.server import server_count
server_count.MAX_REPLICATING_CONNECTIONS = 4
from splitcast.cli.main import main
main()
"""
# Every manifest counts as large, and its read lasts while the file `gate` exists.
GATED_READS = """
import asyncio, os, sys
from splitcast.server import configuration_loader, deferred_reads, site_server
configuration_loader.MAX_PARSED_BYTES, site_server.MAX_POST_DELAY_S = 0, 60
gate, run_child = sys.argv.pop(1), deferred_reads._run_child
async def run_gated_child(read):
    while os.path.exists(gate):
        await asyncio.sleep(0.01)
    return await run_child(read)
deferred_reads._run_child = run_gated_child
from splitcast.cli.main import main
main()
"""


@pytest.fixture
def stack():
    with ExitStack() as stack:
        yield stack


@pytest.fixture(scope="module")
def running_site(tmp_path_factory):
    region = create_two_site_region(tmp_path_factory.mktemp("region"), "--https")
    site = build_inventory(region)[0]
    with start_command("site", "run", site.directory, "--servers", SERVER_COUNT) as process:
        wait_until_mode(site, "local_only")
        yield site, process.pid


@pytest.fixture
def clients(running_site, stack):
    return connect_to_servers(*running_site, SERVER_COUNT, stack)


def build_post(timestamp, flow, row_count=1):
    return {"readings": row_count * [{"timestamp": timestamp, "detector_id": "a0", "flow": flow}]}


def get_stored_flow(site, timestamp):
    prefix = time.strftime("%Y-%m-%dT%H:%M:%SZ,a0,", time.gmtime(timestamp))
    (row,) = (row for row in export_readings(site).splitlines() if row.startswith(prefix))
    return float(row.split(",")[2])


def add_token(site, name, rate):
    output = run_command("site", "add-token", site.directory, name, "--rate", rate).stdout
    return re.search(r"[0-9a-f]{32}", output)[0]


@contextmanager
def poll_servers(clients, token=None):
    """Yield the growing list of each request's send time, receive time and response."""
    answers, stop_event = [], threading.Event()

    def poll_server(client):
        while not stop_event.wait(0.002):
            send_time = time.monotonic()
            response = client.send_request("/v1/forecast?detectors=a0", token=token)
            answers.append((send_time, time.monotonic(), response))

    with ThreadPoolExecutor(len(clients)) as executor:
        futures = [executor.submit(poll_server, client) for client in clients]
        try:
            yield answers
        finally:
            stop_event.set()
    for future in futures:
        future.result()


def list_steps(answers):
    return [
        (sent, received, response.json()["step"])
        for sent, received, response in list(answers)
        if response.status == 200
    ]


def wait_for_new_steps(answers, count):
    start = len(answers)
    wait_until(lambda: len({step for _, _, step in list_steps(answers[start:])}) > count)


def assert_steps_never_decrease(answers):
    events = [
        ((sent, 0, step), (received, 1, step)) for sent, received, step in list_steps(answers)
    ]
    highest_step = 0
    for _, is_receipt, step in sorted(event for pair in events for event in pair):
        assert is_receipt or step >= highest_step
        highest_step = max(highest_step, step) if is_receipt else highest_step


def assert_revocation_holds(site, *replicas):
    """No server accepts the token after the command, nor after a refusal by the same replica.

    Each of `replicas` is a list of clients.
    """
    token = add_token(site, "revoked", 100_000)
    with ExitStack() as stack:
        records = [stack.enter_context(poll_servers(clients, token)) for clients in replicas]
        wait_until(lambda: all(map(list_steps, records)))
        run_command("site", "revoke-token", site.directory, "revoked")
        revocation_time = time.monotonic()
        for answers in records:
            wait_until(lambda rows=answers: sum(each.status == 401 for *_, each in rows) > 30)
    for answers in records:
        refusal_time = min(received for _, received, each in answers if each.status == 401)
        last_acceptance_time = max(sent for sent, _, _ in list_steps(answers))
        assert last_acceptance_time < min(revocation_time, refusal_time)


def count_responses(client, status):
    metrics = client.send_request("/metrics").body.decode()
    assert f"splitcast_servers {SERVER_COUNT}.0" in metrics
    match = re.search(rf'http_responses_total{{code="{status}"}} (\S+)', metrics)
    return float(match[1]) if match else 0


def test_each_server_has_its_own_session_and_so_its_own_cpu_weight(clients):
    assert len({os.getsid(client.process.pid) for client in clients}) == SERVER_COUNT


def test_every_server_stores_posts_answers_queries_and_is_counted(running_site, clients):
    site, timestamp = running_site[0], int(time.time()) // 60 * 60 - 600
    for flow, client in enumerate(clients, 101):
        row_count = 25_000 if client is clients[-1] else 1  # over 1 MB, so it is passed as a file
        assert (
            client.send_request("/v1/readings", build_post(timestamp, flow, row_count)).status
            == 200
        )
        assert get_stored_flow(site, timestamp) == flow
        for path in ("/v1/detectors", "/readyz"):
            assert client.send_request(path).status == 200
        for path in ("/openapi.json", "/", "/dashboard/site.js"):
            assert client.send_request(path).body == clients[0].send_request(path).body
        assert client.send_request("/v1/status").json()["open_connections"] >= SERVER_COUNT
    for client in 5 * clients:
        assert client.send_request("/v1/forecast?detectors=unknown").status == 400
    wait_until(lambda: count_responses(clients[1], 400) == 5 * SERVER_COUNT)


def test_revoked_token_and_rate_limit_hold_across_the_servers(running_site, clients):
    site = running_site[0]
    assert_revocation_holds(site, clients)
    token = add_token(site, "slow", 0.001)
    statuses = [client.send_request("/v1/forecast", token=token).status for client in clients[::-1]]
    assert statuses == [200] + [429] * (SERVER_COUNT - 1)


def test_killed_server_fails_only_its_connections_and_is_replaced(running_site, clients, stack):
    *survivors, victim = clients
    assert victim.send_request("/absent").status == 404
    wait_until(lambda: count_responses(victim, 404) == 1)
    with poll_servers(survivors) as answers:
        victim.process.kill()
        with pytest.raises(OSError):
            wait_until(lambda: not victim.process.is_running())
            victim.send_request("/healthz")
        replacements = connect_to_servers(*running_site, SERVER_COUNT, stack)
        with poll_servers(replacements) as later_answers:
            wait_for_new_steps(later_answers, 2)
    assert {response.status for *_, response in answers + later_answers} == {200}
    assert_steps_never_decrease(answers + later_answers)
    assert count_responses(survivors[0], 404) == 1


def test_paused_main_server_stores_no_post_that_its_client_has_given_up(running_site, clients):
    (main, first, second), timestamp = clients, int(time.time()) // 60 * 60 - 1200

    def count_overwrites():
        return main.send_request("/v1/status").json()["overwritten_readings"]

    assert main.send_request("/v1/readings", build_post(timestamp, 200)).status == 200
    overwrite_count = count_overwrites()
    main.process.suspend()
    try:
        first.start_request("/v1/readings", build_post(timestamp, 201))
        assert first.connection.getresponse().status == 503
        assert second.send_request("/v1/forecast").status == 200
        assert second.send_request("/v1/routes").status == 200
        assert second.send_request("/metrics/forecasts").status == 200
    finally:
        main.process.resume()
    assert second.send_request("/v1/readings", build_post(timestamp, 202)).status == 200
    assert get_stored_flow(running_site[0], timestamp) == 202
    assert count_overwrites() == overwrite_count + 1


def test_every_server_has_the_last_valid_certificate(tmp_path, stack):
    site = build_inventory(create_two_site_region(tmp_path, "--https"))[0]
    site = replace(site, ca_file=str(shutil.copy(site.ca_file, tmp_path)))
    process = stack.enter_context(start_command("site", "run", site.directory, "--servers", 2))
    _, extra = connect_to_servers(site, process.pid, 2, stack)
    identity = generate_api_identity([])
    Path(site.directory, "api-certificate.pem").write_text(identity.certificate_pem)  # no key yet
    extra.process.kill()
    wait_until(lambda: not extra.process.is_running())
    connect_to_servers(site, process.pid, 2, stack)
    Path(site.directory, "api-key.pem").write_text(identity.key_pem)
    Path(site.ca_file).write_text(identity.certificate_pem)
    connect_to_servers(site, process.pid, 2, stack)


def test_requests_and_revocations_do_not_wait_for_a_large_file(tmp_path, stack):
    site, gate = build_inventory(create_two_site_region(tmp_path))[0], tmp_path / "gate"
    command = [sys.executable, "-c", GATED_READS, gate, "site", "run", site.directory]
    process = stack.enter_context(subprocess.Popen([*command, "--servers", "2"]))
    stack.callback(process.kill)
    wait_until_mode(site, "local_only")
    clients = connect_to_servers(site, process.pid, 2, stack)
    gate.touch()
    card = read_card(path := Path(site.directory, "card.toml"))
    detectors, coordinates = (*card.detectors, "new"), {"new": (52.0, 5.0)}
    write_toml(path, replace(card, detectors=detectors, coordinates=coordinates))
    with poll_servers(connect_to_servers(site, process.pid, 2, stack)) as answers:
        assert_revocation_holds(site, clients)
    assert {response.status for *_, response in answers} == {200}
    assert_steps_never_decrease(answers)
    assert clients[1].send_request("/v1/forecast?detectors=new").status == 400
    reading = {"timestamp": int(time.time()) // 60 * 60 - 600, "detector_id": "new", "flow": 5}
    clients[1].start_request("/v1/readings", {"readings": [reading]})
    gate.unlink()
    assert json.load(clients[1].connection.getresponse())["accepted"] == 1
    for client in clients:
        path = "/v1/forecast?detectors=new&format=geojson"
        wait_until(lambda c=client, p=path: b'"coordinates":[5.0,52.0]' in c.send_request(p).body)


def test_first_503_of_an_extra_server_names_the_cause(tmp_path, stack):
    site = build_inventory(create_two_site_region(tmp_path))[0]
    shutil.rmtree(Path(site.directory, "state"))
    process = stack.enter_context(start_command("site", "run", site.directory, "--servers", 2))
    main, extra = connect_to_servers(site, process.pid, 2, stack)
    cause = b"waiting for a serving neighbor"
    wait_until(lambda: cause in main.send_request("/v1/forecast").body)
    start_time, response = time.monotonic(), extra.send_request("/v1/forecast")
    assert response.status == 503
    assert cause in response.body or time.monotonic() - start_time > PROBLEM_TIMEOUT_S / 2


def test_servers_follow_the_connections_and_end_with_the_site(tmp_path, stack):
    site = build_inventory(create_two_site_region(tmp_path))[0]
    command = [sys.executable, "-c", SMALL_THRESHOLDS, "site", "run", site.directory]
    process = stack.enter_context(subprocess.Popen(command))
    stack.callback(process.kill)
    wait_until_mode(site, "local_only")

    def wait_for_servers(count):
        wait_until(lambda: get_json(site, "/v1/status")["server_count"] == count)
        wait_until(lambda: len(list_servers(process.pid)) == count)

    def open_connections(connections):
        for _ in range(100):
            connections.enter_context(
                socket.create_connection(("127.0.0.1", urlsplit(site.url).port))
            )

    wait_for_servers(1)
    with ExitStack() as connections:
        open_connections(connections)
        wait_for_servers(SERVER_COUNT)
        client = ServerClient(site, process.pid)
        while client.process.pid == process.pid:
            connections.callback(client.connection.close)
            client = ServerClient(site, process.pid)
        stack.callback(client.connection.close)

    def is_told_to_reconnect():
        response = client.send_request("/v1/forecast")
        assert response.status == 200
        return response.headers["Connection"] == "close"

    wait_until(is_told_to_reconnect)
    wait_for_servers(1)
    open_connections(stack)
    wait_for_servers(SERVER_COUNT)
    children = psutil.Process(process.pid).children()
    process.kill()
    wait_until(lambda: all(map(has_ended, children)))


def has_ended(process):
    try:
        return process.status() == psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return True


def test_leases_and_revocations_hold_across_the_servers_of_replicas(tmp_path, stack, monkeypatch):
    monkeypatch.setenv("SPLITCAST_SERVERS", "2")
    site = stack.enter_context(run_site(tmp_path, 3))
    trainer, followers = wait_for_roles(site.replicas)
    mains, extras = zip(
        *(connect_to_servers(each, site.get_pid(each), 2, stack) for each in (trainer, *followers)),
        strict=True,
    )
    timestamp = int(time.time()) // 60 * 60 - 600
    for flow, client in enumerate(extras, 101):
        post = build_post(timestamp, flow)
        wait_until(lambda c=client, p=post: c.send_request("/v1/readings", p).status == 200)
    wait_until(lambda: get_stored_flow(trainer, timestamp) == 103)
    assert_revocation_holds(trainer, *zip(mains, extras, strict=True))
    with poll_servers([*mains[1:], *extras]) as answers:
        wait_for_new_steps(answers, 2)
        mains[0].process.send_signal(signal.SIGSTOP)  # its extra server must stop with the lease
        try:
            wait_for_new_steps(answers, 3)
        finally:
            mains[0].process.resume()
        wait_for_new_steps(answers, 2)
    assert_steps_never_decrease(answers)


def test_main_server_of_a_replica_leaves_its_connections_to_an_extra_one(
    tmp_path, stack, monkeypatch
):
    monkeypatch.setattr(cluster, "COMMAND", [sys.executable, "-c", SMALL_REPLICA_LIMIT])
    site = stack.enter_context(run_site(tmp_path, 3))
    replica = wait_for_roles(site.replicas)[0]
    pid = site.get_pid(replica)

    def connect_client():
        stack.callback((client := ServerClient(replica, pid)).connection.close)
        return client

    clients = [connect_client() for _ in range(20)]
    wait_until(lambda: get_json(replica, "/v1/status").get("server_count") == 2)

    def count_main_connections():
        for index, client in enumerate(clients):
            if client.send_request("/v1/forecast").headers["Connection"] == "close":
                clients[index] = connect_client()
        return sum(client.process.pid == pid for client in clients)

    wait_until(lambda: count_main_connections() <= 4)
