"""`splitcast region health`."""

import sys
from collections import Counter
from pathlib import Path

import click
import msgspec

from splitcast.cli.options import EXISTING_FILE, json_option
from splitcast.cluster.health import SiteHealth, StatusEndpoint, check_region, read_endpoints
from splitcast.cluster.inventory import read_inventory
from splitcast.region.manifest_file import MANIFEST_FILE, read_manifest


@click.command()
@click.argument("path", metavar="MANIFEST", type=click.Path(exists=True, path_type=Path))
@click.option(
    "--sites",
    "sites_path",
    type=EXISTING_FILE,
    help="CSV with site_id, url, read_token and optional ca_file.  [default: cluster.json]",
)
@click.option(
    "--timeout",
    "timeout_s",
    type=click.FloatRange(0, 600, min_open=True),
    default=3.0,
    help="Seconds per site.",
)
@json_option
def print_health(path: Path, sites_path: Path | None, timeout_s: float, as_json: bool) -> None:
    """Show each site's state and manifest revision. Exit with 1 if a site has a problem.

    It needs only read tokens, which give no access to readings. MANIFEST may be a region directory.
    """
    path = path / MANIFEST_FILE if path.is_dir() else path
    manifest = read_manifest(path)
    if sites_path:
        endpoints = read_endpoints(sites_path)
    elif (path.parent / "cluster.json").exists():
        endpoints = [
            StatusEndpoint(site.site_id, replica.url, site.read_token, replica.ca_file)
            for site in read_inventory(path.parent)
            if site.site_id in manifest.sites  # cluster.json may still list a removed site
            for replica in site.list_replicas()
        ]
    else:
        raise click.UsageError(f"there is no cluster.json next to {path}; pass --sites")
    sites = check_region(manifest, endpoints, timeout_s)
    counts = Counter(site.state for site in sites)
    if as_json:
        click.echo(msgspec.json.encode({"revision": manifest.revision, "sites": sites}))
    else:
        for site in sorted(sites, key=lambda site: site.state not in ("ok", "unknown")):
            click.echo(_format_site(site))
        summary = ", ".join(f"{count} {state}" for state, count in counts.most_common())
        click.echo(f"Manifest revision {manifest.revision}: {summary or 'no sites'}")
    sys.exit(bool(counts.keys() - {"ok", "unknown"}))


def _format_site(site: SiteHealth) -> str:
    details = f"heard by {len(site.heard_by)} of {site.neighbor_count} neighbors"
    if site.step is not None:
        details = (
            f"{site.mode or '-':<8} step {site.step}  revision {site.manifest_revision}  "
            f"{site.fresh_neighbor_count} of {site.neighbor_count} neighbors fresh"
        )
    problems = ["needs `splitcast site join`"] * bool(site.needs_join) + site.problems
    # Another operator's text must not control the terminal.
    lines = [f"{site.site_id:<12} {site.state:<12} {details}", *problems]
    return "\n    ".join("".join(filter(str.isprintable, line[:500])) for line in lines)
