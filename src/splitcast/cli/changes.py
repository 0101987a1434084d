"""Changes of stored readings: `site changes`, `undo`, `redo`, `delete`, and an import's consent."""

import shlex
import sys
import time
from collections.abc import Iterable, Iterator
from contextlib import closing, contextmanager
from pathlib import Path

import click
import msgspec

from splitcast.admin.document_editing import ReadingWriter, update_replica_stores
from splitcast.cli.options import allow_outdated_option, directory_argument
from splitcast.cli.progress import create_progress
from splitcast.errors import InputError
from splitcast.ingest.samples.timestamps import format_timestamp
from splitcast.ingest.service import ReadingService
from splitcast.region.detector_ids import split_detector_ids
from splitcast.region.documents import get_document_directory
from splitcast.region.local_time import parse_local_time
from splitcast.region.manifest_file import MANIFEST_FILE
from splitcast.schema.readings import ReadingBlock, ReadingParts
from splitcast.settings.replica_settings import read_replica_settings
from splitcast.settings.site_configuration import SiteConfiguration, load_site_configuration
from splitcast.storage.backup.known_version import require_readings
from splitcast.storage.common.mounts import require_mounted_state
from splitcast.storage.readings.changes import (
    ChangePlanner,
    OperationWriter,
    add_aliases,
    run_operations,
)
from splitcast.storage.readings.operations import Change, Operation, OperationResult
from splitcast.storage.readings.store import ReadingStore
from splitcast.storage.readings.writer_process import WriterProcess

dry_run_option = click.option("--dry-run", is_flag=True, help="Print the counts; change nothing.")
since_option = click.option("--since", metavar="TIME", help="Select changes made from this time.")
until_option = click.option("--until", metavar="TIME", help="Select changes made before this time.")
switched_option = click.option(
    "--switched-after",
    metavar="STAMP",
    type=int,
    help="Select only what was undone or redone after this stamp, which those commands print.",
)

MAX_LISTED_POST_COUNT = 50  # without a time range


class ReadingEditor:
    """Reads a site's store directly, and sends every change through one writer."""

    def __init__(
        self, configuration: SiteConfiguration, store: ReadingStore, writer: OperationWriter
    ) -> None:
        self.store = store
        self.detector_ids = configuration.manifest.sites[configuration.site_id].detectors
        self.planner = ChangePlanner(store, len(self.detector_ids))
        self._writer = writer
        self._manifest_data = b""
        self._aliases = configuration.detector_aliases
        self._directory = configuration.directory

    def writer(self, operation: Operation) -> OperationResult:
        self.store.require_capacity(operation, read_replica_settings(self._directory) is not None)
        self._require_same_aliases()
        result = self._writer(operation)
        self._require_same_aliases()
        return result

    def _require_same_aliases(self) -> None:
        """A value under a former id would be hidden by an older one under the qualified id."""
        data = (get_document_directory(self._directory) / MANIFEST_FILE).read_bytes()
        if data != self._manifest_data:
            self._manifest_data = data
            aliases = load_site_configuration(self._directory).detector_aliases
            if not aliases.keys().isdisjoint(self.detector_ids):
                raise InputError(
                    "the detector ids were qualified while this command ran; repeat it"
                )

    def run_operations(self, operations: Iterable[Operation], dry_run: bool) -> OperationResult:
        with self._track_progress(dry_run) as writer:
            return run_operations(writer, operations)

    @contextmanager
    def _track_progress(self, dry_run: bool) -> Iterator[OperationWriter]:
        """Yield a function that applies or previews an operation, and advances a progress bar."""
        writer: OperationWriter = self.store.preview_operation if dry_run else self.writer
        with create_progress() as progress:
            task = progress.add_task("Counting" if dry_run else "Storing", total=None)

            def apply_operation(operation: Operation) -> OperationResult:
                progress.advance(task)
                return writer(operation)

            yield add_aliases(apply_operation, self._aliases)

    @contextmanager
    def _open_service(self, dry_run: bool) -> Iterator[ReadingService]:
        with self._track_progress(dry_run) as writer:
            yield ReadingService(
                self.store, writer, add_aliases(self.store.preview_operation, self._aliases)
            )

    def count_import(self, blocks: Iterable[ReadingBlock | ReadingParts]) -> OperationResult:
        with self._open_service(dry_run=True) as service:
            return service.store_import(blocks, len(self.detector_ids), "")

    def store_import(
        self,
        contents: Iterable[ReadingBlock | ReadingParts],
        description: str,
        overwrite: bool = True,
    ) -> None:
        with self._open_service(dry_run=False) as service:
            result = service.store_import(contents, len(self.detector_ids), description, overwrite)
        click.echo(f"Stored: {self.describe_new_change(result)}", err=True)
        if result.kept:
            raise InputError(
                f"{result.kept:,} readings were not stored in full, because other values or parts "
                "were written for them; to replace those, repeat the import with --overwrite"
            )

    def describe_new_change(self, result: OperationResult) -> str:
        if not (others := self.planner.list_unfinished_runs(change_id := result.change_id or "")):
            return self.describe_change(result)
        command = shlex.join(["site", "undo", str(self._directory), change_id, *others])
        return (
            f"{describe_counts(result)}. `splitcast {command}` reverses it, together with the "
            f"unfinished earlier run {', '.join(others)}."
        )

    def describe_change(self, result: OperationResult) -> str:
        if result.change_id is None:
            return f"{describe_counts(result)}."
        command = shlex.join(["site", "undo", str(self._directory), result.change_id])
        return f"{describe_counts(result)}. `splitcast {command}` reverses it."


def load_current_configuration(directory: Path) -> SiteConfiguration:
    """A replica first catches up, since its files may lack a committed detector or source."""
    update_replica_stores(directory)
    return load_site_configuration(directory)


@contextmanager
def open_editor(
    configuration: SiteConfiguration, is_read_only: bool = False
) -> Iterator[ReadingEditor]:
    interval_s = configuration.manifest.parameters.interval_s
    if not is_read_only:  # before the store is opened, since a snapshot may replace it
        update_replica_stores(configuration.directory)
        require_mounted_state(configuration.state_directory)
    else:
        require_readings(configuration.state_directory)
    store = ReadingStore(configuration.state_directory, interval_s, allows_read_only=is_read_only)
    with closing(store):
        if not is_read_only:
            configuration.record_parameters()
        with closing(WriterProcess(store)) as local_writer:
            writer = ReadingWriter(configuration.directory, local_writer)
            yield ReadingEditor(configuration, store, writer.apply_operation)


def describe_counts(result: OperationResult | Change) -> str:
    counts = {"added": result.added, "overwritten": result.overwritten, "deleted": result.deleted}
    parts = [f"{count:,} readings {verb}" for verb, count in counts.items() if count]
    return ", ".join(parts) or "no reading changed"


def require_consent(action: str, option: str, is_given: bool) -> None:
    """Ask on a terminal. A script must pass `option`."""
    if is_given:
        return
    if not (sys.stdin.isatty() and sys.stderr.isatty()):
        raise InputError(
            f"nothing was changed, because this would {action}; pass {option} to agree"
        )
    click.confirm(f"This will {action}. Continue?", abort=True, err=True)


@click.command()
@directory_argument
@click.option("--json", "as_json", is_flag=True, help="Print JSON.")
@since_option
@until_option
@allow_outdated_option
def list_changes(
    directory: Path, as_json: bool, since: str | None, until: str | None, allow_outdated: bool
) -> None:
    """List the imports, deletions and overwriting posts that can be undone.

    Without --since, --until or --json, it lists only the newest 50 posts. TIME is ISO 8601, such as
    2027-01-08T07:30. Without a UTC offset it is in the region's zone.
    """
    if not allow_outdated:
        update_replica_stores(directory, is_read_only=True)
    configuration = load_site_configuration(directory)
    span = parse_time_range(since, until, configuration, ("--since", "--until"))
    with open_editor(configuration, is_read_only=True) as editor:
        if as_json or span != (None, None):
            changes, omits_posts = editor.planner.list_changes(*span), False
        else:
            changes, omits_posts = editor.planner.list_recent_changes(MAX_LISTED_POST_COUNT)
        partial_ids = {x.change_id for x in changes if editor.planner.is_partly_reverted(x)}
    if as_json:
        entries = msgspec.to_builtins(changes)
        for entry in entries:
            del entry["is_listed"], entry["reversal_stamp"], entry["stamp"]
            del entry["direction_count"], entry["selection_digest"], entry["latest_chunk_start"]
            del entry["reverted_ids"], entry["restored_spans"]
            entry["is_partly_undone"] = entry["change_id"] in partial_ids
            for name in ("created_at", "updated_at", "start", "end"):
                entry[name] = format_timestamp(entry[name])
        click.echo(msgspec.json.encode({"changes": entries}))
        return
    if omits_posts:
        click.echo("Older posts are omitted; pass --since or --until to list them.")
    for change in changes:
        state = " (undone)" if change.is_undone else " (unfinished)" * change.is_unfinished
        if change.change_id in partial_ids:
            state = " (partly undone; run `site undo` or `site redo`)"
        click.echo(
            f"{change.change_id}  {format_timestamp(change.created_at)}  {change.kind}"
            f"{state}: {change.description!r}\n"
            f"  {format_timestamp(change.start)} to {format_timestamp(change.end)}: "
            f"{describe_counts(change)}"
        )
    if not changes:
        click.echo("There is no change to undo.")


@click.command()
@directory_argument
@click.argument("change_ids", nargs=-1)
@since_option
@until_option
@click.option(
    "--repeated",
    type=click.Choice(["keep", "undo"]),
    help="What to do with the values that later writes have repeated.  [default: ask]",
)
@switched_option
@dry_run_option
def undo_changes(
    directory: Path,
    change_ids: tuple[str, ...],
    since: str | None,
    until: str | None,
    repeated: str | None,
    switched_after: int | None,
    dry_run: bool,
) -> None:
    """Undo changes that `site changes` lists, whether or not the site is running.

    The readings become what they would be without the changes. Later posts and imports stay.
    --since and --until select every overwriting post that the site stored in that time.
    """
    configuration = load_current_configuration(directory)
    with open_editor(configuration) as editor:
        planner = editor.planner
        changes, name = _select_changes(planner, configuration, change_ids, since, until)
        repeated_count = 0
        if not repeated and switched_after is None:
            operations = planner.plan_repetition_reversal(changes)
            repeated_count = editor.run_operations(operations, dry_run=True).overwritten
        problem = f"later writes have repeated {repeated_count:,} overwriting values of {name}"
        if repeated_count and not dry_run:
            repeated = _ask_about_repetitions(problem)
        stamp = editor.store.get_stamp()
        switched = planner.select_switched(changes, True, switched_after)
        result = editor.run_operations(planner.plan_reversal(switched, True), dry_run)
        if switched_after is not None:  # it reverses a redo, which may have undone these
            reversals = planner.list_repetition_reversals(changes)
            reversals = planner.select_switched(reversals, False, switched_after)
            result += editor.run_operations(planner.plan_reversal(reversals, False), dry_run)
        if repeated == "undo":
            operations = planner.plan_repetition_reversal(
                changes if switched_after is None else switched
            )
            result += editor.run_operations(operations, dry_run)
    options = [f"--switched-after={stamp}"] * (len(switched) < len(changes))
    command = _format_command("redo", directory, changes, options)
    _print_reversal("Undid", name, result, dry_run, command)
    if repeated_count and not repeated:
        click.echo(f"In addition, {problem}; --repeated undo brings back what those replaced.")


@click.command()
@directory_argument
@click.argument("change_ids", nargs=-1)
@since_option
@until_option
@switched_option
@dry_run_option
def redo_changes(
    directory: Path,
    change_ids: tuple[str, ...],
    since: str | None,
    until: str | None,
    switched_after: int | None,
    dry_run: bool,
) -> None:
    """Apply undone changes again. They are selected as for `site undo`."""
    configuration = load_current_configuration(directory)
    with open_editor(configuration) as editor:
        planner = editor.planner
        changes, name = _select_changes(planner, configuration, change_ids, since, until)
        stamp = editor.store.get_stamp()
        switched = planner.select_switched(changes, False, switched_after)
        result = editor.run_operations(planner.plan_reversal(switched, False), dry_run)
        reversals = planner.select_switched(planner.list_repetition_reversals(changes), True)
        reversals = [item for item in reversals if item.stamp > (switched_after or 0)]
        selected_ids = {change.change_id for change in changes}
        covered = [item for item in reversals if selected_ids.issuperset(item.reverted_ids)]
        result += editor.run_operations(planner.plan_reversal(covered, True), dry_run)
    options = [f"--switched-after={stamp}"] * (len(switched) < len(changes) or bool(covered))
    command = _format_command("undo", directory, changes, options)
    _print_reversal("Redid", name, result, dry_run, command)
    for change in (item for item in reversals if item not in covered):
        command = shlex.join(["splitcast", "site", "undo", str(directory), change.change_id])
        click.echo(
            "The values that `--repeated undo` wrote for these and other changes stay; "
            f"`{command}` removes all of them."
        )


@click.command()
@directory_argument
@click.option("--until", metavar="TIME", help="Keep the changes from this time on.  [default: now]")
@click.option("--yes", is_flag=True, help="Do not ask for confirmation.")
def finalize_changes(directory: Path, until: str | None, yes: bool) -> None:
    """End the undo period of changes now, which frees the space of what they replaced or deleted.

    No reading changes. TIME is ISO 8601. Without a UTC offset it is in the region's zone.
    """
    configuration = load_current_configuration(directory)
    span = parse_time_range(None, until, configuration, ("--since", "--until"))
    with open_editor(configuration) as editor:
        planner = editor.planner
        changes = [
            change
            for change in planner.list_changes(*span, includes_unlisted=True)
            if not planner.is_partly_reverted(change)
        ]
        if changes:
            require_consent(f"end the undo period of {len(changes):,} changes", "--yes", yes)
        editor.run_operations(planner.plan_finalization(changes, time.time()), dry_run=False)
    click.echo(f"Finalized {len(changes):,} changes.")


@click.command()
@directory_argument
@click.option("--start", metavar="TIME", help="First interval to delete.  [default: the oldest]")
@click.option("--end", metavar="TIME", help="First interval to keep.  [default: none]")
@click.option("--detectors", metavar="A,B", help="Delete only the readings of these detectors.")
@click.option("--yes", is_flag=True, help="Do not ask for confirmation.")
@dry_run_option
def delete_readings(
    directory: Path,
    start: str | None,
    end: str | None,
    detectors: str | None,
    yes: bool,
    dry_run: bool,
) -> None:
    """Delete a range of readings, whether or not the site is running. It can be undone.

    TIME is ISO 8601, such as 2027-01-08T07:30. Without a UTC offset it is in the region's zone.
    """
    if start is None and end is None and detectors is None:
        raise click.UsageError("select the readings with --start, --end or --detectors")
    configuration = load_current_configuration(directory)
    first, last = parse_time_range(start, end, configuration)
    detector_ids = parse_detectors(detectors, configuration)
    with open_editor(configuration) as editor:
        counts = editor.run_operations(
            editor.planner.plan_deletion(first, last, detector_ids), True
        )
        if counts.pending_intervals:
            click.echo(f"It covers the parts of {counts.pending_intervals:,} incomplete readings.")
        deleted_count = counts.deleted + counts.pending_intervals
        if not (dry_run or deleted_count):
            operations = editor.planner.plan_deletion_completion(first, last, detector_ids)
            editor.run_operations(operations, False)
        if dry_run or not deleted_count:
            click.echo(f"{'Dry run' if dry_run else 'Done'}: {describe_counts(counts)}.")
            return
        require_consent(f"delete {deleted_count:,} readings", "--yes", yes)
        operations = editor.planner.plan_deletion(first, last, detector_ids)
        click.echo(f"Done: {editor.describe_new_change(editor.run_operations(operations, False))}")


def _select_changes(
    planner: ChangePlanner,
    configuration: SiteConfiguration,
    change_ids: tuple[str, ...],
    since: str | None,
    until: str | None,
) -> tuple[list[Change], str]:
    """Return the changes, and a name for them in messages."""
    if bool(change_ids) == (since is not None):
        raise click.UsageError("select the changes either by their ids or with --since")
    if change_ids:
        if until is not None:
            raise click.UsageError("--until needs --since")
        return list(map(planner.find_change, dict.fromkeys(change_ids))), ", ".join(change_ids)
    span = parse_time_range(since, until, configuration, ("--since", "--until"))
    if not (posts := [item for item in planner.list_changes(*span) if item.kind == "post"]):
        raise InputError(f"no post overwrote a reading from --since {since} to {until or 'now'}")
    return posts, f"{len(posts):,} posts"


def _ask_about_repetitions(problem: str) -> str:
    if not (sys.stdin.isatty() and sys.stderr.isatty()):
        raise InputError(
            f"nothing was changed, because {problem}; pass --repeated undo to bring back what "
            "those values replaced, or --repeated keep to leave them"
        )
    click.echo(f"{problem[0].upper()}{problem[1:]}.", err=True)
    choices = click.Choice(["keep", "undo"])
    return str(click.prompt("Keep those values, or undo them too?", type=choices, err=True))


def _format_command(name: str, directory: Path, changes: list[Change], extra: list[str]) -> str:
    """Return the command `name` with the running command's selection, without later posts."""
    options = click.get_current_context().params
    until = format_timestamp(int(changes[-1].created_at) + 1)
    selection = options["change_ids"] or (f"--since={options['since']}", f"--until={until}")
    return shlex.join(["splitcast", "site", name, str(directory), *selection, *extra])


def _print_reversal(
    verb: str, name: str, result: OperationResult, dry_run: bool, reverse_command: str
) -> None:
    if dry_run:
        click.echo(f"Dry run of {name}: {describe_counts(result)}.")
    else:
        click.echo(f"{verb} {name}: {describe_counts(result)}. `{reverse_command}` reverses it.")
    if not (result.added or result.overwritten or result.deleted):
        click.echo("It was in that state already, or other changes wrote the same readings.")


def parse_detectors(text: str | None, configuration: SiteConfiguration) -> tuple[str, ...] | None:
    """Return the ids of --detectors and their aliases. A retired detector is valid too."""
    if text is None:
        return None
    own_ids = configuration.manifest.sites[configuration.site_id].detectors
    aliases = configuration.detector_aliases
    detector_ids = {aliases.get(x, x) for x in split_detector_ids(text, {*own_ids, *aliases})}
    for name in sorted(detector_ids - set(own_ids)):
        click.echo(f"Note: the manifest does not list detector {name!r:.100}.", err=True)
        if aliases:  # a retired detector may be stored under both ids
            prefix = f"{configuration.site_id}/"
            former_id = name.removeprefix(prefix)
            detector_ids |= {former_id, prefix + former_id} - set(own_ids)
    return tuple(sorted(detector_ids | {x for x in aliases if aliases[x] in detector_ids}))


def parse_time_range(
    start: str | None,
    end: str | None,
    configuration: SiteConfiguration,
    names: tuple[str, str] = ("--start", "--end"),
) -> tuple[int | None, int | None]:
    """Return the values of the options `names` in Unix seconds."""
    time_zone = configuration.manifest.parameters.time_zone
    first, last = (
        None if text is None else int(parse_local_time(name, text, time_zone).timestamp())
        for name, text in zip(names, (start, end), strict=True)
    )
    if first is not None and last is not None and first >= last:
        raise InputError(f"{names[0]} {start} is not before {names[1]} {end}")
    return first, last
