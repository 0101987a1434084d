"""A running site keeps its release when another one is installed over it."""

import os
import shutil
import socket
import subprocess
import sys
import time
from functools import partial
from pathlib import Path

import psutil
import pytest

from splitcast.cluster.inventory import build_inventory
from splitcast.release import PACKAGE_DIRECTORY
from tests.support.cluster import (
    create_two_site_region,
    get_json,
    send_request,
    start_command,
    wait_until,
)


@pytest.mark.parametrize("is_deleted", [False, True])
def test_new_worker_and_late_imports_use_the_running_release(tmp_path, is_deleted):
    package = tmp_path / "installed/splitcast"
    shutil.copytree(PACKAGE_DIRECTORY, package)
    site = build_inventory(create_two_site_region(tmp_path))[0]
    environment = os.environ | {"PYTHONPATH": str(package.parent)}
    with start_command("site", "run", site.directory, env=environment) as process:
        wait_until(lambda: get_json(site, "/v1/forecast"))
        incarnation = get_json(site, "/v1/status")["incarnation"]
        for path in filter(lambda path: path.is_file(), package.rglob("*")):
            path.write_text("raise SystemExit('another release')\n")
        subprocess.run([sys.executable, "-m", "compileall", "-qf", package], check=True)
        if is_deleted:
            shutil.rmtree(package)

        (worker,) = psutil.Process(process.pid).children()
        worker.kill()
        wait_until(lambda: get_json(site, "/v1/status")["incarnation"] != incarnation, 20)
        new_incarnation = get_json(site, "/v1/status")["incarnation"]

        reading = {"timestamp": int(time.time()) // 60 * 60 - 120, "detector_id": "a0", "flow": 7}
        post = partial(send_request, site, "/v1/readings", {"readings": [reading]})
        # A new worker publishes its status just before it accepts calls.
        reply = wait_until(lambda: (response := post()).status != 503 and response, 20).json()
        assert reply.get("accepted") == 1, reply
        assert get_json(site, "/v1/status")["incarnation"] == new_incarnation
        # The XML reader and the metrics are imported at their first use.
        assert send_request(site, "/v1/readings", "<unknown/>", "application/xml").status == 400
        assert b"splitcast_step" in send_request(site, "/metrics").body
        expected_page = (PACKAGE_DIRECTORY / "server/dashboard/index.html").read_bytes()
        assert send_request(site, "/").body == expected_page
        (worker,) = psutil.Process(process.pid).children()
        api_port = int(site.url.rpartition(":")[2])
        assert api_port not in {item.laddr.port for item in worker.net_connections()}


def test_new_worker_is_a_fork_that_keeps_no_connection_of_the_server(tmp_path):
    site = build_inventory(create_two_site_region(tmp_path))[0]
    api_port = int(site.url.rpartition(":")[2])
    with start_command("site", "run", site.directory) as process:
        server = psutil.Process(process.pid)
        wait_until(lambda: get_json(site, "/v1/forecast"))

        def replace_worker():
            """Return whether the successor is a fork. A busy thread of the server prevents that."""
            assert send_request(site, "/metrics").status == 200  # starts a thread of the pool
            incarnation = get_json(site, "/v1/status")["incarnation"]
            with socket.create_connection(("127.0.0.1", api_port)):
                server.children()[0].kill()
                wait_until(lambda: get_json(site, "/v1/status")["incarnation"] != incarnation, 20)
                (worker,) = server.children()
                assert api_port not in {item.laddr.port for item in worker.net_connections()}
            # Only a fork has the start of its stack at the same address.
            stats = (Path(f"/proc/{item.pid}/stat").read_text() for item in (server, worker))
            return len({text.rpartition(")")[2].split()[25] for text in stats}) == 1

        wait_until(replace_worker, 30)
        reading = {"timestamp": int(time.time()) // 60 * 60 - 120, "detector_id": "a0", "flow": 7}
        wait_until(
            lambda: send_request(site, "/v1/readings", {"readings": [reading]}).status == 200
        )
        process.terminate()
        assert process.wait() == 0


# After the first worker's fork, a thread of the server holds the import lock of the XML reader.
SERVER_WITH_HELD_LOCK = """
import importlib._bootstrap, os, threading
from splitcast.cli.main import main

def hold_lock():
    with importlib._bootstrap._ModuleLockManager("splitcast.ingest.formats.xml_formats"):
        threading.Event().wait()

os.register_at_fork(after_in_parent=lambda: threading.Thread(target=hold_lock, daemon=True).start())
main()
"""


def test_new_worker_inherits_no_lock_of_a_server_thread(tmp_path):
    site = build_inventory(create_two_site_region(tmp_path))[0]
    command = [sys.executable, "-c", SERVER_WITH_HELD_LOCK, "site", "run", site.directory]
    with subprocess.Popen(command) as process:
        try:
            wait_until(lambda: get_json(site, "/v1/forecast"))
            incarnation = get_json(site, "/v1/status")["incarnation"]
            (worker,) = psutil.Process(process.pid).children()
            worker.kill()
            wait_until(lambda: get_json(site, "/v1/status")["incarnation"] != incarnation, 20)
            post = partial(send_request, site, "/v1/readings", "<unknown/>", "application/xml")
            wait_until(lambda: post().status == 400, 20)
        finally:
            process.kill()
