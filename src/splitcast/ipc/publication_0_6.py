"""The publication that releases up to 0.6.0 have saved with each step in a replica's log."""

from typing import Any

import numpy as np
from msgspec import Raw, Struct, msgpack

from splitcast.schema.forecast import Forecast


class _SavedPublication(Struct, array_like=True):
    fallback: bytes
    forecast: bytes = b""
    status: bytes = b""
    counters: Raw = Raw()
    step: int = 0


def decode_saved_step(data: bytes) -> tuple[Forecast, Raw]:
    """Return the local-only forecast, and the encoded counters, which may be empty."""
    saved = msgpack.decode(data, type=_SavedPublication)
    fields: dict[str, Any]
    fields, arrays = msgpack.decode(saved.fallback)
    for name, value in fields.items():
        if isinstance(value, list):  # MessagePack has no tuples
            fields[name] = tuple(value)
    for name, (dtype, shape, content) in arrays.items():
        fields[name] = np.frombuffer(content, dtype).reshape(shape)
    # In replica log 1, the fields include the steps.
    steps: dict[str, Any] = {"step": saved.step, "neighbor_steps": {}}
    return Forecast(**steps | fields), saved.counters
