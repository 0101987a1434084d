"""What the trainer publishes for a step, so that the other replicas need not run the model."""

import dataclasses
from functools import cached_property
from typing import Any

import numpy as np
from msgspec import Struct, msgpack

from splitcast.engine.checkpoint import Checkpoint
from splitcast.engine.forecast import Forecast
from splitcast.engine.status import SiteStatus


class _Counters(Struct, frozen=True, array_like=True):
    step: int
    update_count: int
    gradient_counts: dict[str, int]


class _Parts(Struct, frozen=True, array_like=True):
    fallback: bytes  # local-only
    forecast: bytes = b""
    status: bytes = b""
    counters: _Counters | None = None


def encode_publication(fallback: Forecast, forecast: Forecast, status: SiteStatus | None) -> bytes:
    encoded_status = msgpack.encode(status) if status else b""
    parts = _Parts(_encode_forecast(fallback), _encode_forecast(forecast), encoded_status)
    return msgpack.encode(parts)


def encode_saved_publication(fallback: Forecast, checkpoint: Checkpoint) -> bytes:
    """Return what is saved with a step, for a successor to serve until its own first step."""
    counters = _Counters(checkpoint.step, checkpoint.update_count, checkpoint.gradient_counts)
    return msgpack.encode(_Parts(_encode_forecast(fallback), counters=counters))


class PublishedStep:
    """Decodes each part on first use, so that an idle replica decodes nothing."""

    def __init__(self, data: bytes) -> None:
        self.data = data

    @cached_property
    def fallback(self) -> Forecast:
        return _decode_forecast(self._parts.fallback)

    @cached_property
    def forecast(self) -> Forecast:
        return _decode_forecast(self._parts.forecast) if self._parts.forecast else self.fallback

    def decode_status(self) -> SiteStatus | None:
        return msgpack.decode(self._parts.status, type=SiteStatus) if self._parts.status else None

    def update_counters(self, status: SiteStatus) -> None:
        """Bring an earlier step's status to this step, if this is a saved publication."""
        if (counters := self._parts.counters) and counters.step > status.step:
            status.step, status.update_count = counters.step, counters.update_count
            status.gradients_applied = sum(counters.gradient_counts.values())
            for neighbor_id, neighbor in status.neighbors.items():
                neighbor.gradients_applied = counters.gradient_counts.get(neighbor_id, 0)

    @cached_property
    def _parts(self) -> _Parts:
        return msgpack.decode(self.data, type=_Parts)


def _encode_forecast(forecast: Forecast) -> bytes:
    fields, arrays = {}, {}
    for field in dataclasses.fields(forecast):
        if isinstance(value := getattr(forecast, field.name), np.ndarray):
            arrays[field.name] = value.dtype.str, value.shape, value.tobytes()
        else:
            fields[field.name] = value
    return msgpack.encode((fields, arrays))


def _decode_forecast(data: bytes) -> Forecast:
    fields: dict[str, Any]
    fields, arrays = msgpack.decode(data)
    for name, (dtype, shape, content) in arrays.items():
        fields[name] = np.frombuffer(content, dtype).reshape(shape)
    # A Forecast has tuples at its top level, which MessagePack returns as lists.
    tuples = {name: tuple(value) for name, value in fields.items() if isinstance(value, list)}
    return Forecast(**fields | tuples)
