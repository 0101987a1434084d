"""Chooses the messages that fit the byte budget. Each edge has one newest-wins slot per kind."""

import math
from collections import Counter
from collections.abc import Collection

from msgspec import Struct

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


class SendWindow(Struct, frozen=True):
    """What the transport can accept now."""

    neighbor_ids: Collection[str]
    byte_limit: float
    # Writable, but within the frame interval that they asked for. They still get gradients: each
    # answers one of their own embeddings, and would expire before the interval ends.
    throttled_ids: Collection[str] = ()
    # `byte_limit` before the token bucket lowers it. Unlike tokens, it does not accumulate.
    capacity: float = math.inf


class _Slot(Struct, eq=False):
    neighbor_id: str
    kind: MessageKind
    message: Message | None = None


def is_expired(message: Message, step: int) -> bool:
    return step - message.step >= _EXPIRY_AGES[message.kind]


def get_frame_cost(messages: list[Message]) -> int:
    return EMPTY_FRAME_COST + sum(map(get_message_size, messages))


class Outbox:
    def __init__(self, refill_per_step: float, drop_counts: Counter[str]) -> None:
        self._refill_per_step = refill_per_step
        self._drop_counts = drop_counts
        self._slots: dict[str, list[_Slot]] = {}  # by neighbor and kind
        # In each queue, the slot that has waited longest is first.
        self._live_queue: list[_Slot] = []
        self._training_queue: list[_Slot] = []
        self._training_reserve = 0.0
        self.saturation = 0.0  # moving average of the steps in which a message did not fit

    def offer_message(self, neighbor_id: str, message: Message) -> None:
        slot = (self._slots.get(neighbor_id) or self._add_slots(neighbor_id))[message.kind]
        if slot.message is not None:
            self._drop_counts["outbound_superseded"] += 1
        slot.message = message

    def clear(self) -> None:
        for slot in self._live_queue + self._training_queue:
            slot.message = None

    def select_messages(self, step: int, window: SendWindow) -> dict[str, list[Message]]:
        """Remove and return the messages to send per neighbor. An empty list is a heartbeat.

        Live embeddings go first, then training traffic. Within each class the slot that has waited
        longest goes first.
        """
        neighbor_ids, byte_limit = set(window.neighbor_ids), window.byte_limit
        for neighbor_id in window.neighbor_ids:
            if neighbor_id not in self._slots:
                self._add_slots(neighbor_id)
        selected: dict[str, list[Message]] = {}
        is_saturated = False
        share = TRAINING_FRACTION * min(self._refill_per_step, window.capacity)
        self._training_reserve = min(self._training_reserve + share, TRAINING_FRAME_COST)
        live_reserve = self._training_reserve if window.capacity >= TRAINING_FRAME_COST else 0.0
        for queue, reserve in ((self._live_queue, live_reserve), (self._training_queue, 0.0)):
            is_training = queue is self._training_queue
            for slot in queue.copy():
                neighbor_id, message = slot.neighbor_id, slot.message
                if neighbor_id not in neighbor_ids and not (
                    slot.kind is MessageKind.GRADIENT and neighbor_id in window.throttled_ids
                ):
                    continue
                if message is not None and is_expired(message, step):
                    self._drop_counts["outbound_expired"] += 1
                    slot.message = message = None
                if message is None and is_training:
                    continue
                cost = MESSAGE_SIZES[slot.kind] if message is None else get_message_size(message)
                cost += 0 if neighbor_id in selected else EMPTY_FRAME_COST
                if cost > byte_limit - reserve:
                    is_saturated = True
                    break
                byte_limit -= cost
                queue.remove(slot)
                queue.append(slot)
                messages = selected.setdefault(neighbor_id, [])
                if message is not None:
                    messages.append(message)
                    slot.message = None
                if is_training:
                    self._training_reserve = 0.0
        self.saturation += (is_saturated - self.saturation) / SATURATION_STEP_COUNT
        return selected

    def _add_slots(self, neighbor_id: str) -> list[_Slot]:
        slots = self._slots[neighbor_id] = [_Slot(neighbor_id, kind) for kind in MessageKind]
        self._live_queue += slots[:1]
        self._training_queue += slots[1:]
        return slots
