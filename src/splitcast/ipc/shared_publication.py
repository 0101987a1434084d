"""A publication in shared memory, with one writer and any number of server processes as readers.

A worker writes its own. On a replica, the main server writes the trainer's to a second record,
together with its leases. A reader keeps no state that a promise depends on: it looks at the version
for each request, and the writer of a worker's record never lowers the step (P5).
"""

from collections.abc import Sequence
from math import inf
from typing import NamedTuple

from msgspec import Raw, Struct, msgpack
from msgspec.structs import replace

from splitcast.ipc.forecast_content import Content, Parts
from splitcast.ipc.publication import NO_COUNTERS, Publication
from splitcast.ipc.shared_parts import PartsReader, PartsWriter
from splitcast.ipc.shared_record import SharedRecord
from splitcast.schema.status import SiteStatus
from splitcast.system.clocks import read_monotonic


class Leases(NamedTuple):
    """Until when a replica may answer, and until when requests may wait for a renewal."""

    read_expiry: float
    read_wait_end: float
    access_expiry: float
    access_wait_end: float


class ServedForecast(Struct, gc=False):
    """A content with its steps. It is current while `versions[0] == version`, until its expiry."""

    content: Content  # the same object for forecasts that differ only in their steps
    step: int
    neighbor_steps: dict[str, int]
    expiry_time: float = inf  # on `read_monotonic`
    versions: Sequence[int] = (0,)
    version: int = -1
    input_expiry_time: float = inf  # of its first neighbor input, whatever the lease


class _Head(Struct, array_like=True, gc=False):
    """The fields of a Publication that change with every step."""

    reference: bytes = b""  # to the status, the fallback's parts and the forecast's parts
    fallback_count: int = 0
    counters: Raw = NO_COUNTERS
    step: int = 0
    neighbor_steps: dict[str, int] = {}
    expiry_time: float = inf
    publication_time: float = 0.0
    leases: Leases | None = None


_decode_head, _encode_head = msgpack.Decoder(_Head).decode, msgpack.Encoder().encode


class PublicationReader:
    """Follows a record. A new publication costs it only the parts that have changed."""

    __slots__ = (
        "_contents",
        "_parts",
        "_parts_reader",
        "_record",
        "_served",
        "_status",
        "_version",
        "_versions",
        "head",
    )

    def __init__(self, record: SharedRecord) -> None:
        self._record, self._versions, self._version = record, record.version, 0
        self._parts_reader = PartsReader(record.heap)
        self.head = _Head()
        self._status = b""
        self._parts: tuple[Parts, Parts] = (), ()  # of the forecast and the fallback
        self._contents: list[Content | None] = [None, None]  # of each, once it is served
        self._served: ServedForecast | None = None

    def get_forecast(self) -> ServedForecast | None:
        """Return the same object until the record changes or the forecast expires."""
        if self._versions[0] != self._version:
            self.read_changes()
        head, served, now = self.head, self._served, read_monotonic()
        if served is not None and now < served.expiry_time:
            return served
        lease_expiry = head.leases.read_expiry if head.leases else inf
        if not head.fallback_count or now >= lease_expiry:
            return None
        is_fallback = now >= head.expiry_time or not self._parts[0]
        if (content := self._contents[is_fallback]) is None:
            content = self._contents[is_fallback] = Content(self._parts[is_fallback])
        self._served = ServedForecast(
            content,
            head.step,
            {} if is_fallback else head.neighbor_steps,
            lease_expiry if is_fallback or lease_expiry < head.expiry_time else head.expiry_time,
            self._versions,
            self._version,
            inf if is_fallback else head.expiry_time,
        )
        return self._served

    def get_record(self) -> SharedRecord:
        return self._record

    def get_publication(self) -> Publication:
        self.read_changes()
        head, status, (forecast, fallback) = self.head, self._status, self._parts
        tags = head.counters, head.step, head.neighbor_steps, head.expiry_time
        return Publication(fallback, forecast, status, *tags, None, head.publication_time)

    def get_silence_s(self) -> float:
        """Return the time since a worker last published. Call it only after one has started."""
        self.read_changes()
        return read_monotonic() - self.head.publication_time

    def decode_status(self) -> SiteStatus:
        """Call it only after a worker has started."""
        status = self.get_publication().decode_status()
        assert status is not None
        return status

    def read_changes(self) -> None:
        """A read fails only if the writer has advanced meanwhile, so it is repeated."""
        while (version := self._versions[0]) != self._version:
            if data := self._record.read_record(version):
                head = _decode_head(data)
                if head.reference == self.head.reference or self._read_parts(head):
                    self.head, self._version, self._served = head, version, None

    def _read_parts(self, head: _Head) -> bool:
        if (parts := self._parts_reader.read_parts(head.reference)) is None:
            return False
        end = 1 + head.fallback_count
        self._status, self._parts = parts[0], (parts[end:], parts[1:end])
        for index, content in enumerate(self._contents):
            if content and content.parts != self._parts[index]:
                self._contents[index] = None
        return True


class PublicationWriter:
    """Writes a publication's head, and those of its parts that have changed."""

    def __init__(self, record: SharedRecord) -> None:
        """The writer continues from what a predecessor has left in `record`."""
        reader = PublicationReader(record)
        self.publication = reader.get_publication()  # the current one
        self._record, self._reference = record, reader.head.reference
        self._parts_writer = PartsWriter(record.heap, self._reference)

    def write_publication(self, publication: Publication, leases: Leases | None = None) -> None:
        fallback, forecast, current = publication.fallback, publication.forecast, self.publication
        if (publication.status, fallback, forecast) != (
            current.status,
            current.fallback,
            current.forecast,
        ):
            parts = publication.status, *fallback, *forecast
            self._reference = self._parts_writer.write_parts(parts)
        head = (
            self._reference,
            len(fallback),
            publication.counters,
            publication.step,
            publication.neighbor_steps,
            publication.expiry_time,
            publication.publication_time,
            leases,
        )
        self._record.write_record(_encode_head(head))
        self.publication = publication

    def advance_publication(self, publication: Publication) -> None:
        """Write `publication`, but keep the current forecast if it has none or an earlier step.

        A worker's successor has no forecast at first, and an older disk may lower its step (P5).
        """
        current = self.publication
        if current.fallback and not (publication.fallback and publication.step >= current.step):
            publication = replace(
                current,
                status=publication.status,
                counters=NO_COUNTERS,
                publication_time=publication.publication_time,
            )
        self.write_publication(publication)
