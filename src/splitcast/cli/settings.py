"""`splitcast site settings` and `site apply`: print a document, and apply an edited copy."""

from pathlib import Path

import click

from splitcast.admin.document_copies import EDITABLE_NAMES, apply_document, export_document
from splitcast.cli.options import EXISTING_FILE, directory_argument
from splitcast.settings.site_configuration import SETTINGS_FILE


@click.command()
@directory_argument
@click.argument("name", type=click.Choice(EDITABLE_NAMES), default=SETTINGS_FILE)
def print_settings(directory: Path, name: str) -> None:
    """Print site.toml, which has the tokens, or another document, for `site apply`."""
    click.echo(export_document(directory, name), nl=False)


@click.command()
@directory_argument
@click.argument("file", type=EXISTING_FILE)
@click.option(
    "--name",
    type=click.Choice(EDITABLE_NAMES),
    help="The document to replace.  [default: the one in FILE's version line, or FILE's name]",
)
@click.option(
    "--overwrite",
    is_flag=True,
    help="Apply a FILE that is outdated or has no version line. This can revive revoked tokens.",
)
def apply_settings(directory: Path, file: Path, name: str | None, overwrite: bool) -> None:
    """Replace a document by FILE, an edited output of `site settings`.

    It is refused if the document has changed since FILE was printed.
    """
    name, changes = apply_document(directory, file, name, overwrite)
    lines = [f"Applied to {name}:", *changes] if changes else [f"{name} has this content already."]
    click.echo("\n  ".join(lines))
