"""`site routes`."""

from pathlib import Path

import click

from splitcast.admin.document_editing import edit_site, read_site
from splitcast.cli.options import EXISTING_FILE, directory_argument
from splitcast.errors import InputError
from splitcast.schema.quantities import UNSPECIFIED_UNIT
from splitcast.settings.routes import read_route_table, read_routes, write_routes
from splitcast.settings.site_configuration import load_site_configuration, read_settings


@click.command()
@directory_argument
@click.argument("file", required=False, type=EXISTING_FILE)
def load_routes(directory: Path, file: Path | None) -> None:
    """Replace the site's routes by those in FILE, and list them.

    FILE is a CSV table with route_id, detector_id and length_m, in driving order. Each row is the
    part of the route on which that detector's speed applies. A running site needs no restart.
    """
    read_settings(directory)  # fails unless it is a site directory
    if file is None:
        routes = read_site(directory, read_routes)
    else:
        configuration = edit_site(directory, load_site_configuration)  # the committed one
        manifest, aliases = configuration.manifest, configuration.detector_aliases
        if manifest.parameters.get_speed_unit() == UNSPECIFIED_UNIT:
            raise InputError(
                "travel times need the unit of the speeds; set speed_unit in region.toml, or unit "
                "if the target is speed"
            )
        routes = read_route_table(
            file, {*manifest.sites[configuration.site_id].detectors, *aliases}
        )
        edit_site(directory, lambda files: write_routes(files, routes))
    for route_id, segments in routes.items():
        length_km = sum(segment.length_m for segment in segments) / 1000
        click.echo(f"{route_id}: {len(segments)} detectors, {length_km:.1f} km")
    if not routes:
        click.echo("The site has no route.")
