import pytest
from hypothesis import given, settings, strategies
from msgspec.structs import replace

from splitcast.protocol import codec
from splitcast.protocol.codec import FrameDecoder, FrameEncoder, decode_hello, encode_hello
from splitcast.protocol.messages import (
    ROW_SIZE,
    SLOT_COUNT,
    EdgeRates,
    EdgeTerms,
    Hello,
    Message,
    PeerRecord,
    ProtocolError,
    VersionError,
    compute_edge_digest,
)
from splitcast.protocol.quantization import dequantize_message
from splitcast.schema.region_parameters import RegionParameters
from tests.support.frames import GRADIENT, LIVE, RENEWAL, TRAINING, create_frame, create_message

UINT64 = strategies.integers(0, 2**64 - 1)
# Quarters of a second: near each other, for short headers, or anywhere.
TIMES = (strategies.integers(0, 200) | strategies.integers(-(2**33), 2**33)).map(lambda x: x / 4)
HELLO = Hello(0, incarnation=7, model_id=7)
OTHER_TERMS = EdgeTerms(EdgeRates(2, 8), 3, 2, 2**64 - 1, tuple(range(SLOT_COUNT)))


def transfer_frames(frames, hello=HELLO):
    encoder, decoder = FrameEncoder(0.5), FrameDecoder(0.5, hello)
    encoder.accept_hello(hello)
    return decoder.decode_frames(b"".join(map(encoder.encode_frame, frames)))


@pytest.mark.parametrize(("hello", "age_days"), [(HELLO, 500), (replace(HELLO, features=1), 10)])
def test_fractional_step_period_keeps_the_tags(hello, age_days):
    """A neighbor of release 0.7.0 rounds the period to microseconds, in both directions."""
    period_s, region_time = 0.3333333333, age_days * 86_400.0
    encoder, step = FrameEncoder(period_s), int(region_time / period_s)
    encoder.accept_hello(hello)
    frame = create_frame(messages=(create_message(LIVE, step, 0),), region_time=region_time)
    [decoded] = FrameDecoder(period_s, hello).decode_frames(encoder.encode_frame(frame))
    assert [message.step for message in decoded.messages] == [step]
    assert (encoder._step_period_us == 333_333) == (hello.features == 1)


def create_renewal(step, embedding_id):
    return Message(RENEWAL, step, 0, 7, b"", embedding_id=embedding_id)


@strategies.composite
def draw_frame(draw):
    times = {name: draw(TIMES) for name in ("monotonic", "wall", "receiver_monotonic")}
    region_time, receiver = abs(draw(TIMES)), draw(strategies.sampled_from([1, 2**64 - 1]))
    steps = strategies.integers(-127, 128).map(lambda age: int(2 * region_time) + age - 1)
    steps = steps.filter(lambda step: int(2 * region_time) - step < 128)
    leads = strategies.integers(0, 255)
    messages = [
        create_message(LIVE, draw(steps), draw(UINT64), embedding_id=draw(leads)),
        create_message(TRAINING, draw(steps), draw(UINT64), lead=draw(leads), is_shared=True),
        *(create_message(GRADIENT, draw(steps), 0, receiver, lead=draw(leads)) for _ in range(3)),
    ]
    flags = ("serving", "has_duplicate", "origin_may_be_removed", "lacks_embedding")
    return create_frame(
        region_time=region_time,
        receiver_incarnation=receiver,
        terms=draw(strategies.sampled_from([EdgeTerms(), OTHER_TERMS])),
        messages=tuple(message for message in messages if draw(strategies.booleans())),
        **times,
        **dict.fromkeys(draw(strategies.sets(strategies.sampled_from(flags), max_size=1)), True),
    )


@settings(derandomize=True, deadline=None, max_examples=100, database=None)
@given(strategies.lists(draw_frame(), max_size=5), strategies.integers(1, 3000))
def test_frames_round_trip_in_any_chunk_size(frames, chunk_size):
    data = b"".join(map(FrameEncoder(0.5).encode_frame, frames))
    decoder, decoded = FrameDecoder(0.5, HELLO), []
    for start in range(0, len(data), chunk_size):
        decoded += decoder.decode_frames(data[start : start + chunk_size])
    assert decoded == frames


@pytest.mark.parametrize(
    ("messages", "size"),
    [
        ([], 16),
        ([create_renewal(5, 1)], 16 + 5),
        ([create_message(LIVE, 5)], 16 + 13 + 6 * SLOT_COUNT + 4),
        ([create_message(TRAINING, 5)], 16 + 11 + 2 * (6 * SLOT_COUNT + 4)),
        ([create_message(GRADIENT, 5)], 16 + 2 + 2 * (2 * SLOT_COUNT + 2)),
    ],
)
def test_frame_size_depends_only_on_the_kinds(messages, size):
    encoder = FrameEncoder(0.5)
    assert len(encoder.encode_frame(create_frame())) == codec.FIRST_FRAME_SIZE
    assert len(encoder.encode_frame(create_frame(monotonic=0.5, messages=messages))) == size


def test_renewal_is_decoded_as_the_embedding_with_the_new_tag():
    live = create_message(LIVE, 5, origin=60, embedding_id=9)
    frames = [create_frame(messages=(item,)) for item in (live, create_renewal(7, 9))]
    assert transfer_frames(frames)[1].messages == (replace(live, step=7, embedding_id=0),)


@pytest.mark.parametrize("cause", ["other id", "other slots", "new connection"])
def test_renewal_of_an_unknown_embedding_renews_nothing(cause):
    renewal = create_renewal(7, 8 if cause == "other id" else 9)
    terms = OTHER_TERMS if cause == "other slots" else EdgeTerms()
    frames = [
        create_frame(messages=(create_message(LIVE, 5, embedding_id=9),)),
        create_frame(messages=(renewal,), terms=terms),
    ]
    assert transfer_frames(frames[cause == "new connection" :])[-1].messages == (renewal,)


def test_message_whose_tag_cannot_be_stated_is_omitted():
    frame = create_frame(region_time=64.0, messages=(create_message(LIVE, 0),))
    assert transfer_frames([frame])[0].messages == ()


@pytest.mark.parametrize(("features", "row_count"), [(1, 2), (3, 2), (0, 1)])
def test_second_row_of_a_live_embedding_is_sent_only_if_both_ends_offer_it(features, row_count):
    frame = create_frame(messages=(Message(LIVE, 5, 0, 7, bytes(range(2 * ROW_SIZE))),))
    [received] = transfer_frames([frame], replace(HELLO, features=features))
    assert received.messages[0].payload == bytes(range(row_count * ROW_SIZE))


@pytest.mark.parametrize("slot_count", range(1, SLOT_COUNT + 1))
@pytest.mark.parametrize("kind", [LIVE, TRAINING, GRADIENT])
def test_edge_carries_the_lower_slot_count_of_its_ends(kind, slot_count):
    hello, message = replace(HELLO, slot_count=slot_count), create_message(kind, 0, incarnation=7)
    encoder, decoder = FrameEncoder(0.5), FrameDecoder(0.5, hello)
    encoder.accept_hello(hello)
    # A sender with fewer slots also states fewer digests.
    first = encoder.encode_frame(create_frame())
    decoder.decode_frames(first[: len(first) - 4 * (SLOT_COUNT - slot_count)])
    [frame] = decoder.decode_frames(encoder.encode_frame(create_frame(messages=(message,))))
    expected = dequantize_message(message)
    expected[:, 6 * slot_count : 6 * SLOT_COUNT] = 0
    assert (dequantize_message(frame.messages[0]) == expected).all()


@pytest.mark.parametrize(
    ("index", "value", "cause"),
    [(0, 200, "version is 200"), (1, 0xC3, "flags 0xc3"), (1, 0xC4, "flags 0xc4"), (1, 0, "0x0")],
)
def test_invalid_header_names_the_cause(index, value, cause):
    data = bytearray(FrameEncoder(0.5).encode_frame(create_frame()))
    data[index] = value
    with pytest.raises(ProtocolError, match=cause):
        FrameDecoder(0.5, HELLO).decode_frames(bytes(data))


def test_hello_round_trips():
    hello = Hello(2**64 - 1, 5, 6, 7, 12, PeerRecord(8, 9, 10, -11), "1.22.3", 4, 0)
    data = encode_hello(hello)
    assert decode_hello(data + b"frame") == (hello, b"frame")
    assert decode_hello(data[:-1]) == (None, data[:-1])


def test_hello_of_a_later_release_that_still_speaks_this_version_is_accepted():
    hello = replace(HELLO, max_version=9, features=7)
    data = bytearray(encode_hello(hello) + b"new field")
    data[2] = len(data)
    assert decode_hello(bytes(data[:-1]))[0] is None
    assert decode_hello(bytes(data) + b"frame") == (hello, b"frame")


@pytest.mark.parametrize("version", [1, 4, 5, 7])
def test_hello_without_a_common_version_names_both(version):
    with pytest.raises(VersionError, match=f"version {version} and this site version 6"):
        decode_hello(bytes([version]))


@pytest.mark.parametrize("slot_count", [0, 17])
def test_hello_with_an_impossible_slot_count_is_refused(slot_count):
    with pytest.raises(ProtocolError, match=f"{slot_count} slots"):
        decode_hello(encode_hello(replace(HELLO, slot_count=slot_count)))


def test_edge_digest_covers_only_shared_parameters():
    parameters = RegionParameters(region_id="a", seed=1, created_at=0)
    digest = compute_edge_digest(parameters)
    assert compute_edge_digest(replace(parameters, holidays=("2027-01-01",))) == digest
    for change in ({"seed": 2}, {"interval_s": 300}, {"step_period_s": 1.0}, {"replay": True}):
        assert compute_edge_digest(replace(parameters, **change)) != digest
