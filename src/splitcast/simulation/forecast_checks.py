"""Checks the forecasts that one site serves: P3, P4, P5 and plausible values."""

import math

from splitcast.protocol.messages import MessageKind
from splitcast.schema.forecast import Forecast
from splitcast.simulation.observed_model import ObservedModel, PredictionRecord
from splitcast.simulation.region import PARAMETERS
from splitcast.simulation.rollback_checks import RollbackChecker
from splitcast.simulation.schedule import CLOCK_KINDS, FaultKind, Schedule
from splitcast.simulation.step_checks import MAX_AGE_STEPS, StepChecker

CLOCK_TOLERANCE_S = 0.25


class ForecastChecker:
    """Compares each served forecast with the steps that `StepChecker` has recorded."""

    def __init__(self, steps: StepChecker, schedule: Schedule, max_reading: float) -> None:
        self._steps = steps
        self._require = steps.require
        self._is_strict = schedule.strict_fallback
        has_clock_faults = bool(schedule.select_faults(*CLOCK_KINDS))
        self._has_monotonic_faults = bool(
            schedule.select_faults(FaultKind.CLOCK_RATE, FaultKind.MONOTONIC_JUMP)
        )
        self._step_period_s = schedule.step_period_s
        self.rollbacks = RollbackChecker(steps, has_clock_faults, schedule.step_period_s)
        self._max_value = 1.5 * max_reading
        self._checked_forecast: Forecast | None = None

    def check_forecast(
        self, forecast: Forecast, model: ObservedModel, time: float, local_time: float
    ) -> None:
        self.rollbacks.check_served_step(forecast.step)
        if forecast is not self._checked_forecast:
            self._checked_forecast = forecast
            matches = [item for item in model.predictions if item.values is forecast.values]
            self._require(matches, "P3", "served values that its model did not compute")
            self._check_tags(forecast, matches[0])
            lowest, highest = forecast.values.min(), forecast.values.max()
            is_plausible = 0 <= lowest <= highest <= self._max_value
            self._require(is_plausible, "values", f"served values from {lowest} to {highest}")
        self._check_staleness(forecast, time, local_time)

    def _check_tags(self, forecast: Forecast, prediction: PredictionRecord) -> None:
        is_saved = prediction.state_digest == self._steps.saved_steps[forecast.step].state_digest
        self._require(is_saved, "P5", f"served other weights than those of step {forecast.step}")
        neighbor_ids = self._steps.neighbor_ids
        used = {
            neighbor_id: prediction.neighbor_embeddings[index]
            for index, neighbor_id in enumerate(neighbor_ids)
            if prediction.neighbor_mask[index]
        }
        tags = forecast.neighbor_steps
        self._require(used.keys() == tags.keys(), "P3", f"used {list(used)} but tagged {tags}")
        for neighbor_id, values in used.items():
            sources = self._steps.find_received_messages(
                neighbor_id, MessageKind.LIVE_EMBEDDING, tags[neighbor_id], values
            )
            self._require(sources, "P3", f"used another embedding of {neighbor_id} than tagged")
            distance_s = min(abs(message.origin - forecast.origin) for message in sources)
            detail = f"used an embedding of {neighbor_id} whose origin is off by {distance_s} s"
            self._require(distance_s <= PARAMETERS.interval_s, "P4", detail)
        missing = set(neighbor_ids) - used.keys()
        mode = "local_only" if not used else "partial" if missing else "joint"
        self._require(forecast.mode == mode, "P4", f"labeled a {mode} forecast {forecast.mode}")
        self._require(missing == set(forecast.missing_neighbors), "P4", f"did not name {missing}")
        self._require(mode != "partial" or not self._is_strict, "P4", "ignored strict fallback")

    def _check_staleness(self, forecast: Forecast, time: float, local_time: float) -> None:
        period_s = self._step_period_s
        elapsed_s = local_time - self._steps.saved_steps[forecast.step].local_time
        min_clock_step = forecast.step + math.floor(elapsed_s / period_s)
        for neighbor_id, tag in forecast.neighbor_steps.items():
            age = max(abs(forecast.step - tag), min_clock_step - tag)
            self._require(age <= MAX_AGE_STEPS, "P4", f"used {neighbor_id} at {age} steps")
            if neighbor_id in self._steps.neighbors and not self._has_monotonic_faults:
                age_s = time - self._steps.neighbors[neighbor_id].saved_steps[tag].time
                is_fresh = age_s <= (MAX_AGE_STEPS + 1) * period_s + CLOCK_TOLERANCE_S
                self._require(is_fresh, "P4", f"used {neighbor_id} after {age_s:.2f} s")
