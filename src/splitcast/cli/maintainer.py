"""`splitcast region publish`, `rotate-key`, `serve` and `invite`: the commands that sign."""

import hashlib
import threading
import time
from contextlib import suppress
from functools import partial
from pathlib import Path

import click
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec import json

from splitcast.cli.membership import manifest_argument
from splitcast.cli.options import EXISTING_FILE, NEW_DIRECTORY, PORT
from splitcast.cli.signals import interrupt_on_termination
from splitcast.errors import InputError
from splitcast.region.card_requests import Invitation
from splitcast.region.certificates import validate_identities
from splitcast.region.downloads import normalize_url
from splitcast.region.manifest_file import read_manifest, validate_site_id
from splitcast.region.publishing import DEFAULT_VALIDITY_DAYS, RevisionPublisher, get_key_path
from splitcast.region.signed_files import (
    generate_maintainer_key,
    read_maintainer_key,
    write_maintainer_key,
)
from splitcast.region.topology_files import read_links
from splitcast.registrar.http_server import RegistrarServer
from splitcast.registrar.service import Registrar
from splitcast.registrar.state import OpenInvitation, read_state, record_revision, write_state
from splitcast.schema.problems import join_names
from splitcast.settings.site_configuration import LOOPBACK_HOSTS, format_address
from splitcast.system.logs import configure_logging

DEFAULT_REGISTRAR_PORT = 7080
REGISTRAR_VALIDITY_DAYS = 4  # it renews them itself, so a withheld revision can be reported soon

validity_option = partial(
    click.option,
    "--valid-days",
    "validity_days",
    type=click.IntRange(1, 36_500),
    show_default=True,
    help="After this many days without a new signature, sites report `manifest_expired`.",
)


@click.command()
@manifest_argument
@click.argument("directory", type=NEW_DIRECTORY)
@validity_option(default=DEFAULT_VALIDITY_DAYS)
def publish_revision(manifest_path: Path, directory: Path, validity_days: int) -> None:
    """Sign the manifest, and write it as static files for any web server."""
    manifest = read_manifest(manifest_path)
    validate_identities(manifest)
    key_path = get_key_path(manifest_path)
    had_key = key_path.exists()
    publisher = RevisionPublisher(manifest_path, directory, validity_days)
    (state := read_state(manifest_path)).require_current(manifest_path, manifest)
    revision, site_ids = publisher.publish_manifest(manifest, state.url)
    record_revision(manifest_path, revision)
    if not had_key:
        click.echo(f"Created the maintainer's key {key_path}. Keep it secret, and keep a copy.")
    click.echo(f"Revision {revision}; new files for: {join_names(site_ids, 10) or 'no site'}")
    click.echo(f"Fingerprint: {publisher.key.fingerprint}")


@click.command()
@manifest_argument
@click.option(
    "--stolen",
    is_flag=True,
    help="Do not sign the new key with the old one. Every site must then join with --trust again.",
)
def rotate_maintainer_key(manifest_path: Path, stolen: bool) -> None:
    """Replace the maintainer's key. Sites trust only the new one once they have polled."""
    key_path = get_key_path(manifest_path)
    key = generate_maintainer_key(None if stolen else read_maintainer_key(key_path))
    if stolen:
        # Each names the stolen key as the trusted one, and a thief may have added some.
        if invited_ids := list((state := read_state(manifest_path)).invitations):
            click.echo(f"Canceled the open invitations of: {join_names(invited_ids, 20)}")
        # A thief may also have removed members and raised the revision, which --trust resets.
        state.invitations, state.card_revisions, state.last_revision = {}, {}, 0
        state.removed_fingerprints = []
        write_state(manifest_path, state)
    write_maintainer_key(key_path, key)
    click.echo(f"Make a new copy of {key_path}, since earlier ones no longer work.")
    click.echo(f"Fingerprint: {key.fingerprint}")
    click.echo(
        "Publish to an empty directory, and give every operator this fingerprint for `site join`."
        if stolen
        else "A running registrar publishes with it. Otherwise run `splitcast region publish`."
    )


@click.command(context_settings={"show_default": True})
@click.argument("manifest_path", metavar="MANIFEST", type=EXISTING_FILE)
@click.argument("directory", type=NEW_DIRECTORY)
@click.option("--host", default="127.0.0.1", help="Listen address.")
@click.option("--port", type=PORT, default=DEFAULT_REGISTRAR_PORT, help="Listen port.")
@click.option("--url", help="URL at which sites reach it.  [default: the last one, or --host's]")
@validity_option(default=REGISTRAR_VALIDITY_DAYS)
def serve_region(
    manifest_path: Path, directory: Path, host: str, port: int, url: str | None, validity_days: int
) -> None:
    """Run the registrar: take cards, publish each change to DIRECTORY, and serve that."""
    url = url or read_state(manifest_path).url
    if not url and host in LOOPBACK_HOSTS:
        raise click.UsageError(f"with --host {host}, pass --url, such as http://example.org:{port}")
    url = normalize_url(url or f"http://{format_address(host, port)}")
    configure_logging()
    with RegistrarServer(host, port, directory) as server:
        server.registrar = Registrar(manifest_path, directory, url, validity_days)
        click.echo(f"Registrar at {url}\nFingerprint: {server.registrar.maintainer_fingerprint}")
        threading.Thread(target=server.serve_forever, name="http", daemon=True).start()
        with suppress(KeyboardInterrupt, click.Abort), interrupt_on_termination():
            server.registrar.run_publications()


class _AnyDetector:
    """The links of an invitation may name detectors that are not in the manifest yet."""

    def __contains__(self, detector_id: object) -> bool:
        return True


@click.command()
@manifest_argument
@click.argument("site_id")
@click.option("--links", type=EXISTING_FILE, help="Road links; those of its detectors are added.")
@click.option("--neighbor", "neighbor_ids", multiple=True, help="A further neighbor; repeatable.")
@click.option(
    "--valid-hours",
    "validity_hours",
    type=click.FloatRange(0, 8784),
    default=168,
    show_default=True,
    help="Hours until the invitation expires.",
)
def invite_site(
    manifest_path: Path,
    site_id: str,
    links: Path | None,
    neighbor_ids: tuple[str, ...],
    validity_hours: float,
) -> None:
    """Print an invitation for `site enroll`. It works once, and replaces the site's earlier one."""
    for key in (site_id, *neighbor_ids):
        validate_site_id(key)
    state, entry = read_state(manifest_path), read_manifest(manifest_path).sites.get(site_id)
    if not state.url:
        raise InputError(
            f"no registrar has run for {manifest_path}; start `splitcast region serve`"
        )
    if entry and not entry.revoked:
        raise InputError(
            f"site {site_id!r} is a member; if it has lost its key, run `region revoke` first"
        )
    link_set = ""
    if links:
        given_links = read_links(links, _AnyDetector())
        link_set = hashlib.sha256(json.encode(given_links)).hexdigest()
        state.link_sets[link_set] = given_links
    secret = Ed25519PrivateKey.generate()
    state.invitations[site_id] = OpenInvitation(
        secret.public_key().public_bytes_raw(),
        int(time.time() + 3600 * validity_hours),
        neighbor_ids,
        link_set,
    )
    fingerprint = read_maintainer_key(get_key_path(manifest_path)).fingerprint
    write_state(manifest_path, state)
    click.echo(
        Invitation(state.url, fingerprint, secret.private_bytes_raw(), site_id).encode_text()
    )
    click.echo(f"Give this line only to the operator of {site_id}, for `site enroll`.", err=True)
