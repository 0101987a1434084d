"""`splitcast site add-token`, `list-tokens` and `revoke-token`: read tokens for partners."""

from datetime import UTC, datetime
from hashlib import sha256
from pathlib import Path

import click
import msgspec
from msgspec.structs import replace

from splitcast.admin.document_editing import edit_settings, read_site
from splitcast.cli.credentials import print_new_token
from splitcast.cli.options import directory_argument
from splitcast.errors import InputError
from splitcast.settings.api_access import DEFAULT_REQUESTS_PER_S, NamedToken, TokenName
from splitcast.settings.site_configuration import SiteSettings, generate_token, read_settings


@click.command()
@directory_argument
@click.argument("name")
@click.option(
    "--rate", default=DEFAULT_REQUESTS_PER_S, show_default=True, help="Requests per second."
)
@click.option(
    "--expires",
    type=datetime.fromisoformat,
    metavar="TIME",
    help="An ISO 8601 date or time, in UTC unless it has an offset. By default it never expires.",
)
@click.option("--monitoring-only", is_flag=True, help="It gets only /v1/status and /metrics.")
def add_token(
    directory: Path, name: str, rate: float, expires: datetime | None, monitoring_only: bool = False
) -> None:
    """Create a named read token with a rate limit, and print it once."""
    token = generate_token()
    if expires:
        expires = expires.replace(tzinfo=expires.tzinfo or UTC)
        if expires <= datetime.now(UTC):
            raise InputError(f"--expires {expires.isoformat()} is in the past")
    digest = sha256(token.encode()).hexdigest()
    fields = {
        "sha256": digest,
        "requests_per_s": rate,
        "expires_at": expires,
        "monitoring_only": monitoring_only,
    }
    try:
        added = msgspec.convert({name: fields}, dict[TokenName, NamedToken])
    except msgspec.ValidationError as error:
        raise InputError(
            "NAME must be 1 to 64 letters, digits, spaces or _.@-, and --rate 0.001 to 1000000"
        ) from error

    def add_named_token(settings: SiteSettings) -> SiteSettings:
        if name in settings.named_tokens:
            raise InputError(f"a token named {name!r} exists; revoke it or choose another name")
        return replace(settings, named_tokens=settings.named_tokens | added)

    edit_settings(directory, add_named_token)
    print_new_token(
        token, f"{name!r} exists, so run `splitcast site revoke-token` and add it again"
    )


@click.command()
@directory_argument
def list_tokens(directory: Path) -> None:
    """List the named read tokens."""
    for name, token in read_site(directory, read_settings).named_tokens.items():
        expiry = "never expires"
        if token.expires_at:
            state = "expires" if token.expires_at > datetime.now(UTC) else "expired"
            expiry = f"{state} {token.expires_at.isoformat()}"
        scope = ", monitoring only" * token.monitoring_only
        click.echo(f"{name}: {token.requests_per_s:g} requests/s, {expiry}{scope}")


@click.command()
@directory_argument
@click.argument("name")
def revoke_token(directory: Path, name: str) -> None:
    """Revoke a named read token, on open connections and streams too."""

    def remove_named_token(settings: SiteSettings) -> SiteSettings:
        tokens = dict(settings.named_tokens)
        if tokens.pop(name, None) is None:
            raise InputError(f"no token is named {name!r}; the names are {list(tokens)}")
        return replace(settings, named_tokens=tokens)

    edit_settings(directory, remove_named_token, checks_release=False)
