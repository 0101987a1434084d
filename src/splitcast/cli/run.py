"""`site run` and `site force-recovery`."""

import time
from contextlib import closing
from pathlib import Path

import click

from splitcast.cli.options import EXISTING_DIRECTORY
from splitcast.cli.servers_option import servers_option
from splitcast.cluster.process_title import COLOCATED_COUNT_VARIABLE
from splitcast.engine.checkpoint import Provenance
from splitcast.errors import CorruptStoreError, InputError
from splitcast.ingest.samples.timestamps import format_timestamp
from splitcast.settings.replica_settings import read_replica_settings
from splitcast.settings.site_configuration import load_site_configuration
from splitcast.site.server_main import run_site_process
from splitcast.storage.common.lock import lock_site_directory
from splitcast.storage.common.mounts import require_mounted_state
from splitcast.storage.steps.checkpoints import CheckpointStore


@click.command()
@click.argument("site_directory", type=EXISTING_DIRECTORY)
@click.option("--colocated-count", type=int, hidden=True, envvar=COLOCATED_COUNT_VARIABLE)
@servers_option
def run_site(site_directory: Path, colocated_count: int | None, server_count: int | None) -> None:
    """Run one site in the foreground until SIGINT or SIGTERM."""
    try:
        run_site_process(site_directory, colocated_count, server_count)
    except CorruptStoreError as error:
        raise click.ClickException(f"{error}; {error.remedy}") from error


@click.command()
@click.argument("site_directory", type=EXISTING_DIRECTORY)
def force_recovery(site_directory: Path) -> None:
    """Let a stopped site with lost or restored state start without a serving neighbor.

    Use it on a site without neighbors, or on one site when no site of the region is serving. The
    site then derives its step from its wall clock; if that clock is behind, the served step can go
    backward.
    """
    state_directory = load_site_configuration(site_directory).state_directory
    require_mounted_state(state_directory)
    if read_replica_settings(site_directory):
        from splitcast.storage.replica_log.store import read_log

        if not read_log(state_directory).group.members:
            raise InputError(
                "nothing was changed, because this replica has no log; start it beside the others "
                "or, if none has its state, first run `splitcast replica recover --yes "
                "--accept-loss` on it"
            )
    with lock_site_directory(site_directory), closing(CheckpointStore(state_directory)) as store:
        store.set_provenance(Provenance.SAVED)
    click.echo(
        "The site will serve without waiting for a neighbor. Its step follows from this machine's "
        f"clock, which shows {format_timestamp(int(time.time()))}; if that is wrong, correct it "
        "before the start."
    )
    if read_replica_settings(site_directory):
        click.echo("Run this command on each voter, since any of them may become the trainer.")
