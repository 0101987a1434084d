"""Starts sites as separate processes, and sends requests and floods of them."""

import csv
import http.client
import io
import multiprocessing
import os
import resource
import select
import shutil
import signal
import socket
import ssl
import subprocess
import sys
import tempfile
import time
import tomllib
import traceback
from contextlib import ExitStack, closing, suppress
from datetime import datetime
from pathlib import Path

IS_CONTROL = "--control" in sys.argv
BASE_PORT = int(os.environ.get("BASE_PORT", "15000"))
DIRECTORY = Path(tempfile.mkdtemp(prefix="splitcast-test-"))
CLEANUPS = ExitStack()


def run_command(*arguments):
    command = ["splitcast", *map(str, arguments)]
    return subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True).stdout


def wait_until(condition, timeout_s=90):
    deadline = time.monotonic() + timeout_s
    while time.monotonic() < deadline:
        with suppress(OSError, http.client.HTTPException):
            if result := condition():
                return result
        time.sleep(0.1)
    raise TimeoutError(f"the condition was false for {timeout_s} s")


def start_process(*command, log_name="process"):
    with (DIRECTORY / f"{log_name}.log").open("ab") as log:
        process = subprocess.Popen(
            list(map(str, command)), stdout=log, stderr=log, start_new_session=True
        )
    CLEANUPS.callback(process.wait)
    CLEANUPS.callback(process.kill)
    return process


def read_response(client):
    """Return the status and the body."""
    response = http.client.HTTPResponse(client)
    response.begin()
    return response.status, response.read()


class Server:
    """One site or replica."""

    def __init__(self, directory):
        path = min(directory.rglob("site.toml"), key=lambda each: len(each.parts))
        settings = tomllib.loads(path.read_text())
        if (path := directory / "listen.toml").exists():
            settings |= tomllib.loads(path.read_text())
        self.directory, self.host, self.port = directory, "127.0.0.1", settings["api_port"]
        self.read_token, self.write_token = settings["read_tokens"][0], settings["write_tokens"][0]
        self.context = None
        if settings["https"] == "always":
            self.context = ssl.create_default_context(cafile=directory / "api-certificate.pem")

    def start_process(self, *options, prefix=()):
        command = [*prefix, "splitcast", "site", "run", self.directory, *options]
        self.process = start_process(*command, log_name=self.port)

    def read_log(self):
        return (DIRECTORY / f"{self.port}.log").read_text()

    def open_socket(self):
        client = socket.create_connection((self.host, self.port), 30)
        client.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if self.context:
            return self.context.wrap_socket(client, server_hostname=self.host)
        return client

    def encode_get(self, path="/v1/forecast", token=None):
        header = f"Authorization: Bearer {token or self.read_token}"
        return f"GET {path} HTTP/1.1\r\nHost: site\r\n{header}\r\n\r\n".encode()

    def encode_post(self, rows):
        """Each row has a timestamp, a detector and a flow."""
        body = "timestamp,detector_id,flow\n" + "".join("{},{},{}\n".format(*row) for row in rows)
        return (
            "POST /v1/readings?source_interval=60 HTTP/1.1\r\nHost: site\r\n"
            f"Authorization: Bearer {self.write_token}\r\nContent-Type: text/csv\r\n"
            f"Content-Length: {len(body)}\r\n\r\n{body}"
        ).encode()

    def send_request(self, request):
        with closing(self.open_socket()) as client:
            client.sendall(request)
            return read_response(client)

    def wait_until_ready(self):
        wait_until(lambda: self.send_request(self.encode_get())[0] == 200)

    def export_flows(self):
        rows = csv.DictReader(io.StringIO(run_command("site", "export", self.directory)))
        return {
            (int(datetime.fromisoformat(row["timestamp"]).timestamp()), row["detector_id"]): float(
                row["flow"]
            )
            for row in rows
        }


def create_site(detector_count, *options):
    """Return its replicas, which are not started. The detectors are d0, d1 and so on."""
    (topology := DIRECTORY / "topology").mkdir()
    indexes = range(detector_count)
    rows = (f"d{x},city,{50 + x // 50 / 500},{8 + x % 50 / 100}\n" for x in indexes)
    header = "detector_id,site_id,latitude,longitude\n"
    (topology / "detectors.csv").write_text(header + "".join(rows))
    rows = (f"d{x - 1},d{x}\n" for x in indexes if x % 50)
    (topology / "links.csv").write_text("from_detector,to_detector\n" + "".join(rows))
    region = DIRECTORY / "region"
    options = "--time-zone", "UTC", "--history-days", 2, "--base-port", BASE_PORT, *options
    run_command("region", "create", region, "--topology", topology, *options)
    return [Server(x) for x in [*region.glob("sites/*"), *sorted(region.glob("replicas/*/*"))]]


def start_flood(server, request, connection_count):
    """Each connection repeats `request` after every small response. Return once all are open."""

    def send_requests():
        clients, poller = {}, select.epoll()
        for _ in range(connection_count):
            client = server.open_socket()
            client.sendall(request)
            read_response(client)
            client.setblocking(False)
            clients[client.fileno()] = client
            poller.register(client, select.EPOLLIN)
        for client in clients.values():
            client.send(request)
        started_path.touch()
        while True:
            for descriptor, _ in poller.poll():
                with suppress(OSError):
                    clients[descriptor].recv(65536)
                    clients[descriptor].send(request)

    started_path = Path(tempfile.mkdtemp(dir=DIRECTORY)) / "started"
    (process := multiprocessing.Process(target=send_requests)).start()
    CLEANUPS.callback(process.kill)
    wait_until(started_path.exists)
    return process


def run_script(check):
    """`check()` returns whether the bug shows, and the result line."""
    resource.setrlimit(resource.RLIMIT_NOFILE, 2 * resource.getrlimit(resource.RLIMIT_NOFILE)[1:])
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        with CLEANUPS:
            has_bug, message = check()
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    finally:
        shutil.rmtree(DIRECTORY, ignore_errors=True)
    print(f"{'BUG' if has_bug else 'OK'}: {message}")
    sys.exit(int(has_bug))
