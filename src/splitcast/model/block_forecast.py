"""One block's served forecast: that of each quantity, with the history's adjustments."""

from collections.abc import Mapping
from dataclasses import dataclass, field

import numpy as np

from splitcast.history.adjustments import Estimates, adjust_forecasts
from splitcast.history.baselines import read_rounded_means, round_readings
from splitcast.history.congestion import CONGESTED_RATIO, estimate_congestion
from splitcast.history.history import History
from splitcast.model.blend import MemberForecasts
from splitcast.model.block_network import BlockInputs
from splitcast.model.quantity_forecaster import QuantityForecaster
from splitcast.schema.arrays import Floats, average_present
from splitcast.schema.quantities import Quantity
from splitcast.schema.time_grid import HOUR_S


@dataclass(frozen=True, slots=True, eq=False)
class Prediction:
    """Each array is [detector, horizon], and NaN for a detector without a usable reading."""

    values: Floats
    lower: Floats  # the bounds of an 80% interval
    upper: Floats
    speed: Floats | None  # None if the readings have no speed
    detector_flags: dict[str, list[str]]
    congestion: Floats | None = None  # its probability; known where the speed is
    members: dict[int, dict[Quantity, MemberForecasts]] = field(default_factory=dict)  # by block id
    closed: Floats | None = None  # as in `Forecast`


def predict_block(
    block_id: int,
    live: BlockInputs,
    parts: Mapping[Quantity, QuantityForecaster],
    slots: Mapping[Quantity, Floats],
    is_shared: bool,
) -> Prediction:
    """`slots` are from `arrange_slots`. `is_shared`: the neighbors' traffic has shifted too."""
    history = live.reader.history
    target, has_neighbors = history.parameters.target, any(map(np.count_nonzero, slots.values()))
    forecasts = {name: parts[name].get_forecast(live, slots[name]) for name in live.quantities}
    speed = congestion = None
    if "speed" in forecasts:
        is_known = live.quantities["speed"].is_known[:, None]
        speed = np.where(is_known, forecasts["speed"].values, np.float32("nan"))
        congestion = forecasts["speed"].congestion
    values, lower, upper, *_ = forecasts[target]
    local = None
    if has_neighbors and history.get_health(live.origin).outage_mask is not None:
        forecast = parts[target].get_forecast(live, np.zeros_like(slots[target]))
        local = Estimates(forecast.values, forecast.lower, forecast.upper, None)
    estimates, detector_flags, overridden, is_speed_followed, closed = adjust_forecasts(
        history, live.origin, Estimates(values, lower, upper, speed), is_shared, local
    )
    if estimates.speed is not None and congestion is not None:
        if is_speed_followed.any() and live.congested_speeds is not None:
            # The free-flow speed is a reading, which an exact limit would reveal.
            free_speeds = round_readings(history, live.congested_speeds / CONGESTED_RATIO, "speed")
            limits = CONGESTED_RATIO * free_speeds
            followed = estimate_congestion(estimates.speed, limits)
            if "speed" not in overridden:  # in an event, a brief jam often clears like any other
                shares = _compute_congested_shares(history, live.origin, limits)
                followed = congestion + shares[:, None] * (followed - congestion)
            congestion = np.where(is_speed_followed & (followed >= 0), followed, congestion)
        if live.initial_jams is not None:
            congestion = live.initial_jams.adjust_congestion(congestion, estimates.speed)
        congestion = np.where(np.isnan(estimates.speed), np.float32("nan"), congestion)
    members = {x: y.members for x, y in forecasts.items() if x not in overridden}
    return Prediction(*estimates, detector_flags, congestion, {block_id: members}, closed)


def _compute_congested_shares(history: History, origin: int, limits: Floats) -> Floats:
    """Return [D]: the share of the last hour's rounded speeds that are under limits [D]."""
    ages_s = np.arange(0, HOUR_S, history.grid.bin_s)
    speeds = read_rounded_means(history, history.get_health(origin).readings_end - ages_s, "speed")
    return average_present(np.where(speeds >= 0, speeds < limits, np.float32("nan")))
