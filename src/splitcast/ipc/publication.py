"""What a worker publishes for a step, so that no server and no follower runs the model.

Between two readings, only the steps of a forecast change. The rest, its content, is encoded and
decoded once per change.
"""

import dataclasses
from math import inf
from operator import attrgetter
from typing import Any

import numpy as np
from msgspec import Raw, Struct, msgpack

from splitcast.engine.checkpoint import Checkpoint
from splitcast.ipc.shared_record import SharedRecord
from splitcast.ipc.tags import Tags
from splitcast.schema.forecast import Forecast
from splitcast.schema.replication_status import ReplicationStatus
from splitcast.schema.status import SiteStatus
from splitcast.system.clocks import read_monotonic

_CONTENT_FIELDS = [
    field.name
    for field in dataclasses.fields(Forecast)
    if field.name not in ("step", "neighbor_steps")
]
_get_content = attrgetter(*_CONTENT_FIELDS)
_NO_COUNTERS = Raw(msgpack.encode(None))


class _Counters(Struct, frozen=True, array_like=True):
    step: int
    update_count: int
    gradient_counts: dict[str, int]
    peer_bytes_sent: int = 0
    live_steps: dict[str, int] = {}  # of the neighbors' newest embeddings that the forecast omits


class Publication(Struct, frozen=True, array_like=True):
    fallback: bytes = b""  # the content of the local-only forecast; empty without a forecast
    forecast: bytes = b""  # empty in a step's saved publication
    status: bytes = b""
    counters: Raw = _NO_COUNTERS  # of this step; the status may be of an earlier one
    step: int = 0
    neighbor_steps: dict[str, int] = {}
    expiry_time: float = inf  # of the first input, on the worker's monotonic clock
    replication: ReplicationStatus | None = None  # added by the trainer's server
    publication_time: float = 0.0  # on the worker's monotonic clock

    def decode_status(self) -> SiteStatus | None:
        if not self.status:
            return None
        status = _STATUS_DECODER.decode(self.status)
        status.replication = self.replication or status.replication
        self.update_counters(status)
        return status

    def update_counters(self, status: SiteStatus) -> None:
        """Bring an earlier step's status to this step."""
        counters = _COUNTERS_DECODER.decode(self.counters)
        if counters and counters.step > status.step:
            status.clock_step += counters.step - status.step
            status.peer_bytes_sent = counters.peer_bytes_sent or status.peer_bytes_sent
            status.step, status.update_count = counters.step, counters.update_count
            status.gradients_applied = sum(counters.gradient_counts.values())
            live_steps = self.neighbor_steps | counters.live_steps
            for neighbor_id, neighbor in status.neighbors.items():
                neighbor.gradients_applied = counters.gradient_counts.get(neighbor_id, 0)
                neighbor.step = live_steps.get(neighbor_id, neighbor.step)
                if neighbor.step is not None:
                    neighbor.staleness = status.clock_step - neighbor.step


_STATUS_DECODER = msgpack.Decoder(SiteStatus)
_COUNTERS_DECODER: msgpack.Decoder[_Counters | None] = msgpack.Decoder(_Counters | None)
decode_publication = msgpack.Decoder(Publication).decode


class PublicationEncoder:
    def __init__(self) -> None:
        self._fallback, self._forecast = _ContentEncoder(), _ContentEncoder()

    def encode_contents(self, fallback: Forecast, forecast: Forecast) -> tuple[bytes, bytes]:
        return self._fallback.encode_content(fallback), self._forecast.encode_content(forecast)

    def encode_saved_publication(self, fallback: Forecast, checkpoint: Checkpoint) -> bytes:
        """Return what is saved with a step, for a successor to serve until its own first step."""
        content, counters = self._fallback.encode_content(fallback), encode_counters(checkpoint)
        return msgpack.encode(Publication(content, counters=counters, step=fallback.step))


def encode_counters(
    checkpoint: Checkpoint, peer_bytes_sent: int = 0, live_steps: dict[str, int] | None = None
) -> Raw:
    counts = checkpoint.update_count, checkpoint.gradient_counts, peer_bytes_sent
    return Raw(msgpack.encode(_Counters(checkpoint.step, *counts, live_steps or {})))


class ForecastDecoder:
    """Returns the same Forecast for the same publication, and the same arrays for equal content."""

    __slots__ = ("_fields", "_forecast", "_publication", "content")

    def __init__(self) -> None:
        self._publication: Publication | None = None
        self.content = b""

    def get_forecast(self, publication: Publication, is_expired: bool) -> Forecast:
        """With `is_expired`, return the local-only forecast."""
        is_fallback = is_expired or not publication.forecast
        content = publication.fallback if is_fallback else publication.forecast
        if content != self.content:
            self._fields, self.content = _decode_content(content), content
        elif publication is self._publication:
            return self._forecast
        # The content of a step that replica log 1 has saved includes its steps.
        steps: dict[str, Any] = {
            "step": publication.step,
            "neighbor_steps": {} if is_fallback else publication.neighbor_steps,
        }
        self._forecast: Forecast = Forecast(**steps | self._fields)
        self._publication = publication
        return self._forecast


class PublicationReader:
    """Follows a worker's record. The last forecast outlives the worker that published it."""

    __slots__ = ("_decoder", "_newest", "_record", "_served", "_version")

    def __init__(self, record: SharedRecord) -> None:
        self._record, self._version = record, 0
        self._newest = Publication()
        self._served: Publication | None = None
        self._decoder = ForecastDecoder()

    def get_publication(self) -> Publication | None:
        """Return the newest publication that has a forecast."""
        version = self._record.version[0]
        if version != self._version and (data := self._record.read_record(version)):
            self._version, self._newest = version, (newest := decode_publication(data))
            # A successor that finds an older disk may start at an earlier step (P5).
            if newest.fallback and not (self._served and newest.step < self._served.step):
                self._served = newest
        return self._served

    def get_forecast(self) -> Forecast | None:
        if (publication := self.get_publication()) is None:
            return None
        return self._decoder.get_forecast(publication, read_monotonic() >= publication.expiry_time)

    def get_tags(self) -> Tags | None:
        if (served := self.get_publication()) is None:
            return None
        versions, version = self._record.version, self._version
        if read_monotonic() >= served.expiry_time:
            return Tags(served.fallback, served.step, {}, inf, versions, version)
        return Tags(
            served.forecast,
            served.step,
            served.neighbor_steps,
            served.expiry_time,
            versions,
            version,
        )

    def get_silence_s(self) -> float:
        """Return the time since a worker last published. Call it only after one has started."""
        self.get_publication()
        return read_monotonic() - self._newest.publication_time

    def decode_status(self) -> SiteStatus:
        """Call it only after a worker has started."""
        self.get_publication()
        status = self._newest.decode_status()
        assert status is not None
        return status


class _ContentEncoder:
    """Recognizes unchanged arrays by their identity, and any other field by its value."""

    def __init__(self) -> None:
        self._content: tuple[object, ...] = (None,) * len(_CONTENT_FIELDS)
        self._data = b""

    def encode_content(self, forecast: Forecast) -> bytes:
        content = _get_content(forecast)
        for value, previous in zip(content, self._content, strict=True):
            if value is not previous and (
                np.ndarray in (type(value), type(previous)) or value != previous
            ):
                self._content, self._data = content, _encode_content(content)
                break
        return self._data


def _encode_content(content: tuple[object, ...]) -> bytes:
    fields, arrays = {}, {}
    for name, value in zip(_CONTENT_FIELDS, content, strict=True):
        if isinstance(value, np.ndarray):
            arrays[name] = value.dtype.str, value.shape, value.tobytes()
        else:
            fields[name] = value
    return msgpack.encode((fields, arrays))


def _decode_content(data: bytes) -> dict[str, Any]:
    fields: dict[str, Any]
    fields, arrays = msgpack.decode(data)
    for name, (dtype, shape, content) in arrays.items():
        fields[name] = np.frombuffer(content, dtype).reshape(shape)
    # A Forecast has tuples at its top level, which MessagePack returns as lists.
    tuples = {name: tuple(value) for name, value in fields.items() if isinstance(value, list)}
    return {**fields, **tuples}
