"""Encoded batches that await neighbor gradients. A gradient applies at most once (P2).

Sending an embedding makes the stash await one gradient for it, and accepting that gradient ends
the wait. A shared embedding serves all uses of its batch, so its one gradient may come from any of
them, and has the weight of all.
"""

from collections import Counter, defaultdict
from typing import Any

from msgspec import Struct, field

from splitcast.model.site_model import EncodedBatch
from splitcast.protocol.batch_schedule import (
    CYCLE_LENGTH,
    SET_LENGTH,
    get_batch_number,
    get_cycle_count,
)
from splitcast.protocol.messages import MAX_STALENESS, Message
from splitcast.schema.region_parameters import RegionParameters


class StashEntry(Struct, eq=False):
    step: int  # a step that uses the batch
    origin: int
    batch: EncodedBatch
    generation: int  # of the model that encoded it
    creation_step: int = 0
    rows: bytes = b""  # the quantized embeddings for all neighbors
    awaited: set[str] = field(default_factory=set)  # the neighbors that got it for `step` alone


class ReturnedGradients(Struct, frozen=True):
    step: int  # in which the neighbors computed them
    entry: StashEntry
    weight: int
    payloads: dict[str, bytes]  # by neighbor


class Stash:
    """Owns the encoded batches, and the gradients that have arrived but are not applied yet."""

    def __init__(
        self, parameters: RegionParameters, incarnation: int, drop_counts: Counter[str]
    ) -> None:
        self.incarnation = incarnation
        self._parameters = parameters
        self._drop_counts = drop_counts
        self.entries: dict[int, StashEntry] = {}  # by batch step
        self.shared_entries: dict[int, StashEntry] = {}  # by batch number; this set and the next
        self._awaited_shares: dict[int, dict[str, StashEntry]] = {}  # by the embedding's tag
        # The neighbors whose gradient was accepted: by its step, and if shared, by batch number.
        self._step_answers: defaultdict[int, set[str]] = defaultdict(set)
        self._batch_answers: defaultdict[int, set[str]] = defaultdict(set)
        self._gradients: dict[tuple[int, StashEntry, int], dict[str, bytes]] = {}

    def await_gradient(self, neighbor_id: str, embedding: Message, entry: StashEntry) -> None:
        """Call it when `embedding`, which is a part of `entry`, leaves the site."""
        if embedding.is_shared:
            self._awaited_shares.setdefault(embedding.step, {})[neighbor_id] = entry
        else:
            entry.awaited.add(neighbor_id)

    def accept_gradient(self, neighbor_id: str, message: Message) -> None:
        step, weight = message.step, 1
        shares = self._awaited_shares.get(step - message.lead)
        entry = shares.get(neighbor_id) if shares else None
        if message.incarnation != self.incarnation:
            self._drop_counts["gradient_other_incarnation"] += 1
            return
        if shares and entry:
            number, weight = self._get_number(step), get_cycle_count(self._parameters)
            is_awaited = number == self._get_number(entry.step)
            is_awaited = is_awaited and neighbor_id not in self._batch_answers[number]
        elif entry := self.entries.get(step):
            shares, is_awaited = None, neighbor_id in entry.awaited
        else:
            self._drop_counts["gradient_not_stashed"] += 1
            return
        if not is_awaited or neighbor_id in self._step_answers[step]:
            self._drop_counts["gradient_not_awaited"] += 1
            return
        if shares:
            del shares[neighbor_id]
            self._batch_answers[number].add(neighbor_id)
        self._step_answers[step].add(neighbor_id)
        self._gradients.setdefault((step, entry, weight), {})[neighbor_id] = message.payload

    def discard_neighbor(self, neighbor_id: str) -> None:
        """Drop the gradients of `neighbor_id`, and await none for what it has been sent."""
        for payloads in self._gradients.values():
            payloads.pop(neighbor_id, None)
        for shares in self._awaited_shares.values():
            shares.pop(neighbor_id, None)
        for entry in self.entries.values():
            entry.awaited.discard(neighbor_id)

    def clear(self) -> None:
        """Forget all batches. The gradients that were accepted are never accepted again."""
        self.entries.clear()
        self.shared_entries.clear()
        self._awaited_shares.clear()
        self._gradients.clear()

    def has_shared_gradient(self) -> bool:
        """Return whether a gradient is waiting that is its neighbor's only one for a batch."""
        return any(weight > 1 for _, _, weight in self._gradients)

    def list_gradient_senders(self) -> set[str]:
        return {neighbor_id for payloads in self._gradients.values() for neighbor_id in payloads}

    def take_gradients(self, step: int) -> list[ReturnedGradients]:
        """Consume the gradients that apply at `step`."""
        taken = []
        for key in [*self._gradients]:
            if key[0] > step:
                continue
            payloads = self._gradients.pop(key)
            if step - key[0] > MAX_STALENESS:
                self._drop_counts["gradient_stale"] += len(payloads)
            elif payloads:
                taken.append(ReturnedGradients(*key, payloads))
        return taken

    def evict_entries(self, step: int) -> None:
        """Forget what no gradient that applies after `step` can refer to."""
        oldest_step = step + 1 - MAX_STALENESS
        _evict_keys(self.entries, oldest_step)
        _evict_keys(self._step_answers, oldest_step)
        if self._awaited_shares or self.shared_entries:
            number = self._get_number(step)
            first_number = number - number % CYCLE_LENGTH
            _evict_keys(self.shared_entries, first_number)
            _evict_keys(self._batch_answers, first_number - CYCLE_LENGTH)
            _evict_keys(self._awaited_shares, oldest_step - 2 * SET_LENGTH)

    def _get_number(self, step: int) -> int:
        return get_batch_number(self._parameters, step)


def _evict_keys(items: dict[int, Any], lowest_key: int) -> None:
    while items and (key := min(items)) < lowest_key:
        del items[key]
