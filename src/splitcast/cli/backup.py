"""`site backup` and `site restore`."""

import shlex
from collections.abc import Iterator
from functools import partial
from pathlib import Path

import click

from splitcast.cli.changes import (
    describe_counts,
    load_current_configuration,
    open_editor,
    require_consent,
)
from splitcast.cli.options import (
    EXISTING_FILE,
    NEW_DIRECTORY,
    allow_outdated_option,
    directory_argument,
)
from splitcast.cli.signals import interrupt_on_termination
from splitcast.ingest.timestamps import format_timestamp
from splitcast.region.site_configuration import SETTINGS_FILE
from splitcast.site.priority import yield_to_site
from splitcast.site.replica.editing import update_replica_stores
from splitcast.storage.backup import (
    BackupIndex,
    create_backup,
    open_backup,
    preview_restore,
    restore_backup,
)
from splitcast.storage.restoration import RestoredReadings
from splitcast.storage.salvage import LossError, Losses
from splitcast.storage.store_restore import ReadingsResult, StoreRestore


@click.command()
@directory_argument
@click.argument("destination", type=click.Path(path_type=Path))
@allow_outdated_option
@interrupt_on_termination()
def back_up_site(directory: Path, destination: Path, allow_outdated: bool) -> None:
    """Back up a site, whether or not it is running. A replica must be running.

    DESTINATION is a new file, or a directory in which a dated file is created.
    """
    yield_to_site(directory)
    if not allow_outdated:
        update_replica_stores(directory, is_read_only=True)
    path, index = create_backup(directory, destination)
    click.echo(f"Wrote {path}: {_describe_backup(index)}")
    click.echo("It holds the site's private keys, tokens and readings. Store it privately.")


@click.command()
@click.argument("directory", type=NEW_DIRECTORY)
@click.argument("backup", type=EXISTING_FILE)
@click.option("--dry-run", is_flag=True, help="Verify the backup and print what would change.")
@click.option(
    "--readings-only", is_flag=True, help="Keep the model. This works while the site is running."
)
@click.option(
    "--overwrite", is_flag=True, help="Undo later deletions, and imports that changed values."
)
@click.option(
    "--accept-loss", is_flag=True, help="Replace a corrupt store although writes may be lost."
)
@click.option(
    "--restore-access",
    is_flag=True,
    help="In a new directory, accept the backup's tokens and approved neighbors again.",
)
@interrupt_on_termination()
def restore_site(
    directory: Path,
    backup: Path,
    dry_run: bool,
    readings_only: bool,
    overwrite: bool,
    accept_loss: bool,
    restore_access: bool,
) -> None:
    """Verify a backup and restore it into a stopped site or a new directory.

    Stored readings and existing configuration are kept. A new directory gets new tokens, and its
    neighbors must be approved again.
    """
    if readings_only:
        _restore_readings_only(directory, backup, dry_run, overwrite)
        return
    if dry_run:
        result = preview_restore(backup, directory)
    else:
        restore = partial(restore_backup, backup, directory, overwrite, restore_access)
        try:
            result = restore(accept_loss=accept_loss, report_losses=_print_losses)
        except LossError as error:
            _print_losses(error.losses)
            require_consent("restore the site without those writes", "--accept-loss", False)
            result = restore(accept_loss=True)
    click.echo(f"{'Verified' if dry_run else 'Restored'} {_describe_backup(result.index)}")
    _print_readings(result.readings, is_overwritten=overwrite and not dry_run)
    if dry_run and result.readings.losses:
        _print_losses(result.readings.losses)
        if result.readings.losses.needs_consent:
            click.echo("This restore needs --accept-loss.")
    if result.previous_state:
        click.echo(f"The previous state is in {result.previous_state}.")
    if result.restored_files:
        click.echo(f"Configuration from the backup: {', '.join(result.restored_files)}")
    if result.weights_path:
        click.echo(f"`[model] weights` changes to the backup's copy, {result.weights_path}.")
    quoted_directory = shlex.quote(str(directory))
    if SETTINGS_FILE in result.restored_files and not restore_access:
        click.echo(
            "The backup's tokens and approvals are not restored, since some may have been revoked. "
            "`splitcast site token` prints the new tokens; approve the neighbors with `splitcast "
            f"site join {quoted_directory} MANIFEST`. If nothing was revoked, restore with "
            f"--restore-access into a directory without {SETTINGS_FILE}."
        )
    if not dry_run:
        click.echo(
            f"Start it with `splitcast site run {quoted_directory}`. "
            "It serves once it has caught up with a serving neighbor; if there is none, see "
            "`splitcast site force-recovery --help`."
        )


def _restore_readings_only(directory: Path, backup: Path, dry_run: bool, overwrite: bool) -> None:
    configuration = load_current_configuration(directory)
    with open_backup(backup, directory) as (index, store), open_editor(configuration) as editor:
        restore = StoreRestore(configuration, store, backup, index.created_at.timestamp())
        if dry_run or not overwrite:
            preview = restore.preview_open_store(editor.store)
            click.echo(f"Verified {_describe_backup(index)}")
            _print_readings(preview, is_overwritten=False)
            if dry_run:
                return
            assert preview.reverted
            overwrite = preview.reverted.changes_stored_values
            require_consent(
                "change stored values", "--overwrite", not (overwrite or preview.replaced_count)
            )
        readings = restore.restore_open_store(editor.store, editor.writer, overwrite)
    click.echo(f"Restored the readings of {_describe_backup(index)}")
    _print_readings(readings, is_overwritten=True)


def _print_readings(readings: ReadingsResult, is_overwritten: bool) -> None:
    if readings.losses:
        click.echo(f"The intact records move to a new store, because {readings.corruption}.")
    if readings.merged.added:
        click.echo(f"Gaps that the backup fills: {readings.merged.added:,} readings.")
    if readings.replaced_count:
        click.echo(
            f"{'It' if is_overwritten else 'With --overwrite, it'} replaces "
            f"{readings.replaced_count:,} stored readings, which it has corrected or deleted."
        )
    if readings.reverted:
        _print_reversal(readings.reverted, is_overwritten)


def _print_losses(losses: Losses) -> None:
    if lines := list(_describe_losses(losses)):
        click.echo("\n  ".join(["Not all writes since the backup can be kept:", *lines]))


def _describe_losses(losses: Losses) -> Iterator[str]:
    for spans, subject in (
        (losses.reading_spans, "readings"),
        (losses.history_spans, "undo history, deletions and pending parts"),
    ):
        for start, end in spans:
            yield (
                f"The {subject} from {format_timestamp(start)} to {format_timestamp(end)} are "
                "corrupt; check that period, and send it again."
            )
    if losses.record_count:
        yield f"{losses.record_count:,} records of changes or idempotency keys are corrupt."
    if losses.commit_count:
        yield f"The last {losses.commit_count:,} commits may be lost; repeat the last writes."
    if not losses.is_complete:
        yield "The store's index is corrupt, so others may be lost too; check `site export`."


def _print_reversal(readings: RestoredReadings, is_done: bool) -> None:
    undo, redo = ("Undid", "Redid") if is_done else ("--overwrite undoes", "--overwrite redoes")
    for change in readings.reverted_changes:
        click.echo(
            f"{redo if change.is_undone else undo} {change.kind} {change.change_id} "
            f"({describe_counts(change)})."
        )
    for change in readings.kept_changes:
        click.echo(
            f"Later posts stay ({describe_counts(change)}). Unless they are corrections, "
            f"pass {change.change_id} to `splitcast site undo`."
        )
    result = readings.result
    if is_done and result.change_id:
        click.echo(f"From the backup, as change {result.change_id}: {describe_counts(result)}.")
    elif result.change_id:
        click.echo(
            f"{result.added + result.overwritten:,} stored readings differ from the backup, and "
            "stay unless you pass --overwrite."
        )
    if result.kept:
        click.echo(f"{result.kept:,} readings of the backup keep the values of later posts.")


def _describe_backup(index: BackupIndex) -> str:
    return (
        f"site {index.site_id} as of {index.created_at:%Y-%m-%dT%H:%M:%SZ}, step {index.step}, "
        f"readings for {index.interval_count:,} intervals"
    )
