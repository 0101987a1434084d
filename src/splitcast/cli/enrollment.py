"""`splitcast site init`, `enroll`, `update`, `join`, `block` and `unblock`: a site's membership."""

from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

import click
from click.core import ParameterSource
from msgspec.structs import replace

from splitcast.admin.document_editing import edit_site, read_site
from splitcast.admin.membership_refresh import refresh_membership, sign_card
from splitcast.admin.signed_revisions import ADDRESS_FIELDS
from splitcast.admin.site_directory import (
    adopt_listed_key,
    create_settings,
    initialize_site_directory,
    update_card,
)
from splitcast.cli.options import (
    EXISTING_FILE,
    NEW_DIRECTORY,
    PORT,
    SETTINGS_OPTIONS,
    directory_argument,
    select_https_mode,
)
from splitcast.cli.subscription import (
    CONSENT_OPTIONS,
    SUBSCRIPTION_OPTIONS,
    change_peers,
    join_signed_region,
    publish_card,
    select_recipients,
)
from splitcast.cluster.provisioning import DEFAULT_BASE_PORT
from splitcast.errors import InputError
from splitcast.region.card_requests import decode_invitation, send_request
from splitcast.region.certificates import is_missing_api_host
from splitcast.region.detector_details import DetectorDetails, write_detector_details
from splitcast.region.detector_ids import build_aliases
from splitcast.region.documents import get_document_directory
from splitcast.region.downloads import is_url
from splitcast.region.fingerprints import compute_fingerprint
from splitcast.region.manifest import DEFAULT_RELAY_PORT, Manifest
from splitcast.region.manifest_file import MANIFEST_FILE, read_manifest
from splitcast.region.membership import CARD_FILE, SiteCard, read_card
from splitcast.region.own_detectors import list_foreign_detectors
from splitcast.region.topology_files import read_detectors
from splitcast.schema.problems import join_names
from splitcast.settings.approval import (
    Recipient,
    install_manifest,
    list_recipients,
    read_joined_parameters,
    review_manifest,
)
from splitcast.settings.replica_settings import read_replica_settings
from splitcast.settings.site_configuration import (
    API_CERTIFICATE_FILE,
    RESTRICTION_FILE,
    SETTINGS_FILE,
    SUBSCRIPTION_FILE,
    get_api_url,
    is_loopback,
    load_site_configuration,
    read_settings,
    write_settings,
)
from splitcast.settings.subscription import read_subscription, update_subscription
from splitcast.system.files import sync_directory

DETECTORS_HELP = (
    "CSV of all the site's detectors: detector_id, optional latitude and longitude, and name, "
    "lanes and capacity, which stay in the site directory."
)
qualify_option = click.option(
    "--qualify-ids",
    is_flag=True,
    help="Publish the detectors as SITE_ID/ID, if another operator has the same ids. "
    "Feeds may still send ID.",
)


def _read_own_detectors(
    path: Path, site_id: str, qualify_ids: bool
) -> tuple[dict[str, Any], dict[str, DetectorDetails]]:
    """Return the fields of the card, and the details."""
    listed = read_detectors(path, site_id)
    if site_id not in listed.site_detectors:
        raise InputError(f"{path} has no detector with site_id {site_id!r}")
    prefix = f"{site_id}/" if qualify_ids else ""
    ids = {key: prefix + key.removeprefix(prefix) for key in listed.site_detectors[site_id]}
    coordinates = {ids[key]: point for key, point in listed.coordinates.items() if key in ids}
    details = {ids[key]: entry for key, entry in listed.details.items() if key in ids}
    return {"detectors": tuple(ids.values()), "coordinates": coordinates}, details


def _parse_relays(
    _: click.Context, __: click.Parameter, addresses: tuple[str, ...]
) -> tuple[tuple[str, int], ...]:
    relays = []
    for address in addresses:
        try:
            parts = urlsplit(f"//{address}")
            if parts.netloc != address or not parts.hostname:
                raise ValueError("expected HOST or HOST:PORT")
            relays.append(
                (parts.hostname, DEFAULT_RELAY_PORT if parts.port is None else parts.port)
            )
        except ValueError as error:
            raise click.BadParameter(f"{address!r}: {error}") from error
    return tuple(dict.fromkeys(relays))


RELAY_OPTION = click.Option(
    ["--relay", "relays"],
    metavar="HOST[:PORT]",
    multiple=True,
    callback=_parse_relays,
    help=f"A relay of an outbound-only site, on port {DEFAULT_RELAY_PORT} by default; up to two.",
)
CREATION_OPTIONS = (
    click.Option(["--advertise-host"], default="127.0.0.1", help="Host that neighbors connect to."),
    click.Option(
        ["--advertise-port"], type=PORT, help="Port that neighbors connect to, behind NAT."
    ),
    click.Option(["--outbound-only"], is_flag=True, help="Accept no connection from neighbors."),
    RELAY_OPTION,
    click.Option(
        ["--peer-host"],
        help="Listen address for neighbors.  [default: all, if --advertise-host is not loopback]",
    ),
    click.Option(
        ["--peer-port"], type=PORT, default=DEFAULT_BASE_PORT, help="Listen port for neighbors."
    ),
    click.Option(["--api-host"], default="127.0.0.1", help="Listen address of the API."),
    click.Option(["--api-port"], type=PORT, default=DEFAULT_BASE_PORT + 1, help="Port of the API."),
    *SETTINGS_OPTIONS,
)


@click.command(params=[*CREATION_OPTIONS], context_settings={"show_default": True})
@click.argument("directory", type=NEW_DIRECTORY)
@click.option("--site-id", required=True, help="The site's name, unique in the region.")
@click.option("--detectors", type=EXISTING_FILE, required=True, help=DETECTORS_HELP)
@qualify_option
def initialize_site(directory: Path, site_id: str, **options: Any) -> None:
    """Create a site's keys, settings and public card."""
    _create_site(directory, site_id, options)
    click.echo(f"Send {directory / CARD_FILE} to the manifest's maintainer. It has no secrets.")


@click.command(
    params=[*CONSENT_OPTIONS, *SUBSCRIPTION_OPTIONS, *CREATION_OPTIONS],
    context_settings={"show_default": True},
)
@click.argument("directory", type=NEW_DIRECTORY)
@click.argument("invitation_text", metavar="INVITATION")
@click.option("--detectors", type=EXISTING_FILE, help=DETECTORS_HELP)
@qualify_option
def enroll_site(directory: Path, invitation_text: str, **options: Any) -> None:
    """Create a site unless it exists, send its card to the registrar, and join the region."""
    invitation = decode_invitation(invitation_text)
    documents, site_id = get_document_directory(directory), invitation.site_id
    if not (documents / SETTINGS_FILE).exists():
        if options["detectors"] is None:
            raise click.UsageError(f"{directory} is no site yet, so pass --detectors to create it")
        is_remote = not is_loopback(urlsplit(invitation.url).hostname or "")
        source = click.get_current_context().get_parameter_source("advertise_host")
        if is_remote and source is ParameterSource.DEFAULT and not options["outbound_only"]:
            raise click.UsageError(
                "pass --advertise-host with the host that neighbors connect to, or --outbound-only"
            )
        _create_site(directory, site_id, options)
    elif (own_id := read_settings(directory).site_id) != site_id:
        raise InputError(f"the invitation is for site {site_id!r}, not for {own_id!r}")
    elif options["detectors"] and not (documents / MANIFEST_FILE).exists():  # a refused attempt
        fields, details = _read_own_detectors(options["detectors"], site_id, options["qualify_ids"])
        update_card(directory, **fields)
        write_detector_details(directory, details, fields["detectors"])
        click.echo(f"{directory} exists, so it keeps its key, addresses and settings.")
    else:
        click.echo(f"{directory} exists, so it keeps its card and settings; see `site update`.")
        subscription = read_site(directory, read_subscription)
        if subscription and subscription.detector_state == "unconfirmed":
            refresh_membership(directory)  # which compares a restored card with the published one
    send_request(invitation.url, edit_site(directory, lambda files: sign_card(files, invitation)))
    trust = invitation.maintainer_fingerprint
    join_signed_region(directory, invitation.url, trust, options, may_defer=True)


def _create_site(directory: Path, site_id: str, options: dict[str, Any]) -> None:
    advertise_host, is_outbound_only = options["advertise_host"], options["outbound_only"]
    if options["relays"] and not is_outbound_only:
        raise click.UsageError("--relay needs --outbound-only")
    wildcard_host = "::" if ":" in advertise_host else "0.0.0.0"
    default_peer_host = advertise_host if is_loopback(advertise_host) else wildcard_host
    if is_outbound_only:
        default_peer_host = "127.0.0.1"
    settings = create_settings(
        site_id=site_id,
        peer_host=options["peer_host"] or default_peer_host,
        peer_port=options["peer_port"],
        api_host=options["api_host"],
        api_port=options["api_port"],
        https=select_https_mode(options["https"], options["plain_http"]),
        fallback=options["fallback"],
        peer_budget_bytes_per_s=options["peer_budget"],
    )
    card_fields, details = _read_own_detectors(
        options["detectors"], site_id, options["qualify_ids"]
    )
    card = SiteCard(
        site_id=site_id,
        host=advertise_host,
        peer_port=options["advertise_port"] or settings.peer_port,
        outbound_only=is_outbound_only,
        relays=options["relays"],
        **card_fields,
    )
    card = initialize_site_directory(directory, settings, card)
    write_detector_details(directory, details, card.detectors)
    click.echo(f"{len(card.detectors)} detectors; API at {get_api_url(settings, card.host)}")
    click.echo(f"Fingerprint: {compute_fingerprint(card.certificates[0])}")


@click.command(params=[RELAY_OPTION])
@directory_argument
@click.option("--detectors", type=EXISTING_FILE, help=DETECTORS_HELP)
@qualify_option
@click.option("--advertise-host", "host", help="Host that neighbors connect to.")
@click.option("--advertise-port", "peer_port", type=PORT, help="Port that neighbors connect to.")
@click.option(
    "--outbound-only/--no-outbound-only",
    default=None,
    help="Whether neighbors cannot connect to this site.",
)
def update_site(directory: Path, detectors: Path | None, qualify_ids: bool, **address: Any) -> None:
    """Change the detectors or the address on the site's card.

    The site uses the new detectors at once. Its neighbors learn of them from the next manifest.
    """
    changes = {name: value for name, value in address.items() if value not in (None, ())}
    if (
        changes.keys() & {"host", "peer_port"} and read_replica_settings(directory) is None
    ):  # as after a restore
        changes["replica_addresses"] = ()
    previous_card = read_site(directory, lambda files: read_card(files / CARD_FILE))
    if not changes.get("outbound_only", previous_card.outbound_only):
        if "relays" in changes:
            raise click.UsageError("--relay needs --outbound-only")
        changes |= {"relays": ()} if previous_card.relays else {}
    if detectors:
        site_id = previous_card.site_id
        qualify_ids |= all(key.startswith(f"{site_id}/") for key in previous_card.detectors)
        card_fields, details = _read_own_detectors(detectors, site_id, qualify_ids)
        changes |= card_fields
    if not changes:
        raise click.UsageError(
            "pass --detectors, --advertise-host, --advertise-port, --outbound-only or --relay"
        )

    certificate_path, host = directory / API_CERTIFICATE_FILE, changes.get("host")
    if host and read_settings(directory).uses_https and is_missing_api_host(certificate_path, host):
        click.echo(
            f"{certificate_path} is not valid for {host}. If HTTPS clients use this host, run "
            "`splitcast site rotate-api-certificate`, and give them the new certificate."
        )

    def update_files(files: Path) -> tuple[SiteCard, list[str]]:
        update_card(files, **changes)
        if not changes.keys().isdisjoint(ADDRESS_FIELDS):
            update_subscription(files, is_card_restored=False)
        if detectors:
            update_subscription(files, detector_state="current")
            write_detector_details(files, details, changes["detectors"])
        card, path = read_card(files / CARD_FILE), files / MANIFEST_FILE
        is_checked = card.detectors != previous_card.detectors and path.exists()
        return card, list_foreign_detectors(read_manifest(path), card) if is_checked else []

    card, foreign_ids = edit_site(directory, update_files)
    kept_ids = {*card.detectors, *build_aliases(card.detectors, card.site_id)}
    if retired_ids := [key for key in previous_card.detectors if key not in kept_ids]:
        click.echo(
            f"Retired {len(retired_ids):,} of {len(previous_card.detectors):,} detectors: "
            f"{join_names(retired_ids, 5)}. If you list them again, their links return too."
        )
    if foreign_ids:
        click.echo(
            f"A neighbor has a detector {foreign_ids[0]!r} too, so this site does not use its own. "
            "Repeat this command with --qualify-ids."
        )
    if changes.keys() & {"host", "outbound_only"} and not card.outbound_only:
        peer_host = read_settings(directory).peer_host
        if is_loopback(peer_host) and not is_loopback(card.host):
            click.echo(
                f"The site listens only on {peer_host}. Unless a proxy forwards {card.host} to it, "
                "set peer_host to 0.0.0.0 in its settings, and restart it."
            )
    instruction = "Send"
    if card == previous_card:
        instruction = "The card has these values already. Unless the manifest has them too, send"
    instruction += f" {directory / CARD_FILE} to the manifest's maintainer"
    if read_site(directory, read_subscription) is None:
        instruction += ", then run `site join`"
    publish_card(directory, f"{instruction}.")


@click.command(params=[*CONSENT_OPTIONS, *SUBSCRIPTION_OPTIONS])
@directory_argument
@click.argument("source", metavar="MANIFEST_OR_URL")
@click.option("--trust", metavar="FINGERPRINT", help="With a URL: the maintainer's fingerprint.")
@click.option("--stop-following", is_flag=True, help="With a file: stop polling for revisions.")
def join_region(
    directory: Path, source: str, trust: str | None, stop_following: bool, **options: Any
) -> None:
    """Review a manifest and approve the neighbors that get embeddings.

    With the URL of signed revisions, the running site also follows later ones.
    """
    if is_url(source):
        if stop_following:
            raise click.UsageError("--stop-following needs a manifest's file, not a URL")
        join_signed_region(directory, source, trust, options)
        return
    if trust is not None or any(options[str(option.name)] for option in SUBSCRIPTION_OPTIONS):
        raise click.UsageError(
            "--trust, --accept-neighbors, --poll-interval and --mirror need the http or https URL "
            "of the files that `splitcast region publish` writes"
        )
    manifest = read_manifest(Path(source))

    def review_files(files: Path) -> tuple[str | None, str, list[Recipient]]:
        excerpt = _review_newer_manifest(files, manifest)
        joined = read_joined_parameters(files)
        return (
            joined.speed_unit if joined else None,
            excerpt.parameters.speed_unit,
            list_recipients(read_settings(files), excerpt),
        )

    joined_unit, speed_unit, recipients = edit_site(directory, review_files)
    if joined_unit not in (None, manifest.parameters.speed_unit):
        click.echo(
            f"Note: speed_unit is {manifest.parameters.speed_unit} in the manifest, and was "
            f"{joined_unit} here. After the join this site uses {speed_unit}; if its stored speeds "
            f"have another unit, set that in its {MANIFEST_FILE}, as with `splitcast site apply`.",
            err=True,
        )
    selected = select_recipients(recipients, options["approve"], options["yes"])

    def install_files(files: Path) -> None:
        install_manifest(files, _review_newer_manifest(files, manifest), selected)
        update_subscription(
            files, is_restricted=False, listed_fingerprints=(), dropped_fingerprints=()
        )
        (files / RESTRICTION_FILE).unlink(missing_ok=True)
        if stop_following:
            (files / SUBSCRIPTION_FILE).unlink(missing_ok=True)
            sync_directory(files)

    change_peers(directory, install_files)


def _review_newer_manifest(files: Path, manifest: Manifest) -> Manifest:
    """Like review_manifest, but refuse an older revision, which may list removed members."""
    adopt_listed_key(files, manifest)
    path, excerpt = files / MANIFEST_FILE, review_manifest(files, manifest)
    if path.exists() and manifest.revision < (joined_revision := read_manifest(path).revision):
        raise InputError(
            f"the manifest has revision {manifest.revision}, but this site has joined revision "
            f"{joined_revision}; get the current manifest from its maintainer; nothing was changed"
        )
    return excerpt


@click.command()
@directory_argument
@click.argument("neighbor_id")
def block_neighbor(directory: Path, neighbor_id: str) -> None:
    """Stop all exchange with a neighbor, whatever later manifests say."""

    def add_block(files: Path) -> None:
        configuration = load_site_configuration(files)
        neighbors = configuration.manifest.sites[configuration.site_id].neighbors
        if neighbor_id not in neighbors:
            raise InputError(f"{neighbor_id!r} is not among the neighbors {list(neighbors)}")
        blocked = tuple(sorted({*configuration.settings.blocked_neighbors, neighbor_id}))
        write_settings(files, replace(configuration.settings, blocked_neighbors=blocked))

    change_peers(directory, add_block)


@click.command()
@directory_argument
@click.argument("neighbor_id")
def unblock_neighbor(directory: Path, neighbor_id: str) -> None:
    """Resume the exchange with a blocked neighbor."""

    def remove_block(files: Path) -> None:
        settings = read_settings(files)
        if neighbor_id not in settings.blocked_neighbors:
            raise InputError(
                f"{neighbor_id!r} is not in blocked_neighbors {list(settings.blocked_neighbors)}"
            )
        blocked = tuple(key for key in settings.blocked_neighbors if key != neighbor_id)
        write_settings(files, replace(settings, blocked_neighbors=blocked))

    change_peers(directory, remove_block)
