"""What neighbors tell each other. `codec.py` turns these records into bytes.

A connection carries one `Hello` in each direction, then frames. A frame states the sender's clocks,
and carries at most one live embedding or renewal, one training embedding and a few gradients.
"""

import math
from enum import IntEnum, IntFlag

import xxhash
from msgspec import Struct

from splitcast import __version__
from splitcast.schema.region_parameters import RegionParameters

MIN_WIRE_VERSION = WIRE_VERSION = 6  # the oldest and the newest that this release speaks
BATCH_SIZE = 2
LIVE_ROW_COUNT = 2  # the target, then speed; a sender without speeds omits the second
MAX_SLOT_COUNT = 16
SLOT_COUNT = 16  # that this release fills; an edge uses the lower count of its two ends
SLOT_SIZE = 6  # channels of one byte
GRADIENT_SLOT_SIZE = 2  # only the first channels of a slot are learned
SCALE_SIZE = 2  # a bfloat16 ends each row
EMBEDDING_SIZE = SLOT_COUNT * SLOT_SIZE + LIVE_ROW_COUNT  # the last values flag the row's quantity
ROW_SIZE = EMBEDDING_SIZE + SCALE_SIZE
GRADIENT_ROW_SIZE = SLOT_COUNT * GRADIENT_SLOT_SIZE + SCALE_SIZE
PIPELINE_DEPTH = 2  # steps from a training embedding to its batch, unless it is sent a set ahead
MAX_STALENESS = 3  # steps
MAX_GRADIENT_COUNT = 3  # per frame
MAX_LEAD = 255  # see Message


class ProtocolError(Exception):
    """The received bytes are not a valid record."""


class VersionError(ProtocolError):
    """The two ends have no version of the wire format in common."""


class EpochError(ProtocolError):
    """One end is a replica that has been replaced as its site's trainer."""


class Feature(IntFlag):
    """Optional fields. A connection uses those that both of its ends offer."""

    SPEED_ROW = 1  # the second row of a live embedding
    EXACT_PERIOD = 2  # ages count from a step whose period is not rounded to microseconds


class MessageKind(IntEnum):
    LIVE_EMBEDDING = 0
    GRADIENT = 1
    TRAINING_EMBEDDING = 2
    RENEWAL = 3  # the saved step `step` gives exactly the live embedding `embedding_id`


class Message(Struct, frozen=True, gc=False):
    kind: MessageKind
    step: int  # a saved step of the sender
    origin: int  # Unix seconds; 0 in a gradient and in a renewal
    incarnation: int  # of the process that produced the embedding; a gradient returns it
    payload: bytes
    # Steps from the tag of a training embedding to the batch step that it describes. A gradient's
    # `step` is that batch step, so there `lead` names the embedding that it answers.
    lead: int = PIPELINE_DEPTH
    is_shared: bool = False  # this training embedding serves all uses of its batch
    embedding_id: int = 0  # of a live embedding
    # Not sent. The receiver's monotonic time until which a live embedding is proven to be fresh.
    expiry_time: float = math.inf


class EdgeRates(Struct, frozen=True, gc=False):
    """How often an edge carries each kind of traffic. See `rates.py`."""

    frame_interval: int = 1  # steps between frames
    batch_interval: int = 1  # steps between training embeddings


class EdgeTerms(Struct, frozen=True):
    """What a site states of an edge, and changes only with its settings or its manifest."""

    rates: EdgeRates = EdgeRates()  # the highest that its budget allows
    manifest_revision: int = 0
    removal_revision: int = 0  # see Manifest
    weights_id: int = 0  # of its pretrained weights
    slot_digests: tuple[int, ...] = (0,) * SLOT_COUNT  # of each sent slot's detectors; 0 if empty


class Frame(Struct, frozen=True, gc=False):
    incarnation: int
    model_id: int
    region_time: float
    monotonic: float
    wall: float
    # A time that the monotonic clock of `receiver_incarnation` had passed when this frame was sent.
    receiver_monotonic: float = 0.0
    messages: tuple[Message, ...] = ()
    terms: EdgeTerms = EdgeTerms()
    receiver_incarnation: int = 0  # echoed, so that a restarted receiver can tell a fresh frame
    receiver_step: int = 0  # the clock step that earlier incarnations of the receiver would have
    # In a replay region, the edges between the sender and a site whose readings reach the origin.
    origin_distance: int = 0
    origin_removal_count: int = 0  # see engine/replay_origin.py
    justified_time: float = 0.0  # see protocol/clock.py; it is sent in whole days
    serving: bool = False
    has_duplicate: bool = False  # the sender has seen two processes with the receiver's identity
    origin_may_be_removed: bool = False
    lacks_embedding: bool = False  # the sender has got a renewal of an embedding that it lacks


class PeerRecord(Struct, frozen=True, array_like=True, gc=False):
    """What a site stores of a neighbor, and returns only to that neighbor."""

    epoch: int = 0  # of its newest accepted connection
    incarnation: int = 0  # of the process that sent `saved_step`
    saved_step: int = 0  # the tag of its newest message
    wall: int = 0  # Unix seconds by its own clock, when it sent that message


class Hello(Struct, frozen=True):
    """What is constant for a connection."""

    edge_digest: int
    incarnation: int = 0
    model_id: int = 0
    epoch: int = 0  # in which the sender's replicas elected it; 0 without replicas
    refused_incarnation: int = 0  # of a second process that uses the receiver's identity
    receiver_record: PeerRecord = PeerRecord()
    release: str = __version__
    slot_count: int = SLOT_COUNT
    features: int = Feature.SPEED_ROW | Feature.EXACT_PERIOD
    min_version: int = MIN_WIRE_VERSION
    max_version: int = WIRE_VERSION


def compute_edge_digest(parameters: RegionParameters) -> int:
    """Hash only the parameters on which both ends of an edge must agree."""
    shared = (
        parameters.region_id,
        parameters.seed,
        parameters.interval_s,
        parameters.target,
        parameters.replay,
        float(parameters.step_period_s),
        parameters.history_days,
    )
    return xxhash.xxh3_64_intdigest(repr(shared).encode())


def compute_embedding_id(incarnation: int, origin: int, terms: EdgeTerms, payload: bytes) -> int:
    """Return the 32 bits by which a renewal names a live embedding."""
    return xxhash.xxh32_intdigest(
        repr((incarnation, origin, terms.slot_digests)).encode() + payload
    )
