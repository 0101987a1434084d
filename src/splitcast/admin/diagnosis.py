"""The checks of `site doctor`: the running site's problems, and what it cannot check itself."""

import socket
import ssl
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from functools import partial
from pathlib import Path

import msgspec

from splitcast.admin.api_client import send_request
from splitcast.archive.store import ARCHIVE_DIRECTORY, ArchiveStore
from splitcast.engine.model_settings import parse_model_settings
from splitcast.errors import CorruptStoreError, InputError, StorageError
from splitcast.ingest.samples.source import read_saved_descriptions
from splitcast.protocol.codec import HELLO_SIZE, decode_hello
from splitcast.protocol.messages import ProtocolError, compute_edge_digest
from splitcast.region.detector_details import read_detector_details
from splitcast.region.documents import has_document_cache
from splitcast.region.manifest import SiteEntry
from splitcast.replica import control
from splitcast.replica.document_cache import list_ignored_files
from splitcast.replica.migration import REJECTED_SUFFIX
from splitcast.replica.problems import list_file_problems
from splitcast.schema.problems import Problem
from splitcast.schema.status import SiteStatus
from splitcast.settings.annotations import read_annotations
from splitcast.settings.approval import review_manifest
from splitcast.settings.replica_settings import (
    LOG_DIRECTORY,
    REPLICA_KEY_FILE,
    REPLICATION_IDENTITY_FILE,
    read_replica_settings,
)
from splitcast.settings.routes import read_routes
from splitcast.settings.served_url import read_served_url
from splitcast.settings.site_configuration import (
    API_CERTIFICATE_FILE,
    API_KEY_FILE,
    IDENTITY_FILE,
    SETTINGS_FILE,
    SiteConfiguration,
    format_address,
    get_api_url,
)
from splitcast.storage.backup.known_version import read_known_version
from splitcast.storage.common.environment import has_store
from splitcast.storage.common.lock import is_site_running
from splitcast.storage.readings.store import ReadingStore
from splitcast.storage.replica_log.store import ReplicaLogStore
from splitcast.storage.steps.checkpoints import CheckpointStore
from splitcast.transport.errors import classify_error
from splitcast.transport.identity import TlsIdentity
from splitcast.transport.routes import list_routes
from splitcast.worker.history_reader import get_loadable_end
from splitcast.worker.monitors.feed_monitor import describe_future_readings
from splitcast.worker.monitors.loss_monitor import read_loss_problems
from splitcast.worker.monitors.neighbor_problems import CAUSES, list_neighbor_problems
from splitcast.worker.monitors.site_monitor import list_space_problems

PROBE_TIMEOUT_S = 5.0
PROBED_STATES = ("unreachable", "certificate_rejected", "manifest_mismatch")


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
        status, served_url = None, read_served_url(configuration) or url
        remedy = "is `splitcast site run` running?"
        if is_site_running(configuration.directory):
            remedy = (
                "the site is running, but is still starting, is paused, or needs a restart for an "
                "edit of api_host, api_port or https"
            )
            with suppress(OSError, msgspec.MsgspecError):
                status = _request_status(configuration, served_url) if served_url != url else None
        detail = f"{url}: {error}; {remedy}"
        findings.append(Finding("site", False, "unreachable", detail))
        findings += (
            _check_status(status, served_url) if status else _check_edited_files(configuration)
        )
    findings += _check_stores(configuration, is_running=status is not None)
    findings += _check_archive(configuration)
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
    if configuration.manifest.sites[neighbor_id].revoked:
        return Finding(subject, True, "revoked", "the maintainer has withdrawn its keys")
    if neighbor_id not in configuration.peers:
        return Finding(subject, False, "not_approved", "approve it with `splitcast site approve`")
    neighbor = status.neighbors.get(neighbor_id) if status else None
    if status and neighbor and neighbor.connection not in PROBED_STATES:
        is_connected = neighbor.connection == "connected"
        cause: str = neighbor.state if is_connected else neighbor.connection
        if cause == "fresh":
            return Finding(subject, True, "fresh", f"step {neighbor.step}")
        problems = (item for item in list_neighbor_problems(status) if item.subject == neighbor_id)
        return Finding(subject, False, cause, "; ".join(map(_format_problem, problems)))
    # The site may be stopped, or its last attempt may predate a change of the configuration.
    peer = configuration.peers[neighbor_id]
    own_entry = configuration.manifest.sites[configuration.site_id]
    if own_entry.outbound_only or peer.outbound_only:  # a probe could displace it at a relay
        if not list_routes(own_entry, peer) and own_entry.outbound_only:
            detail = "both sites are outbound-only; run `splitcast site update --relay HOST`"
            return Finding(subject, False, "without_route", detail)
        if neighbor is None:
            return Finding(subject, True, "not_checked", "only a running site tests this edge")
        detail = f"{neighbor.connection_error}; {CAUSES[neighbor.connection].remedy}"
        return Finding(subject, False, neighbor.connection, detail)
    address = format_address(peer.host, peer.peer_port)
    try:
        _probe_neighbor(configuration, neighbor_id)
    except (OSError, ProtocolError) as error:
        cause = classify_error(error)
        return Finding(subject, False, cause, f"{address}: {error}; {CAUSES[cause].remedy}")
    if status is None:
        return Finding(subject, True, "reachable", f"{address} accepts this site")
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
    names = SETTINGS_FILE, IDENTITY_FILE, API_KEY_FILE, REPLICATION_IDENTITY_FILE, REPLICA_KEY_FILE
    for path in (directory / name for name in names):
        if path.exists() and path.stat().st_mode & 0o077:
            yield Finding("secrets", False, "exposed", f"run chmod 600 {path}")


def _check_edited_files(configuration: SiteConfiguration) -> Iterator[Finding]:
    """A running site reports these itself."""
    parse_model = partial(parse_model_settings, configuration.settings.model)
    readers: list[Callable[[Path], object]] = [
        parse_model,
        read_annotations,
        read_detector_details,
        read_routes,
        read_saved_descriptions,
    ]
    directory = configuration.directory
    if has_document_cache(directory) and (replica := read_replica_settings(directory)):
        rejected_names = sorted(path.name for path in directory.glob(f"*{REJECTED_SUFFIX}"))
        problems = list_file_problems(replica.name, list_ignored_files(directory), rejected_names)
        yield from map(_convert_problem, problems)
    for read_file in readers:
        try:
            read_file(configuration.directory)
        except (InputError, OSError) as error:
            yield Finding("configuration", False, "invalid", str(error))


def _check_stores(configuration: SiteConfiguration, is_running: bool) -> Iterator[Finding]:
    directory = configuration.state_directory
    interval_s = configuration.manifest.parameters.interval_s
    step = interval_count = latest_timestamp = version = 0
    is_replica = read_replica_settings(configuration.directory) is not None
    known_version = 0 if is_replica else read_known_version(directory)  # before the store's
    try:  # opening an absent store would create it
        if has_store(directory / "checkpoints"):
            with closing(CheckpointStore(directory)) as checkpoints:
                step = checkpoints.verify_content()
        if has_store(directory / "readings"):
            with closing(ReadingStore(directory, interval_s)) as readings:
                interval_count = readings.verify_content()
                latest_timestamp = readings.get_latest_timestamp() or 0
                version = readings.get_version()
        if has_store(directory / LOG_DIRECTORY):
            with closing(ReplicaLogStore(directory)) as log_store:
                last_step = log_store.load_log().find_last_step()
                step = last_step.number if last_step else step
    except CorruptStoreError as error:
        yield Finding("state", False, "corrupt", f"{error}; {error.remedy}")
    except (StorageError, OSError) as error:
        yield Finding("state", False, "unreadable", str(error))
    else:
        detail = f"step {step}, {interval_count} intervals of readings"
        if version < known_version:
            detail += (
                f"; {directory / 'readings'} is missing or an old copy, and lacks acknowledged "
                "readings; put the current one back, or run `splitcast site restore`"
            )
        is_ok = version >= known_version
        yield Finding("state", is_ok, "intact" if is_ok else "outdated", detail)
    if not is_running:
        problems = list_space_problems(directory if directory.exists() else directory.parent)
        problems += read_loss_problems(directory)
        if latest_timestamp >= get_loadable_end():
            problems.append(describe_future_readings(latest_timestamp))
        yield from map(_convert_problem, problems)


def _check_archive(configuration: SiteConfiguration) -> Iterator[Finding]:
    directory, unit = configuration.state_directory, configuration.manifest.parameters.unit
    remedy = f"to start it anew, delete {directory / ARCHIVE_DIRECTORY}"
    try:
        with closing(ArchiveStore(directory, unit)) as store:
            if count := store.count_corrupt_records():
                detail = f"{count:,} records are skipped until they expire; {remedy}"
                yield Finding("archive", False, "corrupt", detail)
    except CorruptStoreError as error:
        yield Finding("archive", False, "unreadable", f"{error}; {remedy}")
    except StorageError as error:
        detail = f"{error}; check the free space and the permissions of {directory}"
        yield Finding("archive", False, "unreadable", detail)


def _check_status(status: SiteStatus, url: str) -> Iterator[Finding]:
    yield Finding(
        "site", status.serving, status.mode or "not_serving", f"step {status.step}, {url}"
    )
    for problem in status.problem_details:
        if not problem.code.startswith(("neighbor_", "replica_unreachable")):  # see below
            yield _convert_problem(problem)
    for name, member in status.replication.replicas.items() if status.replication else ():
        is_ok = member.role in ("trainer", "follower")
        yield Finding(f"replica {name}", is_ok, member.role, member.describe_member())
    is_stopped = any(problem.code == "feed_stopped" for problem in status.problem_details)
    if status.latest_reading is not None and not is_stopped:
        age_min = max(status.origin - status.latest_reading, 0) // 60
        yield Finding("feed", True, "live", f"the newest reading is {age_min} min old")


def _convert_problem(problem: Problem) -> Finding:
    is_ok = problem.severity == "info"
    return Finding("note" if is_ok else "problem", is_ok, problem.code, _format_problem(problem))


def _format_problem(problem: Problem) -> str:
    return f"{problem.message}; {problem.remedy}"


def _fetch_status(configuration: SiteConfiguration) -> SiteStatus:
    """A replica without a lease accepts no token, but answers the key in its directory."""
    try:
        return _request_status(configuration, get_api_url(configuration.settings))
    except OSError:
        directory = configuration.directory
        if (replica := read_replica_settings(directory)) and is_site_running(directory):
            with suppress(StorageError):
                reply = control.send_request(directory, replica, control.GetSiteStatus())
                if not (status := msgspec.msgpack.decode(reply.result, type=SiteStatus)).serving:
                    return status
        raise


def _request_status(configuration: SiteConfiguration, url: str) -> SiteStatus:
    context = None
    if url.startswith("https:"):
        context = ssl.create_default_context(cafile=configuration.directory / API_CERTIFICATE_FILE)
        context.check_hostname = False  # the site's own certificate is pinned
        context.verify_flags = ssl.VERIFY_X509_PARTIAL_CHAIN
    settings = configuration.settings
    token = next(iter(settings.read_tokens or settings.operator_tokens), "")
    content = send_request(url, "/v1/status", token, context, PROBE_TIMEOUT_S)
    return msgspec.json.decode(content, type=SiteStatus)


def _probe_neighbor(configuration: SiteConfiguration, neighbor_id: str) -> None:
    """Read the neighbor's Hello. Without a Hello in return, it keeps its existing connection."""
    peer = configuration.peers[neighbor_id]
    context = TlsIdentity(configuration.identity_path, {neighbor_id: peer}).client_context
    with (
        _connect_to_trainer(peer) as tcp_socket,
        context.wrap_socket(tcp_socket) as tls_socket,
    ):
        try:
            record = tls_socket.recv(HELLO_SIZE)
        except ConnectionResetError:  # the reset can overtake the TLS alert
            record = b""
    if (hello := decode_hello(record)[0]) is None:
        raise ssl.SSLError(ssl.SSL_ERROR_SSL, "it closed the connection on this site's certificate")
    if hello.edge_digest != compute_edge_digest(configuration.manifest.parameters):
        raise ProtocolError("its region parameters differ")


def _connect_to_trainer(peer: SiteEntry) -> socket.socket:
    """Try each address of `peer`, since only its trainer listens."""
    for address in peer.replica_addresses:
        with suppress(OSError):
            return socket.create_connection(address, PROBE_TIMEOUT_S)
    return socket.create_connection((peer.host, peer.peer_port), PROBE_TIMEOUT_S)
