"""`splitcast relay`."""

import asyncio
import logging
import resource
import signal
from collections.abc import Callable, Mapping
from contextlib import suppress
from functools import partial
from pathlib import Path

import click
import uvloop

from splitcast.cli.options import PORT
from splitcast.errors import SplitcastError
from splitcast.region.downloads import is_url, normalize_url
from splitcast.region.fingerprints import normalize_fingerprint
from splitcast.region.manifest import DEFAULT_RELAY_PORT
from splitcast.region.signed_files import RelayMember
from splitcast.relay.members import SignedMembers, read_manifest_members
from splitcast.relay.splicing import Relay, RelayConnection
from splitcast.settings.subscription import (
    DEFAULT_POLL_INTERVAL_S,
    MAX_POLL_INTERVAL_S,
    MIN_POLL_INTERVAL_S,
)
from splitcast.system.logs import configure_logging

LoadMembers = Callable[[], Mapping[str, RelayMember]]

logger = logging.getLogger(__name__)


@click.command(context_settings={"show_default": True})
@click.argument("source", metavar="MANIFEST_OR_URL")
@click.option("--trust", metavar="FINGERPRINT", help="With a URL: the maintainer's fingerprint.")
@click.option("--host", help="Listen address.  [default: all]")
@click.option("--port", type=PORT, default=DEFAULT_RELAY_PORT, help="Listen port.")
@click.option(
    "--poll-interval",
    "poll_interval_s",
    type=click.FloatRange(MIN_POLL_INTERVAL_S, MAX_POLL_INTERVAL_S),
    metavar="SECONDS",
    default=DEFAULT_POLL_INTERVAL_S / 2,  # it knows a new key before the neighbors need it
    help="Time between polls for the list of members.",
)
@click.option(
    "--cache",
    "cache_path",
    type=click.Path(dir_okay=False, path_type=Path),
    help="With a URL: a file for the last list, so that the relay can start while the URL is down.",
)
def run_relay(
    source: str,
    trust: str | None,
    host: str | None,
    port: int,
    poll_interval_s: float,
    cache_path: Path | None,
) -> None:
    """Connect neighbors that have no inbound port. It forwards only their ciphertext."""
    if is_url(source) != (trust is not None):
        raise click.UsageError("pass either a manifest's file, or a URL and --trust")
    load_members: LoadMembers = partial(read_manifest_members, Path(source))
    cached = None
    if trust is not None:
        signed = SignedMembers(normalize_url(source), normalize_fingerprint(trust), cache_path)
        load_members, cached = signed.fetch_members, signed.content
    relay = Relay(cached.members if cached else load_members())
    _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    configure_logging()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with suppress(KeyboardInterrupt):
        uvloop.run(_serve_members(relay, host, port, load_members, poll_interval_s))


async def _serve_members(
    relay: Relay, host: str | None, port: int, load_members: LoadMembers, poll_interval_s: float
) -> None:
    loop = asyncio.get_running_loop()
    await loop.create_server(partial(RelayConnection, relay), host, port, backlog=1024)
    logger.info("relay started", extra={"port": port})
    cause = ""
    while True:
        previous_cause, cause = cause, ""
        try:
            relay.set_members(await asyncio.to_thread(load_members))
        except SplitcastError as error:
            if (cause := str(error)) != previous_cause:
                logger.warning("the list of members is not refreshed", extra={"cause": cause})
        await asyncio.sleep(poll_interval_s)
