"""`splitcast replica`: add, remove, list and recover the replicas of a site."""

import os
import shlex
import shutil
import socket
from contextlib import closing
from functools import partial
from pathlib import Path

import click
import msgspec

from splitcast.admin.document_editing import edit_site
from splitcast.admin.replica_directory import convert_site, copy_replica, recover_replica
from splitcast.admin.site_directory import update_card, write_api_identity
from splitcast.cli.options import NEW_DIRECTORY, PORT, directory_argument, json_option
from splitcast.engine.checkpoint import Provenance
from splitcast.errors import InputError, OutdatedSiteError, SplitcastError
from splitcast.region.manifest_file import MAX_REPLICA_ADDRESSES, validate_host
from splitcast.region.membership import CARD_FILE, read_card
from splitcast.replica.control import (
    ChangeConfiguration,
    GetStatus,
    send_request,
    send_when_started,
)
from splitcast.replica.keys import register_key
from splitcast.replica.link import CONNECT_TIMEOUT_S, open_replication_listener
from splitcast.replication.messages import STORAGE_FAULTS, Member, MemberChange
from splitcast.schema.replication_status import MemberStatus
from splitcast.settings.replica_settings import (
    FIRST_REPLICA_NAME,
    ReplicaSettings,
    read_replica_settings,
    start_generation,
)
from splitcast.settings.site_configuration import is_loopback, load_site_configuration
from splitcast.settings.site_files import lock_site_files
from splitcast.storage.common.lock import is_site_running
from splitcast.storage.readings.store import ReadingStore
from splitcast.storage.readings.store_format import require_current_format
from splitcast.storage.steps.checkpoints import CheckpointStore

MAX_LAG_ENTRY_COUNT = 4  # 2 s of steps


@click.command()
@directory_argument
@click.argument("new_directory", type=NEW_DIRECTORY)
@click.option("--host", required=True, help="Address of the new replica's machine.")
@click.option(
    "--base-port",
    type=click.IntRange(1, 65533),
    required=True,
    help="Its peer port. The next two are for the API and for replication.",
)
@click.option("--name", help="Its name.  [default: the next of r2, r3, ...]")
@click.option("--serving-only", is_flag=True, help="It serves, but neither votes nor trains.")
@click.option(
    "--first-port",
    type=PORT,
    help="Replication port of DIRECTORY, if it has none yet.  [default: the base port + 3]",
)
@click.option(
    "--first-host",
    help="Replication host of DIRECTORY, if it has none yet.  [default: its advertised host]",
)
def add_replica(
    directory: Path,
    new_directory: Path,
    host: str,
    base_port: int,
    name: str | None,
    serving_only: bool,
    first_port: int | None,
    first_host: str | None,
) -> None:
    """Add a replica to the running site in DIRECTORY, and write its NEW_DIRECTORY."""
    validate_host(host)
    if new_directory.exists() and any(new_directory.iterdir()):
        raise InputError(f"{new_directory} is not empty; choose a new directory")
    if not is_site_running(directory):
        raise InputError(f"the site in {directory} is not running; start it first")
    configuration = load_site_configuration(directory)
    configuration.require_valid_parameters()
    if is_loopback(configuration.settings.peer_host) and not is_loopback(host):
        raise InputError(f"{host} cannot reach this site, whose peer_host is a loopback address")
    with lock_site_files(directory):
        if (settings := read_replica_settings(directory)) is None:
            interval_s = configuration.manifest.parameters.interval_s
            with closing(ReadingStore(configuration.state_directory, interval_s)) as store:
                require_current_format(store)
            _require_saved_state(configuration.state_directory)
            validate_host(
                first_host := first_host or configuration.manifest.sites[configuration.site_id].host
            )
            if is_loopback(first_host) and not is_loopback(host):
                raise InputError(
                    f"nothing was changed, because {host} cannot reach this site at {first_host}; "
                    "pass --first-host with the host at which it can"
                )
            port = first_port or base_port + 3
            _check_port(configuration.settings.peer_host, first_host, port)
            settings = ReplicaSettings(name=FIRST_REPLICA_NAME, host=first_host, port=port)
            _plan_replica(name, host, base_port, {settings.name: (first_host, port)}, ())
            new_directory.mkdir(parents=True, exist_ok=True)
            if not os.access(new_directory, os.W_OK):
                raise InputError(f"{new_directory} is not writable; choose another directory")
            convert_site(directory, settings)
    # Its reply follows the first election, and has the newest removals.
    status = send_when_started(directory, settings, ChangeConfiguration()).status
    addresses = {each: (other.host, other.port) for each, other in status.replicas.items()}
    added = _plan_replica(name, host, base_port, addresses, status.removed)
    key = copy_replica(directory, new_directory, added, peer_port=base_port, api_port=base_port + 1)
    write_api_identity(new_directory, [host])
    load_site_configuration(new_directory).record_parameters()
    member = Member(host=host, port=added.port, is_voter=not serving_only)
    try:
        send_request(directory, settings, MemberChange(added.name, member))
    except SplitcastError:
        shutil.rmtree(new_directory)
        raise

    def record_member(files: Path) -> None:
        register_key(files, key, status.replicas)
        if not serving_only:
            _add_address((host, base_port), files)

    edit_site(directory, record_member)
    click.echo(
        f"Added {added.name}. Move {new_directory} to {host}, and start it there: "
        f"splitcast site run {shlex.quote(str(new_directory))}"
    )


@click.command()
@directory_argument
@click.argument("name")
def remove_replica(directory: Path, name: str) -> None:
    """Remove replica NAME from the running site. DIRECTORY is that of any running replica."""
    settings = _read_settings(directory)
    status = send_request(directory, settings, GetStatus()).status
    if status.role == "unreachable":
        raise InputError(
            "nothing was changed, because the site has no trainer; `site doctor` names the voters "
            "that an election needs, and the remedy if they are lost"
        )
    members = status.replicas
    if name not in members:
        raise InputError(f"the site has no replica {name!r:.100}; it has {', '.join(members)}")
    voters = {key: member for key, member in members.items() if member.has_vote and key != name}
    running = [key for key, member in voters.items() if _can_commit(member)]
    if 2 * len(running) <= len(voters):
        raise InputError(
            f"without {name}, {len(running)} of {len(voters)} voters would be running with a "
            "working disk, which is no majority; remove a failed replica first, or add one"
        )
    if settings.name not in running:  # only a remaining voter can confirm the removal
        other = members[running[0]]
        settings = ReplicaSettings(name=running[0], host=other.host, port=other.port)
    # The card comes first, since only an unfinished removal can be repeated.
    is_card_changed = edit_site(directory, partial(_remove_address, name, members), settings)
    send_request(directory, settings, MemberChange(name, None))
    click.echo(f"Removed {name}. Stop it and delete its directory, which holds keys and readings.")
    if is_card_changed or members[name].has_vote:
        click.echo(f"Send a remaining replica's {CARD_FILE} to the manifest's maintainer.")


@click.command()
@directory_argument
@json_option
def list_replicas(directory: Path, as_json: bool) -> None:
    """Print each replica's role and lag, as the running replica in DIRECTORY knows them."""
    status = send_request(directory, _read_settings(directory), GetStatus()).status
    lines = [f"{name}: {member.describe_member()}" for name, member in status.replicas.items()]
    click.echo(msgspec.json.encode(status) if as_json else "\n".join(lines))


@click.command()
@directory_argument
@click.option("--yes", is_flag=True, help="Confirm that the other replicas will never run again.")
@click.option(
    "--accept-loss", is_flag=True, help="Continue even if this replica is known to be outdated."
)
def recover_site(directory: Path, yes: bool, accept_loss: bool) -> None:
    """Continue from one stopped replica, after a majority is lost for good.

    Readings and steps that had not reached this replica are lost. It becomes the only replica, with
    a new replication key; add others afterwards.
    """
    try:
        settings = _read_settings(directory)
    except OutdatedSiteError:
        if not (yes and accept_loss):
            raise
        start_generation(directory)
        click.echo("The site has no replicas now. Start it, and send recent readings again.")
        return
    if not yes:
        raise InputError(
            "nothing was changed: this discards whatever only the other replicas hold. "
            "Stop them for good, and pass --yes"
        )
    recover_replica(directory, settings, accept_loss)
    click.echo(
        f"{settings.name} is now the only replica. Start it, send recent readings again, "
        f"run `splitcast replica add`, and publish the changed {CARD_FILE}."
    )


def _plan_replica(
    name: str | None,
    host: str,
    base_port: int,
    addresses: dict[str, tuple[str, int]],
    removed_names: tuple[str, ...],
) -> ReplicaSettings:
    """`addresses` are the members' replication addresses by name."""
    used_names = [*addresses, *removed_names]
    numbers = [int(key[1:]) for key in used_names if key[0] == "r" and key[1:].isdecimal()]
    fields = {
        "name": name or f"r{max(numbers, default=1) + 1}",
        "host": host,
        "port": base_port + 2,
    }
    try:
        added = msgspec.convert(fields, ReplicaSettings)
    except msgspec.ValidationError as error:
        raise InputError(f"--name must be up to 32 letters, digits, - and _: {error}") from error
    if added.name in removed_names:
        raise InputError(f"{added.name} is the name of a removed replica; choose another --name")
    for key, address in addresses.items():
        if key == added.name or address == (added.host, added.port):
            raise InputError(f"replica {key} has this name or address; remove it first")
    return added


def _can_commit(member: MemberStatus) -> bool:
    is_stalled = member.fault == "slow_disk" and (member.lag_entries or 0) > MAX_LAG_ENTRY_COUNT
    is_failed = member.fault in STORAGE_FAULTS or is_stalled
    return member.role in ("trainer", "follower") and not is_failed


def _add_address(address: tuple[str, int], files: Path) -> None:
    addresses = read_card(files / CARD_FILE).replica_addresses
    addresses = tuple(dict.fromkeys((*addresses, address)))
    update_card(files, replica_addresses=addresses[-MAX_REPLICA_ADDRESSES:])


def _remove_address(name: str, members: dict[str, MemberStatus], files: Path) -> bool:
    """Return whether the card has changed. Its own address is the first replica's at the start."""
    card = read_card(files / CARD_FILE)
    addresses = [(card.host, card.peer_port), *card.replica_addresses]
    # `replica add` and `region create` put any later replica's peer port two below this one.
    later_addresses = {
        key: (member.host, member.port - 2)
        for key, member in members.items()
        if key != FIRST_REPLICA_NAME
    }
    first_address = None if addresses[0] in later_addresses.values() else addresses[0]
    removed = later_addresses.get(name, first_address)
    (host, port), *others = [each for each in addresses if each != removed] or addresses
    update_card(files, host=host, peer_port=port, replica_addresses=tuple(others))
    return read_card(files / CARD_FILE) != card


def _read_settings(directory: Path) -> ReplicaSettings:
    if (settings := read_replica_settings(directory)) is None:
        raise InputError(f"the site in {directory} has no replicas; see `splitcast replica add`")
    return settings


def _require_saved_state(state_directory: Path) -> None:
    """Each replica would copy the lost or restored state, and need `site force-recovery`."""
    with closing(CheckpointStore(state_directory, allows_read_only=True)) as checkpoints:
        provenance = checkpoints.load().provenance
    if provenance in (Provenance.LOST, Provenance.RESTORED):
        raise InputError(
            f"nothing was changed, because the site's state was {provenance} and it does not serve "
            "yet; follow the remedy of `site doctor`, and add replicas once it serves"
        )


def _check_port(listen_host: str, advertised_host: str, port: int) -> None:
    try:
        with open_replication_listener(listen_host, port):
            socket.create_connection((advertised_host, port), CONNECT_TIMEOUT_S).close()
    except InputError as error:
        raise InputError(f"{error}; choose another --first-port") from error
    except OverflowError as error:
        raise InputError(f"port {port} exceeds 65535; choose another --first-port") from error
    except OSError as error:
        raise InputError(
            f"nothing was changed, because replicas could not reach this site at "
            f"{advertised_host}, port {port}: {error}; open that port, or choose --first-port"
        ) from error
