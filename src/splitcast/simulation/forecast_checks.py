"""Checks the forecasts that one site serves: P3, P4, P5 and plausible values."""

import math

import numpy as np

from splitcast.protocol.messages import MessageKind
from splitcast.protocol.quantization import dequantize_rows, quantize_rows
from splitcast.schema.arrays import Floats
from splitcast.schema.forecast import Forecast
from splitcast.simulation.observed_model import ObservedModel, PredictionRecord
from splitcast.simulation.region import PARAMETERS
from splitcast.simulation.rollback_checks import RollbackChecker
from splitcast.simulation.schedule import CLOCK_KINDS, FaultKind, Schedule
from splitcast.simulation.step_checks import (
    MAX_AGE_STEPS,
    StepChecker,
    find_used_slots,
    has_equal_slots,
)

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
        steps.has_layout_changes = bool(schedule.select_faults(FaultKind.LAYOUT_CHANGE))
        self._has_wrong_values = bool(schedule.select_faults(FaultKind.HUGE_VALUES))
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
            self._check_tags(forecast, matches[0], model)
            lowest, highest = forecast.values.min(), forecast.values.max()
            is_plausible = 0 <= lowest <= highest <= self._max_value
            self._require(is_plausible, "values", f"served values from {lowest} to {highest}")
        self._check_staleness(forecast, time, local_time)

    def _check_tags(
        self, forecast: Forecast, prediction: PredictionRecord, model: ObservedModel
    ) -> None:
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
                neighbor_id, MessageKind.LIVE_EMBEDDING, [tags[neighbor_id]], values
            )
            self._require(sources, "P3", f"used another embedding of {neighbor_id} than tagged")
            self._check_source(neighbor_id, tags[neighbor_id], values, model)
            distance_s = min(abs(message.origin - forecast.origin) for message in sources)
            detail = f"used an embedding of {neighbor_id} whose origin is off by {distance_s} s"
            self._require(distance_s <= PARAMETERS.interval_s, "P4", detail)
        missing = set(neighbor_ids) - used.keys()
        mode = "local_only" if not used else "partial" if missing else "joint"
        self._require(forecast.mode == mode, "P4", f"labeled a {mode} forecast {forecast.mode}")
        self._require(missing == set(forecast.missing_neighbors), "P4", f"did not name {missing}")
        self._require(mode != "partial" or not self._is_strict, "P4", "ignored strict fallback")

    def _check_source(
        self, neighbor_id: str, tag: int, values: Floats, model: ObservedModel
    ) -> None:
        """A renewal may be false, so compare with the neighbor's model instead of its frames."""
        sender = self._steps.neighbors.get(neighbor_id)
        if sender is None or self._has_wrong_values:
            return
        index, may_omit_slots = (
            sender.neighbor_ids.index(self._steps.site_id),
            self._steps.has_layout_changes,
        )
        layouts = [
            digests[index]
            for embeddings, digests in sender.live_records[tag]
            if has_equal_slots(
                dequantize_rows(quantize_rows(embeddings[index])), values, may_omit_slots
            )
        ]
        detail = f"used an embedding that step {tag} of {neighbor_id} did not give"
        self._require(layouts, "P3", detail)
        expected, is_used = model.get_slot_digests(neighbor_id)[1], find_used_slots(values)
        is_understood = any(np.equal(item, expected)[is_used].all() for item in layouts)
        self._require(is_understood, "P3", f"used a slot of {neighbor_id} that has other detectors")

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
