"""Run nginx as the control for the sites that `cluster up` runs on this machine.

For each site it returns one of that site's whole-site responses from memory, with the site's TLS
key, on the site's API port plus --port-offset. It needs a load with --subset-fraction 0.
"""

import json
import os
from pathlib import Path
from urllib.parse import urlsplit

import click

from verification.client import SiteClient
from verification.region import Site, load_region

CONFIGURATION = """
daemon off; master_process off; pid {name}.pid; worker_rlimit_nofile 16384;
events {{ worker_connections 16000; }}
http {{
    access_log off; keepalive_requests 1000000000; default_type application/json;
    client_body_temp_path .; proxy_temp_path .; fastcgi_temp_path .;
    uwsgi_temp_path .; scgi_temp_path .;
    {servers}
}}
"""


def format_return(body: str) -> str:
    """A directive's parameter is limited to 4 KB, so a longer body is joined from variables."""
    parts = [body[offset : offset + 4000] for offset in range(0, len(body), 4000)]
    if len(parts) == 1:
        return f"return 200 '{body}';"
    assignments = " ".join(f"set $part{index} '{part}';" for index, part in enumerate(parts))
    return f"{assignments} return 200 {''.join(f'$part{index}' for index in range(len(parts)))};"


def format_server(site: Site, port_offset: int, groups: str) -> str:
    with SiteClient(site) as client:
        status, reply = client.send_request("/v1/forecast")
    if status != 200:
        raise click.ClickException(f"site {site.site_id} answered {status}: {reply}")
    url, body = urlsplit(site.url), json.dumps(reply, separators=(",", ":"))
    listen = f"listen {url.port + port_offset} backlog=4096"
    if url.scheme == "https":
        listen += (
            f" ssl; ssl_protocols TLSv1.3; ssl_certificate {site.directory}/api-certificate.pem;"
            f" ssl_certificate_key {site.directory}/api-key.pem; ssl_ecdh_curve {groups}"
        )
    return f"server {{ {listen}; {format_return(body)} }}"


def write_nginx_configuration(path: Path, servers: list[str]) -> list[str]:
    """Return the command that runs it."""
    path.write_text(CONFIGURATION.format(name=path.stem, servers="\n".join(servers)))
    return ["nginx", "-p", str(path.parent), "-c", str(path), "-e", "stderr"]


@click.command(help=__doc__)
@click.argument("region_directory", type=click.Path(resolve_path=True, path_type=Path))
@click.option("--port-offset", default=1000, show_default=True)
@click.option("--groups", default="auto", help="TLS groups, such as X25519:prime256v1.")
def main(region_directory, port_offset, groups) -> None:
    sites = [site for site in load_region(region_directory).sites if site.pid]
    path = region_directory / f"nginx-{port_offset}.conf"
    servers = [format_server(site, port_offset, groups) for site in sites]
    os.execvp("nginx", write_nginx_configuration(path, servers))


if __name__ == "__main__":
    main()
