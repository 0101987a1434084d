"""Checks one site's updates and outbound frames: P1, P2, P7 and batch alignment.

The limits restate the promises. They are deliberately not imported from the engine.
"""

from collections import defaultdict, deque
from collections.abc import Container
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from splitcast.engine.checkpoint import Checkpoint, PendingStep, pack_arrays, unpack_arrays
from splitcast.protocol.batch_schedule import CYCLE_LENGTH, SET_LENGTH, get_batch_number
from splitcast.protocol.messages import SLOT_COUNT, SLOT_SIZE, Frame, Message, MessageKind
from splitcast.protocol.quantization import dequantize_message
from splitcast.schema.arrays import Booleans, Floats
from splitcast.simulation.observed_model import ObservedModel, TrainingInputs, compute_state_digest
from splitcast.simulation.region import PARAMETERS
from splitcast.simulation.violations import Check, ViolationError

MAX_AGE_STEPS = 3
BUDGET_WINDOWS = ((1.0, 2), (10.0, 10))  # (window in seconds, limit in seconds of budget)
RECEIVED_MESSAGE_LIMIT = 128


class SavedStep(NamedTuple):
    state_digest: int
    time: float  # true time of its computation
    local_time: float


class LiveRecord(NamedTuple):
    """What a step's model gave, whatever was sent."""

    embeddings: Floats  # [neighbor, row, value]
    slot_digests: list[tuple[int, ...]]  # per neighbor


def has_equal_slots(sent: Floats, used: Floats, may_omit_slots: bool) -> bool:
    """Both are [row, value]. `used` may have more rows, of zeros. An omitted slot is zero too."""
    is_equal = sent == used[: len(sent)]
    if may_omit_slots:
        _split_slots(is_equal)[:, ~find_used_slots(used)] = True
    return bool(is_equal.all()) and not used[len(sent) :].any()


def find_used_slots(rows: Floats) -> Booleans:
    is_used: Booleans = np.any(_split_slots(rows), axis=(0, 2))
    return is_used


def _split_slots(rows: NDArray[Any]) -> NDArray[Any]:
    """Return the view [row, slot, channel] of [row, value]."""
    return rows[:, : SLOT_COUNT * SLOT_SIZE].reshape(len(rows), SLOT_COUNT, SLOT_SIZE)


class StepChecker:
    """Records one site's saved steps and applied gradients, across its crashes and lost disks."""

    def __init__(self, site_id: str, neighbor_ids: tuple[str, ...], budget: int) -> None:
        self.site_id = site_id
        self.neighbor_ids = neighbor_ids
        self.neighbors: dict[str, StepChecker] = {}  # only those whose frames are never corrupted
        self.saved_steps: dict[int, SavedStep] = {}
        self.gradient_times: dict[str, float] = {}  # newest saved application per neighbor
        self.applied_gradients: set[tuple[str, int]] = set()
        self._batch_origins: defaultdict[int, set[tuple[int, ...]]] = defaultdict(set)
        self._weighted_batches: set[tuple[str, int, int]] = set()
        # By step. A lost disk can repeat one.
        self.live_records: defaultdict[int, list[LiveRecord]] = defaultdict(list)
        self.has_layout_changes = False  # anywhere in the region
        self._budget = budget
        self._sent_bytes: deque[tuple[float, int]] = deque()
        self._received: defaultdict[tuple[str, MessageKind], deque[tuple[Message, Floats]]] = (
            defaultdict(lambda: deque(maxlen=RECEIVED_MESSAGE_LIMIT))
        )

    def require(self, condition: object, check: Check, detail: str) -> None:
        if not condition:
            raise ViolationError(check, self.site_id, detail)

    def record_received_frame(self, neighbor_id: str, frame: Frame) -> None:
        for message in frame.messages:
            if message.kind in (MessageKind.LIVE_EMBEDDING, MessageKind.GRADIENT):
                with np.errstate(invalid="ignore", over="ignore"):
                    item = message, dequantize_message(message)
                self._received[neighbor_id, message.kind].append(item)

    def find_received_messages(
        self, neighbor_id: str, kind: MessageKind, steps: Container[int], values: Floats
    ) -> list[Message]:
        """Return the messages with a tag in `steps` whose payload is `values` [row, value]."""
        may_omit_slots = self.has_layout_changes and kind is MessageKind.LIVE_EMBEDDING
        return [
            message
            for message, received in self._received[neighbor_id, kind]
            if message.step in steps and has_equal_slots(received, values, may_omit_slots)
        ]

    def check_resumed_state(self, model: ObservedModel, saved: Checkpoint | None) -> None:
        """After a start or a failed commit, the model must be the one on disk."""
        if saved:
            is_equal = compute_state_digest(model.get_state()) == _digest_checkpoint(saved)
            self.require(is_equal, "P1", f"did not resume from the state of step {saved.step}")

    def check_updates(
        self,
        model: ObservedModel,
        steps: list[PendingStep],
        saved: Checkpoint | None,
        incarnation: int,
    ) -> int:
        """Check the updates behind `steps`, and return the digest of the model's new state."""
        digest = compute_state_digest(model.get_state())
        is_saved = digest == _digest_checkpoint(steps[-1].checkpoint)
        self.require(is_saved, "P1", "saves other weights")
        pools = pack_arrays(model.get_pool_state()).items()
        has_pools = pools <= steps[-1].checkpoint.model_state.items()
        self.require(has_pools, "P1", "sends pools that it has not saved")
        for record in model.new_batches:
            self._batch_origins[_get_number(record.step)].add(tuple(record.origins))
        model.new_batches.clear()
        for pending in steps:
            step, update_count = pending.checkpoint.step, pending.checkpoint.update_count
            if saved:
                self.require(step > saved.step, "P1", f"ran step {step} after step {saved.step}")
            made_count = update_count - (saved.update_count if saved else 0)
            is_counted = 0 <= made_count <= min(len(model.training_inputs), 1)
            self.require(is_counted, "P1", "miscounted its updates")
            if made_count:
                self._check_inputs(model.training_inputs.pop(0), pending, incarnation)
            saved = pending.checkpoint
        self.require(not model.training_inputs, "P1", "miscounted its updates")
        assert model.live_embeddings is not None
        digests = [model.get_slot_digests(key)[0] for key in self.neighbor_ids]
        self.live_records[step].append(LiveRecord(model.live_embeddings, digests))
        return digest

    def _check_inputs(self, inputs: TrainingInputs, pending: PendingStep, incarnation: int) -> None:
        step = pending.checkpoint.step
        applied = [
            self._check_gradient(neighbor_id, batch_step, values, weight, step, incarnation)
            for batch_step, gradients, weight in inputs.gradients
            for neighbor_id, values in zip(self.neighbor_ids, gradients, strict=True)
            if values.any()
        ]
        unlisted = set(applied).difference(pending.audit_record.gradients_applied)
        self.require(not unlisted, "P2", f"omitted gradients {unlisted} from its audit record")
        for neighbor_id, mask in zip(self.neighbor_ids, inputs.neighbor_mask, strict=True):
            if neighbor_id in self.neighbors and mask.any():
                candidates = self.neighbors[neighbor_id]._batch_origins[_get_number(step)]
                is_aligned = any(
                    np.equal(item, inputs.batch.origins)[mask].all() for item in candidates
                )
                self.require(is_aligned, "alignment", f"trained on other samples of {neighbor_id}")

    def record_saved_step(self, pending: PendingStep, saved_step: SavedStep) -> None:
        self.saved_steps[pending.checkpoint.step] = saved_step
        for neighbor_id, _ in pending.audit_record.gradients_applied:
            self.gradient_times[neighbor_id] = saved_step.time

    def check_sent_frame(self, frame: Frame) -> None:
        for message in frame.messages:
            is_saved = message.step in self.saved_steps
            self.require(is_saved, "P1", f"sent a message of unsaved step {message.step}")

    def record_sent_bytes(self, byte_count: int, local_time: float) -> None:
        self._sent_bytes.append((local_time, byte_count))

    def check_budget(self, local_time: float) -> None:
        while self._sent_bytes[0][0] < local_time - BUDGET_WINDOWS[-1][0]:
            self._sent_bytes.popleft()
        for window_s, limit_s in BUDGET_WINDOWS:
            total = sum(count for time, count in self._sent_bytes if time >= local_time - window_s)
            self.require(total <= limit_s * self._budget, "P7", f"sent {total} B in {window_s} s")

    def _check_gradient(
        self,
        neighbor_id: str,
        batch_step: int,
        values: Floats,
        weight: int,
        step: int,
        incarnation: int,
    ) -> tuple[str, int]:
        """`batch_step` is a use of the batch. Return the neighbor and the gradient's own step."""
        first_use = batch_step - batch_step % SET_LENGTH + batch_step % CYCLE_LENGTH
        uses = (
            range(first_use, first_use + SET_LENGTH, CYCLE_LENGTH) if weight > 1 else [batch_step]
        )
        messages = self.find_received_messages(neighbor_id, MessageKind.GRADIENT, uses, values)
        sources = [message.step for message in messages if message.incarnation == incarnation]
        key = neighbor_id, batch_step
        self.require(sources, "P2", f"applied gradient {key}, not sent to this incarnation")
        # Equal values may have arrived for several uses of a shared batch.
        key = neighbor_id, max(sources, key=lambda source: (source <= step, source))
        self.require(key not in self.applied_gradients, "P2", f"applied gradient {key} twice")
        self.applied_gradients.add(key)
        is_fresh = 0 <= step - key[1] <= MAX_AGE_STEPS
        self.require(is_fresh, "P4", f"applied gradient {key} at step {step}")
        if weight > 1:
            batch_key = neighbor_id, _get_number(batch_step), incarnation
            detail = f"applied two gradients of {neighbor_id} at the weight of a whole batch"
            self.require(batch_key not in self._weighted_batches, "P2", detail)
            self._weighted_batches.add(batch_key)
        return key


def _get_number(batch_step: int) -> int:
    return get_batch_number(PARAMETERS, batch_step)


def _digest_checkpoint(checkpoint: Checkpoint) -> int:
    return compute_state_digest(unpack_arrays(checkpoint.model_state))
