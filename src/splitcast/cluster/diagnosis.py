"""The checks of `site doctor`. Each failed check names a cause and a remedy."""

import shutil
import socket
import ssl
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from functools import partial

import msgspec

from splitcast.cluster.api_client import send_request
from splitcast.engine.status import SiteStatus
from splitcast.errors import CorruptStoreError, InputError, StorageError
from splitcast.protocol.messages import HELLO_SIZE, ProtocolError, compute_edge_digest, decode_hello
from splitcast.region.approval import review_manifest
from splitcast.region.site_configuration import (
    API_KEY_FILE,
    IDENTITY_FILE,
    SETTINGS_FILE,
    SiteConfiguration,
    format_address,
    get_api_url,
)
from splitcast.storage.checkpoints import CheckpointStore
from splitcast.storage.environment import DATA_FILE
from splitcast.storage.readings import ReadingStore
from splitcast.transport.handshake import classify_error
from splitcast.transport.identity import TlsIdentity

PROBE_TIMEOUT_S = 5.0
MIN_FREE_BYTES = 500_000_000
MAX_FEED_DELAY_S = 1800
REMEDIES = {
    "unreachable": "check that it is running, its advertised address, and the firewalls",
    "certificate_rejected": "both sites must join the same manifest and approve each other",
    "manifest_mismatch": "both sites must join the same manifest",
    "version_mismatch": "upgrade the older site; until then both serve without this edge",
    "outdated_epoch": "stop the replica that was replaced, or recover the site with a higher epoch",
    "duplicate_identity": "two processes use one site's key; stop the copy",
    "silent": "no frame has arrived from it yet",
    "recovering": "it is connected but not serving yet",
    "stale": "its embeddings are too old: it is paused, overloaded or unable to save steps",
    "clock_ignored": "its region clock is fast, erratic or out of range",
    "wall_clock_skew": "the wall clocks differ by more than one interval; enable NTP on both hosts",
}


class Finding(msgspec.Struct, frozen=True):
    subject: str
    ok: bool
    cause: str
    detail: str


def diagnose_site(configuration: SiteConfiguration) -> list[Finding]:
    findings = list(_check_directory(configuration))
    url = get_api_url(configuration.settings)
    try:
        status = _fetch_status(configuration)
        findings += _check_status(status, url)
    except (OSError, msgspec.MsgspecError) as error:
        status = None
        detail = f"{url}: {error}; is `splitcast site run` running?"
        findings.append(Finding("site", False, "unreachable", detail))
    findings.append(_check_stores(configuration))
    neighbor_ids = configuration.manifest.sites[configuration.site_id].neighbors
    with ThreadPoolExecutor(len(neighbor_ids) or 1) as executor:
        findings += executor.map(partial(diagnose_neighbor, configuration, status), neighbor_ids)
    return findings


def diagnose_neighbor(
    configuration: SiteConfiguration, status: SiteStatus | None, neighbor_id: str
) -> Finding:
    subject = f"neighbor {neighbor_id}"
    if neighbor_id in configuration.settings.blocked_neighbors:
        return Finding(subject, True, "blocked", "`splitcast site unblock` resumes the exchange")
    if neighbor_id not in configuration.peers:
        return Finding(subject, False, "not_approved", "approve it with `splitcast site join`")
    neighbor = status.neighbors.get(neighbor_id) if status else None
    if neighbor and neighbor.connection == "connected":
        if neighbor.state == "fresh":
            return Finding(subject, True, "fresh", f"step {neighbor.step}")
        return Finding(subject, False, neighbor.state, REMEDIES[neighbor.state])
    # Only the end that dials an edge learns why it fails, so the other end needs a probe.
    peer = configuration.peers[neighbor_id]
    address = format_address(peer.host, peer.peer_port)
    try:
        _probe_neighbor(configuration, neighbor_id)
    except (OSError, ProtocolError) as error:
        cause = classify_error(error)
        return Finding(subject, False, cause, f"{address}: {error}; {REMEDIES[cause]}")
    if status is None:
        return Finding(subject, True, "reachable", f"{address} accepts this site")
    own_entry = configuration.manifest.sites[configuration.site_id]
    own_address = format_address(own_entry.host, own_entry.peer_port)
    detail = f"{address} accepts this site; check that it can connect to {own_address}"
    return Finding(subject, False, "not_connected", detail)


def _check_directory(configuration: SiteConfiguration) -> Iterator[Finding]:
    directory = configuration.directory
    try:
        review_manifest(directory, configuration.manifest)
        yield Finding("manifest", True, "consistent", "it matches this site's key and card")
    except InputError as error:
        yield Finding("manifest", False, "inconsistent", str(error))
    for path in (directory / name for name in (SETTINGS_FILE, IDENTITY_FILE, API_KEY_FILE)):
        if path.exists() and path.stat().st_mode & 0o077:
            yield Finding("secrets", False, "exposed", f"run chmod 600 {path}")
    free_bytes = shutil.disk_usage(directory).free
    has_space = free_bytes >= MIN_FREE_BYTES
    cause = "available" if has_space else "nearly_full"
    yield Finding("disk", has_space, cause, f"{free_bytes / 1e9:.1f} GB free")


def _check_stores(configuration: SiteConfiguration) -> Finding:
    directory = configuration.state_directory
    interval_s = configuration.manifest.parameters.interval_s
    step = interval_count = 0
    try:  # opening an absent store would create it
        if (directory / "checkpoints" / DATA_FILE).exists():
            with closing(CheckpointStore(directory)) as checkpoints:
                step = checkpoints.verify_content()
        if (directory / "readings" / DATA_FILE).exists():
            with closing(ReadingStore(directory, interval_s)) as readings:
                interval_count = readings.verify_content()
    except CorruptStoreError as error:
        return Finding("state", False, "corrupt", f"{error}; {error.remedy}")
    except (StorageError, OSError) as error:
        return Finding("state", False, "unreadable", str(error))
    return Finding("state", True, "intact", f"step {step}, {interval_count} intervals of readings")


def _check_status(status: SiteStatus, url: str) -> Iterator[Finding]:
    yield Finding(
        "site", status.serving, status.mode or "not_serving", f"step {status.step}, {url}"
    )
    for problem in status.problems:
        yield Finding("site", False, "problem", problem)
    if status.latest_reading is None:
        yield Finding("feed", False, "empty", "use `splitcast site import` or POST /v1/readings")
    else:
        delay_s = status.origin - status.latest_reading
        is_live = delay_s <= MAX_FEED_DELAY_S
        detail = f"the newest reading is {delay_s // 60} min old"
        yield Finding("feed", is_live, "live" if is_live else "late", detail)


def _fetch_status(configuration: SiteConfiguration) -> SiteStatus:
    context = None
    if tls_files := configuration.api_tls_files:
        context = ssl.create_default_context(cafile=tls_files[0])
        context.check_hostname = False  # the site's own certificate is pinned
        context.verify_flags = ssl.VERIFY_X509_PARTIAL_CHAIN
    url = get_api_url(configuration.settings)
    token = next(iter(configuration.settings.read_tokens), "")
    content = send_request(url, "/v1/status", token, context, PROBE_TIMEOUT_S)
    return msgspec.json.decode(content, type=SiteStatus)


def _probe_neighbor(configuration: SiteConfiguration, neighbor_id: str) -> None:
    """Read the neighbor's Hello. Without a Hello in return, it keeps its existing connection."""
    peer = configuration.peers[neighbor_id]
    context = TlsIdentity(configuration.identity_path, {neighbor_id: peer}).client_context
    with (
        socket.create_connection((peer.host, peer.peer_port), PROBE_TIMEOUT_S) as tcp_socket,
        context.wrap_socket(tcp_socket) as tls_socket,
    ):
        try:
            record = tls_socket.recv(HELLO_SIZE)
        except ConnectionResetError:  # the reset can overtake the TLS alert
            record = b""
    if (hello := decode_hello(record)) is None:
        raise ssl.SSLError(ssl.SSL_ERROR_SSL, "it closed the connection on this site's certificate")
    if hello.edge_digest != compute_edge_digest(configuration.manifest.parameters):
        raise ProtocolError("its region parameters differ")
