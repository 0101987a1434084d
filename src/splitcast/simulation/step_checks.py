"""Checks one site's updates and outbound frames: P1, P2, P7 and batch alignment.

The limits restate the promises. They are deliberately not imported from the engine.
"""

from collections import defaultdict, deque
from typing import NamedTuple

import numpy as np

from splitcast.engine.checkpoint import Checkpoint, PendingStep, unpack_arrays
from splitcast.protocol.messages import Frame, Message, MessageKind
from splitcast.protocol.quantization import dequantize_payloads
from splitcast.schema.arrays import Floats, Integers
from splitcast.simulation.observed_model import ObservedModel, compute_state_digest
from splitcast.simulation.violations import Check, ViolationError

MAX_AGE_STEPS = 3
BUDGET_WINDOWS = ((1.0, 2), (10.0, 10))  # (window in seconds, limit in seconds of budget)
RECEIVED_MESSAGE_LIMIT = 128


class SavedStep(NamedTuple):
    state_digest: int
    time: float  # true time of its computation
    local_time: float


class StepChecker:
    """Records one site's saved steps and applied gradients, across its crashes and lost disks."""

    def __init__(self, site_id: str, neighbor_ids: tuple[str, ...], budget: int) -> None:
        self.site_id = site_id
        self.neighbor_ids = neighbor_ids
        self.neighbors: dict[str, StepChecker] = {}  # only those whose frames are never corrupted
        self.saved_steps: dict[int, SavedStep] = {}
        self.gradient_times: dict[str, float] = {}  # newest saved application per neighbor
        self.applied_gradients: set[tuple[str, int]] = set()
        self._batch_origins: defaultdict[int, list[Integers]] = defaultdict(list)
        self._budget = budget
        self._sent_bytes: deque[tuple[float, int]] = deque()
        self._received: defaultdict[tuple[str, MessageKind], deque[Message]] = defaultdict(
            lambda: deque(maxlen=RECEIVED_MESSAGE_LIMIT)
        )

    def require(self, condition: object, check: Check, detail: str) -> None:
        if not condition:
            raise ViolationError(check, self.site_id, detail)

    def record_received_frame(self, neighbor_id: str, frame: Frame) -> None:
        for message in frame.messages:
            if message.kind is not MessageKind.TRAINING_EMBEDDING:
                self._received[neighbor_id, message.kind].append(message)

    def find_received_messages(
        self, neighbor_id: str, kind: MessageKind, step: int, values: Floats
    ) -> list[Message]:
        """Return the messages with tag `step` whose payload is `values` [row, value]."""
        with np.errstate(invalid="ignore", over="ignore"):
            return [
                message
                for message in self._received[neighbor_id, kind]
                if message.step == step
                and (dequantize_payloads([message.payload], len(values))[0] == values).all()
            ]

    def check_resumed_state(self, model: ObservedModel, saved: Checkpoint | None) -> None:
        """After a start or a failed commit, the model must be the one on disk."""
        if saved:
            is_equal = compute_state_digest(model.get_state()) == _digest_checkpoint(saved)
            self.require(is_equal, "P1", f"did not resume from the state of step {saved.step}")

    def check_update(
        self, model: ObservedModel, pending: PendingStep, saved: Checkpoint | None, incarnation: int
    ) -> int:
        """Check the update behind `pending`, and return the digest of the model's new state."""
        step, update_count = pending.checkpoint.step, pending.checkpoint.update_count
        digest = compute_state_digest(model.get_state())
        self.require(digest == _digest_checkpoint(pending.checkpoint), "P1", "saves other weights")
        if saved:
            self.require(step > saved.step, "P1", f"ran step {step} after step {saved.step}")
        made_count = update_count - (saved.update_count if saved else 0)
        is_counted = made_count == len(model.training_inputs) <= 1
        self.require(is_counted, "P1", "miscounted its updates")
        if model.batches:
            self._batch_origins[model.batches[0].step].append(model.batches[0].origins)
        if not made_count:
            return digest
        inputs = model.training_inputs.pop()
        applied = [
            self._check_gradient(neighbor_id, batch_step, values, step, incarnation)
            for batch_step, gradients in inputs.gradients
            for neighbor_id, values in zip(self.neighbor_ids, gradients, strict=True)
            if values.any()
        ]
        unlisted = set(applied).difference(pending.audit_record.gradients_applied)
        self.require(not unlisted, "P2", f"omitted gradients {unlisted} from its audit record")

        for neighbor_id, mask in zip(self.neighbor_ids, inputs.neighbor_mask, strict=True):
            if neighbor_id in self.neighbors and mask.any():
                candidates = self.neighbors[neighbor_id]._batch_origins[step]
                is_aligned = any((item == inputs.batch.origins)[mask].all() for item in candidates)
                self.require(is_aligned, "alignment", f"trained on other samples of {neighbor_id}")
        return digest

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
        self, neighbor_id: str, batch_step: int, values: Floats, step: int, incarnation: int
    ) -> tuple[str, int]:
        key = (neighbor_id, batch_step)
        self.require(key not in self.applied_gradients, "P2", f"applied gradient {key} twice")
        self.applied_gradients.add(key)
        is_fresh = 0 <= step - batch_step <= MAX_AGE_STEPS
        self.require(is_fresh, "P4", f"applied gradient {key} at step {step}")
        sources = self.find_received_messages(neighbor_id, MessageKind.GRADIENT, batch_step, values)
        is_own = any(message.incarnation == incarnation for message in sources)
        self.require(is_own, "P2", f"applied gradient {key}, not sent to this incarnation")
        return key


def _digest_checkpoint(checkpoint: Checkpoint) -> int:
    return compute_state_digest(unpack_arrays(checkpoint.model_state))
