"""The state machine of one site. The live site, the simulator and the backtest all drive it.

The driver passes received frames to `engine.exchange` whenever it likes, and at
`get_next_step_time`:

    steps = engine.run_steps(now)         # empty while recovering, and between slots
    if steps:
        save them durably, then engine.confirm_steps(now); on failure engine.abort_steps(cause)
    send the frames of engine.exchange
    engine.publish_step()

Nothing of a step reaches a forecast or a frame before `confirm_steps` (P1, P5). No call waits for a
neighbor (P8). A site that is late for lack of CPU time saves its steps, but sheds some of their
updates. One that has waited for its disk, or is late only briefly, runs the missed slots and saves
them together.
"""

import math
from dataclasses import dataclass, field

from splitcast.engine.checkpoint import (
    AuditRecord,
    Checkpoint,
    PackedArray,
    PendingStep,
    Provenance,
    SavedState,
    pack_arrays,
    unpack_arrays,
)
from splitcast.engine.exchange import NeighborExchange
from splitcast.engine.model_settings import compute_weights_id
from splitcast.engine.publisher import ForecastPublisher, PreparedForecast
from splitcast.engine.replay_origin import MIN_RELAY_TIMEOUT_STEPS, RELAY_TIMEOUT_S
from splitcast.engine.shedding import UpdateShedder
from splitcast.engine.trainer import SplitTrainer, TrainingStep
from splitcast.history.history import History
from splitcast.history.site_history import SiteHistory
from splitcast.model.config import ModelConfig
from splitcast.model.forecaster import LiveEncoding
from splitcast.model.pool_ledger import POOL_STATE_NAME
from splitcast.model.site_model import SiteModel
from splitcast.protocol.clock import RegionClock
from splitcast.protocol.codec import LIVE, MESSAGE_HEADER_SIZES, MESSAGE_SIZES
from splitcast.protocol.messages import MAX_STALENESS, Message, MessageKind
from splitcast.protocol.peer_protocol import SendWindow
from splitcast.protocol.quantization import quantize_payloads
from splitcast.region.blocks import Partition
from splitcast.region.manifest import Manifest, get_published_manifest
from splitcast.schema.forecast import Forecast
from splitcast.schema.instant import Instant
from splitcast.settings.site_configuration import DEFAULT_PEER_BUDGET

MAX_UNSAVED_STEP_COUNT = MAX_STALENESS  # an older step's gradients and embeddings have expired
# Of a step period. After a longer commit, a driver reads frames again and calls `renew_inputs`.
SLOW_COMMIT_FRACTION = 0.2
# Preparing batches is half of a large site's work. It is done between the steps, for this many
# blocks per call, so that it delays neither a step, nor a forecast, nor the connections.
PREPARED_BLOCK_COUNT = 2
SLEW_PERIOD_S = 4.0  # in which the nominal time gains 4 ms
_MESSAGE_SIZES = tuple(MESSAGE_SIZES[kind] for kind in MessageKind)
_NO_COUNTS = [0] * len(MessageKind)


@dataclass(frozen=True)
class EngineOptions:
    model: ModelConfig = field(default_factory=ModelConfig)
    strict_fallback: bool = False
    budget_bytes_per_s: int = DEFAULT_PEER_BUDGET
    model_type: type[SiteModel] = SiteModel
    epoch: int = 0  # in which the site's replicas elected this process; 0 without replicas
    sheds_updates: bool = True  # False in a backtest, whose clock says nothing about the CPUs
    follows_wall_clock: bool = True  # False in a backtest, whose wall clock is the data's time


def _get_model_inputs(manifest: Manifest, site_id: str, config: ModelConfig) -> tuple[object, ...]:
    """Return what a site's model depends on. Addresses, keys and the revision are not among it."""
    neighbor_ids = manifest.sites[site_id].neighbors
    roads = [
        (item.links, [item.sites[key].detectors for key in (site_id, *neighbor_ids)])
        for item in (manifest, get_published_manifest(manifest))
    ]
    return manifest.parameters, neighbor_ids, roads, config


def _get_partition(history: SiteHistory | History) -> Partition:
    return tuple(block.detector_ids for block in history.blocks)


class Engine:
    """Runs one site's steps, from the start of its process to the end.

    It owns the model and the last saved checkpoint, and joins three parts: the `trainer` makes a
    step's update, the `publisher` its forecast, and the `exchange` its frames. `reconfigure`
    changes the model, the history and the settings in place.
    """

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
        self.model = options.model_type(manifest, site_id, options.model, _get_partition(history))
        if saved_state.checkpoint:
            self.model.load_state(unpack_arrays(saved_state.checkpoint.model_state))
        self.checkpoint = checkpoint = saved_state.checkpoint or Checkpoint(
            step=0,
            update_count=0,
            model_id=incarnation,
            model_state=pack_arrays(self.model.get_state()),
            region_time=0.0,
            wall_time=parameters.created_at,
            justified_time=0.0,
        )
        self.clock = RegionClock(parameters.step_period_s, checkpoint.region_time, now.monotonic)
        self.publisher = ForecastPublisher(
            manifest, site_id, history, self.clock, options.strict_fallback
        )
        self.serving_publisher = self.publisher  # a replaced one, until a step is published
        self.exchange = exchange = NeighborExchange(
            manifest,
            site_id,
            (incarnation, options.epoch),
            (checkpoint, saved_state.provenance),
            self.publisher,
            self.clock,
            now,
        )
        if self.publisher.is_large:  # its frames leave long after its step has begun
            exchange.phase = 0.0
        exchange.on_discard = self._remove_from_forecast
        self.neighbors, self.recovery = exchange.neighbors, exchange.recovery
        self._configure_exchange()
        origins = self.publisher.replay_origins
        origins.restore_origins(
            checkpoint.replay_origins, checkpoint.origin_removal_count, self.neighbors
        )
        origins.own_time = checkpoint.own_origin
        self._was_lost_or_restored = (
            self.recovery.lacks_steps()
            or checkpoint.has_uncounted_removal
            or saved_state == SavedState(Provenance.SAVED)  # lost, and then `site force-recovery`
        )
        self._has_uncounted_removal = parameters.replay and self._was_lost_or_restored
        self.shedder = UpdateShedder(self.publisher.is_large)
        self.loss: float | None = None
        self.commit_error: str | None = None

        self._trainer = SplitTrainer(
            parameters, self.model, history, self.neighbors, exchange.stash
        )
        self._start_time = now.monotonic
        self._is_checkpoint_current = saved_state == SavedState(Provenance.SAVED, checkpoint)
        self._last_slot = checkpoint.step
        self._renewed_slot: int | None = None  # after which the inputs were renewed before a step
        self._slew_time = now.monotonic if options.follows_wall_clock else math.inf
        # Of this slot and the next, as planned one slot earlier: a clock jump makes no step late.
        self._due_time = self._next_due_time = math.inf
        self._has_waited_for_disk = False  # when the next slot came due
        self._pending: tuple[Checkpoint, PreparedForecast, float | None] | None = None
        self._confirmed: PreparedForecast | None = None  # saved, but not published yet
        self._live_encoding: LiveEncoding | None = None
        self._lacks_first_blocks = False  # the first step waits for `_forecast_first_blocks`
        self._prepares_first_blocks = self.publisher.is_large  # while the recovery listens
        self._has_new_model = False  # whose first step is the next one
        self._state_sources: dict[str, tuple[PackedArray, object]] = {}  # for `pack_arrays`
        self._withheld_origin: int | None = None  # the last one that this process has withheld
        self._resumed_checkpoint: Checkpoint | None = None  # see `resume_served_step`
        self._packed_pools: object = None  # the `get_pool_state` of the newest checkpoint

    def reconfigure(
        self,
        manifest: Manifest,
        history: SiteHistory | History,
        options: EngineOptions,
        now: Instant,
    ) -> None:
        """Continue from the last confirmed step. Only what a change concerns is replaced.

        The disk is not read, since it may hold a step whose commit failed (P1).
        """
        assert self._pending is None, "the steps were neither confirmed nor aborted"
        inputs = _get_model_inputs(manifest, self.site_id, options.model)
        has_new_model = inputs != _get_model_inputs(self.manifest, self.site_id, self.options.model)
        if has_new_model := has_new_model or history is not self.history:
            is_unsaved = self.model.has_discarded_state
            self.model = self.model.reconfigure(manifest, options.model, _get_partition(history))
            self.model.has_discarded_state |= is_unsaved
        self.manifest, self.parameters = manifest, manifest.parameters
        self.history, self.options = history, options
        self._configure_exchange()
        for publisher in {self.publisher, self.serving_publisher}:
            publisher.set_strict_fallback(options.strict_fallback, now)
        if has_new_model:
            self._use_new_model(now)

    def _use_new_model(self, now: Instant) -> None:
        manifest, history, options = self.manifest, self.history, self.options
        self._trainer.set_model(self.parameters, self.model, history)
        self._live_encoding, self._state_sources = None, {}
        publisher = ForecastPublisher(
            manifest, self.site_id, history, self.clock, options.strict_fallback
        )
        known = self.publisher.replay_origins
        publisher.replay_origins.restore_origins(known.origins, known.removal_count, self.neighbors)
        if publisher.is_large and not self.publisher.is_large:
            self.exchange.phase, self.shedder = 0.0, UpdateShedder(is_large_site=True)
        self.publisher = self.exchange.receiver.publisher = publisher
        served, self._has_new_model = self.serving_publisher.snapshot, True
        # The next step may be far away.
        if served and served.step == self.checkpoint.step and self._forecast_first_blocks(now):
            self._prepare_saved_step(now)
            self.publish_step()

    def get_next_step_time(self) -> float:
        """Return the monotonic time of the next `run_steps`. A received frame may lower it."""
        return 0.0 if self._has_idle_work() else self.get_due_time()

    def get_due_time(self) -> float:
        """Return the monotonic time of the next step, renewal or poll of the recovery."""
        slot_time = self.clock.get_step_time(self._last_slot + 1, self.exchange.phase)
        renewal_time = self.publisher.get_renewal_time()
        return min(slot_time, self.recovery.get_pending_deadline(), renewal_time)

    def run_idle_work(self, now: Instant) -> bool:
        """Do one short piece of the work between steps, and return whether there was one.

        It needs no frames, so a driver that calls it first saves a pass over its connections.
        """
        if not self._has_idle_work() or now.monotonic >= self.get_due_time():
            return False
        if self._prepares_first_blocks:
            forecaster, origin = self.model.create_forecaster(), self.publisher.get_origin(now.wall)
            self._prepares_first_blocks = forecaster.prepare_first_block(self.history, origin)
        elif self._lacks_first_blocks:
            self._forecast_first_blocks(now)
        elif self.publisher.has_new_readings and not self.prefers_batches():
            self.publisher.refresh_readings(now)
        elif self.model.has_waiting_batches:
            self.model.prepare_batches(self.checkpoint.step, PREPARED_BLOCK_COUNT)
        elif self.publisher.origin_slice_count:
            self.publisher.prepare_next_origin()
        else:
            self.publisher.screen_deferred_blocks()
        return True

    def prefers_batches(self) -> bool:
        """Return whether the next piece of idle work is a short one, for the sake of the frames.

        Those of a hub exceed its window, and leave in several rounds between the pieces.
        """
        return bool(self.exchange.unsent_costs) and self.model.has_waiting_batches

    def run_steps(self, now: Instant, window: SendWindow | None = None) -> list[PendingStep]:
        """Run the due steps and return what to commit. `window` defaults to no limit."""
        assert self._pending is None, "the previous steps were neither confirmed nor aborted"
        recovery, exchange = self.recovery, self.exchange
        if not recovery.is_complete and recovery.try_complete(
            now, len(self.neighbors), self.parameters.replay
        ):
            self._last_slot = self.checkpoint.step  # a slot with only heartbeats can still be run
            self._prepares_first_blocks = False
            self._withhold_unrecorded_pools(now)
            self._resume_saved_step(now)
        elif recovery.is_complete and recovery.unrecorded_time is not None:
            self._withhold_after_late_answer(now, recovery.unrecorded_time)
        if recovery.is_complete and now.monotonic >= self._slew_time:
            self._slew_time = now.monotonic + SLEW_PERIOD_S
            self.clock.slew_toward(recovery.get_nominal_time(now), now.monotonic)
        step = first_step = self.clock.get_step(now.monotonic, exchange.phase)
        if step <= self._last_slot:
            if not self.run_idle_work(now) and now.monotonic >= self.publisher.get_renewal_time():
                self.renew_inputs(now)
            return []
        if self._renewed_slot != self._last_slot and self.publisher.may_expire_in_step(
            now.monotonic
        ):
            self._renewed_slot = self._last_slot
            self.renew_inputs(now)
            return []  # the driver publishes that, and calls again at once
        slot_count, has_waited_for_disk = step - self._last_slot, self._has_waited_for_disk
        self._last_slot, self._has_waited_for_disk = step, False
        if not recovery.permits_step(step) or not self._forecast_first_blocks(now):
            exchange.select_frames(step, now, window, None)
            return []

        if self.parameters.replay:
            self._update_replay_origins(now)
        self._due_time = self._next_due_time
        self._next_due_time = self.clock.get_step_time(step + 1, exchange.phase)
        self.shedder.record_start(self._get_lateness(now.monotonic))
        if has_waited_for_disk or self.shedder.keeps_missed_slots():
            first_step = step + 1 - min(slot_count, MAX_UNSAVED_STEP_COUNT)
        checkpoint, origin, steps = self.checkpoint, self.publisher.get_origin(now.wall), []
        for slot in range(first_step, step + 1):
            recovery.justified_time += self.clock.step_period_s
            training = self._trainer.run_step(slot, origin, self.shedder, exchange.shares_batches)
            exchange.outbox.offer_gradients(slot, training)
            if slot == step:  # only the newest step is served and sent
                publication = self._prepare_publication(step, now)
                exchange.select_frames(step, now, window, self._trainer.get_rows)
            steps.append(self._build_pending_step(checkpoint, slot, now, training))
            checkpoint = steps[-1].checkpoint
        self._pending = checkpoint, publication, training.loss
        return steps

    def get_pending_fallback(self) -> Forecast:
        """Return the newest pending step's local-only forecast, which a replica saves with it."""
        assert self._pending is not None
        return self.publisher.get_fallback_forecast(self._pending[1])

    def confirm_steps(self, now: Instant, disk_wait_s: float = 0.0) -> None:
        """Release the pending steps. Call it as soon as they are durable, and no earlier.

        `disk_wait_s` is the part of their commit that fewer updates would not have shortened.
        """
        assert self._pending is not None
        self.checkpoint, self._confirmed, loss = self._pending
        self.loss = self.loss if loss is None else loss
        self.shedder.record_save(self._get_lateness(now.monotonic - disk_wait_s))
        overdue_s = now.monotonic - self._next_due_time
        self._has_waited_for_disk = 0 < overdue_s <= disk_wait_s
        self._next_due_time += min(max(overdue_s, 0.0), disk_wait_s)
        self._pending = self.commit_error = None
        self.model.has_discarded_state = False
        self._is_checkpoint_current = self.recovery.has_saved_step = True

    def publish_step(self) -> None:
        """Serve the confirmed step. Its frames go first, so that neighbors can remember it (P5)."""
        if self._confirmed:
            if self._confirmed.forecast.origin >= self._find_resumed_origin():
                self.serving_publisher, self._resumed_checkpoint = self.publisher, None
            self.publisher.publish(self._confirmed)
            self._confirmed = None
            self.publisher.schedule_slices(self.checkpoint.wall_time)
            # A single block prepares a whole set at once, which a later step can do as well.
            if not (self.shedder.is_in_burst and len(self.history.blocks) == 1):
                block_limit = 0 if self.publisher.is_large else PREPARED_BLOCK_COUNT
                self.model.prepare_batches(self.checkpoint.step, block_limit)

    @property
    def served_checkpoint(self) -> Checkpoint:
        return self._resumed_checkpoint or self.checkpoint

    def resume_served_step(self, checkpoint: Checkpoint, now: Instant) -> None:
        """Forecast from `checkpoint`, without neighbors, until a step of this engine is published.

        Its step must be the one that the site is serving (P5). This engine may have started from a
        later one, whose commit is pending, so a second engine loads the weights.
        """
        state = SavedState(Provenance.SAVED, checkpoint)
        other = Engine(
            self.manifest, self.site_id, self.history, self.options, state, self.incarnation, now
        )
        other._prepare_saved_step(now)
        if other._confirmed:
            other.publisher.publish(other._confirmed)
            self.serving_publisher, self._resumed_checkpoint = other.publisher, checkpoint

    def abort_steps(self, cause: str) -> None:
        """Return to the last saved step. The gradients that the steps consumed stay consumed."""
        self.model.load_weights(unpack_arrays(self.checkpoint.model_state))
        self._packed_pools = None
        self.exchange.discard_step()
        self._pending = self._live_encoding = None
        self.commit_error = cause

    def renew_inputs(self, now: Instant) -> None:
        """Serve the newest inputs, and omit those that would expire before the next step."""
        if snapshot := self.publisher.snapshot:
            live_messages = self._admit_live_messages(snapshot.step, now)
            publication = self.publisher.prepare_publication(
                snapshot.step, snapshot.forecaster, live_messages, now
            )
            self.publisher.publish(publication)

    def _find_resumed_origin(self) -> int:
        """Return the origin that a step needs to replace that of `resume_served_step`, or 0.

        The first step may have been prepared long before its commit.
        """
        if self._resumed_checkpoint is None:
            return 0
        origin = self.serving_publisher.get_fallback_forecast().origin
        if self.publisher.snapshot:  # the wall clock may have gone back
            return min(origin, self.publisher.get_origin(self.checkpoint.wall_time))
        return origin

    def _has_idle_work(self) -> bool:
        publisher = self.publisher
        slice_count = publisher.origin_slice_count + publisher.screening_slice_count
        has_first_blocks = self._prepares_first_blocks or self._lacks_first_blocks
        has_forecast_work = has_first_blocks or publisher.has_new_readings
        return has_forecast_work or slice_count > 0 or self.model.has_waiting_batches

    def _configure_exchange(self) -> None:
        neighbor_ids = self.manifest.sites[self.site_id].neighbors
        digests = {key: self.model.get_slot_digests(key) for key in neighbor_ids}
        self.weights_id = compute_weights_id(self.options.model)
        budget = self.options.budget_bytes_per_s
        self.exchange.configure(self.manifest, budget, self.weights_id, digests)

    def _remove_from_forecast(self, neighbor_id: str, now: Instant) -> None:
        for publisher in {self.publisher, self.serving_publisher}:
            publisher.discard_neighbor(neighbor_id, now)

    def _get_lateness(self, monotonic: float) -> float:
        """Return the step periods since the step was due, without the blocks' expected delay."""
        lateness_s = max(monotonic - self._due_time, 0.0) if self.options.sheds_updates else 0.0
        return max(lateness_s / self.clock.step_period_s - self.publisher.expected_delay_periods, 0)

    def _count_unknown_removal(self) -> None:
        """Without its last checkpoint, the site cannot tell whether it has lost a reading."""
        frames = [item.frame for item in self.neighbors.values() if item.frame]
        if any(frame.serving for frame in frames):  # only those are sure to have the region's count
            origins = self.publisher.replay_origins
            count = max(origins.removal_count, *(frame.origin_removal_count for frame in frames))
            origins.observe_removals(count + 1)
            self._has_uncounted_removal = False

    def _update_replay_origins(self, now: Instant) -> None:
        if self._has_uncounted_removal:
            self._count_unknown_removal()
        self.publisher.replay_origins.observe_own_time(self.publisher.get_own_origin())
        timeout_s = max(RELAY_TIMEOUT_S, MIN_RELAY_TIMEOUT_STEPS * self.clock.step_period_s)
        if (limit := now.monotonic - timeout_s) > self._start_time:
            silent_ids = {key for key, item in self.neighbors.items() if item.arrival < limit}
            self.publisher.replay_origins.discard_relayed_origins(silent_ids)

    def _admit_live_messages(self, step: int, now: Instant) -> list[Message | None]:
        """Return, per neighbor, the embedding that a forecast of `step` may use."""
        if self.shedder.is_forecast_late:
            return [None] * len(self.neighbors)
        publisher, slot, neighbors = self.publisher, self._last_slot, self.neighbors.values()
        messages = [None if item.has_wall_clock_skew else item.live_message for item in neighbors]
        expiry_times = publisher.list_expiry_times(messages, step, publisher.get_origin(now.wall))
        deadline, is_late = publisher.get_renewal_deadline(now), self.shedder.is_shedding()
        return [
            message if item.admission.record_freshness(slot, time > deadline, is_late) else None
            for item, message, time in zip(neighbors, messages, expiry_times, strict=True)
        ]

    def _withhold_unrecorded_pools(self, now: Instant) -> None:
        """Steps that the disk lacks, and those of releases before 0.7.0, sent unknown pools."""
        has_ledger, recovery = POOL_STATE_NAME in self.checkpoint.model_state, self.recovery
        has_missing_steps = self._was_lost_or_restored or recovery.lost_span is not None
        if recovery.unrecorded_time is not None and not has_missing_steps:
            self.model.discard_pools(0)  # the saved steps are later than the missing ones
            has_missing_steps = True
        if has_missing_steps or not has_ledger:
            self._withhold_past(now, has_missing_steps)

    def _withhold_after_late_answer(self, now: Instant, unrecorded_time: int) -> None:
        """A neighbor that has missed the start has steps whose pools may overlap the new ones.

        It has received no embedding on its new connection yet.
        """
        origin = self.recovery.unrecorded_origin
        if not self.parameters.replay:
            origin = self.publisher.get_origin(min(unrecorded_time, now.wall))
        if self._withheld_origin is None or origin > self._withheld_origin:
            self.model.discard_pools(
                0 if self._withheld_origin is None else self._withheld_origin + 1
            )
            self._withhold_past(now, has_missing_steps=True)
            partition = _get_partition(self.history)
            self.model = self.model.reconfigure(self.manifest, self.options.model, partition)
            self._use_new_model(now)
        if not self.parameters.replay:
            self.recovery.unrecorded_time = None

    def _withhold_past(self, now: Instant, has_missing_steps: bool) -> None:
        wall = self.recovery.estimate_last_sending_time(now, has_missing_steps)
        origin = max(self.publisher.get_origin(wall), self.recovery.unrecorded_origin)
        self.model.withhold_unrecorded_pools(origin)
        self._withheld_origin = origin

    def _resume_saved_step(self, now: Instant) -> None:
        """Serve the saved step if its slot is still current, so no later one can exist (P5)."""
        saved = self.checkpoint
        if (
            self._is_checkpoint_current
            and saved.step == self.clock.get_step(now.monotonic, self.exchange.phase)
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

    def _forecast_first_blocks(self, now: Instant) -> bool:
        """Forecast a few more blocks, and return whether a step's forecast would have all of them.

        A step is saved with its forecast, which a replica's successor serves. So a model's first
        step at a site with many blocks waits for this work, whose results stay in its caches.
        """
        is_first = self._has_new_model or not self.recovery.has_saved_step
        if not (is_first and self.publisher.has_several_slices):
            self._lacks_first_blocks = False
            return True
        step, forecaster = self._last_slot, self.model.create_forecaster()
        messages = self._admit_live_messages(step, now)
        publication = self.publisher.prepare_publication(step, forecaster, messages, now)
        self.publisher.get_fallback_forecast(publication)
        self._lacks_first_blocks = publication.inputs.encoding.lacks_loaded_block
        self._has_new_model &= self._lacks_first_blocks
        return not self._lacks_first_blocks

    def _prepare_publication(self, step: int, now: Instant) -> PreparedForecast:
        live_messages = self._admit_live_messages(step, now)
        forecaster = self.model.create_forecaster()
        publication = self.publisher.prepare_publication(step, forecaster, live_messages, now)
        self.model.observe_prediction(publication.prediction)
        encoding = publication.inputs.encoding
        if encoding is not self._live_encoding:  # most steps repeat it
            self._live_encoding = encoding
            payloads = quantize_payloads(encoding.embeddings)
            self.exchange.outbox.set_live_embeddings(publication.forecast.origin, payloads)
        return publication

    def _build_pending_step(
        self, previous: Checkpoint, step: int, now: Instant, training: TrainingStep
    ) -> PendingStep:
        is_update, origins = training.loss is not None, self.publisher.replay_origins
        gradient_counts = previous.gradient_counts.copy()
        for neighbor_id, _ in training.gradients_applied:
            gradient_counts[neighbor_id] = gradient_counts.get(neighbor_id, 0) + 1
        sent_counts = previous.sent_counts.copy()
        messages_sent: list[tuple[str, MessageKind, int]] = []
        message_sizes = _MESSAGE_SIZES
        frames = self.exchange.outbox.frames if step == self._last_slot else {}
        for neighbor_id, frame in frames.items():
            # Releases before 0.7.0 counted no renewals.
            counts = (sent_counts.get(neighbor_id, _NO_COUNTS) + _NO_COUNTS)[: len(_NO_COUNTS)]
            sent_counts[neighbor_id] = counts
            for message in frame.messages:
                counts[kind := message.kind] += 1
                messages_sent.append((neighbor_id, kind, message.step))
                if kind is LIVE:
                    live_size = MESSAGE_HEADER_SIZES[LIVE] + len(message.payload)
                    message_sizes = live_size, *_MESSAGE_SIZES[1:]
        neighbor_times, peer_records = {}, self.exchange.former_records.copy()
        for neighbor_id, neighbor in self.neighbors.items():
            neighbor_times[neighbor_id] = now.monotonic + neighbor.clock_offset
            peer_records[neighbor_id] = neighbor.record
        state, pools = previous.model_state, self.model.get_pool_state()
        if is_update or pools is not self._packed_pools:
            state = pack_arrays(self.model.get_state(), state, self._state_sources)
            self._packed_pools = pools
        checkpoint = Checkpoint(
            step=step,
            update_count=previous.update_count + is_update,
            shed_count=previous.shed_count + (not is_update),
            idle_count=previous.idle_count + training.is_idle,
            model_id=previous.model_id,
            model_state=state,
            region_time=self.clock.get_time(now.monotonic),
            wall_time=now.wall,
            last_gradient_steps=previous.last_gradient_steps | dict(training.gradients_applied),
            gradient_counts=gradient_counts,
            sent_counts=sent_counts,
            neighbor_times=neighbor_times,
            justified_time=self.recovery.justified_time,
            replay_origins=origins.origins,
            origin_removal_count=origins.removal_count,
            own_origin=origins.own_time,
            has_uncounted_removal=self._has_uncounted_removal,
            peer_records=peer_records,
            unanswered_steps=self.recovery.unanswered_steps,
        )
        audit_record = AuditRecord(
            step,
            checkpoint.update_count,
            self.incarnation,
            now.wall,
            training.gradients_applied,
            messages_sent,
            message_sizes,
            checkpoint.shed_count,
            training.trained_blocks,
        )
        return PendingStep(checkpoint, audit_record)
