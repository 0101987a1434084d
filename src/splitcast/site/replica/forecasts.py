"""What the trainer publishes for a step, so that the other replicas need not run the model."""

import dataclasses
from functools import cached_property
from typing import Any

import numpy as np
from msgspec import Struct, msgpack

from splitcast.engine.forecast import Forecast
from splitcast.engine.status import SiteStatus


class _Parts(Struct, frozen=True, array_like=True):
    fallback: bytes  # local-only
    forecast: bytes  # empty if there is only the fallback
    status: bytes  # empty if there is only the fallback


def encode_publication(
    fallback: Forecast, forecast: Forecast | None = None, status: SiteStatus | None = None
) -> bytes:
    encoded_forecast = _encode_forecast(forecast) if forecast else b""
    encoded_status = msgpack.encode(status) if status else b""
    return msgpack.encode(_Parts(_encode_forecast(fallback), encoded_forecast, encoded_status))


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
