"""Chooses the messages that fit the byte budget. Each edge has one newest-wins slot per kind."""

import itertools
import math
from collections import Counter
from collections.abc import Collection
from typing import NamedTuple

from splitcast.protocol.budget import FRAME_OVERHEAD
from splitcast.protocol.messages import (
    HEADER_SIZE,
    MAX_STALENESS,
    MESSAGE_SIZES,
    PIPELINE_DEPTH,
    Message,
    MessageKind,
    get_message_size,
)

EMPTY_FRAME_COST = HEADER_SIZE + FRAME_OVERHEAD
TRAINING_FRAME_COST = EMPTY_FRAME_COST + MESSAGE_SIZES[MessageKind.GRADIENT]
FULL_FRAME_COST = EMPTY_FRAME_COST + sum(MESSAGE_SIZES.values())
# Share of the refill that live embeddings cannot use, so that training never starves.
TRAINING_FRACTION = 0.4
SATURATION_STEP_COUNT = 60

# Age in steps from which the receiver may no longer be able to use a message.
_EXPIRY_AGES = {
    MessageKind.LIVE_EMBEDDING: MAX_STALENESS,
    MessageKind.GRADIENT: MAX_STALENESS - 1,  # one step is left for transit
    MessageKind.TRAINING_EMBEDDING: PIPELINE_DEPTH,
}


class SendWindow(NamedTuple):
    """What the transport can accept now."""

    neighbor_ids: Collection[str]
    byte_limit: float
    # Writable, but within the frame interval that they asked for. They still get gradients: each
    # answers one of their own embeddings, and would expire before the interval ends.
    throttled_ids: Collection[str] = ()
    # `byte_limit` before the token bucket lowers it. Unlike tokens, it does not accumulate.
    capacity: float = math.inf


def is_expired(message: Message, step: int) -> bool:
    return step - message.step >= _EXPIRY_AGES[message.kind]


def get_frame_cost(messages: list[Message]) -> int:
    return EMPTY_FRAME_COST + sum(map(get_message_size, messages))


class Outbox:
    def __init__(self, refill_per_step: float, drop_counts: Counter[str]) -> None:
        self._refill_per_step = refill_per_step
        self._drop_counts = drop_counts
        self._slots: dict[tuple[str, MessageKind], Message] = {}
        self._last_selected: Counter[tuple[str, MessageKind]] = Counter()
        self._training_reserve = 0.0
        self._selection_numbers = itertools.count(1)
        self.saturation = 0.0  # moving average of the steps in which a message did not fit

    def offer_message(self, neighbor_id: str, message: Message) -> None:
        if (neighbor_id, message.kind) in self._slots:
            self._drop_counts["outbound_superseded"] += 1
        self._slots[neighbor_id, message.kind] = message

    def clear(self) -> None:
        self._slots.clear()

    def select_messages(self, step: int, window: SendWindow) -> dict[str, list[Message]]:
        """Remove and return the messages to send per neighbor. An empty list is a heartbeat.

        Live embeddings go first, then training traffic. Within each class the slot that has waited
        longest goes first.
        """
        neighbor_ids, byte_limit, throttled_ids, capacity = window
        selected: dict[str, list[Message]] = {}
        is_saturated = False
        share = TRAINING_FRACTION * min(self._refill_per_step, capacity)
        self._training_reserve = min(self._training_reserve + share, TRAINING_FRAME_COST)
        live_reserve = self._training_reserve if capacity >= TRAINING_FRAME_COST else 0.0
        live_keys = [(neighbor_id, MessageKind.LIVE_EMBEDDING) for neighbor_id in neighbor_ids]
        training_keys = [
            *((key, MessageKind.GRADIENT) for key in (*neighbor_ids, *throttled_ids)),
            *((key, MessageKind.TRAINING_EMBEDDING) for key in neighbor_ids),
        ]
        for keys, reserve in ((live_keys, live_reserve), (training_keys, 0.0)):
            for key in sorted(keys, key=self._last_selected.__getitem__):
                neighbor_id, kind = key
                message = self._slots.get(key)
                if message is not None and is_expired(message, step):
                    self._drop_counts["outbound_expired"] += 1
                    del self._slots[key]
                    message = None
                if message is None and keys is training_keys:
                    continue
                cost = MESSAGE_SIZES[kind] if message is None else get_message_size(message)
                cost += 0 if neighbor_id in selected else EMPTY_FRAME_COST
                if cost > byte_limit - reserve:
                    is_saturated = True
                    break
                byte_limit -= cost
                self._last_selected[key] = next(self._selection_numbers)
                messages = selected.setdefault(neighbor_id, [])
                if message is not None:
                    messages.append(self._slots.pop(key))
                if keys is training_keys:
                    self._training_reserve = 0.0
        self.saturation += (is_saturated - self.saturation) / SATURATION_STEP_COUNT
        return selected
