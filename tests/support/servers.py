"""Connections to each server process of a running site."""

import http.client
import json
from urllib.parse import urlsplit

import psutil

from tests.support.cluster import Response, get_json, wait_until
from verification.signals import is_extra_server


class ServerClient:
    """One connection, which is never opened again, and the process that has accepted it."""

    def __init__(self, site, pid):
        self.site, address = site, urlsplit(site.url).netloc
        if context := site.create_tls_context():
            self.connection = http.client.HTTPSConnection(address, timeout=30, context=context)
        else:
            self.connection = http.client.HTTPConnection(address, timeout=30)
        self.connection.connect()
        self.connection.auto_open = False
        self.send_request("/healthz")
        port = self.connection.sock.getsockname()[1]
        self.process = next(
            server
            for server in list_servers(pid)
            if any(each.raddr and each.raddr.port == port for each in server.net_connections("tcp"))
        )

    def start_request(self, path, body=None, token=None):
        token = token or (self.site.read_token if body is None else self.site.write_token)
        headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
        method, body = ("GET", None) if body is None else ("POST", json.dumps(body))
        self.connection.request(method, path, body, headers)

    def send_request(self, path, body=None, token=None):
        self.start_request(path, body, token)
        response = self.connection.getresponse()
        return Response(response.status, response.headers, response.read())


def list_servers(pid):
    """Return the main server, and then its extra servers."""
    main = psutil.Process(pid)
    return [main, *filter(is_extra_server, main.children())]


def connect_to_servers(site, pid, server_count, stack):
    """Return one client for each process, first that of the main server."""
    wait_until(lambda: get_json(site, "/v1/status").get("server_count") == server_count)
    clients = {}

    def connect_client():
        client = ServerClient(site, pid)
        stack.callback(client.connection.close)
        clients[client.process.pid] = client
        return len(clients) == server_count

    wait_until(connect_client)
    return [clients.pop(pid), *clients.values()]
