"""The record of a run: what clients sent and received, and which faults were injected.

A record is a directory. Writers on several machines use different NAME suffixes, so records
are merged by copying their files into one directory. All times are Unix times, from
verification.clock.

    region.json           the Region, without tokens
    requests-NAME-N.bin   one REQUEST_DTYPE row per forecast request (see load_generator)
    status-NAME.jsonl     StatusPoll lines (verification.observer)
    steps-NAME.jsonl      StepPoll lines (verification.observer)
    writes-NAME.jsonl     ReadingWrite lines (verification.observer)
    posts-NAME.jsonl      FeedPost lines (whoever feeds the sites)
    faults-NAME.jsonl     Fault lines (whoever injects the faults)
    changes-NAME.jsonl    Restriction lines (whoever reconfigures the sites)
    sites/*.json.gz       SiteEvidence per replica: audit log and readings (verification.collect)
"""

import gzip
from collections.abc import Iterable
from dataclasses import replace
from enum import IntEnum, IntFlag
from pathlib import Path
from typing import ClassVar, TypeVar

import msgspec
import numpy as np

from verification.region import Region

RECORD_VERSION = 2
RECORDED_NEIGHBOR_COUNT = 32  # further neighbors are recorded as a count and their largest lag
NEIGHBOR_UNUSED = -128
MODES = ("local_only", "partial", "joint")

# Mirrors RequestRecord in verification/load_generator/record.hpp.
REQUEST_DTYPE = np.dtype(
    [
        ("scheduled_us", "<i8"),
        ("send_delay_us", "<u4"),  # from scheduled_us until the request was written
        ("latency_us", "<u4"),  # from scheduled_us until the response or the failure
        ("step", "<i4"),
        ("origin", "<u4"),
        ("latest_reading", "<u4"),  # 0 if null
        ("site_index", "<u2"),
        ("status", "<u2"),  # HTTP status, or a Failure
        ("defects", "<u2"),  # Defect bits
        ("mode", "u1"),  # index into MODES
        ("detector_count", "u1"),  # 0 for a whole-site request
        ("neighbor_lags", "i1", RECORDED_NEIGHBOR_COUNT),  # step - tag, in Site.neighbors order
        ("further_neighbor_count", "<u2"),  # used neighbors that have no column in neighbor_lags
        ("further_neighbor_lag", "i1"),  # the largest lag of those, if there is one
        ("has_optional_detector", "?"),  # see SiteLoad.optional_detector
    ]
)


class Failure(IntEnum):
    """Why a request has no HTTP status."""

    UNREACHABLE = 1
    TIMEOUT = 2
    CONNECTION_CLOSED = 3
    INVALID_HTTP = 4


class Defect(IntFlag):
    """What the load generator found wrong in one response."""

    MALFORMED = 1
    WRONG_SITE = 2
    WRONG_DETECTORS = 4
    INVALID_VALUE = 8
    WRONG_NEIGHBORS = 16
    STALE_NEIGHBOR = 32
    WRONG_MODE = 64
    STEP_BACKWARD = 128
    NO_READINGS = 256  # null for a detector with that flag; correct only after an empty disk
    NOT_LOADED = 512  # null for a detector with the flag warming_up: its block is not loaded yet


class StatusPoll(msgspec.Struct, frozen=True):
    """One successful GET /v1/status."""

    file_prefix: ClassVar[str] = "status"
    site_id: str
    sent_at: float
    received_at: float
    step: int | None
    update_count: int
    gradients_applied: int
    peer_bytes_sent: int
    replica_number: int = 0


class StepPoll(msgspec.Struct, frozen=True):
    """One GET /v1/forecast to one replica, which clients that fail over may be avoiding."""

    file_prefix: ClassVar[str] = "steps"
    site_id: str
    replica_number: int
    sent_at: float
    received_at: float
    status: int  # HTTP status, or a Failure
    step: int | None


class ReadingWrite(msgspec.Struct, frozen=True):
    """One POST /v1/readings of a single reading. No (detector_id, timestamp) is written twice."""

    file_prefix: ClassVar[str] = "writes"
    site_id: str
    sent_at: float
    received_at: float
    detector_id: str
    timestamp: int
    flow: float
    status: int  # HTTP status, or a Failure
    acknowledged: bool
    error: str = ""
    replica_number: int = 0  # that received it


# detector_id, timestamp, flow, speed and occupancy
Reading = tuple[str, int, float | None, float | None, float | None]


class FeedPost(msgspec.Struct, frozen=True):
    """Readings that a site has acknowledged, or that its pulled source has long been offered.

    All posts of one (detector_id, timestamp) have the same values.
    """

    file_prefix: ClassVar[str] = "posts"
    site_id: str
    sent_at: float
    received_at: float
    readings: list[Reading]
    is_pulled: bool = False  # the feed keeps them, so the site must also get them after a loss


class Fault(msgspec.Struct, frozen=True):
    """One fault window. end is when it was lifted: SIGCONT, process start, heal, disk repaired.

    kind is one of pause, kill, power_loss, partition, network, reconfiguration, old_disk,
    empty_disk, restore (which keeps the readings), full_disk, stalled_disk and worker. site_ids are
    the sites it hit; for a partition, those of one side. A fault of replicas has the kind minority
    (the site must go on), replica_disk (likewise; the replica starts empty at end) or majority.
    The kind service is the loss of a feed, a relay or the registrar, and names all sites.
    Entries with the same name form one fault whose times differ from site to site.
    """

    file_prefix: ClassVar[str] = "faults"
    name: str
    kind: str
    site_ids: list[str]
    start: float
    end: float
    snapshot_at: float = 0.0  # old_disk, restore: when the copy was taken; later state is lost
    # Replicas that are alive but lack a majority; for replica_disk, those that must catch up.
    replica_numbers: list[int] = []


class Restriction(msgspec.Struct, frozen=True):
    """A setting of site_id: kind is strict (fallback), or blocked or removed (neighbor_id).

    The site's files held it from start to end, and not before requested_at or after reverted_at.
    """

    file_prefix: ClassVar[str] = "changes"
    kind: str
    site_id: str
    neighbor_id: str | None
    requested_at: float
    start: float
    end: float
    reverted_at: float


class SavedStep(msgspec.Struct, frozen=True, array_like=True):
    """One audit log entry."""

    step: int
    update_count: int
    gradients: list[tuple[str, int]]  # (neighbor_id, batch_step) of each applied gradient
    recipients: list[str]
    trained_blocks: list[str] = []  # their ids


class SiteEvidence(msgspec.Struct, frozen=True):
    """What `site audit` and `site export` printed after the run."""

    site_id: str
    collected_at: float
    saved_steps: list[SavedStep]
    readings: list[tuple[str, int, float]]  # (detector_id, timestamp, flow)
    replica_number: int = 0
    feed_readings: list[Reading] = []  # the export of the periods that have a FeedPost


Event = TypeVar("Event", StatusPoll, StepPoll, ReadingWrite, FeedPost, Fault, Restriction)


def write_region(directory: Path, region: Region) -> None:
    """Create the record directory and its region.json."""
    directory.mkdir(parents=True, exist_ok=True)
    sites = [replace(site, read_token="", write_token="") for site in region.sites]
    document = {"version": RECORD_VERSION, "region": replace(region, sites=sites)}
    (directory / "region.json").write_bytes(msgspec.json.encode(document))


def read_region(directory: Path) -> Region:
    document = msgspec.json.decode((directory / "region.json").read_bytes())
    if document["version"] != RECORD_VERSION:
        raise ValueError(f"record version is {document['version']}, expected {RECORD_VERSION}")
    return msgspec.convert(document["region"], Region)


def append_events(directory: Path, events: Iterable[Event], name: str = "0") -> None:
    """Append each event with one write call, so that threads may share a file."""
    for event in events:
        with (directory / f"{event.file_prefix}-{name}.jsonl").open("ab", buffering=0) as file:
            file.write(msgspec.json.encode(event) + b"\n")


def read_events(directory: Path, event_type: type[Event]) -> list[Event]:
    decoder = msgspec.json.Decoder(event_type)
    paths = sorted(directory.glob(f"{event_type.file_prefix}-*.jsonl"))
    return [event for path in paths for event in decoder.decode_lines(path.read_bytes())]


def read_requests(directory: Path, name: str = "*") -> np.ndarray:
    """Return the REQUEST_DTYPE rows of generator machine name, in no particular order."""
    content = bytearray()
    for path in sorted(directory.glob(f"requests-{name}-*.bin")):
        content += path.read_bytes()
        del content[len(content) - len(content) % REQUEST_DTYPE.itemsize :]  # a row being written
    return np.frombuffer(content, REQUEST_DTYPE)


def write_site_evidence(directory: Path, evidence: SiteEvidence) -> None:
    path = directory / "sites" / f"{evidence.site_id}-{evidence.replica_number}.json.gz"
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(gzip.compress(msgspec.json.encode(evidence)))


def read_site_evidence(directory: Path) -> list[SiteEvidence]:
    documents = (gzip.decompress(path.read_bytes()) for path in directory.glob("sites/*.json.gz"))
    return [msgspec.json.decode(document, type=SiteEvidence) for document in documents]
