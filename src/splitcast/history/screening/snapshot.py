"""The results of screening complete days, from which a restarted site resumes.

They save screening the window again, and keep what expired readings have taught: without that, a
site whose whole window is in a wrong unit would take it for its own history.
"""

from typing import Any

import msgspec
import numpy as np

from splitcast.history.arrays import Floats, Integers
from splitcast.history.periods import Period
from splitcast.history.screening.causes import Causes
from splitcast.history.screening.state import ScreeningState


class Day(msgspec.Struct):
    checksum: int  # of the readings that screening has used
    indices: Integers  # flat, into [row, D]
    causes: Causes  # at indices
    speed_causes: Causes  # [row, 1]


class Snapshot(msgspec.Struct):
    periods: frozenset[Period]
    nearby: Integers
    checkpoints: dict[int, ScreeningState]  # by row
    summaries: dict[int, Floats]  # by day
    days: dict[int, Day]


def encode_snapshot(snapshot: Snapshot) -> bytes:
    def encode_array(array: np.ndarray[Any, Any]) -> object:
        return array.dtype.str, array.shape, array.tobytes()

    return msgspec.msgpack.encode(snapshot, enc_hook=encode_array)


def decode_snapshot(content: bytes) -> Snapshot:
    def decode_array(_: type, fields: Any) -> object:
        dtype, shape, data = fields
        return np.frombuffer(data, dtype).reshape(shape)

    return msgspec.msgpack.decode(content, type=Snapshot, dec_hook=decode_array)
