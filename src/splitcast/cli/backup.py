"""`site backup` and `site restore`."""

import shlex
import sys
from collections.abc import Iterator
from functools import partial
from pathlib import Path

import click
import msgspec

from splitcast.admin.document_editing import update_replica_stores
from splitcast.admin.site_directory import yield_to_site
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
from splitcast.cli.restore_report import DifferenceReport
from splitcast.cli.signals import interrupt_on_termination
from splitcast.ingest.samples.timestamps import format_timestamp
from splitcast.replica.commands import REPORT_COMMANDS, create_command_id
from splitcast.replica.control import send_when_started
from splitcast.settings.replica_settings import read_replica_settings
from splitcast.settings.site_configuration import SETTINGS_FILE, STATE_DIRECTORY, SUBSCRIPTION_FILE
from splitcast.storage.backup.backup_file import (
    BackupIndex,
    create_backup,
    open_backup,
    preview_restore,
    restore_backup,
)
from splitcast.storage.backup.salvage import LossError, Losses
from splitcast.storage.backup.store_restore import ReadingsResult, StoreRestore
from splitcast.storage.readings.loss_report import (
    Loss,
    merge_losses,
    read_loss,
    save_loss,
)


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
    if index.has_loss_report():
        click.echo(
            "Warning: the site has lost acknowledged readings, so this backup may lack some that "
            "an earlier one has. Keep that one, and see `splitcast site doctor`.",
            err=True,
        )


@click.command()
@click.argument("directory", type=NEW_DIRECTORY)
@click.argument("backup", type=EXISTING_FILE)
@click.option("--dry-run", is_flag=True, help="Verify the backup and print what would change.")
@click.option(
    "--readings-only", is_flag=True, help="Keep the model. This works while the site is running."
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
    accept_loss: bool,
    restore_access: bool,
) -> None:
    """Verify a backup and restore it into a stopped site or a new directory.

    It fills gaps, and changes no stored value and no existing configuration. If the store then
    differs from the backup, it writes the differences to files and exits with 1. A new directory
    gets new tokens, and its neighbors must be approved again.
    """
    report = DifferenceReport(directory, dry_run)
    if readings_only:
        _restore_readings_only(directory, backup, dry_run, report)
    else:
        _restore_directory(directory, backup, dry_run, accept_loss, restore_access, report)
    report.print_differences()
    if report.has_differences and not dry_run:
        sys.exit(1)


def _restore_directory(
    directory: Path,
    backup: Path,
    dry_run: bool,
    accept_loss: bool,
    restore_access: bool,
    report: DifferenceReport,
) -> None:
    if dry_run:
        result = preview_restore(backup, directory, report.write_differences)
    else:
        restore = partial(
            restore_backup,
            backup,
            directory,
            restore_access,
            handle_differences=report.write_differences,
        )
        try:
            result = restore(accept_loss=accept_loss, report_losses=_print_losses)
        except LossError as error:
            _print_losses(error.losses)
            require_consent("restore the site without those writes", "--accept-loss", False)
            result = restore(accept_loss=True)
    click.echo(f"{'Verified' if dry_run else 'Restored'} {_describe_backup(result.index)}")
    _print_readings(result.readings, directory, dry_run)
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
            f"site join {quoted_directory} MANIFEST_OR_URL`. If nothing was revoked, restore with "
            f"--restore-access into a directory without {SETTINGS_FILE}."
        )
    is_following = (directory / SUBSCRIPTION_FILE).exists() and not dry_run
    if is_following and {SETTINGS_FILE, SUBSCRIPTION_FILE}.intersection(result.restored_files):
        click.echo(
            "The site follows signed revisions, and its first poll applies the later removals."
            + (
                ""
                if restore_access
                else " It has no policy until you join with --accept-neighbors."
            )
        )
    if not dry_run:
        click.echo(
            f"Start it with `splitcast site run {quoted_directory}`. "
            "It serves once it has caught up with a serving neighbor; if there is none, see "
            "`splitcast site force-recovery --help`."
        )


def _restore_readings_only(
    directory: Path, backup: Path, dry_run: bool, report: DifferenceReport
) -> None:
    configuration = load_current_configuration(directory)
    with open_backup(backup, directory) as (index, store), open_editor(configuration) as editor:
        restore = StoreRestore(configuration, store, backup, report.write_differences)
        writer = (
            None
            if dry_run
            else restore.add_loss_reports(editor.writer, partial(_save_loss, directory))
        )
        readings = restore.restore_open_store(editor.store, writer)
    click.echo(f"{'Verified' if dry_run else 'Restored the readings of'} {_describe_backup(index)}")
    _print_readings(readings, directory, dry_run)


def _save_loss(directory: Path, name: str, loss: Loss) -> None:
    """The replicas of a site share their reports through their log."""
    path = directory / STATE_DIRECTORY / name
    if (replica := read_replica_settings(directory)) is None:
        save_loss(path, loss)
    else:
        content = msgspec.json.encode(merge_losses(read_loss(path), loss))
        send_when_started(directory, replica, REPORT_COMMANDS[name](create_command_id(), content))


def _print_readings(readings: ReadingsResult, directory: Path, dry_run: bool) -> None:
    if readings.losses:
        click.echo(f"The intact records move to a new store, because {readings.corruption}.")
    if readings.is_copy:
        click.echo("The site had no readings, so its store is a copy of the backup's.")
        return
    text = f"From the backup: {describe_counts(readings.filled)}."
    if (change_id := readings.filled.change_id) and not dry_run:
        command = shlex.join(["site", "undo", str(directory), change_id])
        text += f" `splitcast {command}` reverses it."
    click.echo(f"Dry run. {text}" if dry_run else text)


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


def _describe_backup(index: BackupIndex) -> str:
    return (
        f"site {index.site_id} as of {index.created_at:%Y-%m-%dT%H:%M:%SZ}, step {index.step}, "
        f"readings for {index.interval_count:,} intervals"
    )
