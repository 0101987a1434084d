"""The `splitcast region` commands that edit a manifest, and `suggest-links`."""

import csv
import gc
import sys
from pathlib import Path

import click

from splitcast.cli.options import EXISTING_FILE
from splitcast.errors import InputError
from splitcast.region import membership
from splitcast.region.certificates import validate_identities
from splitcast.region.fingerprints import compute_fingerprint
from splitcast.region.link_suggestions import suggest_links
from splitcast.region.manifest import Manifest, compute_manifest_digest
from splitcast.region.manifest_file import read_manifest, write_manifest
from splitcast.region.publishing import get_key_path, require_revision
from splitcast.region.table import escape_formula
from splitcast.region.topology import extract_site_manifests
from splitcast.region.topology_files import read_links
from splitcast.registrar.retained_links import apply_cards, qualify_waiting_links
from splitcast.registrar.state import (
    RegistrarState,
    cancel_invitation,
    read_state,
    record_revision,
    write_state,
)
from splitcast.schema.problems import join_names
from splitcast.system.files import lock_file


def _lock_manifest(context: click.Context, _: click.Parameter, path: Path) -> Path:
    """Commands on one manifest run in turn, since each replaces what it has read."""
    context.with_resource(lock_file(path))
    gc.disable()  # a large manifest has millions of objects, and no cycle
    context.call_on_close(gc.enable)
    return path


manifest_argument = click.argument(
    "manifest_path", metavar="MANIFEST", type=EXISTING_FILE, callback=_lock_manifest
)


@click.command()
@manifest_argument
@click.argument("card_paths", metavar="[CARD]...", type=EXISTING_FILE, nargs=-1)
@click.option("--links", type=EXISTING_FILE, help="Road links; sites they join become neighbors.")
@click.option("--replace-links", is_flag=True, help="Remove every link that --links does not list.")
@click.option("--replace-identity", is_flag=True, help="Accept an unrelated key for a listed site.")
def add_sites(
    manifest_path: Path,
    card_paths: tuple[Path, ...],
    links: Path | None,
    replace_links: bool,
    replace_identity: bool,
) -> None:
    """Add or update sites from their public cards."""
    if not links and (replace_links or not card_paths):
        raise click.UsageError("pass at least one CARD, or --links; --replace-links needs --links")
    manifest = previous = _read_current_manifest(manifest_path)
    state, cards, errors = read_state(manifest_path), [], []
    for card_path in card_paths:
        try:
            state.require_unrevoked(card := membership.read_card(card_path))
            cards.append(card)
        except InputError as error:
            errors.append(str(error))
    last_cards = {card.site_id: card for card in cards}.values()
    if not replace_identity:
        errors += membership.list_identity_conflicts(manifest, cards)
    manifest = apply_cards(previous, last_cards, state)
    qualify_waiting_links(previous, last_cards, state)
    state.admit_keys(previous, last_cards)
    errors += membership.list_id_collisions(manifest)
    try:
        given_links = read_links(links, membership.get_detector_owners(manifest)) if links else ()
    except InputError as error:
        errors.append(str(error))
    if errors:
        raise InputError("\n".join(errors))
    validate_identities(manifest)
    manifest = membership.add_links(membership.connect_new_owners(previous, manifest), given_links)
    given_ends = {(link.from_detector, link.to_detector) for link in given_links}
    other_ends = {(link.from_detector, link.to_detector) for link in manifest.links} - given_ends
    if replace_links:
        manifest = membership.remove_links(manifest, other_ends)
        state.retired_links = []
    _save_state(manifest_path, state)
    _save_change(manifest_path, previous, manifest)
    if links and other_ends and not replace_links:
        click.echo(
            f"{len(other_ends):,} links that {links} does not list remain, such as "
            f"{' to '.join(min(other_ends))}; see --replace-links and `region unlink`."
        )


@click.command()
@manifest_argument
@click.argument("ends", metavar="FROM_DETECTOR TO_DETECTOR", nargs=2)
def remove_link(manifest_path: Path, ends: tuple[str, str]) -> None:
    """Remove a road link. Two sites that lose their last link stop being neighbors."""
    previous = _read_current_manifest(manifest_path)
    _save_change(manifest_path, previous, membership.remove_links(previous, {ends}))


@click.command()
@click.argument("manifest_path", metavar="MANIFEST", type=EXISTING_FILE)  # a reader needs no lock
@click.option(
    "--max-distance",
    "max_distance_m",
    type=click.FloatRange(0, 100_000, min_open=True),
    default=3000,
    show_default=True,
    help="Longest link, in meters of straight line.",
)
def print_link_suggestions(manifest_path: Path, max_distance_m: float) -> None:
    """Print likely links between sites, to review and pass to `region add --links`.

    It needs coordinates. Add each site's own links first: they show the driving direction.
    """
    manifest = read_manifest(manifest_path)
    if not manifest.coordinates:
        raise InputError(
            f"{manifest_path} has no coordinates; operators add them with `site update`"
        )
    owners, suggestions = (
        membership.get_detector_owners(manifest),
        suggest_links(manifest, max_distance_m),
    )
    writer = csv.writer(sys.stdout, lineterminator="\n")
    writer.writerow(["from_detector", "to_detector", "distance_m", "note"])
    for link, has_direction in suggestions:
        note = f"{owners[link.from_detector]} to {owners[link.to_detector]}"
        note += "" if has_direction else "; check the direction"
        cells = [link.from_detector, link.to_detector, f"{link.distance_m:.0f}", note]
        writer.writerow(map(escape_formula, cells))
    click.echo(
        f"{len(suggestions):,} suggestions; {len(owners.keys() - manifest.coordinates.keys()):,} "
        "detectors have no coordinates.",
        err=True,
    )


@click.command()
@manifest_argument
@click.argument("site_id")
def remove_site(manifest_path: Path, site_id: str) -> None:
    """Remove a site with its detectors and links, and cancel its open invitation."""
    previous = _read_current_manifest(manifest_path)
    if cancel_invitation(manifest_path, site_id):
        click.echo(f"The open invitation of {site_id} is canceled.")
        if site_id not in previous.sites:
            return
    _save_change(manifest_path, previous, membership.remove_site(previous, site_id))
    state = read_state(manifest_path)
    state.removed_fingerprints += map(compute_fingerprint, previous.sites[site_id].certificates)
    state.retired_links = [item for item in state.retired_links if site_id not in item.site_ids]
    _save_state(manifest_path, state)


@click.command()
@manifest_argument
@click.argument("site_id")
def revoke_site_keys(manifest_path: Path, site_id: str) -> None:
    """Withdraw a site's stolen or lost keys. It keeps its detectors, links and neighbors."""
    previous = _read_current_manifest(manifest_path)
    cancel_invitation(manifest_path, site_id)
    _save_change(manifest_path, previous, membership.revoke_site_keys(previous, site_id))
    state = read_state(manifest_path)
    state.revoked_fingerprints += map(compute_fingerprint, previous.sites[site_id].certificates)
    # A thief could have listed the later certificate of another site, which must stay valid.
    listed = {compute_fingerprint(x) for site in previous.sites.values() for x in site.certificates}
    former = state.former_fingerprints.pop(site_id, [])
    state.revoked_fingerprints += (key for key in former if key not in listed)
    _save_state(manifest_path, state)


@click.command()
@manifest_argument
@click.argument("edge", metavar="SITE_A SITE_B", nargs=2)
def connect_sites(manifest_path: Path, edge: tuple[str, str]) -> None:
    """Make two sites neighbors."""
    previous = _read_current_manifest(manifest_path)
    _save_change(manifest_path, previous, membership.change_edges(previous, added=[edge]))


@click.command()
@manifest_argument
@click.argument("edge", metavar="SITE_A SITE_B", nargs=2)
def disconnect_sites(manifest_path: Path, edge: tuple[str, str]) -> None:
    """Remove the edge between two neighbors."""
    previous = _read_current_manifest(manifest_path)
    _save_change(manifest_path, previous, membership.change_edges(previous, removed=[edge]))


def _read_current_manifest(path: Path) -> Manifest:
    """A change of an outdated copy would give it a current revision."""
    require_revision(path, manifest := read_manifest(path), read_state(path).last_revision)
    return manifest


def _save_state(path: Path, state: RegistrarState) -> None:
    if state != read_state(path):
        write_state(path, state)


def _save_change(path: Path, previous: Manifest, manifest: Manifest) -> None:
    manifest = membership.advance_revision(previous, manifest)
    write_manifest(path, manifest)
    if is_signed := get_key_path(path).exists():
        record_revision(path, manifest.revision)
    link_count, previous_count = len(manifest.links), len(previous.links)
    click.echo(f"Revision {manifest.revision}: {link_count:,} links, {previous_count:,} before")
    previous_excerpts = extract_site_manifests(previous)
    affected_ids = [
        site_id
        for site_id, excerpt in extract_site_manifests(manifest).items()
        if site_id not in previous_excerpts
        or compute_manifest_digest(excerpt) != compute_manifest_digest(previous_excerpts[site_id])
    ]
    if is_signed:
        click.echo(f"It concerns: {join_names(affected_ids, 20) or 'no listed site'}")
        click.echo("A running registrar publishes it. Otherwise run `splitcast region publish`.")
    elif affected_ids:
        click.echo(f"Sites that need `splitcast site join` with {path}: {', '.join(affected_ids)}")
    else:
        click.echo("No site's part has changed. Earlier changes still need `splitcast site join`.")
    if manifest.removal_revision > previous.removal_revision and not is_signed:
        click.echo("It removes a recipient, so other sites will be asked to join it too.")
    if isolated_ids := [key for key, site in manifest.sites.items() if not site.neighbors]:
        click.echo(f"Sites without neighbors (see `region connect`): {', '.join(isolated_ids)}")
