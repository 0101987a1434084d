"""Encoded batches that await neighbor gradients. A gradient applies at most once (P2).

Sending a batch's embedding to a neighbor adds that neighbor to `awaited`. Accepting its gradient
removes it, and nothing adds it again, because each embedding is sent once.
"""

from collections import Counter
from dataclasses import dataclass, field

from splitcast.model.site_model import EncodedBatch
from splitcast.protocol.messages import MAX_STALENESS, Message


@dataclass(slots=True)
class StashEntry:
    origin: int
    batch: EncodedBatch
    awaited: set[str] = field(default_factory=set)
    gradients: dict[str, bytes] = field(default_factory=dict)


class Stash:
    def __init__(self, incarnation: int, drop_counts: Counter[str]) -> None:
        self.incarnation = incarnation
        self._drop_counts = drop_counts
        self.entries: dict[int, StashEntry] = {}  # by batch step

    def accept_gradient(self, neighbor_id: str, message: Message) -> None:
        entry = self.entries.get(message.step)
        if message.incarnation != self.incarnation:
            self._drop_counts["gradient_other_incarnation"] += 1
        elif entry is None:
            self._drop_counts["gradient_not_stashed"] += 1
        elif neighbor_id not in entry.awaited:
            self._drop_counts["gradient_not_awaited"] += 1
        else:
            entry.awaited.remove(neighbor_id)
            entry.gradients[neighbor_id] = message.payload

    def discard_gradients(self, neighbor_id: str) -> None:
        for entry in self.entries.values():
            entry.gradients.pop(neighbor_id, None)

    def take_gradients(self, step: int) -> list[tuple[int, EncodedBatch, dict[str, bytes]]]:
        """Consume the gradients that apply at `step`, and evict the entries that are finished."""
        taken = []
        for batch_step in sorted(self.entries):
            if batch_step > step:
                break
            entry = self.entries[batch_step]
            age = step - batch_step
            if entry.gradients and age > MAX_STALENESS:
                self._drop_counts["gradient_stale"] += len(entry.gradients)
            elif entry.gradients:
                taken.append((batch_step, entry.batch, entry.gradients))
                entry.gradients = {}
            if age >= MAX_STALENESS or not entry.awaited:
                del self.entries[batch_step]
        return taken
