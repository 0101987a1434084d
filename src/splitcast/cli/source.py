"""The options that describe a source of readings, and `site source`, which saves them."""

import re
import time
from collections.abc import Callable, Collection
from contextlib import closing
from functools import partial, reduce, wraps
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

import click
import msgspec
from msgspec import inspect

from splitcast.admin.document_editing import edit_site, read_site
from splitcast.cli.options import EXISTING_FILE, directory_argument
from splitcast.cli.pull import add_pull_options, apply_pull_options, preview_poll
from splitcast.errors import InputError
from splitcast.ingest.formats.mapped_format import check_mapping
from splitcast.ingest.samples import source
from splitcast.ingest.samples.detector_index import DetectorIndex
from splitcast.ingest.samples.mapping import read_mapping
from splitcast.ingest.samples.sample_set import ReadContext
from splitcast.ingest.samples.source import Source, SourceDescription
from splitcast.settings.site_configuration import load_site_configuration, read_settings
from splitcast.storage.common.environment import has_store
from splitcast.storage.readings.store import ReadingStore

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
    description = source.create_description(fields, saved)
    source.check_mapping_options(description, msgspec.structs.asdict(description))
    return description


@click.command()
@directory_argument
@click.argument("name", required=False)
@click.option("--delete", is_flag=True, help="Delete the source NAME. Its readings stay.")
@click.option("--dry-run", is_flag=True, help="Poll once, print the readings, and save nothing.")
@add_pull_options
@add_source_options()
def save_source(
    directory: Path, name: str | None, delete: bool, dry_run: bool, **options: Any
) -> None:
    """Save the options that describe a feed as NAME, or print those that are saved.

    With --url, --directory or --mqtt, the running site pulls the feed. Otherwise use it with `site
    import --source NAME` or POST /v1/readings?source=NAME. A running site needs no restart. Saving
    replaces all options of NAME; add `--source NAME` to change only some.
    """
    read_settings(directory)  # fails unless it is a site directory
    description = read_site(directory, partial(_build_source, options))
    is_given = description != Source()
    if delete and dry_run:
        raise click.UsageError("--delete and --dry-run are mutually exclusive")
    if name is None:
        if is_given or delete or dry_run:
            raise click.UsageError("pass the NAME of the description")
        names = read_site(directory, source.read_saved_descriptions)
        click.echo("\n".join(names) or "No description is saved.")
    elif delete:
        edit_site(directory, partial(_delete_description, name))
    else:
        if not is_given:
            description = read_site(directory, lambda files: source.find_description(files, name))
        elif not dry_run:
            description = edit_site(directory, partial(_save_description, name, options))
        if dry_run:
            _run_dry_poll(directory, name, description)
        else:
            click.echo(msgspec.toml.encode(description), nl=False)


def _build_source(options: dict[str, Any], directory: Path) -> Source:
    description = apply_pull_options(pop_description(options.copy(), directory), options)
    mapping, pull = description.mapping, description.pull
    if mapping:
        check_mapping(mapping, ReadContext(description, "UTC", DetectorIndex(), time.time(), {}))
    if pull and pull.table_url and mapping:
        raise InputError("--table-url and --mapping are mutually exclusive")
    placeholders = pull.list_placeholders() if pull else set()
    if placeholders & {"page", "offset"} and not mapping:
        raise InputError("{{page}} and {{offset}} need --mapping, which finds an empty page")
    if description.has_filtered_pages():
        raise InputError(source.FILTERED_PAGES_MESSAGE)
    if "page_token" in placeholders and not (mapping and mapping.next_page):
        raise InputError("{{page_token}} needs a mapping with next_page")
    return description


def _run_dry_poll(directory: Path, name: str, description: Source) -> None:
    if not description.pull:
        raise InputError(
            "--dry-run needs --url, --directory or --mqtt; for a file, see `site import`"
        )
    configuration = load_site_configuration(directory)
    interval_s, state_directory = (
        configuration.manifest.parameters.interval_s,
        configuration.state_directory,
    )
    with TemporaryDirectory() as empty_directory:  # stands in before the site's first start
        if not has_store(state_directory / "readings"):
            state_directory = Path(empty_directory)
        with closing(ReadingStore(state_directory, interval_s, allows_read_only=True)) as store:
            preview_poll(configuration, store, name, description)


def _save_description(name: str, options: dict[str, Any], directory: Path) -> Source:
    description = _build_source(options, directory)
    source.save_description(directory, name, description)
    return description


def _delete_description(name: str, directory: Path) -> None:
    source.find_description(directory, name)
    source.save_description(directory, name, None)
