"""`site dismiss-loss`."""

from pathlib import Path

import click

from splitcast.admin.document_editing import update_replica_stores
from splitcast.cli.options import EXISTING_DIRECTORY
from splitcast.replica.commands import REPORT_COMMANDS, create_command_id
from splitcast.replica.control import send_when_started
from splitcast.settings.replica_settings import read_replica_settings
from splitcast.settings.site_configuration import load_site_configuration
from splitcast.system.files import sync_directory
from splitcast.worker.monitors.loss_monitor import read_loss_problems


@click.command()
@click.argument("site_directory", type=EXISTING_DIRECTORY)
def dismiss_loss(site_directory: Path) -> None:
    """End the problems readings_lost and readings_unverified, which nothing else ends.

    Run it once you have sent the readings again, or accept their loss. At a replicated site, run it
    on any running replica. A running site stops reporting the problems within 10 s.
    """
    state_directory = load_site_configuration(site_directory).state_directory
    update_replica_stores(site_directory)
    if not (problems := read_loss_problems(state_directory)):
        click.echo("The site reports no lost readings.")
        return
    replica = read_replica_settings(site_directory)
    for name, command_type in REPORT_COMMANDS.items():
        if replica:
            send_when_started(site_directory, replica, command_type(create_command_id(), b""))
        (state_directory / name).unlink(missing_ok=True)
    sync_directory(state_directory)
    for problem in problems:
        click.echo(f"Dismissed {problem.code}: {problem.message}")
