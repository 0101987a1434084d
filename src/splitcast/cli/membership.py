"""`splitcast region add`, `remove`, `connect` and `disconnect`: edit a manifest."""

from pathlib import Path

import click

from splitcast.cli.options import EXISTING_FILE
from splitcast.region import membership
from splitcast.region.manifest import Manifest
from splitcast.region.manifest_file import read_manifest, write_manifest
from splitcast.region.topology import extract_site_manifests
from splitcast.region.topology_files import read_links

manifest_argument = click.argument("manifest_path", metavar="MANIFEST", type=EXISTING_FILE)


@click.command()
@manifest_argument
@click.argument("card_paths", metavar="[CARD]...", type=EXISTING_FILE, nargs=-1)
@click.option("--links", type=EXISTING_FILE, help="Road links; sites they join become neighbors.")
@click.option("--replace-identity", is_flag=True, help="Accept an unrelated key for a listed site.")
def add_sites(
    manifest_path: Path, card_paths: tuple[Path, ...], links: Path | None, replace_identity: bool
) -> None:
    """Add or update sites from their public cards."""
    if not card_paths and not links:
        raise click.UsageError("pass at least one CARD, or --links")
    manifest = previous = read_manifest(manifest_path)
    for card_path in card_paths:
        manifest = membership.add_site(manifest, membership.read_card(card_path), replace_identity)
    membership.validate_identities(manifest)
    if links:
        owners = membership.get_detector_owners(manifest)
        manifest = membership.add_links(manifest, read_links(links, owners))
    _save_change(manifest_path, previous, manifest)


@click.command()
@manifest_argument
@click.argument("site_id")
def remove_site(manifest_path: Path, site_id: str) -> None:
    """Remove a site with its detectors and links."""
    previous = read_manifest(manifest_path)
    _save_change(manifest_path, previous, membership.remove_site(previous, site_id))


@click.command()
@manifest_argument
@click.argument("edge", metavar="SITE_A SITE_B", nargs=2)
def connect_sites(manifest_path: Path, edge: tuple[str, str]) -> None:
    """Make two sites neighbors."""
    previous = read_manifest(manifest_path)
    _save_change(manifest_path, previous, membership.change_edges(previous, added=[edge]))


@click.command()
@manifest_argument
@click.argument("edge", metavar="SITE_A SITE_B", nargs=2)
def disconnect_sites(manifest_path: Path, edge: tuple[str, str]) -> None:
    """Remove the edge between two neighbors."""
    previous = read_manifest(manifest_path)
    _save_change(manifest_path, previous, membership.change_edges(previous, removed=[edge]))


def _save_change(path: Path, previous: Manifest, manifest: Manifest) -> None:
    write_manifest(path, manifest)
    previous_excerpts = extract_site_manifests(previous)
    affected_ids = [
        site_id
        for site_id, excerpt in extract_site_manifests(manifest).items()
        if excerpt != previous_excerpts.get(site_id)
    ]
    click.echo(
        f"Sites that need `splitcast site join` with {path}: {', '.join(affected_ids) or 'none'}"
    )
    if isolated_ids := [key for key, site in manifest.sites.items() if not site.neighbors]:
        click.echo(f"Sites without neighbors (see `region connect`): {', '.join(isolated_ids)}")
