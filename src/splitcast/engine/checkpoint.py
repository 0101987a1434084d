"""What a step commits: the checkpoint and its audit record."""

from enum import StrEnum
from functools import cache
from typing import Any

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from splitcast.engine.replay_origin import Origin
from splitcast.protocol.messages import MessageKind, PeerRecord

WIRE_1_MESSAGE_SIZES = (58, 296, 296)  # which the records of release 0.3.0 do not state


class PackedArray(Struct, frozen=True, array_like=True):
    dtype: str
    shape: tuple[int, ...]
    data: bytes  # may be `UpdatedBytes`, for which msgspec needs `enc_hook=bytes`


class Checkpoint(Struct, frozen=True, kw_only=True):
    step: int
    update_count: int
    shed_count: int = 0  # saved steps without an update
    idle_count: int = 0  # those of them that `uses_per_batch` left without one
    model_id: int
    model_state: dict[str, PackedArray]
    region_time: float
    wall_time: float
    last_gradient_steps: dict[str, int] = {}  # newest batch step applied per neighbor
    gradient_counts: dict[str, int] = {}  # gradients applied per neighbor, since initialization
    sent_counts: dict[str, list[int]] = {}  # messages released per neighbor and MessageKind
    neighbor_times: dict[str, float] = {}  # highest region time per neighbor, for its recovery
    peer_records: dict[str, PeerRecord] = {}
    # Per neighbor that has not answered since some start, the step from which that start resumed.
    unanswered_steps: dict[str, int] = {}
    replay_origins: tuple[Origin, ...] = ()
    origin_removal_count: int = 0
    own_origin: int = 0
    has_uncounted_removal: bool = False  # no serving neighbor has answered since a loss or restore
    # See protocol/clock.py. Releases before 0.6.0 saved none, which stands for `region_time`.
    justified_time: float | None = None


class AuditRecord(Struct, frozen=True, array_like=True):
    step: int
    update_count: int
    incarnation: int
    wall_time: float
    gradients_applied: list[tuple[str, int]]  # (neighbor_id, batch step)
    # (neighbor_id, kind, tag). Saved before sending, so it covers everything that left the site.
    messages_sent: list[tuple[str, MessageKind, int]]
    message_sizes: tuple[int, ...] = WIRE_1_MESSAGE_SIZES  # in bytes, by MessageKind
    shed_count: int = 0
    # The `compute_block_id` of each block whose labels the update used. Not saved before 0.7.0.
    trained_blocks: tuple[int, ...] = ()


class PendingStep(Struct, frozen=True):
    checkpoint: Checkpoint
    audit_record: AuditRecord


class Provenance(StrEnum):
    NEW = "new"  # initialized and never served
    SAVED = "saved"
    RESTORED = "restored"
    LOST = "lost"


class SavedState(Struct, frozen=True):
    provenance: Provenance = Provenance.NEW
    checkpoint: Checkpoint | None = None


def pack_arrays(
    arrays: dict[str, NDArray[Any]],
    previous: dict[str, PackedArray] | None = None,
    sources: dict[str, tuple[PackedArray, object]] | None = None,
) -> dict[str, PackedArray]:
    """An unchanged array keeps its object of `previous`. A view of whole bytes is not copied.

    `sources` remembers each such view with its result, so that the next call need not look at it.
    """
    packed, previous, sources = {}, previous or {}, {} if sources is None else sources
    for name, array in arrays.items():
        earlier, source = previous.get(name), sources.get(name)
        if source and source[1] is array and source[0] is earlier:
            packed[name] = source[0]
            continue
        base: object = array.base
        if isinstance(base, bytes) and len(base) == array.nbytes and array.flags.c_contiguous:
            data, view = base, array
        else:
            data, view = array.tobytes(), None
        item = PackedArray(_format_dtype(array.dtype), array.shape, data)
        packed[name] = item = earlier if earlier and earlier == item else item
        sources[name] = item, view
    if len(sources) > len(packed):
        for name in sources.keys() - packed.keys():
            del sources[name]
    return packed


@cache
def _format_dtype(dtype: np.dtype[Any]) -> str:
    return dtype.str  # which NumPy formats again at every access


def unpack_arrays(arrays: dict[str, PackedArray]) -> dict[str, NDArray[Any]]:
    return {
        name: np.frombuffer(array.data, array.dtype).reshape(array.shape)
        for name, array in arrays.items()
    }
