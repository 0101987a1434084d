import pytest
from hypothesis import given, settings, strategies
from msgspec.structs import replace

from splitcast.protocol.messages import (
    BATCH_SIZE,
    EMBEDDING_SIZE,
    Hello,
    Message,
    PeerRecord,
    ProtocolError,
    VersionError,
    compute_edge_digest,
    decode_frames,
    decode_hello,
    encode_frame,
    encode_hello,
)
from splitcast.schema.region_parameters import RegionParameters
from tests.support.frames import GRADIENT, LIVE, TRAINING, create_frame, create_message

UINT64 = strategies.integers(0, 2**64 - 1)
TIMES = strategies.integers(-(2**33), 2**33).map(lambda quarters: quarters / 4)


@strategies.composite
def draw_frame(draw):
    kinds = [kind for kind in (LIVE, GRADIENT, TRAINING) if draw(strategies.booleans())]
    return create_frame(
        serving=draw(strategies.booleans()),
        has_duplicate=draw(strategies.booleans()),
        **{name: draw(TIMES) for name in ("region_time", "monotonic", "wall")},
        **{name: draw(UINT64) for name in ("incarnation", "model_id", "receiver_step")},
        messages=tuple(create_message(kind, draw(UINT64), draw(UINT64)) for kind in kinds),
    )


@settings(derandomize=True, deadline=None, max_examples=50, database=None)
@given(strategies.lists(draw_frame(), max_size=4), strategies.integers(1, 3000))
def test_frames_round_trip_in_any_chunk_size(frames, chunk_size):
    data = b"".join(map(encode_frame, frames))
    decoded, buffer = [], b""
    for start in range(0, len(data), chunk_size):
        complete, buffer = decode_frames(buffer + data[start : start + chunk_size])
        decoded += complete
    assert (decoded, buffer) == (frames, b"")


@pytest.mark.parametrize(
    ("kinds", "size"),
    [
        ((), 71),
        ((LIVE,), 71 + 24 + EMBEDDING_SIZE + 2),
        ((LIVE, GRADIENT, TRAINING), 71 + 3 * 24 + (1 + 2 * BATCH_SIZE) * (EMBEDDING_SIZE + 2)),
    ],
)
def test_frame_size_depends_only_on_the_kinds(kinds, size):
    messages = tuple(create_message(kind, 5) for kind in kinds)
    assert len(encode_frame(create_frame(messages=messages))) == size


def test_live_embedding_can_have_a_second_row():
    live = Message(LIVE, 5, 0, 7, bytes(range(2 * (EMBEDDING_SIZE + 2))))
    frame = create_frame(messages=(live, create_message(GRADIENT, 5)))
    assert decode_frames(2 * encode_frame(frame)) == ([frame, frame], b"")


@pytest.mark.parametrize(("index", "cause"), [(0, "version is 200"), (1, "flags 0xc8")])
def test_invalid_header_names_the_cause(index, cause):
    data = bytearray(encode_frame(create_frame()))
    data[index] = 200
    with pytest.raises(ProtocolError, match=cause):
        decode_frames(bytes(data))


def test_hello_round_trips_and_carries_the_version():
    hello = Hello(2**64 - 1, 5, 6, 7, 12, 13, 14, 15, PeerRecord(8, 9, 10, -11))
    data = encode_hello(hello)
    assert decode_hello(data) == hello
    assert decode_hello(data[:-1]) is None
    with pytest.raises(VersionError, match="version 1 and this site version 5"):
        decode_hello(b"\x01" + bytes(9))  # the shorter record of release 0.3.0


def test_edge_digest_covers_only_shared_parameters():
    parameters = RegionParameters(region_id="a", seed=1, created_at=0)
    digest = compute_edge_digest(parameters)
    assert compute_edge_digest(replace(parameters, holidays=("2027-01-01",))) == digest
    for change in ({"seed": 2}, {"interval_s": 300}, {"step_period_s": 1.0}, {"replay": True}):
        assert compute_edge_digest(replace(parameters, **change)) != digest


def test_hello_of_the_format_with_a_shorter_header_names_its_version():
    with pytest.raises(ProtocolError, match="wire format version 4"):
        decode_hello(bytes([4]))
