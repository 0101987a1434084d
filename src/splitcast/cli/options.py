"""Arguments and options that several commands share."""

from pathlib import Path

import click

from splitcast.settings.site_configuration import DEFAULT_PEER_BUDGET, MIN_PEER_BUDGET, HttpsMode

EXISTING_FILE = click.Path(exists=True, dir_okay=False, path_type=Path)
EXISTING_DIRECTORY = click.Path(exists=True, file_okay=False, path_type=Path)
NEW_DIRECTORY = click.Path(file_okay=False, path_type=Path)
PORT = click.IntRange(1, 65535)

directory_argument = click.argument("directory", type=EXISTING_DIRECTORY)
json_option = click.option("--json", "as_json", is_flag=True, help="Print JSON.")

SETTINGS_OPTIONS = (
    click.Option(["--https"], is_flag=True, help="Serve HTTPS on loopback too."),
    click.Option(
        ["--plain-http"],
        is_flag=True,
        help="Serve plain HTTP off loopback too, which exposes tokens and readings to the network.",
    ),
    click.Option(
        ["--fallback"],
        type=click.Choice(["partial", "strict"]),
        default="partial",
        show_default=True,
        help="strict: forecasts are local-only as soon as one neighbor is stale.",
    ),
    click.Option(
        ["--peer-budget"],
        type=click.IntRange(min=MIN_PEER_BUDGET),
        default=DEFAULT_PEER_BUDGET,
        show_default=True,
        help="Outbound peer traffic of a site, in bytes per second.",
    ),
)


def select_https_mode(https: bool, plain_http: bool) -> HttpsMode:
    if https and plain_http:
        raise click.UsageError("--https and --plain-http are mutually exclusive")
    return "always" if https else "never" if plain_http else "auto"


allow_outdated_option = click.option(
    "--allow-outdated",
    is_flag=True,
    help="Read a replica that is stopped or behind, and so may lack confirmed changes.",
)
