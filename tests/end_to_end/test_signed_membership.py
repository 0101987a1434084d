"""Running sites that follow signed revisions, a registrar, a relay and a proxy."""

import os
import selectors
import socket
import socketserver
import threading
from contextlib import ExitStack, suppress
from functools import partial
from pathlib import Path

import pytest

from splitcast.admin.document_editing import edit_site
from splitcast.cluster.inventory import describe_site
from splitcast.region.downloads import get_site_file_name
from splitcast.region.manifest_file import read_manifest
from splitcast.region.membership import read_card
from splitcast.settings.site_configuration import read_settings
from splitcast.settings.subscription import read_subscription, update_subscription
from tests.support.cluster import (
    create_two_site_region,
    get_json,
    reserve_ports,
    run_cluster,
    run_command,
    start_command,
    wait_until,
    wait_until_mode,
)
from tests.support.membership import (
    MANIFEST,
    get_fingerprint,
    get_peer_ids,
    invoke,
    publish_revision,
    run_registrar,
    serve_directory,
    serve_endless_header,
    write_detectors,
)
from tests.support.replicas import list_replicas, run_site, stop_replicas, wait_for_roles


@pytest.fixture(autouse=True)
def working_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def list_problem_codes(site):
    problems = get_json(site, "/v1/status").get("problem_details", ())
    return {problem["code"] for problem in problems if problem["severity"] != "info"}


def test_running_replicas_adopt_signatures_and_follow_a_removal(tmp_path):
    with run_cluster(create_two_site_region(tmp_path, "--site-replicas", "a", 3)) as cluster:
        cluster.wait_until_joint()
        replicas, trust = list_replicas(cluster, "a"), publish_revision()
        file_path, port = Path("public", get_site_file_name("a")), reserve_ports(1)
        older = file_path.read_bytes()
        with serve_directory("public", port) as server:
            invoke(f"site join sites/a {server.url} --trust {trust} --poll-interval 0.2")
            wait_until(lambda: 304 in dict(server.requests).values())
        for replica in replicas:
            wait_until(lambda x=replica: "manifest_not_refreshed" in list_problem_codes(x))
            wait_until_mode(replica, "joint")

        invoke(f"region remove {MANIFEST} b")
        publish_revision()
        with serve_directory("public", port):
            for replica in replicas:
                wait_until(lambda x=replica: get_json(x, "/v1/status").get("neighbors") == {})
                wait_until(lambda x=replica: "manifest_not_refreshed" not in list_problem_codes(x))
                assert not read_settings(Path(replica.directory)).approved_fingerprints
            wait_until_mode(cluster.sites["b"], "local_only")
            file_path.write_bytes(older)
            wait_until(lambda: "manifest_refused" in list_problem_codes(replicas[0]))
            assert get_json(replicas[0], "/v1/status")["neighbors"] == {}
            invoke(f"site join sites/a {MANIFEST} --stop-following")
            wait_until(lambda: "manifest_refused" not in list_problem_codes(replicas[0]))


def test_recovered_replica_awaits_a_poll_like_a_restored_site(tmp_path):
    with run_site(tmp_path, 3) as site:
        survivor, _ = wait_for_roles(site.replicas)
        directory, trust, port = survivor.directory, publish_revision(), reserve_ports(1)
        with serve_directory("public", port) as server:
            invoke(f"site join {directory} {server.url} --trust {trust} --poll-interval 0.2")
        stop_replicas(site, *site.replicas)
        run_command("replica", "recover", directory, "--yes", "--accept-loss")
        assert get_peer_ids(directory) == set()
        assert read_subscription(Path(directory)).detector_state == "unconfirmed"
        site.start_replicas(survivor)
        wait_until(lambda: "manifest_not_refreshed" in list_problem_codes(survivor))
        wait_until_mode(survivor, "local_only")
        assert get_json(survivor, "/v1/status")["neighbors"]["b"]["connection"] == "not_approved"
        with serve_directory("public", port):
            wait_until_mode(survivor, "joint")
            wait_until(lambda: read_subscription(Path(directory)).detector_state == "listed")


class _ProxyHandler(socketserver.StreamRequestHandler):
    def handle(self):
        method, address, _ = self.rfile.readline().decode().split()
        headers = b"".join(iter(self.rfile.readline, b"\r\n"))
        host, _, port = address.rpartition(":")
        if (method, host) != ("CONNECT", "127.0.0.1") or b"Basic dXNlcjpwQHNz" not in headers:
            self.wfile.write(b"HTTP/1.1 407 Proxy Authentication Required\r\n\r\n")
            return
        with suppress(OSError), socket.create_connection((host, int(port))) as upstream:
            self.server.ports.add(int(port))
            self.wfile.write(b"HTTP/1.1 200 OK\r\n\r\n")
            with selectors.DefaultSelector() as selector:
                selector.register(self.connection, selectors.EVENT_READ, upstream)
                selector.register(upstream, selectors.EVENT_READ, self.connection)
                while data := (key := selector.select()[0][0]).fileobj.recv(65536):
                    key.data.sendall(data)


def start_proxy(stack):
    """Return a CONNECT proxy for the user `user` with the password `p@ss`."""
    server = socketserver.ThreadingTCPServer(("127.0.0.1", reserve_ports(1)), _ProxyHandler, False)
    server.daemon_threads, server.allow_reuse_address, server.ports = True, True, set()
    stack.enter_context(server)
    server.server_bind()
    server.server_activate()
    threading.Thread(target=server.serve_forever, args=(0.02,), daemon=True).start()
    stack.callback(server.shutdown)
    server.environment = {"https_proxy": f"http://user:p%40ss@127.0.0.1:{server.server_address[1]}"}
    return server


def enroll_site(stack, site_id, neighbor_id, options="", environment=None):
    invitation = invoke(f"region invite {MANIFEST} {site_id} --neighbor {neighbor_id}")
    port = reserve_ports(2)
    invoke(
        f"site enroll {site_id} {invitation} --detectors {write_detectors(site_id)} --yes "
        f"--peer-port {port} --api-port {port + 1} --poll-interval 0.2 {options}"
    )
    with open(f"{site_id}.log", "w") as log:
        arguments = {"stderr": log, "env": os.environ | (environment or {})}
        stack.enter_context(start_command("site", "run", site_id, **arguments))
    stack.callback(lambda: print(Path(f"{site_id}.log").read_text()[-3000:]))
    return describe_site(Path(site_id), read_card(Path(site_id, "card.toml")).build_entry())


def rotate_key(site_id, neighbor_id):
    """Skip both delays once the neighbor has the new key, and wait until it has dropped the old."""

    def count_approvals():
        return len(read_settings(Path(neighbor_id)).approved_fingerprints[site_id])

    old_fingerprint = get_fingerprint(site_id)
    invoke(f"site rotate-certificate {site_id}")
    wait_until(lambda: count_approvals() == 2)
    edit_site(Path(site_id), partial(update_subscription, key_switch_time=1.0))
    wait_until(lambda: read_subscription(Path(site_id)).card_hold_time)
    edit_site(Path(site_id), partial(update_subscription, card_hold_time=0.0))
    wait_until(lambda: count_approvals() == 1)
    assert get_fingerprint(site_id) != old_fingerprint


def test_enrolled_sites_connect_after_consent_and_follow_a_move_and_a_rotation():
    invoke(f"region init {MANIFEST} --time-zone UTC")
    with ExitStack() as stack:
        stack.enter_context(run_registrar())
        proxy = start_proxy(stack)
        a = enroll_site(stack, "a", "b")
        b = enroll_site(stack, "b", "a", "--outbound-only", proxy.environment)
        wait_until(lambda: "neighbor_awaiting_consent" in list_problem_codes(a))
        wait_until(lambda: "neighbor_not_approved" in str(get_json(a, "/v1/status")))
        invoke(f"site approve a {get_fingerprint('b')}")
        wait_until_mode(b, "joint")
        assert proxy.ports == {a.peer_port}

        invoke("site update a --advertise-host localhost")
        wait_until(lambda: read_manifest(Path("b/region.toml")).sites["a"].host == "localhost")
        invoke("site update a --advertise-host 127.0.0.1")
        rotate_key("b", "a")
        for site in (a, b):
            step = get_json(site, "/v1/status")["step"]
            wait_until(lambda x=site, y=step: wait_until_mode(x, "joint")["step"] > y + 4)


def test_running_site_follows_revisions_beside_a_slow_mirror():
    invoke(f"region init {MANIFEST} --time-zone UTC")
    with ExitStack() as stack:
        stack.enter_context(run_registrar())
        mirror_url = stack.enter_context(serve_endless_header())
        enroll_site(stack, "a", "b", f"--accept-neighbors --mirror {mirror_url}")
        invitation = invoke(f"region invite {MANIFEST} b")
        invoke(f"site enroll b {invitation} --detectors {write_detectors('b')} --outbound-only")
        wait_until(lambda: get_peer_ids("a") == {"b"})
        invoke(f"region remove {MANIFEST} b")
        wait_until(lambda: not get_peer_ids("a"))


def test_outbound_only_sites_need_a_relay_and_survive_the_loss_of_one():
    invoke(f"region init {MANIFEST} --time-zone UTC")
    with ExitStack() as stack:
        url = stack.enter_context(run_registrar())
        a = enroll_site(stack, "a", "b", "--outbound-only --accept-neighbors")
        proxy = start_proxy(stack)
        b = enroll_site(stack, "b", "a", "--outbound-only", proxy.environment)
        wait_until(lambda: "neighbor_without_route" in list_problem_codes(a))

        port = reserve_ports(2)
        invoke(f"site update a --relay 127.0.0.1:{port} --relay 127.0.0.1:{port + 1}")
        trust = read_subscription(Path("a")).maintainer_fingerprint
        command = "relay", url, "--trust", trust, "--host", "127.0.0.1", "--poll-interval", 0.2
        with start_command(*command, "--port", port):
            wait_until_mode(a, "joint")
            stack.enter_context(start_command(*command, "--port", port + 1))
        step = get_json(a, "/v1/status")["step"]
        wait_until(lambda: wait_until_mode(a, "joint")["step"] > step + 6)
        assert "neighbor_without_route" not in list_problem_codes(a)
        assert port in proxy.ports

        rotate_key("b", "a")
        step = get_json(b, "/v1/status")["step"]
        wait_until(lambda: wait_until_mode(b, "joint")["step"] > step + 6)
