"""The options that describe a source of readings, and `site source`, which saves them."""

import re
from collections.abc import Callable, Collection
from functools import partial, reduce, wraps
from pathlib import Path
from typing import Any

import click
import msgspec
from msgspec import inspect

from splitcast.admin.document_editing import edit_site, read_site
from splitcast.cli.options import EXISTING_FILE, directory_argument
from splitcast.errors import InputError
from splitcast.ingest.samples import source
from splitcast.ingest.samples.mapping import read_mapping
from splitcast.ingest.samples.source import Source, SourceDescription
from splitcast.settings.site_configuration import read_settings

PARAMETER_PREFIX = "source_field_"

Command = Callable[..., None]


def add_source_options(
    taken_names: Collection[str] = (), hidden: bool = False
) -> Callable[[Command], Command]:
    """Add --source and an option per field. One of `taken_names` becomes --source-NAME."""
    help_text = "A saved source description: its name at the site, or a TOML file."
    if hidden:
        help_text = (
            "Source description of --readings (TOML). The options of `site import` also apply."
        )
    decorators: list[Callable[[Command], Command]] = [
        click.option("--source", metavar="SOURCE", help=help_text),
        click.option(
            "--mapping",
            type=EXISTING_FILE,
            hidden=hidden,
            help="TOML file that says where XML, JSON or CSV documents have their readings.",
        ),
    ]
    struct = inspect.type_info(SourceDescription)
    assert isinstance(struct, inspect.StructType)
    for field in struct.fields:
        assert isinstance(field.type, inspect.Metadata) and isinstance(
            field.type.type, inspect.UnionType
        )
        value_type = field.type.type.types[0]
        flag = f"--{'source-' * (field.name in taken_names)}{field.name.replace('_', '-')}"
        settings: dict[str, Any] = (
            {"is_flag": True} if isinstance(value_type, inspect.BoolType) else {}
        )
        if isinstance(value_type, inspect.LiteralType):
            settings["type"] = click.Choice(value_type.values)
        description = (field.type.extra_json_schema or {})["description"]
        names = [flag, PARAMETER_PREFIX + field.name]
        decorators.append(
            click.option(*names, default=None, help=description, hidden=hidden, **settings)
        )
    decorators.append(partial(_rename_options_in_errors, taken_names))
    return lambda command: reduce(lambda result, add: add(result), reversed(decorators), command)


def _rename_options_in_errors(taken_names: Collection[str], command: Command) -> Command:
    """The parser's errors name --NAME, which has another meaning for each of `taken_names`."""

    @wraps(command)
    def run_command(**options: Any) -> None:
        try:
            command(**options)
        except InputError as error:
            for name in taken_names:
                pattern = rf"--(?=[a-z-]+(?: \S+)? \(query parameter {name}\))"
                error.args = (re.sub(pattern, "--source-", str(error)),)
            raise

    return run_command


def pop_description(options: dict[str, Any], site_directory: Path | None = None) -> Source:
    """Remove the values of add_source_options from `options`, and return their description."""
    fields = {
        name: options.pop(PARAMETER_PREFIX + name) for name in SourceDescription.__struct_fields__
    }
    if (name := options.pop("source")) is None:
        saved = Source()
    elif site_directory and source.NAME_PATTERN.fullmatch(name):
        saved = source.find_description(site_directory, name)
    else:
        saved = source.read_description(Path(name))
    if mapping_path := options.pop("mapping"):
        saved = msgspec.structs.replace(saved, mapping=read_mapping(mapping_path))
    return source.create_description(fields, saved)


@click.command()
@directory_argument
@click.argument("name", required=False)
@click.option("--delete", is_flag=True, help="Delete the description NAME.")
@add_source_options()
def save_source(directory: Path, name: str | None, delete: bool, **options: Any) -> None:
    """Save the options that describe a feed as NAME, or print those that are saved.

    Use it with `site import --source NAME` or POST /v1/readings?source=NAME; a running site needs
    no restart. Saving replaces all options of NAME; add `--source NAME` to change only some.
    """
    read_settings(directory)  # fails unless it is a site directory
    description = read_site(directory, lambda files: pop_description(options.copy(), files))
    is_given = description != Source()
    if name is None:
        if is_given or delete:
            raise click.UsageError("pass the NAME of the description")
        names = read_site(directory, source.read_saved_descriptions)
        click.echo("\n".join(names) or "No description is saved.")
    elif delete:
        edit_site(directory, partial(_delete_description, name))
    else:
        if is_given:
            description = edit_site(directory, partial(_save_description, name, options))
        else:
            description = read_site(directory, lambda files: source.find_description(files, name))
        click.echo(msgspec.toml.encode(description), nl=False)


def _save_description(name: str, options: dict[str, Any], directory: Path) -> Source:
    description = pop_description(options.copy(), directory)
    source.save_description(directory, name, description)
    return description


def _delete_description(name: str, directory: Path) -> None:
    source.find_description(directory, name)
    source.save_description(directory, name, None)
