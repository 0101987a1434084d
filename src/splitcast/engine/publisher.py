"""Turns the last saved step into forecasts, checking staleness on every call (P3, P4, P5).

The model runs only when an input has changed. Otherwise a forecast has new tags and the very same
arrays as its predecessor. A large change is spread over several publications, between which the
steps go on.

A **large** site, which has more blocks than one publication refreshes, separates two kinds of work.
Its steps and renewals have deadlines, and keep the readings of the previous publication. New
readings are followed between them, by `refresh_readings`.
"""

import math
from collections.abc import Iterable
from itertools import compress, filterfalse

import numpy as np
from msgspec import Struct
from msgspec.structs import replace
from numpy.typing import NDArray

from splitcast.engine.replay_origin import Origin, ReplayOrigins
from splitcast.history.history import History
from splitcast.history.site_history import SiteHistory
from splitcast.model.forecaster import Forecaster, LiveEncoding, Prediction
from splitcast.protocol.clock import ROUNDING_S, RegionClock, compute_phase
from splitcast.protocol.messages import LIVE_ROW_COUNT, MAX_STALENESS, Frame, Message
from splitcast.protocol.quantization import dequantize_payloads, has_slots
from splitcast.region.manifest import Manifest
from splitcast.schema.forecast import Forecast
from splitcast.schema.forecast_schema import Mode
from splitcast.schema.instant import Instant

# Fraction of a step by which inputs expire early, since a neighbor's clock may be slightly ahead.
EXPIRY_MARGIN = 0.4
# Fraction of a step before that expiry at which the engine replaces or omits the input, if no step
# has. A forecast that expires has only its local-only fallback.
RENEWAL_LEAD = 0.2
# The same at a large site, where a slice of other work may have just begun.
LARGE_RENEWAL_LEAD = 0.5
# A large site also renews once per step at this lead, when its neighbors' frames of the slot have
# arrived. Its inputs then outlast the next step, and a pause of 0.4 s at any time.
EARLY_RENEWAL_LEAD = 0.85
# Steps and renewals in a row that may keep outdated readings, if no time is left between them.
MAX_KEPT_COUNT = 2
# A new origin waits for its readings for a time in this range, which depends on the site. Otherwise
# the site and all its neighbors would compute their forecasts twice at the start of each interval.
ORIGIN_DELAY_RANGE_S = (2.0, 5.0)
# An embedding of an older origin hardly helps: journal/bugs/bug-cf15-long-step-omits-neighbors.md.
MAX_ORIGIN_LAG_S = 900
# One publication forecasts at most this many blocks from new readings, which takes about 0.1 s.
MAX_REFRESHED_BLOCK_COUNT = 6
# A step may have to wait for such a publication, for this many periods per further block. That is
# no shortage of CPU time, so it is no reason to shed updates.
BLOCK_DELAY_PERIODS = 0.07
# A larger site forecasts the next origin ahead, in this multiple of the steps that its blocks need.
ORIGIN_LEAD_FACTOR = 1.5
SLICE_COUNT = 2  # into which the next origin's work divides MAX_REFRESHED_BLOCK_COUNT blocks


class Snapshot(Struct, frozen=True):
    step: int
    forecaster: Forecaster
    live_messages: list[Message | None]  # per neighbor


class ModelInputs(Struct, frozen=True):
    """Equal inputs give an equal prediction. The first two compare by identity."""

    forecaster: Forecaster
    encoding: LiveEncoding
    payloads: list[bytes | None]  # per neighbor; None if it is not used


class PreparedForecast(Struct, frozen=True):
    """A forecast and the conditions under which it stays valid."""

    snapshot: Snapshot
    inputs: ModelInputs
    prediction: Prediction
    forecast: Forecast
    history_version: int  # -1 if it must be built again at once
    expiry_region_time: float

    def is_current(self, history_version: int) -> bool:
        """Return whether all blocks have the readings of `history_version`."""
        return self.history_version == history_version and self.inputs.encoding.is_complete


class ForecastPublisher:
    """Holds the served step's weights and inputs, and the forecast that they give at present."""

    def __init__(
        self,
        manifest: Manifest,
        site_id: str,
        history: SiteHistory | History,
        clock: RegionClock,
        strict: bool,
    ) -> None:
        self._parameters = manifest.parameters
        self._site_id = site_id
        self._site = manifest.sites[site_id]
        self._history = history
        self._clock = clock
        self.is_strict = strict
        self.replay_origins = ReplayOrigins()
        shortest_s, longest_s = (0, 0) if self._parameters.replay else ORIGIN_DELAY_RANGE_S
        self._origin_delay_s = shortest_s + (longest_s - shortest_s) * compute_phase(site_id)
        # An embedding waits up to one step for this site's step, and is then used for another.
        interval_s, age_s = self._parameters.interval_s, 2 * clock.step_period_s + longest_s
        lag_s = math.ceil(age_s / interval_s) * interval_s
        self._max_origin_lag_s = max(min(lag_s, MAX_ORIGIN_LAG_S), interval_s)
        slice_count = (len(history.blocks) - 1) // MAX_REFRESHED_BLOCK_COUNT
        self.has_several_slices = slice_count > 0  # one publication cannot refresh all blocks
        lead_steps = slice_count and ORIGIN_LEAD_FACTOR * slice_count + 1  # each follows its step
        lead_s = min(lead_steps * clock.step_period_s, interval_s / 2)
        self._origin_lead_s = 0 if self._parameters.replay else lead_s
        self.is_large = self.has_several_slices and not self._parameters.replay
        self.has_new_readings = False  # or a new origin, which await `refresh_readings`
        self._kept_count, self._is_renewed = 0, False  # the latter since the last step
        self._renewal_lead = LARGE_RENEWAL_LEAD if self.is_large else RENEWAL_LEAD
        self._next_origin = self.origin_slice_count = 0  # the slices that this step has left
        self.screening_slice_count = self._screening_index = 0  # the latter of the next block
        further_count = min(len(history.blocks) - 1, MAX_REFRESHED_BLOCK_COUNT)
        self.expected_delay_periods = BLOCK_DELAY_PERIODS * further_count
        self._block_rows = history.block_columns if isinstance(history, SiteHistory) else ()
        self._publication: PreparedForecast | None = None
        self._fallback: tuple[PreparedForecast, Forecast] | None = None
        self._local_prediction: tuple[ModelInputs, Prediction] | None = None
        self.snapshot: Snapshot | None = None

    def get_forecast(
        self, monotonic: float, wall: float, keeps_readings: bool = False
    ) -> Forecast | None:
        publication = self.refresh_publication(monotonic, wall, keeps_readings)
        return publication.forecast if publication else None

    def refresh_publication(
        self, monotonic: float, wall: float, keeps_readings: bool = False
    ) -> PreparedForecast | None:
        """Return the publication that is valid now, or None before the first saved step.

        Any later call may replace it, so take its expiry and its fallback from the result (P4).
        With `keeps_readings`, a large site leaves new readings to `refresh_readings`.
        """
        publication = self._publication
        if publication is None:
            return None
        snapshot = publication.snapshot
        if monotonic + self._clock.offset >= publication.expiry_region_time:
            # The caller is late, and one more forecast would make it later. The fallback exists.
            snapshot = replace(snapshot, live_messages=[None] * len(snapshot.live_messages))
        is_kept = keeps_readings and self.is_large and publication.history_version >= 0
        # Waiting blocks are refreshed between steps. Each caller's own share would delay a step.
        is_outdated = publication.inputs.encoding.is_complete and self._is_outdated(wall)
        if snapshot is not publication.snapshot or (
            not is_kept and (is_outdated or publication.history_version < 0)
        ):
            publication = self._build_publication(snapshot, Instant(monotonic, wall), is_kept)
            self._publication = publication
        self.has_new_readings = self.is_large and self._is_outdated(wall)
        return publication

    def refresh_readings(self, now: Instant) -> None:
        """Follow new readings in a few blocks. Call it between steps, while `has_new_readings`."""
        assert self._publication is not None
        self._publication = self._build_publication(self._publication.snapshot, now)
        self.has_new_readings = self._is_outdated(now.wall)

    def get_origin(self, wall: float) -> int:
        interval_s = self._parameters.interval_s
        if not self._parameters.replay:
            return max(int(wall // interval_s), 0) * interval_s
        return self.select_replay_origin().time

    def get_own_origin(self) -> int:
        latest = self._history.latest_timestamp
        return 0 if latest is None else latest + self._parameters.interval_s

    def select_replay_origin(self) -> Origin:
        return self.replay_origins.select_origin(self.get_own_origin())

    def observe_origin(
        self, origin: int, wall: float, neighbor_id: str | None = None, frame: Frame | None = None
    ) -> None:
        """Adopt the `origin` of a neighbor or of a backtest, in a replay region."""
        interval_s = self._parameters.interval_s
        if self._parameters.replay and origin <= wall + interval_s and origin % interval_s == 0:
            if frame is None:
                self.replay_origins.replace_origin(
                    Origin(origin), self.replay_origins.removal_count
                )
            else:
                item = Origin(
                    origin, frame.origin_distance + 1, neighbor_id, frame.origin_may_be_removed
                )
                self.replay_origins.replace_origin(item, frame.origin_removal_count)

    def list_expiry_times(
        self, messages: Iterable[Message | None], step: int, origin: int
    ) -> list[float]:
        """Return the region time until which a forecast of `step` and `origin` may use each one.

        An input expires by the local region clock or by its sender's, whichever is first.
        """
        period_s, offset = self._clock.step_period_s, self._clock.offset
        oldest, newest = origin - self._max_origin_lag_s, origin + self._parameters.interval_s
        lifetime = MAX_STALENESS + 1 - EXPIRY_MARGIN
        times, oldest_step, newest_step = [], step - MAX_STALENESS, step + MAX_STALENESS
        for item in messages:
            if item and oldest_step <= item.step <= newest_step and oldest <= item.origin <= newest:
                own_time, sender_time = (item.step + lifetime) * period_s, item.expiry_time + offset
                times.append(own_time if own_time < sender_time else sender_time)
            else:
                times.append(-math.inf)
        return times

    def prepare_publication(
        self, step: int, forecaster: Forecaster, live_messages: list[Message | None], now: Instant
    ) -> PreparedForecast:
        """Compute the forecast of `step` without making it visible."""
        is_kept = False
        if self.is_large and self._publication:
            self.has_new_readings = self._is_outdated(now.wall)
            self._kept_count += self.has_new_readings
            is_kept = self._kept_count <= MAX_KEPT_COUNT
        return self._build_publication(Snapshot(step, forecaster, live_messages), now, is_kept)

    def schedule_slices(self, wall: float) -> None:
        """Allow one step's share of `prepare_next_origin` and `screen_deferred_blocks`."""
        self.screening_slice_count = int(any(x.deferred for x in self._history.blocks))
        if self._origin_lead_s and (publication := self._publication):
            self._next_origin = self.get_origin(wall + self._origin_lead_s)
            is_due = self._next_origin > publication.forecast.origin
            self.origin_slice_count = SLICE_COUNT * is_due

    def prepare_next_origin(self) -> None:
        """Forecast some blocks at the next origin. Call it between steps, while it has slices."""
        assert self._publication is not None
        inputs, block_limit = self._publication.inputs, MAX_REFRESHED_BLOCK_COUNT
        self.origin_slice_count -= 1
        if self._next_origin > inputs.encoding.origin:
            block_limit //= SLICE_COUNT
            inputs.forecaster.prepare_origin(inputs.encoding, self._next_origin, block_limit)

    def screen_deferred_blocks(self) -> None:
        """Screen the next few blocks that have deferred readings. One publication then has them."""
        blocks, block_limit = self._history.blocks, MAX_REFRESHED_BLOCK_COUNT
        self.screening_slice_count -= 1
        indexes = [*range(self._screening_index, len(blocks)), *range(self._screening_index)]
        for index in [x for x in indexes if blocks[x].deferred][:block_limit]:
            blocks[index].screen_deferred_readings()
            self._screening_index = index + 1

    def may_expire_in_step(self, monotonic: float) -> bool:
        """Return whether a large site's step that starts now could outlast the served inputs."""
        if not (self.expected_delay_periods and self._publication):
            return False
        duration_s = (RENEWAL_LEAD + self.expected_delay_periods) * self._clock.step_period_s
        return self.get_expiry_time() < monotonic + duration_s

    def publish(self, publication: PreparedForecast) -> None:
        if (current := self._publication) and (
            current.forecast.origin > publication.forecast.origin
            or current.history_version > publication.history_version
        ):
            # They have moved while this step waited for its commit. `get_forecast` renews it.
            publication = replace(publication, history_version=-1)
        self._is_renewed = bool(current and current.snapshot.step == publication.snapshot.step)
        self.snapshot = publication.snapshot
        self._publication = publication
        if self.is_large and not publication.is_current(self._history.version):
            self.has_new_readings = True

    def set_strict_fallback(self, is_strict: bool, now: Instant) -> None:
        was_strict, self.is_strict = self.is_strict, is_strict
        if self.snapshot and is_strict != was_strict:
            self.publish(self._build_publication(self.snapshot, now))

    def discard_neighbor(self, neighbor_id: str, now: Instant) -> None:
        """Forget the origin of `neighbor_id`, and replace a forecast that has its embedding."""
        neighbor_ids = self._site.neighbors
        self.replay_origins.restore_origins(
            self.replay_origins.origins,
            self.replay_origins.removal_count,
            {*neighbor_ids} - {neighbor_id},
        )
        if snapshot := self.snapshot:
            messages = [
                None if name == neighbor_id else message
                for name, message in zip(neighbor_ids, snapshot.live_messages, strict=True)
            ]
            self.publish(self._build_publication(replace(snapshot, live_messages=messages), now))

    def get_expiry_time(self, publication: PreparedForecast | None = None) -> float:
        """Return the monotonic time at which `publication`, by default the current one, expires."""
        publication = publication or self._publication
        assert publication is not None
        return publication.expiry_region_time - self._clock.offset

    def get_renewal_time(self) -> float:
        """Return the monotonic time of the next renewal, by which an input may be omitted.

        Unless the site is large, it has passed if blocks are waiting for the next publication.
        """
        if self._publication is None:
            return math.inf
        if not (self.is_large or self._publication.inputs.encoding.is_complete):
            return 0.0
        lead = EARLY_RENEWAL_LEAD if self.is_large and not self._is_renewed else self._renewal_lead
        return self.get_expiry_time() - lead * self._clock.step_period_s + ROUNDING_S

    def get_renewal_deadline(self, now: Instant) -> float:
        """Return the region time before which an input must not expire, to be admitted now."""
        return self._clock.get_time(now.monotonic) + self._renewal_lead * self._clock.step_period_s

    def get_fallback_forecast(self, publication: PreparedForecast | None = None) -> Forecast:
        """Return the forecast of `publication`, by default the current one, without neighbors."""
        publication = publication or self._publication
        assert publication is not None
        cached = self._fallback
        if cached is None or cached[0] is not publication:
            no_payloads: list[bytes | None] = [None] * len(self._site.neighbors)
            prediction = self._predict(replace(publication.inputs, payloads=no_payloads))
            joint = publication.forecast
            fallback = self._create_forecast(
                joint.step, {}, joint.origin, joint.latest_reading, joint.typical, prediction
            )
            cached = self._fallback = publication, fallback
        return cached[1]

    def _is_outdated(self, wall: float) -> bool:
        """Return whether the current publication lacks a reading, or has an earlier origin."""
        publication, version = self._publication, self._history.version
        assert publication is not None
        origin = self._select_origin(version, wall)
        return not publication.is_current(version) or origin != publication.forecast.origin

    def _build_publication(
        self, snapshot: Snapshot, now: Instant, keeps_readings: bool = False
    ) -> PreparedForecast:
        if keeps_readings and (previous := self._publication):
            history_version = previous.history_version
            encoding = snapshot.forecaster.encode_inputs(previous.inputs.encoding.live)
        else:
            # Read before the readings: a concurrent write then invalidates this result.
            history_version, self._kept_count = self._history.version, 0
            origin = self._select_origin(history_version, now.wall)
            encoding = self._encode_readings(snapshot, origin, history_version)
        origin = encoding.origin

        messages, region_time = snapshot.live_messages, self._clock.get_time(now.monotonic)
        # An embedding without a slot of the site's own quantities is no input. Before its first
        # reading the site has no forecast values, and the tags only show which edges work.
        if encoding.latest_reading is not None:
            row_count = encoding.embeddings.shape[1]
            messages = [x if x and has_slots(x.payload, row_count) else None for x in messages]
        expiry_times = self.list_expiry_times(messages, snapshot.step, origin)
        if self.is_strict and min(expiry_times, default=math.inf) <= region_time:
            region_time = math.inf  # so that all inputs are omitted
        neighbor_steps = {}
        payloads: list[bytes | None] = []
        for name, message, time in zip(self._site.neighbors, messages, expiry_times, strict=True):
            if message and time > region_time:
                neighbor_steps[name] = message.step
                payloads.append(message.payload)
            else:
                payloads.append(None)
        inputs = ModelInputs(snapshot.forecaster, encoding, payloads)
        prediction = self._predict(inputs)
        forecast = self._create_forecast(
            snapshot.step,
            neighbor_steps,
            origin,
            encoding.latest_reading,
            encoding.typical,
            prediction,
        )
        expiry_region_time = min(compress(expiry_times, payloads), default=math.inf)
        return PreparedForecast(
            snapshot, inputs, prediction, forecast, history_version, expiry_region_time
        )

    def _create_forecast(
        self,
        step: int,
        neighbor_steps: dict[str, int],
        origin: int,
        latest_reading: int | None,
        typical: NDArray[np.float32] | None,
        prediction: Prediction,
    ) -> Forecast:
        missing = tuple(filterfalse(neighbor_steps.__contains__, self._site.neighbors))
        mode: Mode = "local_only" if not neighbor_steps else "partial" if missing else "joint"
        return Forecast(
            site_id=self._site_id,
            step=step,
            mode=mode,
            neighbor_steps=neighbor_steps,
            missing_neighbors=missing,
            origin=origin,
            latest_reading=latest_reading,
            target=self._parameters.target,
            interval_s=self._parameters.interval_s,
            detector_ids=self._site.detectors,
            values=prediction.values,
            detector_flags=prediction.detector_flags,
            typical=typical,
            lower=prediction.lower,
            upper=prediction.upper,
            speed=prediction.speed,
            congestion=prediction.congestion,
            closed=prediction.closed,
            block_rows=self._block_rows,
        )

    def _select_origin(self, history_version: int, wall: float) -> int:
        previous = self._publication
        if previous and previous.is_current(history_version):
            delayed_origin = self.get_origin(wall - self._origin_delay_s)
            if previous.forecast.origin == delayed_origin:
                return delayed_origin
        return self.get_origin(wall)

    def _predict(self, inputs: ModelInputs) -> Prediction:
        if (previous := self._publication) and previous.inputs == inputs:
            return previous.prediction
        if (local := self._local_prediction) and local[0] == inputs:
            return local[1]
        forecaster, encoding, payloads = inputs.forecaster, inputs.encoding, inputs.payloads
        mask = np.array([payload is not None for payload in payloads], np.bool_)
        prediction = forecaster.predict(
            encoding, dequantize_payloads(payloads, LIVE_ROW_COUNT), mask
        )
        if not any(payloads):
            self._local_prediction = inputs, prediction
        return prediction

    def _encode_readings(
        self, snapshot: Snapshot, origin: int, history_version: int
    ) -> LiveEncoding:
        previous, forecaster = self._publication, snapshot.forecaster
        if (
            previous
            and previous.is_current(history_version)
            and previous.forecast.origin == origin
            and previous.inputs.forecaster is forecaster
        ):
            return previous.inputs.encoding
        return forecaster.encode_live(self._history, origin, MAX_REFRESHED_BLOCK_COUNT)
