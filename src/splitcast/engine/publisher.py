"""Turns the last saved step into forecasts, checking staleness on every call (P3, P4, P5).

The trainer thread calls `publish`; the serving thread calls `get_forecast`. They share only
immutable objects, each replaced by one assignment.
"""

import math
from dataclasses import dataclass, replace
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from splitcast.engine.forecast import Forecast, Mode
from splitcast.history.baselines import predict_typical
from splitcast.history.history import History
from splitcast.model.forecaster import Forecaster, LiveEncoding, Prediction
from splitcast.protocol.clock import Instant, RegionClock, compute_phase
from splitcast.protocol.messages import MAX_STALENESS, Message
from splitcast.protocol.quantization import dequantize_payloads
from splitcast.region.manifest import Manifest

# Fraction of a step by which inputs expire early, since a neighbor's clock may be slightly ahead.
EXPIRY_MARGIN = 0.4
# For this long after a forecast is computed, new readings and a new origin are left to the next
# step, even a deferred one. Otherwise the serving threads of all colocated sites would recompute
# together at the start of each interval.
REFRESH_DELAY_S = 1.0
# A new origin waits for its readings for a time in this range, which depends on the site. Otherwise
# the site and all its neighbors would compute their forecasts twice at the start of each interval.
ORIGIN_DELAY_RANGE_S = (2.0, 5.0)


class Snapshot(NamedTuple):
    step: int
    forecaster: Forecaster
    live_messages: list[Message | None]  # per neighbor
    embeddings: NDArray[np.float32]  # [neighbor, EMBEDDING_SIZE]


@dataclass(frozen=True, slots=True)
class Publication:
    """A forecast and the conditions under which it stays valid."""

    snapshot: Snapshot
    encoding: LiveEncoding
    prediction: Prediction
    forecast: Forecast
    history_version: int
    expiry_region_time: float
    refresh_time: float  # monotonic


class ForecastPublisher:
    def __init__(
        self, manifest: Manifest, site_id: str, history: History, clock: RegionClock, strict: bool
    ) -> None:
        self._parameters = manifest.parameters
        self._site_id = site_id
        self._site = manifest.sites[site_id]
        self._history = history
        self._clock = clock
        self.is_strict = strict
        self._replay_origin = 0
        shortest_s, longest_s = (0, 0) if self._parameters.replay else ORIGIN_DELAY_RANGE_S
        self._origin_delay_s = shortest_s + (longest_s - shortest_s) * compute_phase(site_id)
        self._publication: Publication | None = None
        self._fallback: tuple[Publication, Forecast] | None = None
        self.snapshot: Snapshot | None = None

    def get_forecast(self, monotonic: float, wall: float) -> Forecast | None:
        """Return the forecast that is valid now, or None before the first saved step."""
        publication = self._publication
        snapshot = self.snapshot
        if publication is None or snapshot is None:
            return None
        has_current_readings = monotonic < publication.refresh_time or (
            publication.history_version == self._history.version
            and publication.forecast.origin == self.get_origin(wall)
        )
        if not (
            has_current_readings
            and publication.snapshot is snapshot
            and monotonic + self._clock.offset < publication.expiry_region_time
        ):
            publication = self._publication = self._build_publication(
                snapshot, Instant(monotonic, wall)
            )
        return publication.forecast

    def get_origin(self, wall: float) -> int:
        interval_s = self._parameters.interval_s
        if not self._parameters.replay:
            return max(int(wall // interval_s), 0) * interval_s
        latest = self._history.latest_timestamp
        return max(self._replay_origin, 0 if latest is None else latest + interval_s)

    def observe_origin(self, origin: int, wall: float) -> None:
        """Adopt a neighbor's `origin`, which moves data time in a replay region."""
        interval_s = self._parameters.interval_s
        if self._replay_origin < origin <= wall + interval_s and origin % interval_s == 0:
            self._replay_origin = origin

    def is_usable(self, message: Message, step: int, clock_step: int, origin: int) -> bool:
        return (
            abs(step - message.step) <= MAX_STALENESS
            and clock_step - message.step <= MAX_STALENESS
            and abs(origin - message.origin) <= self._parameters.interval_s
        )

    def prepare_publication(
        self, step: int, forecaster: Forecaster, live_messages: list[Message | None], now: Instant
    ) -> Publication:
        """Compute the forecast of `step` without making it visible."""
        payloads = [None if message is None else message.payload for message in live_messages]
        embeddings = dequantize_payloads(payloads, 1)[:, 0]
        return self._build_publication(Snapshot(step, forecaster, live_messages, embeddings), now)

    def publish(self, publication: Publication) -> None:
        self.snapshot = publication.snapshot
        self._publication = publication

    def get_expiry_time(self) -> float:
        """Return the monotonic time at which an input of the current forecast becomes stale."""
        assert self._publication is not None
        return self._publication.expiry_region_time - self._clock.offset

    def get_fallback_forecast(self, publication: Publication | None = None) -> Forecast:
        """Return the forecast of `publication`, by default the current one, without neighbors."""
        publication = publication or self._publication
        assert publication is not None
        cached = self._fallback
        if cached is None or cached[0] is not publication:
            snapshot = publication.snapshot
            mask = np.zeros(len(snapshot.live_messages), np.bool_)
            prediction = snapshot.forecaster.predict(
                publication.encoding, snapshot.embeddings, mask
            )
            fallback = replace(
                publication.forecast,
                mode="local_only",
                neighbor_steps={},
                missing_neighbors=self._site.neighbors,
                values=prediction.values,
                detector_flags=prediction.detector_flags,
                lower=prediction.lower,
                upper=prediction.upper,
                speed=prediction.speed,
            )
            cached = self._fallback = publication, fallback
        return cached[1]

    def predict_fallback(self) -> NDArray[np.float32]:
        return self.get_fallback_forecast().values

    def _build_publication(self, snapshot: Snapshot, now: Instant) -> Publication:
        # Read before the readings: a concurrent write then invalidates this result.
        history_version = self._history.version
        latest_reading = self._history.latest_timestamp
        origin, previous = self.get_origin(now.wall), self._publication
        if previous and previous.history_version == history_version:
            delayed_origin = self.get_origin(now.wall - self._origin_delay_s)
            origin = delayed_origin if previous.forecast.origin == delayed_origin else origin
        encoding, typical = self._encode_readings(snapshot, origin, history_version)

        neighbor_ids = self._site.neighbors
        clock_step = self._clock.get_step(now.monotonic, -EXPIRY_MARGIN)
        neighbor_steps = {
            neighbor_id: message.step
            for neighbor_id, message in zip(neighbor_ids, snapshot.live_messages, strict=True)
            if message is not None and self.is_usable(message, snapshot.step, clock_step, origin)
        }
        missing = tuple(name for name in neighbor_ids if name not in neighbor_steps)
        if missing and self.is_strict:
            neighbor_steps, missing = {}, neighbor_ids
        mode: Mode = "local_only" if not neighbor_steps else "partial" if missing else "joint"
        mask = np.array([name in neighbor_steps for name in neighbor_ids], np.bool_)

        prediction = snapshot.forecaster.predict(encoding, snapshot.embeddings, mask)
        forecast = Forecast(
            site_id=self._site_id,
            step=snapshot.step,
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
        )
        expiry_step = (
            min(neighbor_steps.values(), default=math.inf) + MAX_STALENESS + 1 - EXPIRY_MARGIN
        )
        refresh_delay_s = 0.0 if self._parameters.replay else REFRESH_DELAY_S
        return Publication(
            snapshot,
            encoding,
            prediction,
            forecast,
            history_version,
            expiry_region_time=expiry_step * self._clock.step_period_s,
            refresh_time=now.monotonic + refresh_delay_s,
        )

    def _encode_readings(
        self, snapshot: Snapshot, origin: int, history_version: int
    ) -> tuple[LiveEncoding, NDArray[np.float32] | None]:
        """Return the encoding and the typical values."""
        previous, history = self._publication, self._history
        if (
            previous is None
            or previous.history_version != history_version
            or previous.forecast.origin != origin
        ):
            typical = predict_typical(history, origin)
            return snapshot.forecaster.encode_live(history, origin), typical
        is_current = previous.snapshot is snapshot
        encoding = (
            previous.encoding if is_current else snapshot.forecaster.encode_live(history, origin)
        )
        return encoding, previous.forecast.typical
