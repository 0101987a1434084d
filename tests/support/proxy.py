"""nginx in front of a site's HTTPS API, configured as in docs/dashboard.md, and HAProxy."""

import os
import shutil
import socket
import subprocess
from contextlib import contextmanager
from pathlib import Path

import pytest

from tests.support.cluster import reserve_ports, wait_until

HAPROXY_CONFIGURATION = Path(__file__).parents[2] / "deploy" / "haproxy.cfg"
CONFIGURATION = """
daemon off; master_process off; pid nginx.pid; error_log error.log;
events {{}}
http {{
    access_log off;
    client_body_temp_path body; proxy_temp_path proxy;
    fastcgi_temp_path fastcgi; uwsgi_temp_path uwsgi; scgi_temp_path scgi;
    server {{
        listen 127.0.0.1:{port} ssl;
        ssl_certificate {certificate}; ssl_certificate_key {key};
        location /traffic/ {{
            proxy_pass https://127.0.0.1:{api_port}/;
            proxy_http_version 1.1;
            proxy_ssl_protocols TLSv1.2 TLSv1.3;
        }}
    }}
}}
"""


@contextmanager
def run_proxy(directory, configuration):
    """Yield the URL under which the site of `configuration` is served, without a final slash."""
    executable_path = shutil.which("nginx") or shutil.which("/usr/sbin/nginx")
    if not executable_path:
        pytest.skip("nginx is not installed")
    port, (certificate, key) = reserve_ports(1), configuration.api_tls_files
    directory.mkdir()
    (directory / "nginx.conf").write_text(
        CONFIGURATION.format(
            port=port, api_port=configuration.settings.api_port, certificate=certificate, key=key
        )
    )
    command = [executable_path, "-p", directory, "-c", "nginx.conf", "-e", "error.log"]
    with subprocess.Popen(command) as process:
        try:
            wait_until(lambda: socket.create_connection(("127.0.0.1", port))).close()
            yield f"https://127.0.0.1:{port}/traffic"
        finally:
            process.terminate()


@contextmanager
def run_haproxy(replica_addresses, ca_file, prefix=()):
    """Yield the address at which deploy/haproxy.cfg will listen."""
    executable_path = shutil.which("haproxy", path=f"{os.environ['PATH']}:/usr/sbin")
    if not executable_path:
        pytest.skip("haproxy is not installed")
    address = f"127.0.0.1:{reserve_ports(1)}"
    environment = {f"REPLICA_{number}": each for number, each in enumerate(replica_addresses, 1)}
    environment |= {"LISTEN_ADDRESS": address, "SITE_CA_FILE": ca_file}
    command = [*prefix, executable_path, "-f", HAPROXY_CONFIGURATION]
    with subprocess.Popen(command, env=environment) as process:
        try:
            yield address
        finally:
            process.kill()
