"""A scripted HTTP server and a Mosquitto broker on loopback, from which sources pull."""

import os
import shutil
import socket
import subprocess
import threading
from contextlib import contextmanager, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from types import SimpleNamespace

import pytest
from paho.mqtt import publish

from tests.support.cluster import wait_until

MOSQUITTO = shutil.which("mosquitto", path=f"{os.environ['PATH']}:/usr/sbin")
needs_mosquitto = pytest.mark.skipif(not MOSQUITTO, reason="Mosquitto is not installed")


def format_reply(body="", status=200, **headers):
    """Return an HTTP response. In the names of `headers`, "_" stands for "-"."""
    body = body.encode() if isinstance(body, str) else body
    lines = [f"HTTP/1.1 {status} X", "Connection: close"]
    for name, value in ({"Content_Length": len(body)} | headers).items():
        lines += [f"{name.replace('_', '-')}: {value}"] * (value is not None)
    return "\r\n".join([*lines, "", ""]).encode() + body


@contextmanager
def run_feed_server(answer_request, tls_context=None):
    """`answer_request` returns the bytes of a response, or an iterator of their parts."""
    feed = SimpleNamespace(answer_request=answer_request, requests=[])

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            self.body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            feed.requests.append(self)
            reply = feed.answer_request(self)
            with suppress(OSError):
                for part in [reply] if isinstance(reply, bytes) else reply:
                    self.wfile.write(part)

        do_POST = do_GET

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        if tls_context:
            server.socket = tls_context.wrap_socket(server.socket, server_side=True)
        feed.url = f"{'https' if tls_context else 'http'}://127.0.0.1:{server.server_port}"
        threading.Thread(target=server.serve_forever, args=[0.02], daemon=True).start()
        try:
            yield feed
        finally:
            server.shutdown()


@contextmanager
def run_broker(directory, password=None, settings=()):
    """With `password`, the broker admits only the user "site"."""
    reservation = socket.socket()  # while it is bound, the kernel assigns its port to no other
    reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    reservation.bind(("127.0.0.1", 0))
    port, path = reservation.getsockname()[1], directory / "mosquitto.conf"
    lines = [f"listener {port} 127.0.0.1", "user root", f"allow_anonymous {not password}".lower()]
    if password:
        subprocess.run(
            ["mosquitto_passwd", "-c", "-b", directory / "users", "site", password], check=True
        )
        lines.append(f"password_file {directory / 'users'}")
    path.write_text("\n".join([*lines, *settings]) + "\n")
    authentication = password and {"username": "site", "password": password}

    def publish_messages(*payloads, retain=False, topic="traffic/loops"):
        messages = [(topic, payload, 1, retain) for payload in payloads]
        publish.multiple(messages, "127.0.0.1", port, auth=authentication)

    with (
        reservation,
        subprocess.Popen([MOSQUITTO, "-c", path], stderr=subprocess.DEVNULL) as process,
    ):
        try:
            wait_until(lambda: socket.create_connection(("127.0.0.1", port)).close() or True)
            url = f"mqtt://127.0.0.1:{port}/traffic/#"
            yield SimpleNamespace(url=url, publish_messages=publish_messages)
        finally:
            process.kill()
