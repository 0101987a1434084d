"""`site backup` and `site restore`."""

import shlex
from pathlib import Path

import click

from splitcast.cli.changes import describe_counts, open_editor
from splitcast.cli.options import EXISTING_FILE, NEW_DIRECTORY, directory_argument
from splitcast.cli.signals import interrupt_on_termination
from splitcast.region.site_configuration import SETTINGS_FILE, load_site_configuration
from splitcast.storage.backup import BackupIndex, create_backup, open_backup, restore_backup
from splitcast.storage.restoration import RestoredReadings, restore_readings


@click.command()
@directory_argument
@click.argument("destination", type=click.Path(path_type=Path))
@interrupt_on_termination()
def back_up_site(directory: Path, destination: Path) -> None:
    """Back up a site, whether or not it is running.

    DESTINATION is a new file, or a directory in which a dated file is created.
    """
    path, index = create_backup(directory, destination)
    click.echo(f"Wrote {path}: {_describe_backup(index)}")
    click.echo("It holds the site's private keys, tokens and readings. Store it privately.")


@click.command()
@click.argument("directory", type=NEW_DIRECTORY)
@click.argument("backup", type=EXISTING_FILE)
@click.option("--dry-run", is_flag=True, help="Only verify the backup.")
@click.option(
    "--readings-only", is_flag=True, help="Keep the model. This works while the site is running."
)
@interrupt_on_termination()
def restore_site(directory: Path, backup: Path, dry_run: bool, readings_only: bool) -> None:
    """Verify a backup and restore it into a stopped site or a new directory.

    Later deletions, and imports that overwrote readings, are undone. Other later readings and the
    existing configuration are kept.
    """
    if dry_run:
        with open_backup(backup) as (index, _):
            click.echo(f"Verified {_describe_backup(index)}")
        return
    if readings_only:
        configuration = load_site_configuration(directory)
        with open_backup(backup, directory) as (index, store), open_editor(configuration) as editor:
            readings = restore_readings(editor.planner, editor.writer, store, backup)
        click.echo(f"Restored the readings of {_describe_backup(index)}")
        _print_restored_readings(readings)
        return
    result = restore_backup(backup, directory)
    click.echo(f"Restored {_describe_backup(result.index)}")
    if result.readings:
        _print_restored_readings(result.readings)
    if result.previous_state:
        click.echo(f"The previous state is in {result.previous_state}.")
    if result.merge_problem:
        click.echo(f"Not all of its readings could be merged: {result.merge_problem}")
    if result.restored_files:
        click.echo(f"Configuration from the backup: {', '.join(result.restored_files)}")
    if SETTINGS_FILE in result.restored_files:
        click.echo("Repeat any token rotation or neighbor block that is newer than the backup.")
    click.echo(
        f"Start it with `splitcast site run {shlex.quote(str(directory))}`. "
        "It serves once it has caught up with a serving neighbor; if there is none, see "
        "`splitcast site force-recovery --help`."
    )


def _print_restored_readings(readings: RestoredReadings) -> None:
    for change in readings.reverted_changes:
        click.echo(
            f"{'Redid' if change.is_undone else 'Undid'} {change.kind} {change.change_id} "
            f"({describe_counts(change)})."
        )
    for change in readings.kept_changes:
        click.echo(
            f"Kept later posts ({describe_counts(change)}). Unless they are corrections, "
            f"pass {change.change_id} to `splitcast site undo`."
        )
    if change_id := readings.result.change_id:
        click.echo(f"From the backup, as change {change_id}: {describe_counts(readings.result)}.")


def _describe_backup(index: BackupIndex) -> str:
    return (
        f"site {index.site_id} as of {index.created_at:%Y-%m-%dT%H:%M:%SZ}, step {index.step}, "
        f"readings for {index.interval_count:,} intervals"
    )
