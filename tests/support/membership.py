"""A maintainer and its operators in one directory, who run their commands in this process."""

import shlex
import threading
from contextlib import contextmanager, suppress
from functools import partial
from http.server import BaseHTTPRequestHandler, SimpleHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from click.testing import CliRunner

from splitcast.cli import main
from splitcast.region.certificates import read_certificate
from splitcast.region.fingerprints import compute_fingerprint
from splitcast.registrar.http_server import RegistrarServer
from splitcast.registrar.service import Registrar
from splitcast.server.configuration_loader import load_documents
from splitcast.settings.site_configuration import load_site_configuration
from tests.support.cluster import reserve_ports

MANIFEST = Path("region.toml")
GROUPS = {"region": main.REGION_COMMANDS, "site": main.SITE_COMMANDS}


def invoke(line):
    """Return the standard output of `splitcast LINE`, or raise its SplitcastError."""
    group, name, *arguments = shlex.split(line)
    command = main.import_command(GROUPS[group][name])
    result = CliRunner().invoke(command, arguments, catch_exceptions=False)
    assert result.exit_code == 0, result.output
    return result.stdout.strip()


def write_detectors(site_id, count=6):
    ids = [f"{site_id}{index}" for index in range(count)]
    Path(f"{site_id}.csv").write_text("\n".join(["detector_id", *ids]))
    return f"{site_id}.csv"


def publish_revision(manifest=MANIFEST, directory="public"):
    """Return the maintainer's fingerprint."""
    return invoke(f"region publish {manifest} {directory}").split()[-1]


def load_configuration(site_id):
    """Return the configuration with which the site would start."""
    return load_documents(load_site_configuration(Path(site_id)), errors=[])


def get_peer_ids(site_id):
    return set(load_configuration(site_id).peers)


def get_fingerprint(site_id):
    return compute_fingerprint(read_certificate(Path(site_id, "identity.pem")))


class _RecordingHandler(SimpleHTTPRequestHandler):
    def log_request(self, code="-", size="-"):
        self.server.requests.append((self.path, int(code)))

    def log_message(self, *_):
        pass


@contextmanager
def _serve_in_thread(server):
    threading.Thread(target=server.serve_forever, args=(0.02,), daemon=True).start()
    with server:
        try:
            yield server
        finally:
            server.shutdown()


@contextmanager
def serve_directory(directory, port=None):
    """Yield a plain web server, with its `url` and the (path, status) of its `requests`."""
    handler = partial(_RecordingHandler, directory=Path(directory).absolute())
    server = ThreadingHTTPServer(("127.0.0.1", port or reserve_ports(1)), handler)
    server.url, server.requests = f"http://127.0.0.1:{server.server_port}", []
    with _serve_in_thread(server):
        yield server


@contextmanager
def serve_endless_header():
    """Yield the URL of a mirror that sends one byte of its header after another, without end."""
    is_stopped = threading.Event()

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            with suppress(OSError):
                self.wfile.write(b"HTTP/1.1 200 OK\r\nHeader: ")
                while not is_stopped.wait(0.05):
                    self.wfile.write(b"x")

    with _serve_in_thread(ThreadingHTTPServer(("127.0.0.1", reserve_ports(1)), Handler)) as server:
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            is_stopped.set()


class _StoppedError(Exception):
    pass


@contextmanager
def run_registrar(directory="public", port=None):
    """Yield the URL of a registrar for MANIFEST."""
    port, directory = port or reserve_ports(1), Path(directory).absolute()
    server, url = RegistrarServer("127.0.0.1", port, directory), f"http://127.0.0.1:{port}"
    server.registrar = registrar = Registrar(MANIFEST.absolute(), directory, url, 90)

    def run_publications():
        with suppress(_StoppedError):
            registrar.run_publications()

    def raise_stopped():
        raise _StoppedError

    thread = threading.Thread(target=run_publications, daemon=True)
    thread.start()
    try:
        with _serve_in_thread(server):
            yield url
    finally:
        registrar._get_file_versions = raise_stopped
        thread.join()
