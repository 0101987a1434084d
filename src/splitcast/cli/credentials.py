"""`splitcast site token` and the `rotate-*` commands."""

from pathlib import Path

import click
from msgspec.structs import replace

from splitcast.admin import site_directory
from splitcast.admin.document_editing import edit_settings, edit_site, read_site, wait_for_card
from splitcast.cli.options import directory_argument
from splitcast.cli.subscription import publish_card
from splitcast.errors import InputError
from splitcast.region.documents import get_document_directory
from splitcast.region.fingerprints import compute_fingerprint
from splitcast.region.manifest_file import validate_host
from splitcast.region.membership import CARD_FILE, read_card
from splitcast.settings.replica_settings import read_replica_settings
from splitcast.settings.site_configuration import (
    API_CERTIFICATE_FILE,
    SiteSettings,
    generate_token,
    read_settings,
    replace_derived_token,
)

scope_argument = click.argument("scope", type=click.Choice(["read", "write", "operator"]))


@click.command()
@directory_argument
@scope_argument
def print_token(directory: Path, scope: str) -> None:
    """Print the newest read, write or operator token."""
    tokens = getattr(read_site(directory, read_settings), f"{scope}_tokens")
    if not tokens:
        raise InputError(f"{scope}_tokens is empty; `splitcast site rotate-token` creates one")
    click.echo(tokens[0])


@click.command()
@directory_argument
@scope_argument
@click.option("--keep-old", is_flag=True, help="Leave the old tokens valid until --finish.")
@click.option("--finish", is_flag=True, help="Revoke all but the newest token.")
def rotate_token(directory: Path, scope: str, keep_old: bool, finish: bool) -> None:
    """Print a new read, write or operator token and revoke the old ones."""
    if keep_old and finish:
        raise click.UsageError("--keep-old and --finish are mutually exclusive")
    name = f"{scope}_tokens"

    def replace_tokens(settings: SiteSettings) -> SiteSettings:
        old_tokens = getattr(settings, name)
        token = old_tokens[0] if finish and old_tokens else generate_token()
        return replace(settings, **{name: (token, *old_tokens) if keep_old else (token,)})

    token = getattr(edit_settings(directory, replace_tokens, checks_release=False), name)[0]
    print_new_token(token, "the rotation is in effect, and `splitcast site token` prints it")


def print_new_token(token: str, remedy: str) -> None:
    try:
        click.echo(token)
    except OSError as error:
        raise InputError(f"cannot print the token: {error}; {remedy}") from error


@click.command()
@directory_argument
@click.option("--finish", is_flag=True, help="Switch to the new key, after neighbors approved it.")
@click.option(
    "--stolen",
    is_flag=True,
    help="Switch at once to a key that the old one does not sign. Neighbors must approve it.",
)
def rotate_certificate(directory: Path, finish: bool, stolen: bool) -> None:
    """Replace the key that identifies the site to its neighbors."""
    if finish and stolen:
        raise click.UsageError("--finish and --stolen are mutually exclusive")
    settings = read_settings(directory)
    has_derived_token = replace_derived_token(directory, settings) != settings
    send_card = f"Send {directory / CARD_FILE} to the manifest's maintainer"
    change_key = site_directory.start_certificate_rotation
    instruction = (
        f"{send_card}. After this site and its neighbors have joined, repeat with --finish."
    )
    if finish:
        change_key = site_directory.finish_certificate_rotation
        instruction = (
            f"{send_card}. Neighbors that join the new manifest stop trusting the old key."
        )
    elif stolen:
        change_key = site_directory.replace_stolen_key
    click.echo(f"Fingerprint: {compute_fingerprint(edit_site(directory, change_key))}")
    if has_derived_token:
        click.echo(
            "The operator token followed from the old key, so it "
            f"{'was' if finish or stolen else 'will be'} replaced too. "
            "`splitcast site token` prints the new one."
        )
    if stolen:
        wait_for_card(directory)
        click.echo(
            "Have the maintainer run `region revoke`. Then run `site enroll` with a new "
            f"invitation, or have {directory / CARD_FILE} added with --replace-identity."
        )
    elif publish_card(directory, instruction) and not finish:
        click.echo("The running site switches to the new key once its neighbors have polled.")
    if not finish:
        click.echo("Make a new backup, since earlier ones lack the new key.")


@click.command()
@directory_argument
@click.option("--name", "names", multiple=True, help="Another host name of the API; repeatable.")
def rotate_api_certificate(directory: Path, names: tuple[str, ...]) -> None:
    """Replace the API's self-signed HTTPS certificate."""
    card = read_card(get_document_directory(directory) / CARD_FILE)
    hosts = [*names, card.host, read_settings(directory).api_host]
    if replica := read_replica_settings(directory):
        hosts.append(replica.host)
    for host in hosts:
        validate_host(host)
    site_directory.write_api_identity(directory, hosts)
    click.echo(f"Clients must now trust {directory / API_CERTIFICATE_FILE}")
