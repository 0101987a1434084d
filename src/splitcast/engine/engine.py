"""The state machine of one site. The live site, the simulator and the backtest all drive it.

The driver calls `receive_frame` whenever it likes, and at `get_next_step_time`:

    pending = engine.run_step(now)        # None while recovering, and between slots
    if pending:
        save pending durably, then engine.confirm_step(now); on failure engine.abort_step(cause)
    send engine.take_frames(now)
    engine.publish_step()

Nothing of a step reaches a forecast or a frame before `confirm_step` (P1, P5). No call waits for a
neighbor (P8). A late site saves its steps, but sheds some of their updates.
"""

import math
from collections import Counter
from dataclasses import dataclass, field

from splitcast.engine.admission import Admission
from splitcast.engine.checkpoint import (
    AuditRecord,
    Checkpoint,
    PendingStep,
    Provenance,
    SavedState,
    pack_arrays,
    unpack_arrays,
)
from splitcast.engine.neighbor import Neighbor
from splitcast.engine.publisher import ForecastPublisher, PreparedForecast
from splitcast.engine.receiver import FrameReceiver
from splitcast.engine.recovery import Recovery
from splitcast.engine.replay_origin import MIN_RELAY_TIMEOUT_STEPS, RELAY_TIMEOUT_S, Origin
from splitcast.engine.shedding import UpdateShedder
from splitcast.engine.stash import Stash
from splitcast.engine.trainer import SplitTrainer, TrainingStep
from splitcast.history.history import History
from splitcast.history.site_history import SiteHistory
from splitcast.model.config import ModelConfig
from splitcast.model.forecaster import LiveEncoding
from splitcast.model.site_model import SiteModel
from splitcast.protocol.budget import FRAME_OVERHEAD, TokenBucket
from splitcast.protocol.clock import RegionClock, compute_phase
from splitcast.protocol.layout import compute_layout_digests
from splitcast.protocol.messages import (
    MESSAGE_SIZES,
    PIPELINE_DEPTH,
    Frame,
    Message,
    MessageKind,
    PeerRecord,
    compute_edge_digest,
    encode_frame,
    get_message_size,
)
from splitcast.protocol.outbox import Outbox, SendWindow, get_frame_cost, is_expired
from splitcast.protocol.quantization import quantize_payloads
from splitcast.region.manifest import Manifest
from splitcast.schema.forecast import Forecast
from splitcast.schema.instant import Instant
from splitcast.settings.site_configuration import DEFAULT_PEER_BUDGET


@dataclass(frozen=True)
class EngineOptions:
    model: ModelConfig = field(default_factory=ModelConfig)
    strict_fallback: bool = False
    budget_bytes_per_s: int = DEFAULT_PEER_BUDGET
    model_type: type[SiteModel] = SiteModel
    epoch: int = 0  # in which the site's replicas elected this process; 0 without replicas
    sheds_updates: bool = True  # False in a backtest, whose clock says nothing about the CPUs
    follows_wall_clock: bool = True  # False in a backtest, whose wall clock is the data's time


class Engine:
    def __init__(
        self,
        manifest: Manifest,
        site_id: str,
        history: SiteHistory | History,
        options: EngineOptions,
        saved_state: SavedState,
        incarnation: int,
        now: Instant,
    ) -> None:
        """`incarnation` is a random nonzero 64-bit id that differs on every start."""
        self.manifest = manifest
        self.parameters = parameters = manifest.parameters
        self.site_id = site_id
        self.history = history
        self.options = options
        self.incarnation = incarnation
        partition = tuple(block.detector_ids for block in history.blocks)
        self.model = options.model_type(manifest, site_id, options.model, partition)
        if saved_state.checkpoint:
            self.model.load_state(unpack_arrays(saved_state.checkpoint.model_state))
        self.checkpoint = saved_state.checkpoint or Checkpoint(
            step=0,
            update_count=0,
            model_id=incarnation,
            model_state=pack_arrays(self.model.get_state()),
            region_time=0.0,
            wall_time=parameters.created_at,
            justified_time=0.0,
        )
        self.clock = RegionClock(
            parameters.step_period_s, self.checkpoint.region_time, now.monotonic
        )
        self.neighbors = {
            name: Neighbor(
                self.checkpoint.neighbor_times.get(name, -math.inf) - now.monotonic,
                self.checkpoint.peer_records.get(name, PeerRecord()),
            )
            for name in manifest.sites[site_id].neighbors
        }
        self.layout_digests = compute_layout_digests(manifest, site_id, options.model.group_size)
        provenance = saved_state.provenance
        self.recovery = Recovery(
            self.clock,
            parameters.created_at,
            self.neighbors.values(),
            self.checkpoint,
            provenance,
            now,
        )
        self.publisher = ForecastPublisher(
            manifest, site_id, history, self.clock, options.strict_fallback
        )
        self._start_time, origins = now.monotonic, self.checkpoint.replay_origins
        self.publisher.replay_origins.restore_origins(
            origins, self.checkpoint.origin_removal_count, self.neighbors
        )
        self.publisher.replay_origins.own_time = self.checkpoint.own_origin
        self._has_uncounted_removal = parameters.replay and (
            self.recovery.lacks_steps()
            or self.checkpoint.has_uncounted_removal
            or saved_state == SavedState(Provenance.SAVED)  # lost, and then `site force-recovery`
        )
        self.serving_publisher = self.publisher  # a predecessor's, until a step is published
        self.bucket = TokenBucket(options.budget_bytes_per_s, now.monotonic)
        self.drop_counts: Counter[str] = Counter()
        self.shedder = UpdateShedder()
        self.loss: float | None = None
        self.commit_error: str | None = None

        self._saved_state = saved_state
        self._stash = Stash(incarnation, self.drop_counts)
        self._receiver = FrameReceiver(
            parameters,
            self.neighbors,
            self.clock,
            self.recovery,
            self._stash,
            self.publisher,
            self.drop_counts,
        )
        self._trainer = SplitTrainer(parameters, self.model, history, self.neighbors, self._stash)
        self.outbox = Outbox(self.bucket.refill_rate * parameters.step_period_s, self.drop_counts)
        self._phase = compute_phase(site_id)
        self._last_slot = self.checkpoint.step
        # Of this slot and the next, as planned one slot earlier: a clock jump makes no step late.
        self._due_time = self._next_due_time = math.inf
        self._last_send_time = -math.inf
        self._pending: tuple[Checkpoint, PreparedForecast, float | None] | None = None
        self._confirmed: PreparedForecast | None = None  # saved, but not published yet
        self._selected: dict[str, list[Message]] = {}
        self._live_encoding: LiveEncoding | None = None
        self._live_payloads: list[bytes] = []

    def create_successor(
        self,
        manifest: Manifest,
        history: SiteHistory | History,
        options: EngineOptions,
        now: Instant,
    ) -> "Engine":
        """Return an engine with other settings that continues from the last confirmed step.

        The disk is not read, since it may hold a step whose commit failed (P1). The stash is not
        copied, and each batch is embedded once, so gradients for this engine are dropped (P2).
        """
        assert self._pending is None, "the step was neither confirmed nor aborted"
        successor = Engine(
            manifest, self.site_id, history, options, self._saved_state, self.incarnation, now
        )
        successor.serving_publisher = self.serving_publisher
        successor.commit_error = self.commit_error
        successor.shedder = self.shedder
        successor.drop_counts.update(self.drop_counts)
        successor.bucket.charge_bytes(-self.bucket.get_tokens(now.monotonic))
        if compute_edge_digest(manifest.parameters) == compute_edge_digest(self.parameters):
            successor.clock.advance_to(self.clock.get_time(now.monotonic), now.monotonic)
            successor.recovery.continue_from(self.recovery)
            known = self.publisher.replay_origins
            successor.publisher.replay_origins.restore_origins(
                known.origins, known.removal_count, successor.neighbors
            )
            successor._last_slot, successor._next_due_time = self._last_slot, self._next_due_time
            for neighbor_id in successor.neighbors.keys() & self.neighbors.keys():
                successor.neighbors[neighbor_id] = self.neighbors[neighbor_id]
                if successor.layout_digests[neighbor_id] != self.layout_digests[neighbor_id]:
                    self.neighbors[neighbor_id].discard_messages()
            served = self.serving_publisher.snapshot
            if served and served.step == self.checkpoint.step:  # the next step may be far away
                successor._prepare_saved_step(now)
                successor.publish_step()
        return successor

    def receive_frame(self, neighbor_id: str, frame: Frame, arrival: Instant) -> bool:
        """Return whether `frame` was accepted. `arrival` must not precede the true arrival."""
        return self._receiver.receive_frame(neighbor_id, frame, arrival)

    def open_edge(self, neighbor_id: str, now: Instant) -> bytes:
        """Return the first frame for a new TLS session, on which no old frame can arrive."""
        neighbor = self.neighbors[neighbor_id]
        neighbor.reset_replay_filter()
        neighbor.admission = Admission()  # a restart or an outage is no flap
        neighbor.previous_clock_offset = neighbor.clock_offset  # it may have restarted
        return self._encode_frame(neighbor_id, (), now)

    def discard_neighbor(self, neighbor_id: str, now: Instant) -> None:
        """Stop using what `neighbor_id` has sent, in the current forecast too."""
        self.neighbors[neighbor_id].discard_messages()
        self._stash.discard_gradients(neighbor_id)
        for publisher in {self.publisher, self.serving_publisher}:
            publisher.discard_neighbor(neighbor_id, now)

    def answer_neighbor(self, neighbor_id: str, now: Instant) -> dict[str, bytes]:
        """Return a heartbeat, charged to the budget, if `neighbor_id` is recovering.

        Call it after the first frame of a session, so that the neighbor does not wait for a slot.
        """
        received_frame = self.neighbors[neighbor_id].frame
        if received_frame is None or received_frame.serving:
            return {}
        frame = self._encode_frame(neighbor_id, (), now)
        if self.bucket.get_tokens(now.monotonic) < len(frame) + FRAME_OVERHEAD:
            return {}
        self.bucket.charge_bytes(len(frame) + FRAME_OVERHEAD)
        return {neighbor_id: frame}

    def get_next_step_time(self) -> float:
        """Return the monotonic time of the next `run_step`. A received frame may lower it."""
        slot_time = self.clock.get_step_time(self._last_slot + 1, self._phase)
        renewal_time = self.publisher.get_renewal_time()
        return min(slot_time, self.recovery.get_pending_deadline(), renewal_time)

    def has_wall_clock_skew(self, neighbor: Neighbor) -> bool:
        return self._receiver.has_wall_clock_skew(neighbor)

    def run_step(self, now: Instant, window: SendWindow | None = None) -> PendingStep | None:
        """Run the newest due step and return what to commit. `window` defaults to no limit."""
        assert self._pending is None, "the previous step was neither confirmed nor aborted"
        if not self.recovery.is_complete and self.recovery.try_complete(now, len(self.neighbors)):
            self._last_slot = self.checkpoint.step  # a slot with only heartbeats can still be run
            self._resume_saved_step(now)
        if self.options.follows_wall_clock and self.recovery.is_complete:
            self.clock.slew_toward(self.recovery.get_nominal_time(now), now.monotonic)
        step = self.clock.get_step(now.monotonic, self._phase)
        if step <= self._last_slot:
            if now.monotonic >= self.publisher.get_renewal_time():
                self._renew_inputs(now)
            return None
        self._last_slot = step
        is_recovered = self.recovery.permits_step(step)
        if not is_recovered:
            self._select_messages(step, now, window)
            return None

        if self._has_uncounted_removal:
            self._count_unknown_removal()
        if self.parameters.replay:
            self._expire_replay_origins(now)
        self.recovery.justified_time += self.clock.step_period_s
        self._due_time = self._next_due_time
        self._next_due_time = self.clock.get_step_time(step + 1, self._phase)
        self.shedder.record_start(self._get_lateness(now))
        training = self._trainer.run_step(step, self.publisher.get_origin(now.wall), self.shedder)
        for neighbor_id, message in training.messages:
            self.outbox.offer_message(neighbor_id, message)
        publication = self._prepare_publication(step, now)
        self._select_messages(step, now, window)
        pending = self._build_pending_step(step, now, training)
        self._pending = (pending.checkpoint, publication, training.loss)
        return pending

    def get_pending_fallback(self) -> Forecast:
        """Return the pending step's local-only forecast, which a replica saves with the step."""
        assert self._pending is not None
        return self.publisher.get_fallback_forecast(self._pending[1])

    def confirm_step(self, now: Instant) -> None:
        """Release the pending step. Call it as soon as the step is durable, and no earlier."""
        assert self._pending is not None
        self.checkpoint, self._confirmed, loss = self._pending
        self.loss = self.loss if loss is None else loss
        self.shedder.record_save(self._get_lateness(now))
        self._pending = self.commit_error = None
        self._saved_state = SavedState(Provenance.SAVED, self.checkpoint)
        self.recovery.has_saved_step = True

    def publish_step(self) -> None:
        """Serve the confirmed step. Its frames go first, so that neighbors can remember it (P5)."""
        if self._confirmed:
            self.publisher.publish(self._confirmed)
            self.serving_publisher, self._confirmed = self.publisher, None

    def abort_step(self, cause: str) -> None:
        """Return to the last saved step. The gradients that the step consumed stay consumed."""
        self.model.load_state(unpack_arrays(self.checkpoint.model_state))
        self._stash.entries.clear()
        self.outbox.clear()
        self._selected = {neighbor_id: [] for neighbor_id in self._selected}
        self._pending = None
        self.commit_error = cause

    def take_frames(self, now: Instant, byte_limit: float = math.inf) -> dict[str, bytes]:
        """Return the step's next frames up to `byte_limit`, charged as if they are sent now."""
        assert self._pending is None, "the step was neither confirmed nor aborted"
        step = self.clock.get_step(now.monotonic, self._phase)
        self.bucket.get_tokens(now.monotonic)  # a slow commit must not refill after the charge
        frames = {}
        for neighbor_id, selected in list(self._selected.items()):
            byte_limit -= get_frame_cost(selected)
            if byte_limit < 0:
                break
            del self._selected[neighbor_id]
            messages = []
            for message in selected:
                if is_expired(message, step):
                    self.drop_counts["outbound_expired"] += 1
                    continue
                messages.append(message)
                if message.kind is MessageKind.TRAINING_EMBEDDING:
                    self._stash.entries[message.step + PIPELINE_DEPTH].awaited.add(neighbor_id)
            frames[neighbor_id] = self._encode_frame(neighbor_id, tuple(messages), now)
            self.bucket.charge_bytes(len(frames[neighbor_id]) + FRAME_OVERHEAD)
        return frames

    def count_unsent_bytes(self) -> int:
        return sum(map(get_frame_cost, self._selected.values()))

    def _get_lateness(self, now: Instant) -> float:
        """Return the step periods since the step was due."""
        lateness_s = max(now.monotonic - self._due_time, 0.0) if self.options.sheds_updates else 0.0
        return lateness_s / self.clock.step_period_s

    def _count_unknown_removal(self) -> None:
        """Without its last checkpoint, the site cannot tell whether it has lost a reading."""
        frames = [item.frame for item in self.neighbors.values() if item.frame]
        if any(frame.serving for frame in frames):  # only those are sure to have the region's count
            origins = self.publisher.replay_origins
            count = max(origins.removal_count, *(frame.origin_removal_count for frame in frames))
            origins.observe_removals(count + 1)
            self._has_uncounted_removal = False

    def _expire_replay_origins(self, now: Instant) -> None:
        self.publisher.replay_origins.observe_own_time(self.publisher.get_own_origin())
        timeout_s = max(RELAY_TIMEOUT_S, MIN_RELAY_TIMEOUT_STEPS * self.clock.step_period_s)
        if (limit := now.monotonic - timeout_s) > self._start_time:
            silent_ids = {key for key, item in self.neighbors.items() if item.arrival < limit}
            self.publisher.replay_origins.discard_relayed_origins(silent_ids)

    def _admit_live_messages(self, step: int, now: Instant) -> list[Message | None]:
        """Return, per neighbor, the embedding that a forecast of `step` may use."""
        if self.shedder.is_forecast_late:
            return [None] * len(self.neighbors)
        publisher, slot = self.publisher, self._last_slot
        deadline, origin = publisher.get_renewal_deadline(now), publisher.get_origin(now.wall)
        is_late, messages = self.shedder.is_shedding(), []
        for neighbor in self.neighbors.values():
            message = neighbor.live_message
            is_fresh = (
                message is not None
                and publisher.is_usable(message, step, deadline, origin)
                and not self.has_wall_clock_skew(neighbor)
            )
            is_admitted = neighbor.admission.record_freshness(slot, is_fresh, is_late)
            messages.append(message if is_admitted else None)
        return messages

    def _resume_saved_step(self, now: Instant) -> None:
        """Serve the saved step if its slot is still current, so no later one can exist (P5)."""
        saved = self.checkpoint
        if (
            self._saved_state == SavedState(Provenance.SAVED, saved)
            and saved.step == self.clock.get_step(now.monotonic, self._phase)
            # The region clock omits the downtime if it was ahead of all neighbors' records.
            and now.wall - saved.wall_time < self.clock.step_period_s
            and self.recovery.lost_span is None
        ):
            self._prepare_saved_step(now)

    def _prepare_saved_step(self, now: Instant) -> None:
        """Its weights are the saved ones, as `load_state` converts them to the present settings."""
        if self.model.has_discarded_state:
            return  # no step has saved the new weights (P5)
        step = self.checkpoint.step
        messages, forecaster = self._admit_live_messages(step, now), self.model.create_forecaster()
        self._confirmed = self.publisher.prepare_publication(step, forecaster, messages, now)

    def _renew_inputs(self, now: Instant) -> None:
        """Replace or omit the inputs that would expire before the next step."""
        if snapshot := self.publisher.snapshot:
            live_messages = self._admit_live_messages(snapshot.step, now)
            publication = self.publisher.prepare_publication(
                snapshot.step, snapshot.forecaster, live_messages, now
            )
            self.publisher.publish(publication)

    def _prepare_publication(self, step: int, now: Instant) -> PreparedForecast:
        live_messages = self._admit_live_messages(step, now)
        forecaster = self.model.create_forecaster()
        publication = self.publisher.prepare_publication(step, forecaster, live_messages, now)
        self.model.observe_prediction(publication.prediction)
        origin, encoding = publication.forecast.origin, publication.inputs.encoding
        if encoding is not self._live_encoding:  # most steps repeat it
            self._live_encoding = encoding
            self._live_payloads = quantize_payloads(encoding.embeddings)
        for neighbor_id, payload in zip(self.neighbors, self._live_payloads, strict=True):
            self.outbox.offer_message(
                neighbor_id,
                Message(MessageKind.LIVE_EMBEDDING, step, origin, self.incarnation, payload),
            )
        return publication

    def _select_messages(self, step: int, now: Instant, window: SendWindow | None) -> None:
        window = window or SendWindow(self.neighbors, math.inf)
        allowance = self.bucket.get_step_allowance(now.monotonic, self.clock.step_period_s)
        byte_limit = min(window.byte_limit, allowance)
        unsent = self._selected
        window = SendWindow(window.neighbor_ids, byte_limit, window.throttled_ids, window.capacity)
        selected = self.outbox.select_messages(step, window)
        if unsent:  # these neighbors go first, so that a narrow window starves none
            self.drop_counts["outbound_unsent"] += sum(map(len, unsent.values()))
            selected = {key: selected[key] for key in unsent if key in selected} | selected
        self._selected = selected

    def _build_pending_step(self, step: int, now: Instant, training: TrainingStep) -> PendingStep:
        previous, is_update = self.checkpoint, training.loss is not None
        gradient_counts = dict(previous.gradient_counts)
        for neighbor_id, _ in training.gradients_applied:
            gradient_counts[neighbor_id] = gradient_counts.get(neighbor_id, 0) + 1
        sent_counts = dict(previous.sent_counts)
        messages_sent, message_sizes = [], MESSAGE_SIZES.copy()
        for neighbor_id, messages in self._selected.items():
            counts = sent_counts[neighbor_id] = list(sent_counts.get(neighbor_id, (0, 0, 0)))
            for message in messages:
                counts[message.kind] += 1
                message_sizes[message.kind] = get_message_size(message)
                messages_sent.append((neighbor_id, message.kind, message.step))
        state = previous.model_state
        state = pack_arrays(self.model.get_state(), state) if is_update else state
        checkpoint = Checkpoint(
            step=step,
            update_count=previous.update_count + is_update,
            shed_count=previous.shed_count + (not is_update),
            model_id=previous.model_id,
            model_state=state,
            region_time=self.clock.get_time(now.monotonic),
            wall_time=now.wall,
            last_gradient_steps=previous.last_gradient_steps | dict(training.gradients_applied),
            gradient_counts=gradient_counts,
            sent_counts=sent_counts,
            neighbor_times={
                neighbor_id: now.monotonic + neighbor.clock_offset
                for neighbor_id, neighbor in self.neighbors.items()
            },
            justified_time=self.recovery.justified_time,
            replay_origins=self.publisher.replay_origins.origins,
            origin_removal_count=self.publisher.replay_origins.removal_count,
            own_origin=self.publisher.replay_origins.own_time,
            has_uncounted_removal=self._has_uncounted_removal,
            peer_records={name: neighbor.record for name, neighbor in self.neighbors.items()},
        )
        audit_record = AuditRecord(
            step,
            checkpoint.update_count,
            self.incarnation,
            now.wall,
            training.gradients_applied,
            messages_sent,
            tuple(message_sizes.values()),
            checkpoint.shed_count,
            training.trained_blocks,
        )
        return PendingStep(checkpoint, audit_record)

    def _encode_frame(self, neighbor_id: str, messages: tuple[Message, ...], now: Instant) -> bytes:
        neighbor = self.neighbors[neighbor_id]
        # Receivers detect replays by the send time, so it must increase at microsecond resolution.
        self._last_send_time = max(now.monotonic, self._last_send_time + 2e-6)
        previous_time = max(now.monotonic + neighbor.previous_clock_offset, 0.0)
        origin = self.publisher.select_replay_origin() if self.parameters.replay else Origin(0)
        frame = Frame(
            serving=self.recovery.has_saved_step,
            incarnation=self.incarnation,
            model_id=self.checkpoint.model_id,
            region_time=self.clock.get_time(now.monotonic),
            monotonic=self._last_send_time,
            wall=now.wall,
            receiver_incarnation=neighbor.frame.incarnation if neighbor.frame else 0,
            receiver_step=int(previous_time / self.clock.step_period_s),
            messages=messages,
            has_duplicate=neighbor.has_duplicate,
            receiver_monotonic=neighbor.estimate_monotonic(now.monotonic),
            origin_distance=origin.get_distance(neighbor_id),
            origin_may_be_removed=origin.may_be_removed,
            origin_removal_count=self.publisher.replay_origins.removal_count,
            justified_time=self.recovery.justified_time,
        )
        return encode_frame(frame)
