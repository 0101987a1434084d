"""A site's live embeddings and its served forecast, from one forecaster per quantity."""

from dataclasses import dataclass, field

import numpy as np

from splitcast.history.adjustments import Estimates, adjust_forecasts
from splitcast.history.baselines import round_readings
from splitcast.history.congestion import CONGESTED_RATIO, estimate_congestion
from splitcast.history.history import History
from splitcast.model.blend import MemberForecasts
from splitcast.model.live_inputs import LiveInputCache, LiveInputs
from splitcast.model.quantity_forecaster import CACHED_FORECAST_COUNT, QuantityForecaster
from splitcast.model.shared_shift import is_shift_shared
from splitcast.model.split_network import arrange_slots
from splitcast.schema.arrays import Booleans, Floats
from splitcast.schema.quantities import Quantity


@dataclass(frozen=True, slots=True, eq=False)
class Prediction:
    """Each array is [detector, horizon], and NaN for a detector without a usable reading."""

    values: Floats
    lower: Floats  # the bounds of an 80% interval
    upper: Floats
    speed: Floats | None  # None if the readings have no speed
    detector_flags: dict[str, list[str]]
    congestion: Floats | None = None  # its probability; known where the speed is
    members: dict[Quantity, MemberForecasts] = field(default_factory=dict)


@dataclass(frozen=True, slots=True, eq=False)
class LiveEncoding:
    embeddings: Floats  # [neighbor, quantity, EMBEDDING_SIZE]
    live: LiveInputs


class Forecaster:
    """Usable from any thread. Each method caches its last results, as most steps repeat them."""

    def __init__(self, parts: dict[Quantity, QuantityForecaster], cache: LiveInputCache) -> None:
        self.parts = parts
        self._cache = cache
        self._encoding: LiveEncoding | None = None
        self._predictions: list[tuple[object, Prediction]] = []

    def encode_live(self, history: History, origin: int) -> LiveEncoding:
        """Encode the readings before origin."""
        live, encoding = self._cache.get_inputs(history, origin), self._encoding
        if encoding is None or encoding.live is not live:
            rows = [self.parts[quantity].encode_live(live) for quantity in live.quantities]
            encoding = self._encoding = LiveEncoding(np.concatenate(rows, 1), live)
        return encoding

    def predict(
        self, encoding: LiveEncoding, neighbor_embeddings: Floats, neighbor_mask: Booleans
    ) -> Prediction:
        """The embeddings are [neighbor, LIVE_ROW_COUNT, EMBEDDING_SIZE]; the mask [neighbor]."""
        key = (encoding, neighbor_embeddings[neighbor_mask].tobytes(), neighbor_mask.tobytes())
        entries = self._predictions
        prediction = next((item for item_key, item in entries if item_key == key), None)
        if prediction is None:
            prediction = self._compute_prediction(encoding, neighbor_embeddings, neighbor_mask)
            self._predictions = [(key, prediction), *entries][:CACHED_FORECAST_COUNT]
        return prediction

    def _compute_prediction(
        self, encoding: LiveEncoding, received: Floats, mask: Booleans
    ) -> Prediction:
        live, history = encoding.live, encoding.live.reader.history
        health, forecasts, is_shared = history.get_health(live.origin), {}, False
        for row, quantity in enumerate(live.quantities):
            slots = arrange_slots(received[:, row, None], mask[:, None], row)
            forecasts[quantity] = self.parts[quantity].get_forecast(live, slots)
            if health.needs_neighbors and quantity in health.disruptions:
                sent = arrange_slots(encoding.embeddings[:, row, None], np.True_, row)
                is_shared |= is_shift_shared(sent, slots)
        speed = congestion = None
        if "speed" in forecasts:
            is_known = live.quantities["speed"].is_known[:, None]
            speed = np.where(is_known, forecasts["speed"].values, np.float32("nan"))
            congestion = forecasts["speed"].congestion
        values, lower, upper, *_ = forecasts[history.parameters.target]
        local = None
        if mask.any() and health.outage_mask is not None:
            forecast = self.parts[history.parameters.target].get_forecast(
                live, np.zeros_like(slots)
            )
            local = Estimates(forecast.values, forecast.lower, forecast.upper, None)
        estimates, detector_flags, overridden, is_speed_followed = adjust_forecasts(
            history, live.origin, Estimates(values, lower, upper, speed), is_shared, local
        )
        if estimates.speed is not None and congestion is not None:
            if is_speed_followed.any() and live.congested_speeds is not None:
                # The free-flow speed is a reading, which an exact limit would reveal.
                free_speeds = round_readings(
                    history, live.congested_speeds / CONGESTED_RATIO, "speed"
                )
                followed = estimate_congestion(estimates.speed, CONGESTED_RATIO * free_speeds)
                congestion = np.where(is_speed_followed & (followed >= 0), followed, congestion)
            congestion = np.where(np.isnan(estimates.speed), np.float32("nan"), congestion)
        members = {x: y.members for x, y in forecasts.items() if x not in overridden}
        return Prediction(*estimates, detector_flags, congestion, members)
