import math
import random
from collections import Counter

import pytest

from splitcast.protocol.budget import FRAME_OVERHEAD
from splitcast.protocol.messages import MESSAGE_SIZES, MessageKind, encode_frame
from splitcast.protocol.outbox import EMPTY_FRAME_COST, Outbox, SendWindow
from tests.support.frames import GRADIENT, LIVE, TRAINING, create_frame, create_message

NEIGHBOR_IDS = [f"s{index}" for index in range(25)]


def offer_all_kinds(outbox, step, neighbor_ids):
    for kind in MessageKind:
        message = create_message(kind, step)
        for neighbor_id in neighbor_ids:
            outbox.offer_message(neighbor_id, message)


def test_newest_message_wins_and_is_sent_once():
    drop_counts = Counter()
    outbox, window = Outbox(20_000, drop_counts), SendWindow(["a"], math.inf)
    outbox.offer_message("a", create_message(LIVE, 1))
    outbox.offer_message("a", create_message(LIVE, 2))
    assert outbox.select_messages(2, window) == {"a": [create_message(LIVE, 2)]}
    assert outbox.select_messages(3, window) == {"a": []}
    assert drop_counts == {"outbound_superseded": 1}


def test_partition_leaves_no_backlog():
    drop_counts = Counter()
    outbox = Outbox(20_000, drop_counts)
    offer_all_kinds(outbox, 1, ["a"])
    assert outbox.select_messages(4, SendWindow(["a"], math.inf)) == {"a": []}
    assert drop_counts == {"outbound_expired": 3}


@pytest.mark.parametrize(("age", "message_count"), [(1, 1), (2, 0)])
def test_gradient_is_sent_only_with_a_step_left_for_transit(age, message_count):
    outbox = Outbox(20_000, Counter())
    outbox.offer_message("a", create_message(GRADIENT, 1))
    assert len(outbox.select_messages(1 + age, SendWindow(["a"], math.inf))["a"]) == message_count


def test_throttled_neighbor_gets_only_its_gradient():
    outbox = Outbox(20_000, Counter())
    offer_all_kinds(outbox, 1, ["a"])
    selected = outbox.select_messages(1, SendWindow([], math.inf, throttled_ids=["a", "b"]))
    assert selected == {"a": [create_message(GRADIENT, 1)]}


def test_selection_never_exceeds_the_byte_limit():
    generator, outbox = random.Random(0), Outbox(20_000, Counter())
    for step in range(1, 200):
        offer_all_kinds(outbox, step, generator.sample(NEIGHBOR_IDS, 10))
        byte_limit = generator.uniform(0, 20_000)
        window = SendWindow(NEIGHBOR_IDS[:20], byte_limit, NEIGHBOR_IDS[20:])
        selected = outbox.select_messages(step, window).values()
        frames = [encode_frame(create_frame(messages=messages)) for messages in selected]
        assert sum(len(frame) + FRAME_OVERHEAD for frame in frames) <= byte_limit


def test_hub_sends_every_live_embedding_and_rotates_training_traffic():
    byte_limit = 25 * (EMPTY_FRAME_COST + MESSAGE_SIZES[LIVE]) + 11 * MESSAGE_SIZES[GRADIENT]
    outbox, counts = Outbox(byte_limit, Counter()), Counter()
    window = SendWindow(NEIGHBOR_IDS, byte_limit)
    for step in range(1, 101):
        offer_all_kinds(outbox, step, NEIGHBOR_IDS)
        for key, messages in outbox.select_messages(step, window).items():
            counts.update((key, message.kind) for message in messages)
    assert {counts[key, LIVE] for key in NEIGHBOR_IDS} == {100}
    training_counts = [counts[key, kind] for key in NEIGHBOR_IDS for kind in (GRADIENT, TRAINING)]
    assert 20 <= min(training_counts) <= max(training_counts) <= 25
